package harborwatch.api.sensors;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationRules;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.sensors.FeedBoard;
import harborwatch.services.sensors.SensorAlarm;
import harborwatch.services.sensors.SensorHabits;
import harborwatch.services.sensors.SensorHealth;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.services.sensors.SensorMemory;
import harborwatch.services.sensors.SensorTally;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.gateway.AlertDesk;
import harborwatch.tracking.SensorEstimate;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** {@code /v1/sensors}: every node's ledger and every worker's estimates, added up and held against each sensor's habits. */
public final class SensorEndpoints implements Endpoints {

    private static final String CHANNEL = "sensors";
    private static final String MUTED = SensorMemory.MUTED;
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 700;
    // What a report says of its node, each in a byte of its own, since 0.14.0 takes any first byte but 0 for the first.
    private static final int LACKS_ROOM = 1;
    private static final int HAS_JUST_STARTED = 2;

    private record Judged(
            @JsonUnwrapped SensorHealth health, @Nullable Long silentAfterMs, List<String> faults, boolean muted) {}

    private record Traffic(@Nullable Long silentMs) {}

    private record Reply(
            long time,
            List<Integer> missingNodes,
            List<Judged> sensors,
            @Nullable Boolean more) {}

    private final SensorLedger ledger;
    private final Peers peers;
    private final Registry registry;
    private final SensorMemory memory;
    private final SensorAlarm alarm;
    private final FeedBoard feeds;
    private final Supplier<List<Integer>> nodeIds;
    private final Supplier<List<SensorEstimate>> localEstimates;
    private final long startedMs;
    private CompletableFuture<Reply> latest =
            CompletableFuture.completedFuture(new Reply(0, List.of(), List.of(), null));
    private volatile List<Judged> watched = List.of();

    /** {@code localEstimates} are those of the workers on this node. Neither supplier may block. */
    public SensorEndpoints(
            SensorLedger ledger,
            FeedBoard feeds,
            Peers peers,
            Registry registry,
            Supplier<List<Integer>> nodeIds,
            Supplier<List<SensorEstimate>> localEstimates,
            AlertDesk desk,
            PrometheusRegistry metrics) {
        alarm = new SensorAlarm(desk);
        this.ledger = ledger;
        startedMs = ledger.now();
        this.feeds = feeds;
        this.peers = peers;
        this.registry = registry;
        this.nodeIds = nodeIds;
        this.localEstimates = localEstimates;
        memory = new SensorMemory(registry);
        Runnable mute = () -> ledger.mute(registry.table(MUTED).keySet());
        registry.watch(MUTED, mute);
        mute.run();
        GaugeWithCallback.builder()
                .name("harborwatch_sensor_fault")
                .help("1 for each sensor that is silent, delayed or has changed its bias. One node reports them all.")
                .labelNames("sensor", "fault")
                .callback(gauge -> {
                    // With no series at all, the metric would seem not to exist.
                    gauge.call(0, "", "");
                    watched.forEach(
                            sensor -> sensor.faults.forEach(fault -> gauge.call(1, sensor.health.sensor(), fault)));
                })
                .register(metrics);
    }

    /**
     * The lowest node that is up learns habits, refreshes the metric and tells the alerts. The next one listens too, so that two nodes know
     * when each sensor was last heard.
     */
    public void watch(long lowerNodesUp) {
        alarm.noteListening(ledger.now());
        feeds.save();
        if (lowerNodesUp > 0) {
            memory.dropUnsaved();
            watched = List.of();
            if (lowerNodesUp == 1) {
                var _ = shared();
            }
            return;
        }
        // What fails here is tried again at the next call.
        var _ = judge();
    }

    CompletableFuture<Void> judge() {
        return shared().thenCompose(reply -> {
            // A node that is cut off takes itself for the lowest, and every other node's sensors for silent.
            if (2 * reply.missingNodes.size() >= nodeIds.get().size()) {
                watched = List.of();
                alarm.noteDeaf(reply.time);
                return CompletableFuture.allOf();
            }
            watched = reply.sensors;
            alarm.tell(
                    reply.sensors.stream()
                            .filter(one -> one.faults.contains("silent"))
                            .map(Judged::health),
                    reply.sensors.stream()
                            .map(Judged::health)
                            .collect(Collectors.toMap(SensorHealth::sensor, one -> one)),
                    feeds.all(),
                    reply.time);
            return memory.learn(reply.sensors.stream().map(Judged::health).toList(), reply.time);
        });
    }

    @Override
    public void addTo(Routes routes) {
        peers.respond(CHANNEL, (_, _) -> CompletableFuture.supplyAsync(this::report));
        routes.get(
                "/v1/sensors",
                Access.STATUS,
                request -> Replies.when(
                        request,
                        shared(),
                        reply -> Replies.after(
                                request,
                                Replies.IN_TURN,
                                () -> Json.MAPPER.writeValueAsBytes(reply),
                                json -> Replies.bytes(request, "application/json", json))));
        routes.get(
                "/v1/traffic",
                Access.WRITE,
                request -> Replies.when(request, shared(), reply -> Replies.json(request, trafficIn(reply))));
        routes.post("/v1/sensors", Access.MANAGE, this::change);
    }

    private static Traffic trafficIn(Reply reply) {
        return new Traffic(reply.sensors.stream()
                .flatMap(one -> Stream.ofNullable(one.health.silentMs()))
                .min(Long::compare)
                .orElse(null));
    }

