package harborwatch.api.http;

import harborwatch.services.ApiException;
import harborwatch.services.access.Tokens;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslProvider;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's HTTP port. */
public final class ApiServer implements AutoCloseable {
    /**
     * Even on one core. A busy machine shares its time among threads, and a single loop beside the workers and compilers gets too
     * little of it to refuse a flood (journal/overload.md).
     */
    public static final int EVENT_LOOPS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final int IDLE_TIMEOUT_S = 120;
    private static final int MOST_AWAITING_HANDSHAKES = 10_000;
    private static final int MAX_URL_BYTES = 16 << 10;
    private static final int MAX_HEADER_BYTES = 8 << 10;
    private static final long LOOK_FOR_ABANDONED_MS = 5_000;
    private static final long SHEDDING_MS = 3_000;
    private static final long SHED_EVERY_MS = 20;
    private static final int PIECE_BYTES = 64 << 10;
    /** Vert.x gives servers that ask for the same negative port one free port to share. */
    private static final AtomicInteger FREE_PORT_KEYS = new AtomicInteger();

    private final Vertx vertx;
    private final String deployment;
    private final long timer;
    private final List<HttpServer> listeners;
    private final Subscriptions subscriptions;
    private final ServerSSLOptions tls;

    private ApiServer(
            Vertx vertx,
            String deployment,
            long timer,
            List<HttpServer> listeners,
            Subscriptions subscriptions,
            ServerSSLOptions tls) {
        this.tls = tls;
        this.timer = timer;
        this.vertx = vertx;
        this.deployment = deployment;
        this.listeners = listeners;
        this.subscriptions = subscriptions;
    }

    /** Returns once the port is open. Not for an event loop. */
    public static ApiServer start(
            Vertx vertx, ApiConfig config, Tokens tokens, PrometheusRegistry metrics, List<Endpoints> endpoints)
            throws IOException {
        HttpServerOptions options = options(config);
        var memory = new ClientMemory(config.limits().clientBytes(), System::nanoTime);
        var connections = new Connections(config.limits().connections(), memory, options);
        var subscriptions = new Subscriptions(tokens, config.limits().subscriptions());
        tokens.watch(() -> connections.cutRevoked(tokens));
        long timer = vertx.setPeriodic(LOOK_FOR_ABANDONED_MS, _ -> memory.evictAbandoned());
        registerMetrics(metrics, connections, subscriptions, memory);

        var policy = new BrowserPolicy(config);
        Router router = Router.router(vertx);
        router.route().handler(policy::apply).failureHandler(Replies::error);
        var routes = new Routes(router, tokens, connections, subscriptions, memory);
        endpoints.forEach(group -> group.addTo(routes));
        routes.describeAt("/v1/openapi.json");
        router.routeWithRegex("/(?!v1/).*")
                .method(HttpMethod.GET)
                .method(HttpMethod.HEAD)
                .handler(connections::admit)
                .handler(policy::applyToPage)
                .handler(new Page()::serve);
        for (int status : new int[] {400, 404, 405}) {
            router.errorHandler(status, Replies::error);
        }

        int wanted = config.port() == 0 ? FREE_PORT_KEYS.decrementAndGet() : config.port();
        var listeners = new CopyOnWriteArrayList<HttpServer>();
        Supplier<Deployable> listener = () -> context -> vertx.createHttpServer(options)
                .connectionHandler(connections::onConnection)
                .exceptionHandler(failure -> LOG.debug("connection-failed", failure))
                .invalidRequestHandler(ApiServer::refuseUnreadable)
                .requestHandler(router)
                .listen(wanted, config.host())
                .onSuccess(listeners::add);
        try {
            String deployment = vertx.deployVerticle(listener, new DeploymentOptions().setInstances(EVENT_LOOPS))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            return new ApiServer(vertx, deployment, timer, listeners, subscriptions, options.getSslOptions());
        } catch (CompletionException e) {
            throw new IOException(
                    "cannot serve HTTP on %s:%d: %s".formatted(config.host(), config.port(), e.getCause()), e);
        }
    }

