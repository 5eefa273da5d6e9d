package harborwatch.api.monitoring;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.services.ApiException;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Metrics, and the probes for supervisors and load balancers. */
public final class MonitoringEndpoints implements Endpoints {
    private static final int SCRAPES_AT_ONCE = 64;
    /** Of the 3 s that are promised, the rest is for a report's wait before its commit. */
    private static final long LONGEST_READERS_LAG_MS = 2_000;

    private final Permits scrapes = new Permits(SCRAPES_AT_ONCE);
    private final PrometheusRegistry metrics;
    private final Supplier<Optional<String>> whyNotReady;
    private final Supplier<Optional<String>> whyNodeIsUnfit;
    private final LongSupplier readersLagMs;

    /**
     * @param whyNotReady empty while this node can save observations
     * @param whyNodeIsUnfit those of the reasons that another node may not have
     */
    public MonitoringEndpoints(
            PrometheusRegistry metrics,
            Supplier<Optional<String>> whyNotReady,
            Supplier<Optional<String>> whyNodeIsUnfit,
            LongSupplier readersLagMs) {
        this.whyNodeIsUnfit = whyNodeIsUnfit;
        this.readersLagMs = readersLagMs;
        this.metrics = metrics;
        this.whyNotReady = whyNotReady;
        ProcessMetrics.builder().register(metrics);
        JvmMemoryMetrics.builder().register(metrics);
        JvmGarbageCollectorMetrics.builder().register(metrics);
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/healthz", Access.PUBLIC, request -> Replies.json(request, Map.of("status", "up")));
        routes.get("/readyz", Access.PUBLIC, this::readiness);
        routes.get("/metrics", Access.STATUS, this::metrics);
    }

    private void readiness(RoutingContext request) {
        boolean isOfNodeAlone = Params.flag(request, "node");
        (isOfNodeAlone ? whyNodeIsUnfit : whyNotReady).get().ifPresent(reason -> {
            throw new ApiException(503, reason);
        });
        long lagMs = readersLagMs.getAsLong();
        // A sensor that left a node for its readers' sake would send its reports over the very links that are behind.
        if (!Params.flag(request, "sensors") && !isOfNodeAlone && lagMs > LONGEST_READERS_LAG_MS) {
            throw new ApiException(503, "this node's readers are %d ms behind".formatted(lagMs));
        }
        Replies.json(request, Map.of("status", "ready", "readers_lag_ms", lagMs));
    }

    private void metrics(RoutingContext request) {
        Replies.bounded(
                request,
                scrapes,
                PrometheusTextFormatWriter.CONTENT_TYPE,
                () -> request.vertx()
                        .executeBlocking(this::scrape, false)
                        .toCompletionStage()
                        .toCompletableFuture());
    }

    private byte[] scrape() throws IOException {
        var text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, metrics.scrape());
        return text.toByteArray();
    }
}
