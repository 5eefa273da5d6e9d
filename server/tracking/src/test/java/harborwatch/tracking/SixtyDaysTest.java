package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Times that are kept in 32 bits turn negative after 24.9 days, and come round again after 49.7. */
class SixtyDaysTest {
    private static final int SCAN_MS = 5_000;
    private static final int SCANS_A_DAY = 86_400_000 / SCAN_MS;

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void shipsAtAnchorKeepTheirTracksThoughACameraSawOneOfThemLongAgo() {
        int scansWithAShipMissing = 0;
        for (int scan = 0; scan < 60 * SCANS_A_DAY; scan++) {
            plot("radar", scan, 0);
            plot("radar", scan, 60);
            if (scan > 100 && scan < 160) {
                plot("camera", scan, 0);
            }
            if (scan % 36 == 0) {
                desk.fix("ais", "mmsi:240000123", 5_000, 0, 0, 0);
            }
            desk.step(SCAN_MS);
            if (scan == 55 * SCANS_A_DAY) {
                desk.failOver(0);
            }
            if (scan > 100
                    && scan % 4 == 0
                    && desk.liveRows().size() + desk.unconfirmedRows().size() != 3) {
                scansWithAShipMissing++;
            }
        }

        assertThat(scansWithAShipMissing).isZero();
        assertThat(desk.everLive).hasSize(3);
    }

    private void plot(String sensor, int scan, double eastM) {
        Observations plots = desk.report(sensor, eastM + random.nextDouble(-8, 8), random.nextDouble(-8, 8));
        plots.scan[plots.size() - 1] = scan;
        desk.stateError(10);
    }
}