    private void change(RoutingContext request) {
        JsonNode body = Params.order(request, "sensor", "action");
        String sensor = body.path("sensor").isString() ? body.path("sensor").asString() : "";
        ObservationRules.checkText("sensor", sensor);
        CompletableFuture<Void> done = switch (body.path("action").asString("")) {
            case "mute" ->
                registry.update(MUTED, Map.of(sensor, Routes.caller(request).name()), Set.of());
            case "unmute" -> registry.update(MUTED, Map.of(), Set.of(sensor));
            case "forget" -> memory.forget(sensor, ledger.now()).thenCompose(_ -> feeds.forget(sensor));
            default -> throw new ApiException(400, "action must be mute, unmute or forget");
        };
        Replies.when(
                request,
                done,
                _ -> Replies.json(
                        request,
                        Map.of("sensor", sensor, "muted", registry.table(MUTED).containsKey(sensor))));
    }

    /** Callers who overlap share one round of requests. */
    private synchronized CompletableFuture<Reply> shared() {
        if (latest.isDone()) {
            latest = gather();
        }
        return latest;
    }

    private CompletableFuture<Reply> gather() {
        Map<Integer, CompletableFuture<Optional<ByteBuffer>>> reports = new TreeMap<>();
        for (int node : nodeIds.get()) {
            reports.put(
                    node,
                    peers.request(node, CHANNEL, ByteBuffer.wrap(new byte[] {VERSION}), TIMEOUT_MS)
                            .handle((report, failure) -> Optional.ofNullable(report)));
        }
        return CompletableFuture.allOf(reports.values().toArray(CompletableFuture[]::new))
                .thenApplyAsync(done -> combine(reports));
    }

    ByteBuffer report() {
        var out = new ByteWriter().putByte(VERSION);
        ledger.write(out);
        List<SensorEstimate> estimates = localEstimates.get();
        out.putVarint(estimates.size());
        for (SensorEstimate estimate : estimates) {
            out.putString(estimate.sensor()).putFloat(estimate.weight()).putFloat(estimate.clockOffsetMs());
            out.putFloat(estimate.rangeBiasM()).putFloat(estimate.bearingBiasDeg());
        }
        boolean hasJustStarted = Math.abs(ledger.now() - startedMs) < 3 * SensorAlarm.WATCH_MS;
        return out.putByte(ledger.lacksSome() ? LACKS_ROOM : 0)
                .putByte(hasJustStarted ? HAS_JUST_STARTED : 0)
                .view();
    }

    private Reply combine(Map<Integer, CompletableFuture<Optional<ByteBuffer>>> reports) {
        var tallies = new TreeMap<String, SensorTally>();
        var estimates = new HashMap<String, List<SensorEstimate>>();
        var missing = new ArrayList<Integer>();
        int flags = 0;
        for (var report : reports.entrySet()) {
            Optional<ByteBuffer> bytes = report.getValue().join().filter(SensorEndpoints::isReadable);
            if (bytes.isPresent()) {
                flags |= read(bytes.get(), tallies, estimates);
            } else {
                missing.add(report.getKey());
            }
        }
        long now = ledger.now();
        if (!missing.isEmpty() || (flags & HAS_JUST_STARTED) != 0) {
            alarm.noteLoss(now);
        }
        Map<String, SensorHabits> known = memory.habits(now);
        Set<String> muted = registry.table(MUTED).keySet();
        known.forEach((sensor, habits) -> {
            SensorTally tally = tallies.computeIfAbsent(sensor, _ -> new SensorTally());
            tally.onHeardBefore(habits.lastHeard());
            ledger.onHeardElsewhere(sensor, tally.lastHeard());
        });
        muted.forEach(sensor -> tallies.putIfAbsent(sensor, new SensorTally()));
        var sensors = new ArrayList<Judged>();
        tallies.forEach((sensor, tally) -> {
            var health = SensorHealth.of(sensor, tally.traffic(now), estimates.getOrDefault(sensor, List.of()));
            SensorHabits habits = known.get(sensor);
            List<String> faults = habits == null || muted.contains(sensor) ? List.of() : habits.faults(health);
            sensors.add(new Judged(health, habits == null ? null : habits.silenceMs(), faults, muted.contains(sensor)));
        });
        return new Reply(now, missing, sensors, (flags & LACKS_ROOM) != 0 ? true : null);
    }

    /** One that is not must spoil none of the others. */
    private static boolean isReadable(ByteBuffer report) {
        try {
            read(report.duplicate(), new HashMap<>(), new HashMap<>());
            return true;
        } catch (FormatException e) {
            return false;
        }
    }

    /** Returns what it says of its node. */
    private static int read(
            ByteBuffer report, Map<String, SensorTally> tallies, Map<String, List<SensorEstimate>> estimates) {
        var in = new ByteReader(report).expectVersion("a node's report on sensors", VERSION);
        for (int left = in.getCount(); left > 0; left--) {
            tallies.computeIfAbsent(in.getString(), sensor -> new SensorTally()).add(in);
        }
        for (int left = in.getCount(); left > 0; left--) {
            var estimate =
                    new SensorEstimate(in.getString(), in.getFloat(), in.getFloat(), in.getFloat(), in.getFloat());
            estimates
                    .computeIfAbsent(estimate.sensor(), sensor -> new ArrayList<>())
                    .add(estimate);
        }
        int flags = 0;
        while (in.remaining() > 0) {
            flags |= in.getByte();
        }
        return flags;
    }
}
