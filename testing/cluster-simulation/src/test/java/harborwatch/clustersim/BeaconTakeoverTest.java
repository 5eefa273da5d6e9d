package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Cells;
import harborwatch.model.Condition;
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
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is killed at every moment of a beacon's first minute, since many begin one after another. No radar sees them. */
final class BeaconTakeoverTest {
    private static final int BEACONS = 120;
    private static final long KILL_MS = 62_000;
    private static final long END_MS = KILL_MS + 45_000;
    private static final long PROMISED_MS = 3_000;
    private static final int E7_A_METRE = 90;
    private static final int CLEAR_E7 = 700 * E7_A_METRE;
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
        Map<String, Long> publishedMs = watchAlertsBy(Alert::identity);
        cluster.scheduler.runFor(END_MS + 5_000);

        assertThat(firstSentMs).hasSize(BEACONS).allSatisfy((identity, sentMs) -> {
            assertThat(cluster.record.alerts.about(identity)).singleElement().matches(Alert::isActive);
            assertThat(publishedMs.get(identity)).isLessThan(sentMs + PROMISED_MS);
        });
    }

    @ParameterizedTest
    @CsvSource({"true,1000", "false,500"})
    void farFromAnEdgeANewWorkerHardlyKeepsAnAlertWaiting(boolean isNamed, long mostMs) {
        cluster.sensors.stop();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(10_000);
        cluster.host(1).kill();
        var savedMs = new HashMap<String, Long>();
        Map<String, Long> publishedMs = watchAlertsBy(Alert::sensor);
        for (int number = 0; number < BEACONS; number++) {
            String sensor = "drone-" + number;
            var fix = new Observations();
            int latE7 = openWaterAbove(100_000_000 + 2_000_000 * number);
            int row = fix.add(sensor, 1, cluster.scheduler.nowMs(), latE7, CLEAR_E7);
            fix.errM[row] = 5;
            fix.condition[row] = Condition.with(Condition.NONE, Emergency.MAN_OVERBOARD);
            if (isNamed) {
                fix.setIdentity(row, "mmsi:" + (972_000_100 + number));
            }
            var _ = process(2).router.submit(2, fix).thenRun(() -> savedMs.put(sensor, cluster.scheduler.nowMs()));
            cluster.scheduler.runFor(25);
        }
        cluster.scheduler.runFor(5_000);

        assertThat(savedMs)
                .hasSize(BEACONS)
                .allSatisfy(
                        (sensor, atMs) -> assertThat(publishedMs.get(sensor)).isLessThan(atMs + mostMs));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void norDoesItRaiseASecondForACallThatHadNoPosition(int node) {
        cluster.sensors.stop();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(10_000);
        List<String> ships = IntStream.range(0, BEACONS)
                .mapToObj(number -> "mmsi:" + (970_000_100 + number))
                .toList();
        ships.forEach(ship -> call(ship, 2));
        cluster.scheduler.runFor(3_000);
        cluster.host(node).kill();
        for (int number = 0; number < BEACONS; number++) {
            report(ships.get(number), openWaterAbove(100_000_000 + 2_000_000 * number), CLEAR_E7, 0, 2);
            cluster.scheduler.runFor(25);
        }
        cluster.scheduler.runFor(5_000);

        assertThat(ships)
                .allSatisfy(ship -> assertThat(cluster.record.alerts.about(ship))
                        .singleElement()
                        .matches(alert -> alert.track() != 0));
    }

    /** When the first alert with each key was published. */
    private Map<String, Long> watchAlertsBy(Function<Alert, String> key) {
        var publishedMs = new HashMap<String, Long>();
        cluster.scheduler.every(
                50,
                () -> cluster.record
                        .alerts
                        .newest
                        .values()
                        .forEach(alert -> publishedMs.putIfAbsent(key.apply(alert), cluster.scheduler.nowMs())));
        return publishedMs;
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
            cluster.scheduler.after(atMs, () -> report(identity, latE7, 0, speedMps, gateway));
        }
    }

    private void call(String identity, int gateway) {
        long nowMs = cluster.scheduler.nowMs();
        var call = new Signal(Signal.Type.CALL, Emergency.SART, "ais", identity, nowMs, nowMs, null, null);
        firstSentMs.putIfAbsent(identity, nowMs);
        var _ = process(gateway).router.alerts().submit(List.of(new Hear(call, "feed")));
    }

    private void report(String identity, int latE7, int lonE7, double speedMps, int gateway) {
        var fix = new Observations();
        int row = fix.add("ais", ++lastSeq, cluster.scheduler.nowMs(), latE7, lonE7);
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

    /** Just east of the prime meridian, which is an edge. */
    private int openWaterAbove(int latE7) {
        return edgeAbove(latE7) + CLEAR_E7;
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
