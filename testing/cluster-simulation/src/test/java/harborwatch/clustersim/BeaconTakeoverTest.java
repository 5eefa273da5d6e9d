package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Cells;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is killed at every moment of a beacon's first minute, since many begin one after another. No radar sees them. */
final class BeaconTakeoverTest {
    private static final int BEACONS = 120;
    private static final long KILL_MS = 62_000;
    private static final long END_MS = KILL_MS + 45_000;
    private static final long PROMISED_MS = 3_000;
    private static final int E7_A_METRE = 90;
    private static final List<Integer> PERIODS_MS = List.of(2_000, 5_000, 10_000, 20_000);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 30);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Long> firstSentMs = new HashMap<>();
    private long lastSeq;

    @ParameterizedTest
    @CsvSource({"1,3000", "2,18000", "3,10000"})
    void eachBeaconHasOneAlertInTime(int node, long downMs) {
        cluster.sensors.stop();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(5_000);
        for (int number = 0; number < BEACONS; number++) {
            launch(number, node % 3 + 1);
        }
        cluster.scheduler.after(KILL_MS, cluster.host(node)::kill);
        cluster.scheduler.after(KILL_MS + downMs, cluster.host(node)::start);
        var publishedMs = new HashMap<String, Long>();
        cluster.scheduler.every(
                50,
                () -> cluster.record
                        .alerts
                        .newest
                        .values()
                        .forEach(alert -> publishedMs.putIfAbsent(alert.identity(), cluster.scheduler.nowMs())));
        cluster.scheduler.runFor(END_MS + 5_000);

        assertThat(firstSentMs).hasSize(BEACONS).allSatisfy((identity, sentMs) -> {
            assertThat(cluster.record.alerts.about(identity)).singleElement().matches(Alert::isActive);
            assertThat(publishedMs.get(identity)).isLessThan(sentMs + PROMISED_MS);
        });
    }

    /** It drifts over a shard's edge. One in four is first heard of by a call with no position. */
    private void launch(int number, int gateway) {
        String identity = "mmsi:" + (970_000_100 + number);
        long startMs = KILL_MS + 2_000 - (number % 2 == 0 ? 500L : 60L) * number;
        int periodMs = PERIODS_MS.get(random.nextInt(PERIODS_MS.size()));
        double speedMps = random.nextDouble(0.3, 1.5);
        int startE7 = edgeAbove(100_000_000 + 700_000 * number) - random.nextInt(20) * E7_A_METRE;
        if (random.nextInt(4) == 0) {
            cluster.scheduler.after(startMs - 1_500, () -> call(identity, gateway));
        }
        for (long atMs = startMs; atMs < END_MS; atMs += periodMs) {
            int latE7 = startE7 + (int) (speedMps * (atMs - startMs) / 1e3 * E7_A_METRE);
            cluster.scheduler.after(atMs, () -> report(identity, latE7, speedMps, gateway));
        }
    }

    private void call(String identity, int gateway) {
        long nowMs = cluster.scheduler.nowMs();
        var call = new Signal(Signal.Type.CALL, Emergency.SART, "ais", identity, nowMs, nowMs, null, null);
        firstSentMs.putIfAbsent(identity, nowMs);
        var _ = process(gateway).router.alerts().submit(List.of(new Hear(call, "feed")));
    }

    private void report(String identity, int latE7, double speedMps, int gateway) {
        var fix = new Observations();
        int row = fix.add("ais", ++lastSeq, cluster.scheduler.nowMs(), latE7, 0);
        fix.setIdentity(row, identity);
        fix.kind[row] = Kind.VESSEL.code();
        fix.errM[row] = 5;
        fix.speedMps[row] = (float) speedMps;
        fix.courseDeg[row] = 0;
        firstSentMs.putIfAbsent(identity, fix.time[row]);
        var _ = process(gateway).router.submit(gateway, fix);
    }

    private NodeProcess process(int node) {
        return Objects.requireNonNull(cluster.host(node).process());
    }

    private int edgeAbove(int latE7) {
        int edgeE7 = latE7;
        while (shardAt(edgeE7) == shardAt(latE7)) {
            edgeE7 += E7_A_METRE;
        }
        return edgeE7;
    }

    private int shardAt(int latE7) {
        return cluster.foundingCells.ownerOf(Cells.leafAt(latE7, 0));
    }
}
