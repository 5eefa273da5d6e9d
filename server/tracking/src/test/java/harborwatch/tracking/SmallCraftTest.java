package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** Nameless craft that are small beside their plots' errors, or that a radar sees only now and then. */
class SmallCraftTest {
    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void dronesThatCrossAnchoragesAreMostlyLive() {
        IntConsumer sensors = second -> {
            for (int drone = 0; drone < 10; drone++) {
                for (int ship = 0; ship < 40; ship++) {
                    plot(second, 0.9, 130 * ship, 3_000 * drone + 15);
                }
                plot(second, 0.8, 20 * (second - 40), 3_000 * drone);
            }
        };

        assertThat(mean(sensors, () -> (int) desk.liveRows().stream()
                        .filter(row -> desk.picture.rows().eastMps(row) > 10)
                        .count()))
                .isGreaterThan(9.7);
    }

    /** As a real radar does, it gives a plot of the second boat in only one scan of four. */
    @Test
    @KnownBug("f6-real-radar")
    void twoBoatsThatMostlyGiveOneEchoAreBothOnTheScreen() {
        IntConsumer sensors = second -> {
            plot(second, 0.9, 3 * second, 0);
            plot(second, 0.25, 3 * second, 18);
        };

        assertThat(mean(sensors, () -> Math.min(onScreen(), 2))).isGreaterThan(1.92);
    }

    /** A real radar sees a small boat in bursts, so it can seem to take turns with another far ahead. */
    @Test
    @KnownBug("f6-real-radar")
    void aBoatThatIsSeenInBurstsIsNotTakenForAnEchoOfAnother() {
        IntConsumer sensors = second -> plot(second, 1, 3 * second + (second / 8 % 2 == 0 ? 0 : 150), 0);

        assertThat(mean(sensors, () -> Math.min(onScreen(), 2))).isGreaterThan(1.92);
    }

    private int onScreen() {
        return desk.liveRows().size() + desk.unconfirmedRows().size();
    }

    /** Over the four minutes after the first 40 s. */
    private double mean(IntConsumer sensors, IntSupplier count) {
        desk.play(0, 40, sensors);
        int sum = 0;
        for (int second = 40; second < 280; second++) {
            desk.play(second, second + 1, sensors);
            sum += count.getAsInt();
        }
        return sum / 240.0;
    }

    private void plot(int second, double detection, double eastM, double northM) {
        if (second % 2 == 0 && random.nextDouble() < detection) {
            desk.report("radar", eastM + 8 * random.nextGaussian(), northM + 8 * random.nextGaussian());
            desk.stateError(8);
        }
    }
}
