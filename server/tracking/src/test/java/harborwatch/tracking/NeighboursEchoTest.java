package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ship that states no size sails east at 6 m/s, with a nameless boat astern that she may take for her echo. */
class NeighboursEchoTest {
    private final Desk desk = new Desk();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {16, 18, 20})
    void theBoatIsShownIfHerOwnEchoAheadHasJustGotATrack(int seenFromS) {
        sailWithHerEchoAhead(seenFromS);
    }

    @KnownBug("unsized-ship-takes-nameless-neighbours-echo")
    @Test
    void soItIsIfScansHaveLongSeenBoth() {
        sailWithHerEchoAhead(0);
    }

    /** Her own plots begin at her antenna, and then pause. */
    @Test
    void sheDoesNotTakeBackAnEchoThatSheHasJustGivenUp() {
        IntConsumer traffic = second -> {
            fix(second);
            if (second >= 46 && (second < 52 || second >= 58)) {
                plot(6 * second);
            }
            plot(6 * second - 75 - 2 * Math.clamp(second - 40, 0, 10));
        };
        desk.play(0, 55, traffic);

        for (int second = 55; second < 80; second++) {
            desk.play(second, second + 1, traffic);
            assertThat(isShownAt(6 * second - 95)).as("at %d s", second).isTrue();
        }
    }

    private void sailWithHerEchoAhead(int seenFromS) {
        desk.play(0, 100, second -> {
            if (second >= 20) {
                fix(second);
            }
            if (second % 2 == 0 && second >= seenFromS) {
                plot(6 * second + 110);
            }
            if (second % 2 == 0) {
                plot(6 * second - 80);
            }
        });

        assertThat(isShownAt(6 * 98 - 80)).as("the boat is on the screen").isTrue();
        assertThat(desk.liveRows()).hasSizeLessThan(3);
    }

    private boolean isShownAt(double eastM) {
        return Stream.concat(desk.liveRows().stream(), desk.unconfirmedRows().stream())
                .anyMatch(row -> desk.missM(row, eastM, 0) < 25);
    }

    private void fix(int second) {
        if (second % 10 == 0) {
            desk.fix("ais", "mmsi:240000123", 6 * second + 2 * random.nextGaussian(), 2 * random.nextGaussian(), 6, 90);
            desk.stateError(5);
        }
    }

    private void plot(double eastM) {
        desk.report("radar", eastM + 3 * random.nextGaussian(), 3 * random.nextGaussian());
        desk.stateError(8);
    }
}