    /** For new connections. Those that are open go on. */
    public void useKeys(KeyCertOptions keys) {
        listeners.forEach(server -> server.updateSSLOptions(tls.copy().setKeyCertOptions(keys), true)
                .onFailure(failure -> LOG.error("certificate-not-used", failure)));
    }

    public int port() {
        return listeners.getFirst().actualPort();
    }

    /**
     * Sends all clients to other nodes. Requests that are under way get their answers. Readers leave in turn, since each
     * costs its next node a whole picture. Not for an event loop.
     */
    public void shedClients() {
        List<Client> readers = subscriptions.clients();
        long spanMs = Math.min(SHEDDING_MS, readers.size() * SHED_EVERY_MS);
        for (int turn = 0; turn < readers.size(); turn++) {
            Client reader = readers.get(turn);
            vertx.setTimer(1 + turn * spanMs / readers.size(), _ -> reader.cut());
        }
        Future.join(listeners.stream()
                        .map(server -> server.shutdown(SHEDDING_MS, TimeUnit.MILLISECONDS))
                        .toList())
                .await();
    }

    @Override
    public void close() {
        vertx.cancelTimer(timer);
        vertx.undeploy(deployment).await();
    }

    private static HttpServerOptions options(ApiConfig config) throws IOException {
        if (config.tls() == null && !InetAddress.getByName(config.host()).isLoopbackAddress()) {
            throw new IOException(
                    "serving on " + config.host() + " needs TLS: tokens would cross the network in clear");
        }
        return new HttpServerOptions()
                .setSsl(config.tls() != null)
                .setKeyCertOptions(config.tls())
                // BoringSSL is quick from its first handshake, with nothing to compile.
                .setSslEngineOptions(new Handshakes(Handshakes.PER_SECOND, MOST_AWAITING_HANDSHAKES)
                        .pacing(
                                config.tls() != null && OpenSSLEngineOptions.isAvailable()
                                        ? SslProvider.OPENSSL
                                        : SslProvider.JDK))
                // HTTP/2 would save connections, but pin a large sender to one event loop. It would suit only
                // many small senders behind one proxy (journal/gateway.md).
                .setHttp2ClearTextEnabled(false)
                // There are no WebSockets. Their handler would look at every request and reply.
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setHandle100ContinueAutomatically(true)
                .setIdleTimeout(IDLE_TIMEOUT_S)
                .setMaxInitialLineLength(MAX_URL_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(PIECE_BYTES)
                .setAcceptBacklog(config.limits().connections());
    }

    /** Vert.x closes the connection after this reply. */
    private static void refuseUnreadable(HttpServerRequest request) {
        ApiException error = switch (request.decoderResult().cause()) {
            case TooLongHttpLineException _ -> new ApiException(414, "the address is over " + MAX_URL_BYTES + " bytes");
            case TooLongHttpHeaderException _ ->
                new ApiException(
                        431,
                        "the headers are over %d bytes, or over %d in number"
                                .formatted(MAX_HEADER_BYTES, HeadDecoder.MAX_HEADERS));
            case Throwable other -> new ApiException(400, "this is not an HTTP/1.1 request: " + other.getMessage());
        };
        Replies.error(request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE), error);
    }

    private static void registerMetrics(
            PrometheusRegistry metrics, Connections connections, Subscriptions subscriptions, ClientMemory memory) {
        GaugeWithCallback.builder()
                .name("harborwatch_http_held_bytes")
                .help("Memory that clients make this node hold: bodies, copies of the picture and unread replies.")
                .callback(gauge -> gauge.call((double) memory.usedBytes()))
                .register(metrics);
        GaugeWithCallback.builder()
                .name("harborwatch_http_connections")
                .help("Open client connections.")
                .callback(gauge -> gauge.call(connections.count()))
                .register(metrics);
        GaugeWithCallback.builder()
                .name("harborwatch_http_subscriptions")
                .help("Open views and update streams.")
                .callback(gauge -> gauge.call(subscriptions.count()))
                .register(metrics);
    }
}
