package harborwatch.api.sensors;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.sensors.FeedBoard;
import harborwatch.services.sensors.FeedHealth;
import harborwatch.services.sensors.SensorAlarm;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.services.sensors.SensorMemory;
import harborwatch.stream.cluster.Peers;
import harborwatch.testing.KnownBug;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 of three watches a sensor that reports to node 2. */
public class SensorWatchTest implements Peers {
    private final AtomicLong nowMs = new AtomicLong(1_800_000_000_000L);
    private volatile Set<Integer> reachable = Set.of(1, 2, 3);
    private volatile Set<String> dead = Set.of();
    private volatile int flagsOfNode2;

    private final FakeNode registry = new FakeNode();
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final SensorLedger ofNode2 = ledger();
    private final FeedBoard feeds = new FeedBoard(registry, () -> Instant.ofEpochMilli(nowMs.get()));
    private final SensorEndpoints sensors = new SensorEndpoints(
            ledger(),
            feeds,
            this,
            registry,
            () -> List.of(1, 2, 3),
            List::of,
            commands -> {
                dead = ((DeadSensors) commands.getFirst()).lastHeardMs().keySet();
                return CompletableFuture.completedFuture(List.of());
            },
            metrics);

    @Test
    @KnownBug("two-feeds-given-one-name")
    void theDeathOfOneOfTwoFeedsUnderOneNameIsNoticed() {
        var sources = List.of(new FeedHealth.Source("tcp://a:1", 0, 0, 0, List.of(), null, null));
        for (int round = 0; round < 40; round++, nowMs.addAndGet(SensorAlarm.WATCH_MS)) {
            feeds.hear(new FeedHealth("feed:cape", 1_000L + round, 0, 0, sources, 0, false));
            if (round < 10) {
                feeds.hear(new FeedHealth("feed:cape", round, 0, 0, sources, 0, false));
            }
            sensors.watch(2);
            sensors.judge().join();
        }
        assertThat(dead).isNotEmpty();
    }

    @Test
    void aSensorAndAFeedThatComeAndDieWithoutTheControllerAreMissedAndSavedLater() {
        registry.loseController();
        var alarmed = new HashSet<String>();
        var batch = new Observations();
        batch.add("radar", 1, nowMs.get(), 0, 0);
        ofNode2.hear(batch, 0, 1);
        var source = new FeedHealth.Source("tcp://a:1", 0, 0, 0, List.of(), null, null);
        feeds.hear(new FeedHealth("feed:cape", 0, 0, 0, List.of(source), 0, false));
        for (int round = 0; round < 360; round++, nowMs.addAndGet(SensorAlarm.WATCH_MS)) {
            sensors.watch(0);
            sensors.judge().exceptionally(_ -> null).join();
            alarmed.addAll(dead);
        }
        assertThat(alarmed).containsOnly("radar", "feed:cape");

        registry.regainController();
        feeds.save();
        sensors.judge().exceptionally(_ -> null).join();
        assertThat(registry.table("sensors")).containsOnlyKeys("radar");
        assertThat(registry.table("feeds")).containsOnlyKeys("feed:cape");

        feeds.forget("feed:cape").join();
        assertThat(feeds.all()).isEmpty();
    }

    @Test
    void aSensorIsDeadOnlyOnceItHasBeenSilentWhileTheClusterListened() {
        reportAndWatch();
        nowMs.addAndGet(1_800_000);

        for (long listenedMs = 0; listenedMs <= SensorAlarm.DEAD_AFTER_MS; listenedMs += SensorAlarm.WATCH_MS) {
            assertThat(dead).isEmpty();
            nowMs.addAndGet(SensorAlarm.WATCH_MS);
            sensors.watch(2);
            sensors.judge().join();
        }

        assertThat(dead).containsExactly("radar");
    }

    @ParameterizedTest
    @CsvSource({"stays, 50", "dies, 55", "restarts, 55"})
    void aSilenceIsNotCalledEarlyThoughTheLastReportIsLostWithItsNode(String fate, int calledAtS) {
        long lastAskedMs = nowMs.get() + 60_000;
        for (; nowMs.get() < lastAskedMs; nowMs.addAndGet(SensorAlarm.WATCH_MS)) {
            sensors.watch(2);
            reportAndWatch();
        }
        reportAndWatch();
        // Whatever it hears from now on is lost, unless it stays.
        reachable = fate.equals("dies") ? Set.of(1, 3) : reachable;

        while (dead.isEmpty() && nowMs.get() < lastAskedMs + 100_000) {
            nowMs.addAndGet(SensorAlarm.WATCH_MS);
            flagsOfNode2 = fate.equals("restarts") && nowMs.get() < lastAskedMs + 15_000 ? 2 : 0;
            sensors.watch(2);
            sensors.judge().join();
        }

        assertThat(nowMs.get() - lastAskedMs).isEqualTo(1000L * calledAtS);
    }

