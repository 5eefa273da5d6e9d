package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ship that sends a fix every 30 s goes into a radar's shadow, where a boat beside it is still seen. */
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

    private static void plot(Desk desk, SplittableRandom random, double eastM, double northM) {
        if (random.nextInt(10) > 0) {
            desk.report("radar", eastM + 10 * random.nextGaussian(), northM + 10 * random.nextGaussian());
            desk.stateError(10);
        }
    }
}
