package harborwatch.checker.offline;

import static harborwatch.checker.offline.OfflineRun.START_MS;
import static harborwatch.checker.offline.OfflineRun.STEP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * {@code faults whole-brief} fills its nodes' cores while the coast is found and in the storm's flush, so a dearer tracker makes
 * it late. The bounds are a tenth over the tracker with which it passed. Raise one only after that case has passed again.
 */
class BriefsCostTest {
    /** A twentieth of the brief. It plays on until a time, and gives the millions of instructions that the trackers ran meanwhile. */
    public static final class Brief implements LongUnaryOperator {
        private final Simulation simulation =
                new Simulation(Scenarios.named("tessaly", 3_000).with(Storms.USUAL.firstEndingAt(50_000)), START_MS);
        private final TrackerGroup trackers = new TrackerGroup(new Partitioning(4, 12), DoubleOdds.FITTED);
        private long nowMs = START_MS;

        @Override
        public long applyAsLong(long untilMs) {
            long instructions = 0;
            while (nowMs < START_MS + untilMs) {
                nowMs += STEP_MS;
                simulation.advanceTo(nowMs, trackers::admit, _ -> {});
                long before = CountingLoader.Counter.read();
                trackers.step(nowMs, _ -> {});
                instructions += CountingLoader.Counter.read() - before;
            }
            return instructions / 1_000_000;
        }
    }

    @Test
    void theTrackerIsNoDearerThanTheBriefsNodesCanBear() throws ReflectiveOperationException {
        var brief = (LongUnaryOperator) new CountingLoader()
                .loadClass(Brief.class.getName())
                .getConstructor()
                .newInstance();

        assertThat(brief.applyAsLong(10_000)).as("finding the coast").isBetween(1_000L, 9_000L);
        assertThat(brief.applyAsLong(50_000)).as("following it into the storm").isBetween(1_000L, 8_850L);
        assertThat(brief.applyAsLong(60_000)).as("the flush").isBetween(1_000L, 5_200L);
    }
}
