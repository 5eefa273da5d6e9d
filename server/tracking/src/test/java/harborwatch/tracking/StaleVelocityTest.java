package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long ship sails east under a sharp radar, with her antenna far aft. She repeats an old course. */
class StaleVelocityTest {
    private static final int SEEDS = 30;
    private static final float SPEED_MPS = 7;
    private static final double ANTENNA_M = -90;

    @ParameterizedTest
    @CsvSource({"6,35,false", "6,55,true", "10,45,true", "15,50,true", "30,50,false"})
    void sheIsLiveOnceAndSoonOneTrack(int everyS, float offDeg, boolean hasNeighbour) {
        int craft = hasNeighbour ? 2 : 1;
        for (int seed = 0; seed < SEEDS; seed++) {
            var desk = new Desk();
            var random = new Random(7_919L * seed);
            int spellS = 0;
            for (int now = 0; now < 60 + 2 * everyS; now++) {
                desk.play(now, now + 1, second -> {
                    if (second % 2 == 0) {
                        plot(desk, random, SPEED_MPS * second, 0);
                    }
                    if (second % 2 == 0 && hasNeighbour) {
                        plot(desk, random, 100 + 4 * second, 230);
                    }
                    if (second % everyS == 1) {
                        double eastM = SPEED_MPS * second + ANTENNA_M + 10 * random.nextGaussian();
                        desk.fix("ais", "mmsi:240000101", eastM, 10 * random.nextGaussian(), SPEED_MPS, 90 + offDeg);
                        desk.stateError(10);
                    }
                });
                spellS = desk.liveRows().size() > craft ? spellS + 1 : 0;
                assertThat(spellS).as("seconds live twice, seed %d", seed).isLessThanOrEqualTo(10);
            }
            assertThat(desk.liveRows().size() + desk.unconfirmedRows().size())
                    .as("tracks on the screen, seed %d", seed)
                    .isEqualTo(craft);
        }
    }

    @Test
    void soIsOneThatStatesNoSpeedAndIsHeardEachMinute() {
        for (int seed = 0; seed < 10 * SEEDS; seed++) {
            var desk = new Desk();
            var random = new Random(7_919L * seed);
            int spellS = 0;
            for (int now = 0; now < 200; now++) {
                desk.play(now, now + 1, second -> {
                    if (second % 2 == 0) {
                        plot(desk, random, SPEED_MPS * second, 0);
                    }
                    if (second % 60 == 1) {
                        desk.fix("ais", "mmsi:240000101", SPEED_MPS * second + ANTENNA_M, 0, Float.NaN, Float.NaN);
                        desk.stateError(10);
                    }
                });
                spellS = desk.liveRows().size() > 1 ? spellS + 1 : 0;
                assertThat(spellS).as("seconds live twice, seed %d", seed).isLessThanOrEqualTo(10);
            }
        }
    }

    private static void plot(Desk desk, Random random, double eastM, double northM) {
        if (random.nextInt(10) > 0) {
            desk.report("radar", eastM + 5 * random.nextGaussian(), northM + 5 * random.nextGaussian());
            desk.stateError(5);
        }
    }
}
