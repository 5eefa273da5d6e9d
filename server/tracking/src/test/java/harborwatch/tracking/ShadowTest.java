package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A named ship goes into a radar's shadow, where a boat beside it is still seen. */
class ShadowTest {
    private static final int SHADOW_S = 70;

    @ParameterizedTest
    @CsvSource({"2,200,72", "6,200,0", "6,200,72", "6,120,0"})
    void theShipKeepsItsName(float speedMps, double abeamM, int boatFromS) {
        for (int seed = 0; seed < 30; seed++) {
            var desk = new Desk();
            var random = new SplittableRandom(seed);
            int firstFixS = seed;
            desk.play(0, 160, second -> {
                if (second % 3 == 0 && second < SHADOW_S) {
                    plot(desk, random, speedMps * second, 0);
                }
                if (second % 3 == 0 && second >= boatFromS) {
                    plot(desk, random, speedMps * second, abeamM);
                }
                if (second % 30 == firstFixS) {
                    desk.fix("ais", "mmsi:240000001", speedMps * second, 0, speedMps, 90);
                    desk.stateError(5);
                }
                TrackRows rows = desk.picture.rows();
                for (int row = 0; row < rows.size(); row++) {
                    if (rows.isOnScreen(row) && rows.identity(row) != Identity.NONE) {
                        assertThat(desk.missM(row, speedMps * (rows.time(row) - Desk.START_MS) * 1e-3, 0))
                                .as("second %d of seed %d", second, firstFixS)
                                .isLessThan(abeamM / 2);
                    }
                }
            });

            assertThat(desk.liveRows().size() + desk.unconfirmedRows().size()).isEqualTo(2);
        }
    }

    /** Scans have seen both for two minutes. Half a minute into the shadow she turns 60 degrees away from the boat. */
    @ParameterizedTest
    @CsvSource({"3,5,-60,-60", "6,8,60,-60", "10,5,85,0", "10,3,-120,0", "6,11,0,-70", "30,5,100,-40"})
    void soSheDoesBesideABoatThatHasKeptHerCompany(int everyS, float speedMps, double aheadM, double abeamM) {
        for (int seed = 0; seed < 10; seed++) {
            var desk = new Desk();
            var random = new SplittableRandom(seed);
            desk.play(0, 301, second -> {
                double runM = speedMps * Math.max(0, second - 150);
                double eastM = speedMps * second - runM / 2;
                if (second % 3 == 0 && second < 120) {
                    plot(desk, random, eastM, 0);
                }
                if (second % 3 == 0) {
                    plot(desk, random, speedMps * second + aheadM, abeamM);
                }
                if (second % everyS == 0) {
                    desk.fix("ais", "mmsi:240000001", eastM, runM * Math.sqrt(0.75), speedMps, runM > 0 ? 30 : 90);
                    desk.stateError(10);
                }
            });

            TrackRows rows = desk.picture.rows();
            assertThat(desk.liveRows()).as("seed %d", seed).hasSize(2).allSatisfy(row -> {
                double fromBoatM = desk.missM(row, 300 * speedMps + aheadM, abeamM);
                assertThat(rows.identity(row) == Identity.NONE).isEqualTo(fromBoatM < 100);
            });
        }
    }

    @KnownBug("ship-in-shadow-stays-in-doubt")
    @Test
    void andSheIsLiveIfTheBoatFirstShowsAsSheGoes() {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        desk.play(0, 250, second -> {
            if (second % 3 == 0) {
                plot(desk, random, 5 * second, second < SHADOW_S ? 0 : -110);
            }
            if (second % 10 == 0) {
                double runM = 5 * Math.max(0, second - SHADOW_S);
                desk.fix("ais", "mmsi:240000001", 5 * second - runM, runM, 5, runM > 0 ? 0 : 90);
                desk.stateError(10);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    private static void plot(Desk desk, SplittableRandom random, double eastM, double northM) {
        if (random.nextInt(10) > 0) {
            desk.report("radar", eastM + 10 * random.nextGaussian(), northM + 10 * random.nextGaussian());
            desk.stateError(10);
        }
    }
}
