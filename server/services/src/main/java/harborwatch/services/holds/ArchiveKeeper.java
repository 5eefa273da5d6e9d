package harborwatch.services.holds;

import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.history.History;
import harborwatch.history.archive.Extent;
import harborwatch.model.Levels;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Cause;
import harborwatch.picture.alerts.AlertSource;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a node's {@link Archiver} to the cluster's alerts and holds, and gives it a thread. */
public final class ArchiveKeeper implements Archiver.Sources, AutoCloseable {
    public static final long REVIEW_EVERY_MS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(ArchiveKeeper.class);
    private static final long PATIENCE_S = 5;
    /** By URL. */
    private static final String SHARDS_BEGUN = "archives";

    private final History history;
    private final AlertSource alerts;
    private final ArchiveAlarm alarm;
    private final Registry registry;
    private final Holds holds;
    private final DistressHolds distress;
    private final CasualtyRecords casualties;
    private final IntSupplier level;
    private final InstantSource clock;
    private final Thread thread = Thread.ofPlatform().name("archive").daemon().unstarted(this::run);
    private CompletableFuture<Void> following = CompletableFuture.allOf();
    private volatile boolean isClosed;

    public ArchiveKeeper(
            History history,
            AlertSource alerts,
            ArchiveAlarm alarm,
            Registry registry,
            CasualtyRecords casualties,
            IntSupplier level,
            InstantSource clock) {
        this.history = history;
        this.alerts = alerts;
        this.alarm = alarm;
        this.clock = clock;
        this.casualties = casualties;
        this.level = level;
        this.registry = registry;
        holds = new Holds(registry);
        distress = new DistressHolds(registry, new Casualties(history));
    }

    /** The highest {@link Archiver#shardsBegun} that any node has noted for an archive. */
    public static int shardsBegun(Registry registry, String url) {
        return Integer.parseInt(registry.table(SHARDS_BEGUN).getOrDefault(url, "0"));
    }

    public void start() {
        history.archiver().ifPresent(_ -> thread.start());
    }

    /** For every node, of which one speaks for all. Each call says everything, so one that fails needs no repeat. */
    public synchronized void review(boolean isSpeaker) {
        Optional<Archiver.Report> report = history.archiver().map(archiver -> archiver.report(clock.millis()));
        alarm.review(report, isSpeaker);
        report.ifPresent(own ->
                noteShardsBegun(own.url(), history.archiver().orElseThrow().shardsBegun()));
        // The speaker's own file may lack the archive that the others have.
        boolean hasHolds = report.isPresent() || !registry.table(SHARDS_BEGUN).isEmpty();
        if (isSpeaker && following.isDone()) {
            following = alerts.read(alert -> alert.on() == Cause.DISTRESS)
                    .thenAcceptAsync(
                            found -> keep(found.alerts(), found.missingShards().isEmpty(), hasHolds),
                            Thread.ofPlatform().name("holds").daemon()::start)
                    .exceptionally(failure -> {
                        LOG.warn("holds-delayed reason=\"{}\"", failure.getMessage());
                        return null;
                    });
        }
    }

    @Override
    public Optional<List<Extent>> holds() {
        return await(holds.all())
                .map(all -> all.stream().map(Holds.Hold::extent).toList());
    }

    @Override
    public Optional<Archiver.ClosedAlerts> closedAlerts() {
        return await(alerts.read(Alert::isClosed))
                .map(found -> new Archiver.ClosedAlerts(
                        found.alerts(), found.missingShards().isEmpty()));
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void keep(List<Alert> calls, boolean areAll, boolean hasHolds) {
        long nowMs = clock.millis();
        if (hasHolds) {
            distress.follow(calls, areAll, nowMs);
        }
        if (history.archiver().isEmpty() && level.getAsInt() >= Levels.FOURTH) {
            var source = new CasualtyRecords.Source(
                    query -> history.observations(query).join(),
                    search -> history.tracksOf(search).join().tracks());
            casualties.copy(
                    calls, areAll, source, nowMs, nowMs - history.reach(nowMs).observationsFrom());
        }
    }

    private void noteShardsBegun(String url, int begun) {
        var unchanged = new Registry.Expected(
                SHARDS_BEGUN, url, registry.table(SHARDS_BEGUN).get(url));
        if (begun > shardsBegun(registry, url)) {
            var _ = registry.update(SHARDS_BEGUN, Map.of(url, "" + begun), Set.of(), List.of(unchanged));
        }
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
