package harborwatch.history;

import harborwatch.history.archive.AlertLayout;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.ArchiveSettings;
import harborwatch.history.archive.AuditShelf;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.Inventory;
import harborwatch.history.archive.Kept;
import harborwatch.history.archive.Manifest;
import harborwatch.history.archive.Series;
import harborwatch.history.archive.Settled;
import harborwatch.history.archive.ShardArchiver;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.alert.Alert;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in the archive. Its workers upload, and all its replicas learn what they may drop. {@link #work} waits
 * for the store, and needs a thread of its own.
 */
public final class Archiver {
    private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

    private static final long RETRY_MS = 15_000;
    private static final long MOST_BEHIND_MS = 300_000;
    private static final long FAILING_FOR_ALARM_MS = 30_000;
    /** In place of a shard. */
    private static final int SURVEY = -1;

    /** What the archive needs from the rest of the cluster. Each blocks briefly, and is empty if that cannot answer now. */
    public interface Sources {
        Optional<List<Extent>> holds();

        Optional<ClosedAlerts> closedAlerts();
    }

    /** {@code areAll} unless a shard's are missing. */
    public record ClosedAlerts(List<Alert> alerts, boolean areAll) {}

    /**
     * As this node last saw the archive.
     *
     * @param isInDoubt the problem may yet pass, or this node has not looked for long enough to say that there is none
     * @param damaged what this node's workers have come across
     */
    public record Report(
            String url,
            Kept observations,
            Kept trails,
            long observationsLastMs,
            long trailsLastMs,
            @Nullable String problem,
            boolean isInDoubt,
            List<String> damaged) {}

    private record Failure(String why, long sinceMs, long lastMs) {
        /** A store that hangs holds up the next attempt for minutes, so one that is long overdue counts as failed. */
        boolean mayPassAt(long nowMs) {
            return Math.max(lastMs, nowMs - 2 * RETRY_MS) - sinceMs < FAILING_FOR_ALARM_MS;
        }
    }

    private static final class Replica {
        final ShardArchiver archiver;

        @Nullable
        Inventory done;

        Replica(ShardArchiver archiver) {
            this.archiver = archiver;
        }
    }

    /** What is not yet archived may outgrow the node's retention, up to this. */
    final LongSupplier mostBytes;

    private final Archive archive;
    final ArchiveSettings settings;
    private final String cluster;
    private final Map<ShardHistory, Replica> replicas = new ConcurrentHashMap<>();
    private final Map<Integer, Failure> failures = new ConcurrentSkipListMap<>();
    private volatile List<Manifest> manifests = List.of();
    private volatile long upToDateAtMs;
    private long surveyedAtMs;

    /** {@code shardsBegun} gives the highest {@link #shardsBegun} that the cluster has noted for this archive. */
    public Archiver(
            ArchiveSettings settings,
            String cluster,
            Supplier<String> founding,
            LongSupplier mostBytes,
            IntSupplier shardsBegun) {
        this.settings = settings;
        this.cluster = cluster;
        this.mostBytes = mostBytes;
        archive = new Archive(settings.store(), shardsBegun, founding);
    }

    public Report report(long nowMs) {

        Optional<Failure> failure = failures.values().stream().min(Comparator.comparingLong(Failure::sinceMs));
        boolean staysBehind = upToDateAtMs != 0 && nowMs - upToDateAtMs > MOST_BEHIND_MS;
        return new Report(
                settings.url(),
                Kept.of(Series.OBSERVATIONS, manifests),
                Kept.of(Series.TRAILS, manifests),
                settings.observations().toMillis(),
                settings.trails().toMillis(),
                failure.map(Failure::why)
                        .orElse(
                                staysBehind
                                        ? "the archive is over five minutes behind; see that every node has the same one, and can write to it"
                                        : null),
                !staysBehind && failure.map(first -> first.mayPassAt(nowMs)).orElseGet(() -> isBehind(nowMs)),
                replicas.values().stream()
                        .flatMap(replica -> replica.archiver.damage().stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    public String url() {
        return settings.url();
    }

    /** As this node last saw the archive. */
    public long alertsExpiredBefore() {
        return manifests.stream()
                .mapToLong(manifest -> manifest.of(Series.ALERTS).expiredBefore())
                .reduce(0, Math::max);
    }

    boolean hasLooked() {
        return !manifests.isEmpty();
    }

    /** As this node last saw the archive, whether it has observations or trails of a shard from well before a time. */
    boolean hasBefore(int shard, long time) {
        return manifests.stream()
                .filter(manifest -> manifest.shard() == shard)
                .flatMap(manifest -> Stream.of(manifest.of(Series.OBSERVATIONS), manifest.of(Series.TRAILS)))
                .anyMatch(catalog -> catalog.earliest() < time - Minute.LENGTH_MS - Gaps.LATEST_MS);
    }

    /** How many shards, from the first on, have a manifest. */
    public int shardsBegun() {
        return (int)
                manifests.stream().takeWhile(manifest -> manifest.version() > 0).count();
    }

    Past behind(Past shards) {
        return new ArchivedPast(shards, archive, cluster, manifests);
    }

    /** As {@link AlertLayout#find}. It blocks. */
    public List<Alert> closedAlerts(Period span, Predicate<Alert> isWanted, int limit) {
        return AlertLayout.find(archive, cluster, span, isWanted, limit);
    }

    /** As {@link AlertLayout#awaited}. It blocks. */
    public List<Alert> awaited(List<Alert> closed) {
        return AlertLayout.awaited(archive, cluster, closed);
    }

    public AuditShelf auditEvents() {
        return new AuditShelf(archive, cluster, settings);
    }

    /** Does what is due. False if more is due at once. */
    boolean work(Collection<ShardHistory> hosted, int shards, Sources sources, long nowMs) {
        replicas.keySet().retainAll(hosted);
        failures.keySet()
                .removeIf(shard -> shard != SURVEY && hosted.stream().noneMatch(history -> history.shard == shard));
        boolean isDone = true;
        for (ShardHistory history : hosted) {
            isDone &= attempt(history.shard, nowMs, () -> serve(history, shards, sources));
        }
        if (Math.abs(nowMs - surveyedAtMs) >= RETRY_MS) {
            // A leap of the clock, or a pause, is no time for which the archive has been behind.
            upToDateAtMs = Math.abs(nowMs - surveyedAtMs) > 2 * MOST_BEHIND_MS ? nowMs : upToDateAtMs;
            surveyedAtMs = nowMs;
            attempt(SURVEY, nowMs, () -> survey(shards, nowMs));
        }
        return isDone;
    }

    @SuppressWarnings("ReferenceEquality") // A replica makes each inventory once.
    private boolean serve(ShardHistory history, int shards, Sources sources) {
        Replica replica = replicas.computeIfAbsent(
                history, _ -> new Replica(new ShardArchiver(history.shard, cluster, archive, settings)));
        Inventory inventory = history.inventory();
        if (inventory == null || inventory == replica.done) {
            return true;
        }
        history.settle(Settled.NOTHING);
        replica.archiver.checkThatItIsNewIfEmpty();
        boolean isDone = !history.isWorker()
                || replica.archiver.advance(withAlerts(history.shard, inventory, sources), shards, sources::holds);
        history.settle(replica.archiver.settled(inventory));
        replica.done = isDone ? inventory : null;
        return isDone;
    }

    private static Inventory withAlerts(int shard, Inventory inventory, Sources sources) {
        return shard != AlertLayout.HOME_SHARD
                ? inventory
                : sources.closedAlerts()
                        .map(closed -> inventory.and(
                                AlertLayout.stockOf(closed.alerts, closed.areAll ? inventory.logTime() : 0)))
                        .orElse(inventory);
    }

    private boolean survey(int shards, long nowMs) {
        manifests = archive.read(cluster, shards, now -> now);
        if (!isBehind(nowMs)) {
            upToDateAtMs = nowMs;
        }
        if (manifests.stream()
                .anyMatch(
                        manifest -> manifest.version() > 0 && !manifest.terms().areThoseOf(settings))) {
            throw ArchiveException.disagreement();
        }
        return true;
    }

    private boolean isBehind(long nowMs) {
        return Stream.of(Series.OBSERVATIONS, Series.TRAILS)
                .anyMatch(series -> nowMs - Kept.of(series, manifests).through() > MOST_BEHIND_MS);
    }

    /** Whatever goes wrong here must not stop the node. It is tried again, and nothing is dropped meanwhile. */
    private boolean attempt(int key, long nowMs, BooleanSupplier task) {
        Failure last = failures.get(key);
        if (last != null && Math.abs(nowMs - last.lastMs) < RETRY_MS) {
            return true;
        }
        try {
            boolean isDone = task.getAsBoolean();
            failures.remove(key);
            return isDone;
        } catch (RuntimeException e) {
            String why = e instanceof ArchiveException ? String.valueOf(e.getMessage()) : "archiving failed: " + e;
            if (last == null) {
                LOG.warn("archive-failed shard={} reason=\"{}\"", key, why, e instanceof ArchiveException ? null : e);
            }
            failures.put(key, new Failure(why, last == null ? nowMs : last.sinceMs, nowMs));
            return true;
        }
    }
}
