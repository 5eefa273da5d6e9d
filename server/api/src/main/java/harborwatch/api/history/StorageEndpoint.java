package harborwatch.api.history;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.history.History;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/storage} and its metrics: this node's disk, how far back it reaches, and the cluster's last backup. */
public final class StorageEndpoint implements Endpoints {
    /** See {@link History.Reach}. */
    public record Storage(
            int node,
            long time,
            long diskBytes,
            long diskFreeBytes,
            long observationsFrom,
            long trailsFrom,
            @Nullable Long observationsLastMs,
            @Nullable Long lastBackup,
            Archiver.@Nullable Report archive) {}

    private final int node;
    private final LongSupplier diskBytes;
    private final LongSupplier diskFreeBytes;
    private final History history;
    private final Registry registry;
    private final InstantSource clock;

    public StorageEndpoint(
            int node,
            LongSupplier diskBytes,
            LongSupplier diskFreeBytes,
            History history,
            Registry registry,
            InstantSource clock,
            PrometheusRegistry metrics) {
        this.clock = clock;
        this.node = node;
        this.diskBytes = diskBytes;
        this.diskFreeBytes = diskFreeBytes;
        this.history = history;
        this.registry = registry;
        gauge(metrics, "disk_size_bytes", "Of the disk that holds the data folder.", Storage::diskBytes);
        gauge(metrics, "disk_free_bytes", "What the node may still write there.", Storage::diskFreeBytes);
        gauge(
                metrics,
                "observations_reach_seconds",
                "How far back this node's observations go.",
                now -> (now.time - now.observationsFrom) / 1e3);
        gauge(
                metrics,
                "trails_reach_seconds",
                "How far back its trails and playback go.",
                now -> (now.time - now.trailsFrom) / 1e3);
        gauge(
                metrics,
                "observations_lifetime_seconds",
                "How long observations will be kept at the present load. NaN in its first minutes.",
                now -> now.observationsLastMs == null ? Double.NaN : now.observationsLastMs / 1e3);
        gauge(
                metrics,
                "backup_age_seconds",
                "Since the moment that the cluster's last whole backup holds. +Inf if there was none.",
                now -> now.lastBackup == null ? Double.POSITIVE_INFINITY : (now.time - now.lastBackup) / 1e3);
        gauge(
                metrics,
                "archive_lag_seconds",
                "How far the archive is behind. NaN if there is none, or it is still empty.",
                now -> now.archive == null || now.archive.observations().through() == 0
                        ? Double.NaN
                        : (now.time
                                        - Math.min(
                                                now.archive.observations().through(),
                                                now.archive.trails().through()))
                                / 1e3);
        gauge(
                metrics,
                "archive_failing",
                "1 while this node cannot use the archive, or that stays behind.",
                now -> now.archive == null || now.archive.problem() == null ? 0 : 1);
        gauge(
                metrics,
                "archive_damaged_objects",
                "Those that this node's workers have come across.",
                now -> now.archive == null ? 0 : now.archive.damaged().size());
    }

    @Override
    public void addTo(Routes routes) {
        routes.get(
                "/v1/storage",
                Access.STATUS,
                request -> Replies.when(
                        request,
                        request.vertx().executeBlocking(this::measure, false).toCompletionStage(),
                        now -> Replies.json(request, now)));
    }

    private Storage measure() {
        long now = clock.millis();
        History.Reach reach = history.reach(now);
        return new Storage(
                node,
                now,
                diskBytes.getAsLong(),
                diskFreeBytes.getAsLong(),
                reach.observationsFrom(),
                reach.trailsFrom(),
                reach.observationsLastMs(),
                BackupEndpoints.lastBackup(registry),
                history.archiver().map(archiver -> archiver.report(now)).orElse(null));
    }

    private void gauge(PrometheusRegistry metrics, String name, String help, ToDoubleFunction<Storage> value) {
        GaugeWithCallback.builder()
                .name("harborwatch_" + name)
                .help(help)
                .callback(gauge -> gauge.call(value.applyAsDouble(measure())))
                .register(metrics);
    }
}
