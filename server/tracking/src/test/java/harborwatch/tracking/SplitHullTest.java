package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hull that scans split now and then, and the two boats that look most like it, under three rough radars. */
class SplitHullTest {
    private static final int SEEDS = 40;
    private static final int SECONDS = 150;
    private static final int SETTLED_S = 30;
    private static final float ERROR_M = 20;
    private static final double SPEED_MPS = 7;

    @ParameterizedTest
    @ValueSource(doubles = {150, 250, 380})
    void aNamelessHullIsSeldomOnTheScreenTwice(double lengthM) {
        assertThat(shareOfTimeWithTwo(0.6 * lengthM, 0.2)).isLessThan(0.01);
    }

    @ParameterizedTest
    @ValueSource(doubles = {90, 150, 230})
    void twoBoatsInLineAreBothOnIt(double apartM) {
        assertThat(shareOfTimeWithTwo(apartM, 1)).isGreaterThan(0.99);
    }

    /** These are also the plots of one hull of 140 m that four scans in five split. */
    @Test
    void soAreTwoThatNowAndThenGiveOnePlotBetweenThem() {
        assertThat(shareOfTimeWithTwo(84, 0.8)).isGreaterThan(0.95);
    }

    /** A scan that misses one of the two can seem to show a hull's middle. */
    @Test
    void aBoatCloseAheadOfANamedShipIsMostlyLive() {
        int live = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var desk = new Desk();
            var random = new Random(7_919L * seed);
            for (int now = 0; now < SECONDS; now++) {
                desk.play(now, now + 1, second -> {
                    for (int aheadM = 0; aheadM <= 90 && second % 3 == 0; aheadM += 90) {
                        if (random.nextInt(10) > 0) {
                            double eastM = SPEED_MPS * second + aheadM + 15 * random.nextGaussian();
                            desk.report("radar", eastM, 15 * random.nextGaussian());
                            desk.stateError(15);
                        }
                    }
                    if (second % 10 == 0) {
                        desk.fix("ais", "mmsi:240000101", SPEED_MPS * second, 0, (float) SPEED_MPS, 90);
                        desk.stateError(10);
                    }
                });
                live += now >= SETTLED_S && desk.liveRows().size() == 2 ? 1 : 0;
            }
        }

        assertThat((double) live / (SEEDS * (SECONDS - SETTLED_S))).isGreaterThan(0.7);
    }

    private static double shareOfTimeWithTwo(double apartM, double splitShare) {
        int withTwo = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var desk = new Desk();
            var random = new Random(7_919L * seed);
            IntConsumer scans = second -> {
                boolean isSplit = random.nextDouble() < splitShare;
                for (double aheadM : isSplit ? new double[] {-apartM / 2, apartM / 2} : new double[] {0}) {
                    desk.report(
                            "radar-" + second % 3,
                            SPEED_MPS * second + aheadM + ERROR_M * random.nextGaussian(),
                            ERROR_M * random.nextGaussian());
                    desk.stateError(ERROR_M);
                }
            };
            desk.play(0, SETTLED_S, scans);
            for (int second = SETTLED_S; second < SECONDS; second++) {
                desk.play(second, second + 1, scans);
                int shown = desk.liveRows().size() + desk.unconfirmedRows().size();
                assertThat(shown).as("seed %d at %d s", seed, second).isPositive();
                withTwo += shown > 1 ? 1 : 0;
            }
        }
        return (double) withTwo / (SEEDS * (SECONDS - SETTLED_S));
    }
}
