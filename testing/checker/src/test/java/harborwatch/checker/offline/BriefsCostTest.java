package harborwatch.checker.offline;

import static harborwatch.checker.offline.OfflineRun.START_MS;
import static harborwatch.checker.offline.OfflineRun.STEP_MS;

import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;
import harborwatch.testing.Budgets;
import harborwatch.testing.CountingLoader;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * {@code faults whole-brief} fills its nodes' cores while the coast is found and in the storm's flush, so a dearer tracker makes
 * it late. Raise one of its budgets only after that case has passed again.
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
        var brief = (LongUnaryOperator)
                new CountingLoader(List.of("harborwatch.tracking.", "harborwatch.model.", "it.unimi."), _ -> false)
                        .loadClass(Brief.class.getName())
                        .getConstructor()
                        .newInstance();

        Budgets.assertMet(Map.of(
                "tracker.finding_the_coast", (double) brief.applyAsLong(10_000),
                "tracker.following_it", (double) brief.applyAsLong(50_000),
                "tracker.the_flush", (double) brief.applyAsLong(60_000)));
    }
}
