package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.cluster.Directory.Leader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work leaves a slow node, near or far, and stays with a far one that is well. */
class SlowNodeTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int OBJECTS = 300;

    @ParameterizedTest(name = "{0} ms apart")
    @ValueSource(ints = {2, 60})
    void workLeavesAStarvedNodeAndReturnsOnlyOnceItIsFed(int roundTripMs) {
        var sites = new Sites(SEED, "abc", roundTripMs, OBJECTS);
        assertThat(sites.workersOn(3)).isPositive();

        sites.cluster.host(3).slowdown = 12;
        sites.runFor(2_000);
        assertEmptyFor(sites, 40_000);

        sites.cluster.host(3).slowdown = 1;
        sites.runFor(20_000);
        assertThat(sites.workersOn(3)).isPositive();
    }

    @ParameterizedTest(name = "{0} ms apart")
    @ValueSource(ints = {2, 60})
    void workLeavesANodeThatStuttersTooBrieflyForAnElection(int roundTripMs) {
        var sites = new Sites(SEED, "abc", roundTripMs, OBJECTS);
        Host slow = sites.cluster.host(3);
        sites.cluster.scheduler.every(400, () -> {
            slow.pause();
            sites.cluster.scheduler.after(300, slow::resume);
        });

        sites.runFor(400 + 2_000);
        assertEmptyFor(sites, 40_000);
    }

    @Test
    void nodesThatAreAllStarvedKeepTheirWork() {
        var sites = new Sites(SEED, "abc", 2, OBJECTS);
        List<Leader> workers = sites.workers();

        sites.cluster.hosts.forEach(host -> host.slowdown = 12);
        sites.runFor(20_000);

        assertThat(sites.workers()).isEqualTo(workers);
    }

    @Test
    void workReturnsToAStarvedNodeOnceTheOthersAreNoBetterOff() {
        var sites = new Sites(SEED, "abc", 2, OBJECTS);
        sites.cluster.host(3).slowdown = 4;
        sites.runFor(3_000);
        assertThat(sites.workersOn(3)).isZero();

        sites.cluster.hosts.forEach(host -> host.slowdown = 4);
        sites.runFor(40_000);

        assertThat(sites.workersOn(3)).isPositive();
    }

    @Test
    void aFarNodeKeepsItsWorkWhenAnotherSiteIsLost() {
        var sites = new Sites(SEED, "aacbb", 60, OBJECTS);

        List.of(4, 5).forEach(node -> sites.cluster.host(node).reboot());
        sites.runFor(3_000);

        for (int second = 0; second < 20; second++) {
            assertThat(sites.workersOn(3)).as("after %d s", second).isPositive();
            sites.runFor(1_000);
        }
    }

    private static void assertEmptyFor(Sites sites, long lengthMs) {
        for (long ms = 0; ms < lengthMs; ms += 100) {
            assertThat(sites.workersOn(3)).as("after %d ms more", ms).isZero();
            assertThat(sites.workersOn(1) + sites.workersOn(2))
                    .as("the others' workers after %d ms more", ms)
                    .isEqualTo(sites.cluster.shards);
            assertThat(sites.workers())
                    .as("where reports are sent after %d ms more", ms)
                    .allMatch(worker -> worker.node() == 1 || worker.node() == 2);
            sites.runFor(100);
        }
    }
}
