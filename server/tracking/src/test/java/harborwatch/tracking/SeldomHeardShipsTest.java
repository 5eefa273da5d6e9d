package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ships whose fixes come minutes apart, as they do at a berth and from feeds that thin them. */
class SeldomHeardShipsTest {
    private static final String NAME = "mmsi:240000101";
    private static final float SPEED_MPS = 5;

    private final Desk desk = new Desk();
    private final Random random = new Random(1);

    /** She crosses just after her second fix, and a radar sees the part of the crossing between two shares of it. */
    @ParameterizedTest
    @CsvSource({"180,450,0,0", "360,450,0,0", "120,300,0,0", "180,450,0,0.5", "180,450,0.5,9", "360,900,0.5,9"})
    void aFerryIsAtRestAtTheOtherBerthByHerFirstFixThere(int everyS, double wayM, double seenFrom, double seenUntil) {
        IntConsumer traffic = second -> {
            double share = (second - everyS - 5) * SPEED_MPS / wayM;
            double eastM = wayM * Math.clamp(share, 0, 1);
            if (second % everyS == 0) {
                fix(eastM, 0);
            }
            if (second % 3 == 0 && share > seenFrom && share < seenUntil) {
                plot(eastM, 0);
            }
        };
        desk.play(0, 2 * everyS + 10, traffic);

        assertSheRestsAt(wayM);
        assertThat(desk.liveRows()).hasSize(1);
    }

    /** Her fixes at each berth are the very same each time, as a relay's repeats would be. */
    @Test
    void soSheIsOnEachOfHerCrossings() {
        double[] berthsM = {0, 0, 450, 450, 0, 0, 450, 450, 0};
        for (int fix = 0; fix < berthsM.length; fix++) {
            desk.fix("ais", NAME, berthsM[fix], 0, 0, 90);
            desk.stateError(10);
            desk.play(0, 5, _ -> {});
            assertSheRestsAt(berthsM[fix]);
            desk.play(5, 180, _ -> {});
        }
        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void oneWhoseSpeedHasFrozenIsAtRestByHerSecondFixThere() {
        desk.play(0, 310, second -> {
            if (second % 60 == 0) {
                fix(SPEED_MPS * Math.min(second, 240), SPEED_MPS);
            }
        });

        assertSheRestsAt(1_200);
    }

    @Test
    void aFixBeyondHerReachLeavesHerAtHerBerth() {
        desk.play(0, 370, second -> {
            if (second % 180 == 0) {
                fix(second == 360 ? 2_000 : 0, 0);
            }
        });

        assertSheRestsAt(0);
    }

    @Test
    void soDoesOneThatScansBelie() {
        desk.play(0, 370, second -> {
            if (second % 180 == 0) {
                fix(second == 360 ? 450 : 0, 0);
            }
            if (second % 3 == 0) {
                plot(0, 0);
            }
        });

        assertSheRestsAt(0);
    }

    /** The radar sees a buoy, and the ship only at first, if at all. */
    @ParameterizedTest
    @CsvSource({"240,0", "360,0", "600,0", "360,100"})
    void aShipThatARadarMissesKeepsOneTrack(int everyS, int seenUntilS) {
        var ids = new HashSet<Long>();
        desk.play(0, 3 * everyS + 10, second -> {
            if (second % 3 == 0) {
                plot(2_000, 1_500);
            }
            if (second % 3 == 0 && second >= 5 && second < seenUntilS) {
                plot(2 * second, 0);
            }
            if (second % everyS == 5) {
                fix(2 * second, 2);
            }
            herRows(_ -> true).forEach(row -> ids.add(desk.picture.rows().id(row)));
        });

        assertThat(ids).hasSize(1);
        assertThat(herRows(desk.liveRows()::contains)).hasSize(1);
    }

    private void assertSheRestsAt(double eastM) {
        TrackRows rows = desk.picture.rows();
        assertThat(herRows(rows::isOnScreen)).singleElement().satisfies(row -> {
            assertThat(desk.missM(row, eastM, 0)).isLessThan(40);
            assertThat(Math.hypot(rows.eastMps(row), rows.northMps(row))).isLessThan(1);
        });
    }

    private List<Integer> herRows(IntPredicate filter) {
        TrackRows rows = desk.picture.rows();
        return IntStream.range(0, rows.size())
                .filter(row -> rows.identity(row) != Identity.NONE)
                .filter(filter)
                .boxed()
                .toList();
    }

    private void fix(double eastM, float speedMps) {
        desk.fix("ais", NAME, eastM + 2 * random.nextGaussian(), 2 * random.nextGaussian(), speedMps, 90);
        desk.stateError(10);
    }

    private void plot(double eastM, double northM) {
        desk.report("radar", eastM + 10 * random.nextGaussian(), northM + 10 * random.nextGaussian());
        desk.stateError(10);
    }
}
