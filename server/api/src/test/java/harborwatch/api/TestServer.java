package harborwatch.api;

import harborwatch.api.access.TokenEndpoints;
import harborwatch.api.http.Access;
import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.ingest.IngestEndpoints;
import harborwatch.api.monitoring.MonitoringEndpoints;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.services.Json;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.stream.gateway.AlertDesk;
import harborwatch.stream.gateway.Outcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The real server on a free port, with workers that the test plays. */
public final class TestServer implements AutoCloseable {
    static final long LINES_TIME = 1_799_100_903_120L;
    public volatile Optional<String> whyNotReady = Optional.of("no shard has a worker");
    volatile Optional<String> whyUnfit = Optional.empty();

    public static final String ADMIN = Tokens.mint();
    static final String OTHER_NODE = "http://127.0.0.1:9";
    public static final Limits ROOMY = Limits.forNode(1L << 30, 4);

    final BlockingQueue<Observations> submitted = new LinkedBlockingQueue<>();
    final Set<Integer> senders = ConcurrentHashMap.newKeySet();
    final HttpClient http = HttpClient.newHttpClient();
    final FakeNode node;
    final int port;
    volatile boolean needsAreas;
    volatile double crowding = 1;
    /** Then what waits for the workers fills no window, but only memory. */
    volatile boolean isShardOut;

    volatile long lastDeadline;
    volatile int lastAtSenderMs;
    volatile Function<Observations, CompletableFuture<Outcome>> workers =
            batch -> CompletableFuture.completedFuture(new Outcome(List.of()));
    volatile Function<ObservationIds, CompletableFuture<ObservationIds>> savedAmong =
            _ -> CompletableFuture.completedFuture(new ObservationIds());

    volatile AlertDesk desk = _ -> CompletableFuture.completedFuture(List.of());

    private final Vertx vertx = Vertx.vertx(new VertxOptions().setPreferNativeTransport(true));

    private final PrometheusRegistry metrics = new PrometheusRegistry();

    TestServer(Limits limits, Endpoints... more) throws IOException {
        this("127.0.0.1", limits, more);
    }

    TestServer(String host, Limits limits, Endpoints... more) throws IOException {
        this(new FakeNode(), host, limits, more);
    }

    public TestServer(FakeNode node, String host, Limits limits, Endpoints... more) throws IOException {
        this.node = node;
        Tokens tokens = tokensOf(node);
        IngestEndpoints.Workers recorded = (sender, batch, atSenderMs, _, _, deadline, onStranded) -> {
            lastAtSenderMs = atSenderMs;
            lastDeadline = deadline;
            senders.add(sender);
            CompletableFuture<Outcome> outcome = workers.apply(batch);
            if (isShardOut) {
                onStranded.accept(0);
            }
            submitted.add(batch);
            return outcome;
        };
        List<Endpoints> endpoints = List.of(
                new IngestEndpoints(
                        recorded,
                        commands -> desk.submit(commands),
                        ids -> savedAmong.apply(ids),
                        () -> needsAreas,
                        () -> crowding,
                        new SensorLedger(limits.sensors(), InstantSource.system()),
                        IngestEndpoints.Bearings.NONE,
                        limits,
                        () -> Instant.ofEpochMilli(LINES_TIME),
                        metrics),
                routes -> List.of(more).forEach(group -> group.addTo(routes)),
                new TokenEndpoints(tokens, InstantSource.system(), () -> node.knowsTime),
                new MonitoringEndpoints(metrics, () -> whyNotReady, () -> whyUnfit, () -> 2_500),
                routes -> routes.subscription(
                        "/v1/stream",
                        Access.READ,
                        (request, outlet) -> outlet.pass(
                                () -> request.response().setChunked(true).write("x"))));
        var config = new ApiConfig(host, 0, null, () -> List.of(OTHER_NODE), List.of(), limits);
        try {
            port = ApiServer.start(vertx, config, tokens, metrics, endpoints).port();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    static Tokens tokensOf(FakeNode node) {
        return new Tokens(Tokens.hash(ADMIN), node, node);
    }

    public HttpRequest.Builder request(String path, String token) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .timeout(Duration.ofSeconds(60))
                .header("Authorization", "Bearer " + token);
    }

    public HttpResponse<String> send(HttpRequest.Builder request) {
        return sendAsync(request).join();
    }

    CompletableFuture<HttpResponse<String>> sendAsync(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    /** With the content type that curl sends. */
    public HttpRequest.Builder post(String path, String token, String body) {
        return request(path, token)
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(body));
    }

    long gauge(String name) {
        var gauge = (GaugeSnapshot) metrics.scrape(name::equals).get(0);
        return (long) gauge.getDataPoints().getFirst().getValue();
    }

    JsonNode issue(String json) {
        return Json.MAPPER.readTree(send(post("/v1/tokens", ADMIN, json)).body());
    }

    static String line(String sensor, int seq) {
        return "{\"sensor\":\"%s\",\"seq\":%d,\"time\":%d,\"lat\":39.1,\"lon\":23.2}\n"
                .formatted(sensor, seq, LINES_TIME);
    }

    @Override
    public void close() {
        http.shutdownNow();
        vertx.close().await();
    }
}
