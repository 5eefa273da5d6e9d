package harborwatch.api.sensors;

import com.google.common.base.Ascii;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Levels;
import harborwatch.model.ObservationRules;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.sensors.FeedBoard;
import harborwatch.services.sensors.FeedHealth;
import harborwatch.services.sensors.FeedHealth.Source;
import harborwatch.stream.cluster.Peers;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;

/** {@code /v1/feeds}. The node that a feed reports to tells all the others, so each can answer and judge alone. */
public final class FeedEndpoints implements Endpoints {
    private static final String CHANNEL = "feeds";
    private static final int MOST_BYTES = 64 << 10;
    private static final int MOST_SOURCES = 100;
    private static final int LONGEST_HOLDER = 64;
    private static final List<String> FAULTS = List.of("disconnected", "undecodable", "silent");

    private final FeedBoard board;
    private final Peers peers;
    private final Supplier<List<Integer>> nodeIds;
    private final IntSupplier level;

    public FeedEndpoints(
            FeedBoard board,
            Peers peers,
            Supplier<List<Integer>> nodeIds,
            IntSupplier level,
            PrometheusRegistry metrics) {
        this.board = board;
        this.peers = peers;
        this.nodeIds = nodeIds;
        this.level = level;
        gauge(
                metrics,
                "missing",
                "1 if a feed has not reported for 20 s.",
                feed -> feed.isMissing() && !feed.muted() ? 1 : 0);
        gauge(metrics, "waiting", "A feed's reports that have no answer yet.", FeedHealth::waiting);
        gauge(metrics, "refused", "A feed's reports that were refused since it started.", FeedHealth::refused);
        GaugeWithCallback.builder()
                .name("harborwatch_feed_source_fault")
                .help("For each source of a feed that reports: 1 if it is disconnected, undecodable or silent.")
                .labelNames("feed", "source", "fault")
                .callback(gauge -> {
                    gauge.call(0, "", "", "");
                    board.all().stream()
                            .filter(feed -> !feed.isMissing() && !feed.muted())
                            .forEach(feed -> feed.sources()
                                    .forEach(one -> gauge.call(
                                            one.fault() == null ? 0 : 1,
                                            feed.feed(),
                                            one.source(),
                                            Objects.toString(one.fault(), ""))));
                })
                .register(metrics);
    }

    private void gauge(PrometheusRegistry metrics, String name, String help, ToLongFunction<FeedHealth> figure) {
        GaugeWithCallback.builder()
                .name("harborwatch_feed_" + name)
                .help(help)
                .labelNames("feed")
                .callback(gauge -> {
                    // With no series at all, the metric would seem not to exist.
                    gauge.call(0, "");
                    board.all().forEach(feed -> gauge.call((double) figure.applyAsLong(feed), feed.feed()));
                })
                .register(metrics);
    }

    @Override
    public void addTo(Routes routes) {
        peers.listen(
                CHANNEL,
                (_, bytes) -> board.hear(Json.MAPPER.readValue(
                        StandardCharsets.UTF_8.decode(bytes.duplicate()).toString(), FeedHealth.class)));
        routes.get("/v1/feeds", Access.STATUS, request -> Replies.json(request, Map.of("feeds", board.all())));
        routes.post("/v1/feeds", Access.WRITE, MOST_BYTES, this::post);
    }

    private void post(RoutingContext request) {
        if (level.getAsInt() < Levels.FOURTH) {
            // A node of 0.13.0 would take a feed's word without passing it on, so the feed would seem to be missing.
            throw new ApiException(409, "feeds' health needs level 4; run harbor-watch finalize");
        }
        Grant caller = Routes.caller(request);
        FeedHealth health = healthOf(Params.jsonBody(request), caller);
        CompletableFuture<Void> saved = health.sources().isEmpty()
                ? board.forget(health.feed())
                : board.enrol(health.feed(), caller.id()).exceptionally(_ -> null);
        byte[] bytes = Json.MAPPER.writeValueAsBytes(health);
        nodeIds.get().stream()
                .filter(node -> node != peers.self())
                .forEach(node -> peers.send(node, CHANNEL, ByteBuffer.wrap(bytes)));
        board.hear(health);
        Replies.when(request, saved, _ -> Replies.json(request, Map.of("feed", health.feed())));
    }

    /** Its name begins with its token's, so that no sender can speak for another's feed. */
    private static FeedHealth healthOf(JsonNode body, Grant caller) {
        String name = body.path("feed").stringValue("");
        JsonNode listed = body.path("sources");
        if (!name.matches("[\\w.-]{1,48}") || !listed.isArray() || listed.size() > MOST_SOURCES) {
            throw new ApiException(
                    400,
                    "give feed, of 1 to 48 letters, digits, dots or dashes, and a list of up to %d sources"
                            .formatted(MOST_SOURCES));
        }
        List<Source> sources =
                listed.valueStream().map(entry -> sourceOf(entry, caller)).toList();
        if (sources.stream().map(Source::source).distinct().count() < sources.size()) {
            throw new ApiException(400, "two sources have the same name");
        }
        return new FeedHealth(
                FeedHealth.PREFIX + Ascii.truncate(caller.name(), LONGEST_HOLDER, "") + "/" + name,
                count(body, "saved"),
                count(body, "waiting"),
                count(body, "refused"),
                sources,
                0,
                false);
    }

    private static Source sourceOf(JsonNode entry, Grant caller) {
        String name = entry.path("source").stringValue("");
        ObservationRules.checkText("source", name);
        String fault = entry.hasNonNull("fault") ? entry.path("fault").stringValue("") : null;
        if (fault != null && !FAULTS.contains(fault)) {
            throw new ApiException(400, "fault must be one of " + String.join(", ", FAULTS));
        }
        return new Source(
                name,
                count(entry, "reports"),
                count(entry, "undecodable"),
                count(entry, "silent_ms"),
                entry.path("sensors")
                        .valueStream()
                        .map(one -> one.stringValue(""))
                        .filter(caller::mayWriteAs)
                        .toList(),
                fault,
                fault == null ? null : count(entry, "fault_ms"));
    }

    private static long count(JsonNode body, String key) {
        long count = body.has(key) ? body.path(key).longValue(-1) : 0;
        if (count < 0 || count > 1L << 53) {
            throw new ApiException(400, key + " must be a whole number from 0");
        }
        return count;
    }
}
