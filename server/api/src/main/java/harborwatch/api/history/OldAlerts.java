package harborwatch.api.history;

import com.google.common.cache.CacheBuilder;
import harborwatch.api.alerts.WebhookSender;
import harborwatch.api.http.Replies;
import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.gaps.Period;
import harborwatch.model.alert.Alert;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The closed alerts for which the shards have no room. A worker drops one only once the archive has it or cannot take it, and
 * once the registry says so, so that every reader can find it or knows that it is lost. Thread-safe, and no call blocks.
 */
public final class OldAlerts {
    /** A node's workers keep so many more while the archive fails or, if there is none, a webhook. */
    static final int MOST_AWAITED = 40_000;

    private static final Logger LOG = LoggerFactory.getLogger(OldAlerts.class);
    /** Each of its rows has a period that spans all such alerts, from their raising to their last change. */
    static final String TABLE = "old-alerts";

    private static final String ARCHIVED = "archived";
    private static final String LOST = "lost";
    private static final long PATIENCE_S = 5;

    /** {@code gaps} are the parts of the span that may lack some closed alerts. */
    public record Found(AlertList list, List<Period> gaps) {}

    private record Version(long alert, long number) {
        Version(Alert alert) {
            this(alert.id(), alert.version());
        }
    }

    private final Registry registry;
    private final Optional<Archiver> archiver;
    private final Map<Version, Alert> offered = new ConcurrentHashMap<>();
    /** They expire, since their shard may have another worker by now. */
    private final Set<Version> cleared = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(5))
            .<Version, Boolean>build()
            .asMap());

    private CompletableFuture<Void> clearing = CompletableFuture.allOf();

    public OldAlerts(Registry registry, Optional<Archiver> archiver) {
        this.registry = registry;
        this.archiver = archiver;
    }

    /** For a worker that has no room for an alert. If not, it keeps the alert and asks again later. */
    public boolean mayDrop(Alert alert) {
        if (cleared.remove(new Version(alert))) {
            return true;
        }
        offered.put(new Version(alert), alert);
        return false;
    }

    /** Decides on what this node's workers have asked about since the last time. */
    public synchronized CompletableFuture<Void> review(long nowMs) {
        if (clearing.isDone() && !offered.isEmpty()) {
            clearing = CompletableFuture.runAsync(() -> clear(nowMs), Thread::startVirtualThread)
                    .exceptionally(failure -> {
                        LOG.warn("closed-alerts-kept reason=\"{}\"", failure.getMessage());
                        return null;
                    });
        }
        return clearing;
    }

    /**
     * The wanted alerts that were open in a span, of which the archive adds up to a limit. That is always asked, since a shard can
     * also lose alerts with its disks. If it fails, so does this, unless no alert of the span is known to be there alone.
     */
    public CompletableFuture<Found> openIn(Period span, Predicate<Alert> isWanted, int limit, AlertSource shards) {
        Predicate<Alert> matches = alert -> alert.wasOpenIn(span.from(), span.to()) && isWanted.test(alert);
        return shards.read(matches).thenCompose(own -> {
            CompletableFuture<Found> whole =
                    archived(span, matches, limit).thenApply(older -> new Found(joined(own, older), lostIn(span)));
            return areArchivedIn(span)
                    ? whole
                    : whole.orTimeout(PATIENCE_S, TimeUnit.SECONDS).exceptionally(_ -> new Found(own, List.of(span)));
        });
    }

    /** Whether a shard may have dropped an alert that the archive has, and that was open or changed in a span. */
    public boolean areArchivedIn(Period span) {
        return archiver.isPresent() && periodOf(ARCHIVED).anyMatch(span::overlaps);
    }

    /** The parts of a span in which alerts were open or changed that nothing has any more. */
    public List<Period> lostIn(Period span) {
        return Period.union(registry.table(TABLE).keySet().stream()
                .filter(fate -> archiver.isEmpty() || !fate.equals(ARCHIVED))
                .flatMap(this::periodOf)
                .map(span::intersection));
    }

    /** The row by which a restored cluster knows that it lacks some alerts of a period. */
    public static Map<String, String> rowOfLost(Period period) {
        return Map.of(LOST + "-" + period.from() + "-" + period.to(), Replies.JSON.writeValueAsString(period));
    }

    /** Given another cluster's, whose archive a restored one does not have. */
    static Map<String, String> restoredRows(Map<String, String> rows) {
        var lost = new HashMap<String, String>();
        rows.values().forEach(row -> lost.putAll(rowOfLost(Replies.JSON.readValue(row, Period.class))));
        return lost;
    }

    /** As {@link Archiver#closedAlerts}. */
    public CompletableFuture<List<Alert>> archived(Period span, Predicate<Alert> isWanted, int limit) {
        return archiver.map(it -> CompletableFuture.supplyAsync(
                        () -> it.closedAlerts(span, isWanted, limit), Thread::startVirtualThread))
                .orElseGet(() -> CompletableFuture.completedFuture(List.of()));
    }

    private static AlertList joined(AlertList own, List<Alert> older) {
        Map<Long, Alert> newest = Stream.concat(own.alerts().stream(), older.stream())
                .collect(Collectors.toMap(Alert::id, alert -> alert, (kept, _) -> kept));
        return new AlertList(List.copyOf(newest.values()), own.missingShards(), own.lastKnown(), own.cursor());
    }

    private void clear(long nowMs) {
        List<Alert> asked = List.copyOf(offered.values());
        asked.forEach(alert -> offered.remove(new Version(alert)));
        if (archiver.isEmpty()) {
            long owedSinceMs = WebhookSender.owedSinceMs(registry);
            Predicate<Alert> isOwed = alert -> alert.origin().timeMs() >= owedSinceMs;
            clear(
                    LOST,
                    Stream.concat(
                                    asked.stream().filter(isOwed.negate()),
                                    surplusOf(asked.stream().filter(isOwed)))
                            .toList());
            return;
        }
        Set<Alert> awaited = new HashSet<>(awaitedBy(archiver.get(), asked));
        clear(ARCHIVED, asked.stream().filter(alert -> !awaited.contains(alert)).toList());
        Archiver.Report report = archiver.get().report(nowMs);
        if (report.problem() != null && !report.isInDoubt()) {
            clear(LOST, surplusOf(awaited.stream()).toList());
        }
    }

    /** Those of rules go first, and of each kind the oldest. */
    private static Stream<Alert> surplusOf(Stream<Alert> awaited) {
        return awaited.sorted(Comparator.comparing((Alert alert) -> alert.on().isRule())
                        .thenComparingLong(alert -> -alert.origin().timeMs()))
                .skip(MOST_AWAITED);
    }

    private static List<Alert> awaitedBy(Archiver archive, List<Alert> some) {
        try {
            return archive.awaited(some);
        } catch (ArchiveException _) {
            return some;
        }
    }

    private void clear(String fate, List<Alert> some) {
        if (some.isEmpty()) {
            return;
        }
        var unchanged = new Registry.Expected(TABLE, fate, registry.table(TABLE).get(fate));
        LongSummaryStatistics times = LongStream.concat(
                        periodOf(fate).flatMapToLong(known -> LongStream.of(known.from(), known.to())),
                        some.stream()
                                .flatMapToLong(alert -> LongStream.of(
                                        alert.raisedMs(), alert.origin().timeMs())))
                .summaryStatistics();
        String row = Replies.JSON.writeValueAsString(new Period(times.getMin(), times.getMax()));
        registry.update(TABLE, Map.of(fate, row), Set.of(), List.of(unchanged)).join();
        some.forEach(alert -> cleared.add(new Version(alert)));
    }

    private Stream<Period> periodOf(String fate) {
        return Stream.ofNullable(registry.table(TABLE).get(fate)).map(row -> Replies.JSON.readValue(row, Period.class));
    }
}
