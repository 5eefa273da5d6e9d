package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In overload a report may wait for 2 s before it is saved, so frozen nodes must cost readers little more than the takeover. */
class SiteLossTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int OBJECTS = 150;
    private static final long READERS_PATIENCE_MS = 300;

    @Test
    void aNodeThatRestartsBesideOnlyTheControllersMajorityKnowsTheTime() {
        var sites = new Sites(SEED, "abca", 30, 10, true);
        sites.cluster.host(1).kill();
        sites.cluster.host(4).kill();
        sites.runFor(3_000);

        sites.cluster.host(3).kill();
        sites.restart(3);
        sites.runFor(3_000);

        assertThat(Objects.requireNonNull(sites.cluster.host(3).process())
                        .gossip
                        .clock()
                        .nowMs())
                .isPositive();
    }

    /** The machines differ in speed, so that the slowest is short of time for what the others accept and forward. */
    @Test
    @KnownBug("late-on-separate-machines")
    void machinesOfUnequalSpeedPublishInTime() {
        var sites = new Sites(SEED, "abcabc", 30, 1_000, true);
        long fromMs = sites.nowMs();

        sites.cluster.hosts.forEach(host -> host.slowdown = 40 * host.node);
        sites.runFor(10_000);
        sites.cluster.hosts.forEach(host -> host.slowdown = 1);
        sites.runFor(5_000);

        assertThat(sites.seenAt(1, fromMs, fromMs + 10_000).p99Ms()).isLessThan(3_000);
    }

    @Test
    void aSiteWhoseNodesBootTogetherLeavesTheWorkersAlone() {
        assertThatTheWorkersStayIfASiteBoots(0);
    }

    @Test
    @KnownBug("returning-site-restarts-workers")
    void soDoesOneWhoseNodesBootASecondApart() {
        assertThatTheWorkersStayIfASiteBoots(1_000);
    }

    private static void assertThatTheWorkersStayIfASiteBoots(long apartMs) {
        var sites = new Sites(SEED, "abcabc", 30, 10, true);
        sites.cluster.host(2).reboot();
        sites.cluster.host(5).reboot();
        sites.runFor(10_000);
        var before = sites.workers();

        sites.restart(2);
        sites.runFor(apartMs);
        sites.restart(5);
        sites.runFor(1_500 - apartMs);

        assertThat(sites.workers()).isEqualTo(before);
    }

    @ParameterizedTest(name = "nodes {1} and {2} of {0}")
    @CsvSource({"abcabc,1,4", "abcabc,2,5", "aabbcc,1,2", "aabbcc,5,6", "abcabc,1,2", "aaaaaa,2,3"})
    void everyReaderIsBackWithTheNewWorkers(String layout, int one, int other) {
        var sites = new Sites(SEED, layout, 30, OBJECTS, true);
        List<Integer> survivors = IntStream.rangeClosed(1, layout.length())
                .filter(node -> node != one && node != other)
                .boxed()
                .toList();
        long frozenAtMs = sites.nowMs();
        sites.cluster.host(one).pause();
        sites.cluster.host(other).pause();
        sites.runFor(READERS_PATIENCE_MS);
        sites.moveReader(one, survivors.getFirst());
        sites.moveReader(other, survivors.getLast());
        sites.runFor(6_000);

        assertThat(IntStream.rangeClosed(1, layout.length())
                        .mapToLong(node -> sites.longestSilenceAt(node, frozenAtMs)))
                .as("each reader's longest wait for any shard")
                .allMatch(ms -> ms < 1_300);
    }
}
