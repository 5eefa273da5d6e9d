package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.TrackRows;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ship that eight radars see runs its filter for few of their plots, and is shown none the worse. */
class TalliesTest {
    private static final int RADARS = 8;
    private static final int STEP_MS = 250;
    private static final float ERROR_M = 15;

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(doubles = {0, 6})
    void everyPlotCountsAndATurnIsFollowed(double speedMps) {
        var times = new HashSet<Long>();
        var steadyM = new DoubleSummaryStatistics();
        var turningM = new DoubleSummaryStatistics();
        for (int step = 0; step < 480; step++) {
            double seconds = step * STEP_MS * 1e-3;
            double eastM = speedMps * Math.min(seconds, 90);
            double northM = 6 * Math.max(seconds - 90, 0);
            desk.report("radar" + step % RADARS, eastM + noise(), northM + noise());
            desk.stateError(ERROR_M);
            desk.step(STEP_MS);
            if (seconds >= 40) {
                TrackRows rows = desk.picture.rows();
                int row = desk.liveRows().getFirst();
                double ageS = (desk.nowMs - STEP_MS - rows.time(row)) * 1e-3;
                double missM = desk.missM(row, eastM - rows.eastMps(row) * ageS, northM - rows.northMps(row) * ageS);
                (seconds < 90 ? steadyM : turningM).accept(missM);
                times.add(rows.time(row));
                assertThat(ageS).isLessThanOrEqualTo(2);
            }
        }

        assertThat(times.size()).isLessThan(320 / 2);
        assertThat(steadyM.getAverage()).isLessThan(ERROR_M / 3);
        assertThat(turningM.getMax()).isLessThan(3 * ERROR_M);
        assertThat(desk.everLive).hasSize(1);
        desk.assertAllApplied();
    }

    private double noise() {
        return ERROR_M * random.nextGaussian();
    }
}
