package harborwatch.api.history;

import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.history.History;
import harborwatch.history.archive.Extent;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.Cause;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.stream.gateway.AlertDesk;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Joins a node's {@link Archiver} to the cluster's alerts and holds, and gives it a thread. */
public final class ArchiveKeeper implements Archiver.Sources, Endpoints, AutoCloseable {
    public static final long REVIEW_EVERY_MS = 10_000;

    private static final long PATIENCE_S = 5;
    /** By URL. */
    private static final String SHARDS_BEGUN = "archives";

    private final History history;
    private final AlertSource alerts;
    private final AlertDesk desk;
    private final Registry registry;
    private final Holds holds;
    private final InstantSource clock;
    private final Thread thread = Thread.ofPlatform().name("archive").daemon().unstarted(this::run);
    private volatile boolean isClosed;

    public ArchiveKeeper(History history, AlertSource alerts, AlertDesk desk, Registry registry, InstantSource clock) {
        this.history = history;
        this.alerts = alerts;
        this.desk = desk;
        this.clock = clock;
        this.registry = registry;
        holds = new Holds(registry);
    }

    @Override
    public void addTo(Routes routes) {
        new HoldEndpoints(holds, history.archiver().isPresent(), clock).addTo(routes);
    }

    public void start() {
        history.archiver().ifPresent(_ -> thread.start());
    }

    /** One node speaks for all. Each call says everything, so one that fails needs no repeat. */
    public void review(boolean isSpeaker) {
        if (!isSpeaker) {
            return;
        }
        Optional<Archiver.Report> report = history.archiver().map(archiver -> archiver.report(clock.millis()));
        if (report.filter(Archiver.Report::isInDoubt).isEmpty()) {
            var _ = desk.submit(List.of(new AlertCommand.ArchiveTrouble(
                    report.map(Archiver.Report::problem).orElse(null))));
        }
        if (report.isPresent()) {
            int begun = history.archiver().orElseThrow().shardsBegun();
            if (begun > shardsBegun(report.get().url())) {
                var _ = registry.update(SHARDS_BEGUN, Map.of(report.get().url(), "" + begun), Set.of());
            }
            var _ = alerts.read(alert -> alert.on() == Cause.DISTRESS)
                    .thenComposeAsync(
                            found -> found.missingShards().isEmpty()
                                    ? holds.follow(found.alerts(), clock.millis())
                                    : CompletableFuture.allOf(),
                            Replies.SPARE_TIME);
        }
    }

    @Override
    public Optional<List<Extent>> holds() {
        return await(holds.all())
                .map(all -> all.stream().map(Holds.Hold::extent).toList());
    }

    @Override
    public Optional<List<Alert>> closedAlerts() {
        return await(alerts.read(Alert::isClosed)).map(AlertList::alerts);
    }

    @Override
    public int shardsBegun(String url) {
        return Integer.parseInt(registry.table(SHARDS_BEGUN).getOrDefault(url, "0"));
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void run() {
        while (!isClosed) {
            boolean isDone = history.tendArchive(this, clock.millis());
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(isDone ? 1_000 : 100));
        }
    }

    private static <T> Optional<T> await(CompletableFuture<T> result) {
        return result.orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                .handle((value, _) -> Optional.ofNullable(value))
                .join();
    }
}
