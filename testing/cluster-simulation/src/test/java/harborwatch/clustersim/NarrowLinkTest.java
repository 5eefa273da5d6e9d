package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** Promise 3 where the links between nodes are the limit. {@code -Dseed=N} tries other traffic. */
// Each of these clusters takes a good part of the heap.
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class NarrowLinkTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final long PROMISED_MS = 3_000;
    private static final long NARROW_MS = 20_000;
    private static final long RECOVERS_WITHIN_MS = 5_000;

    private final Sites sites = new Sites(SEED, "abc", 20, 6_000);
    private final long fromMs = sites.nowMs();

    @Test
    void narrowLinksCarryWhatTheyCanInTime() {
        List<Leader> workers = sites.workers();
        sites.narrowTo(0.77);

        holdAndRecover();

        assertInTimeAt(0.85 * 0.77, 1, 2, 3);
        assertThat(sites.workers()).isEqualTo(workers);
    }

    @Test
    void soDoLinksThatNarrowToAQuarter() {
        assertInTimeOnAQuarter();
    }

    private void assertInTimeOnAQuarter() {
        sites.narrowTo(0.25);
        sites.runFor(10_000);
        sites.widen();
        sites.runFor(RECOVERS_WITHIN_MS);

        assertThat(sites.cluster.hosts)
                .map(host -> sites.seenAt(host.node, fromMs, fromMs + 10_000).p99Ms())
                .allMatch(ms -> ms < PROMISED_MS);
    }

    @Test
    @KnownBug("forwarded-reports-late-on-narrow-links")
    void soTheyDoWhenSensorsSendToAnyNode() {
        sites.cluster.sensorsReachWorkers = false;
        assertInTimeOnAQuarter();
    }

    @Test
    void movingCellsDoesNotTipThemOver() {
        int movesBefore = sites.cluster.record.cellMoves();
        sites.narrowTo(1.15);
        Faults moves = Faults.onlyCellMoves(sites.cluster);
        sites.cluster.scheduler.after(NARROW_MS / 2, moves::endAll);

        holdAndRecover();

        assertThat(sites.cluster.record.cellMoves()).isGreaterThan(movesBefore + 5);
        assertInTimeAt(0.85, 1, 2, 3);
    }

    @Test
    void norDoEndlessMovesWhileLinksAndCoresAreBothShort() {
        sites.narrowTo(0.77);
        sites.cluster.hosts.forEach(host -> host.slowdown = 4);
        Faults moves = Faults.onlyCellMoves(sites.cluster);
        sites.cluster.scheduler.after(NARROW_MS, () -> {
            moves.endAll();
            sites.cluster.hosts.forEach(host -> host.slowdown = 1);
        });

        holdAndRecover();

        assertInTimeAt(0.85 * 0.77, 1, 2, 3);
    }

    @Test
    void aNodeThatCatchesUpOverThemDoesNotTipThemOver() {
        sites.narrowTo(1.5);
        sites.cluster.host(3).kill();
        sites.cluster.scheduler.after(5_000, () -> sites.restart(3));

        holdAndRecover();

        assertInTimeAt(0.85 * 0.77, 1, 2);
    }

    @Test
    void norDoesOneThatWakesFromAPause() {
        sites.narrowTo(1.5);
        sites.cluster.sensors.leavesFrozenNodes = true;
        sites.cluster.host(3).pause();
        sites.cluster.scheduler.after(5_000, sites.cluster.host(3)::resume);

        holdAndRecover();

        assertInTimeAt(0.85 * 0.77, 1, 2);
    }

    /** What they sent to that node during its pause is as late as they are patient, on any link. So the count begins when it wakes. */
    @Test
    void norDoSensorsThatHaveWaitedForItAllThatTime() {
        sites.narrowTo(1.5);
        sites.cluster.host(3).pause();
        sites.cluster.scheduler.after(5_000, sites.cluster.host(3)::resume);

        holdAndRecover();

        assertInTimeFrom(fromMs + 5_000, 0.85 * 0.77, 1, 2);
        assertThat(sites.seenAt(1, fromMs, fromMs + 5_000).p99Ms()).isLessThan(5_000 + PROMISED_MS);
    }

    @Test
    void oneNodesNarrowLinksCostTheOthersNothing() {
        sites.ways.stream()
                .filter(way -> way.from() == 3 || way.to() == 3)
                .forEach(way -> way.pipe().setBytesPerMs((int) way.neededBytesPerMs() / 2));
        sites.runFor(3_000);
        assertThat(sites.workersOn(3)).isZero();
        sites.runFor(7_000);
        assertThat(sites.latenessAtMs(3)).isGreaterThan(2_000);

        holdAndRecover();

        assertInTimeAt(0.98, 1, 2);
        assertThat(sites.latenessAtMs(3)).isLessThan(200);
    }

    private void holdAndRecover() {
        sites.runFor(fromMs + NARROW_MS - sites.nowMs());
        sites.widen();
        sites.runFor(RECOVERS_WITHIN_MS + 3_000);
        sites.cluster.sensors.stop();
        sites.runFor(1_000);
        sites.cluster.sensors.checkAccounts();
        for (Host host : sites.cluster.hosts) {
            Timeliness.Figures after = sites.seenAt(host.node, fromMs + NARROW_MS + RECOVERS_WITHIN_MS, sites.nowMs());
            assertThat(after.savedShare()).as("saved afterwards").isGreaterThan(0.999);
            assertThat(after.p99Ms()).as("p99 afterwards at node %d", host.node).isLessThan(300);
        }
    }

    private void assertInTimeAt(double leastSavedShare, int... nodes) {
        assertInTimeFrom(fromMs, leastSavedShare, nodes);
    }

    private void assertInTimeFrom(long firstMs, double leastSavedShare, int... nodes) {
        for (int node : nodes) {
            for (long ms = firstMs; ms <= fromMs + NARROW_MS - 10_000; ms += 5_000) {
                assertThat(sites.seenAt(node, ms, ms + 10_000).p99Ms())
                        .as("p99 at node %d, from %d ms", node, ms - fromMs)
                        .isLessThan(PROMISED_MS);
            }
        }
        assertThat(sites.seenAt(1, fromMs, fromMs + NARROW_MS).savedShare()).isGreaterThan(leastSavedShare);
    }
}
