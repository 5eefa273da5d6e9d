package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The cluster simulation with a {@link Coastguard}. It takes {@code -Dseed} and {@code -Dseeds} as {@link ClusterSimulationTest} does. */
class AlertSimulationTest {
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final long SEEDS = Long.getLong("seeds", 60);

    private record Run(long seed, String brokenPromise, long alerts, long merged, int moves) {}

    @Test
    void eachCallHasOneAlertAndNoActionIsLostUnderSeededFaults() {
        List<Run> runs = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(AlertSimulationTest::run)
                .toList();

        assertThat(runs.stream().filter(run -> !run.brokenPromise().isEmpty())).isEmpty();
        assertThat(runs.stream().mapToLong(Run::moves).sum()).isGreaterThan(SEEDS);
        // An alert is raised a second time, and then merged, only beside a shard that is down.
        assertThat(runs.stream().mapToLong(Run::merged).sum())
                .isLessThanOrEqualTo(
                        Math.ceilDiv(runs.stream().mapToLong(Run::alerts).sum(), 20));
    }

    private static Run run(long seed) {
        try {
            AlertRecord alerts = SimulatedCluster.runWithDistress(seed).alerts;
            long merged = alerts.newest.values().stream()
                    .filter(alert -> alert.into() != 0)
                    .count();
            return new Run(seed, "", alerts.newest.size(), merged, alerts.moves);
        } catch (AssertionError | RuntimeException broken) {
            return new Run(seed, broken + " at " + broken.getStackTrace()[0], 0, 0, 0);
        }
    }
}