    @Test
    void aNodeThatIsCutOffCallsNoSensorSilent() {
        reportAndWatch();
        nowMs.addAndGet(1_800_000);

        reachable = Set.of(1);
        sensors.judge().join();
        assertThat(faults()).isZero();

        reachable = Set.of(1, 3);
        sensors.judge().join();
        assertThat(faults()).isOne();
    }

    @Test
    void aSensorThatWasJustHeardStaysForgottenUntilItReportsAgain() {
        reportAndWatch();
        nowMs.addAndGet(5_000);

        new SensorMemory(registry).forget("radar", nowMs.get()).join();
        sensors.judge().join();
        assertThat(registry.table("sensors")).isEqualTo(Map.of());

        nowMs.addAndGet(5_000);
        reportAndWatch();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "11, true"})
    void aDirectionFinderIsListedAndIsDeadOnlyIfItsBearingsWereSteady(int minutes, boolean isDead) {
        for (int second = 0; second < 60 * (minutes + 12); second += 5) {
            if (second < 60 * minutes) {
                var batch = new Observations();
                UntrackedReport.setBearing(batch, batch.add("finder", second, nowMs.get(), 0, 0), 70, 2);
                ofNode2.hear(batch, 0, 1);
            }
            sensors.watch(2);
            sensors.judge().join();
            nowMs.addAndGet(5_000);
        }

        assertThat(ByteWriter.bytesOf(out -> ofNode2.write(out)))
                .asString(StandardCharsets.ISO_8859_1)
                .contains("finder");
        assertThat(dead.contains("finder")).isEqualTo(isDead);
    }

    @ParameterizedTest
    @CsvSource({
        "'', disconnected, feed:cape tcp://a:1",
        "radar, disconnected, radar",
        "radar other, undecodable, feed:cape tcp://a:1",
        "radar other, missing, feed:cape"
    })
    void aFailingSourceOrAMissingFeedHasOneAlertWhateverItsSensors(String carried, String fault, String alert) {
        if (!carried.isEmpty()) {
            reportAndWatch();
        }
        feeds.enrol("feed:cape", "token").join();
        var raised = new HashSet<String>();
        for (long forMs = 0; forMs < 1_800_000; forMs += SensorAlarm.WATCH_MS) {
            if (forMs == 0 || !fault.equals("missing")) {
                var source = new FeedHealth.Source("tcp://a:1", 0, 0, forMs, List.of(carried.split(" ")), fault, forMs);
                feeds.hear(new FeedHealth("feed:cape", 0, 0, 0, List.of(source), 0, false));
            }
            sensors.watch(2);
            sensors.judge().join();
            raised.addAll(dead);
            nowMs.addAndGet(SensorAlarm.WATCH_MS);
        }

        assertThat(raised).containsExactly(alert);
    }

    private void reportAndWatch() {
        var batch = new Observations();
        batch.add("radar", 1, nowMs.get(), 0, 0);
        ofNode2.hear(batch, 0, 1);
        sensors.judge().join();
        assertThat(registry.table("sensors")).containsKey("radar");
    }

    /** One series is always there. */
    private int faults() {
        return metrics.scrape().get(0).getDataPoints().size() - 1;
    }

    private SensorLedger ledger() {
        return new SensorLedger(10, () -> Instant.ofEpochMilli(nowMs.get()));
    }

    @Test
    void aNodeThatHasJustStartedSaysSoWhereAnEarlierReleaseDoesNotLook() {
        var in = new ByteReader(sensors.report()).expectVersion("the report", 1);

        assertThat(List.of(in.getCount(), in.getCount()))
                .as("tallies and estimates")
                .containsOnly(0);
        assertThat(in.getByte()).as("whether sensors were left out").isZero();
        assertThat(in.getByte()).isNotZero();
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        var report = new ByteWriter().putByte(1);
        (node == 2 ? ofNode2 : ledger()).write(report);
        return reachable.contains(node)
                ? CompletableFuture.completedFuture(report.putVarint(0)
                        .putByte(0)
                        .putByte(node == 2 ? flagsOfNode2 : 0)
                        .view())
                : CompletableFuture.failedFuture(new IOException("the link is down"));
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        throw new AssertionError("it only makes requests");
    }

    @Override
    public void listen(String channel, Listener listener) {
        throw new AssertionError("it only makes requests");
    }

    @Override
    public void respond(String channel, Responder responder) {
        throw new AssertionError("the test answers for all nodes");
    }
}
