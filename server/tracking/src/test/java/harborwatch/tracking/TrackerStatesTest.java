package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.TrackRows;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A tracker state is several times the size of its row, and on a new coast every track is young. */
class TrackerStatesTest {
    private static final int BOATS = 20;
    private static final int RADARS = 8;
    private static final int STEPS = 40;

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);
    private int states;

    @Test
    void aYoungTrackWritesFewAndCanBeTakenOverAllTheSame() {
        desk.onlooker = step -> {
            TrackRows rows = step.changes();
            for (int row = 0; row < rows.size(); row++) {
                states += rows.hasTrackerState(row) ? 1 : 0;
            }
        };
        sail(0, STEPS / 2);
        assertThat(states).isLessThan(8 * BOATS);

        desk.failOver(0);
        sail(STEPS / 2, STEPS);
        assertThat(desk.liveRows()).hasSize(BOATS);
        assertThat(desk.everLive).hasSize(BOATS);
        desk.assertAllApplied();
    }

    private void sail(int fromStep, int toStep) {
        for (int step = fromStep; step < toStep; step++) {
            for (int boat = 0; boat < BOATS; boat++) {
                desk.report("radar" + step % RADARS, step + noise(), 1_000 * boat + noise());
                desk.stateError(10);
            }
            desk.step(250);
        }
    }

    private double noise() {
        return 10 * random.nextGaussian();
    }
}
