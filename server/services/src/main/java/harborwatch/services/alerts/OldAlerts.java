package harborwatch.services.alerts;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.history.archive.AlertLayout;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.gaps.Period;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.services.Json;
import harborwatch.services.overflow.Bundle;
import harborwatch.services.overflow.Outages;
import harborwatch.services.overflow.Overflow;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The closed alerts for which the shards have no room. A worker drops one only once the archive or the {@link Overflow} has it, and
 * the registry says so, so that every reader can find it. Thread-safe, and no call blocks.
 */
public final class OldAlerts {
    /** A node's workers keep so many more while the archive fails. */
    static final int MOST_AWAITED = 40_000;

    /** Fewer are not worth a file on every node. */
    static final int FEWEST_TO_OVERFLOW = 500;

    private static final Logger LOG = LoggerFactory.getLogger(OldAlerts.class);
    /** Each of its rows has a period that spans all such alerts, from their raising to their last change. */
    public static final String TABLE = "old-alerts";

    /** The archive's URL follows, since one that replaces it lacks them. */
    private static final String ARCHIVED = "archived ";

    private static final String LOST = "lost";
    private static final long PATIENCE_S = 5;
    private static final BinaryOperator<Alert> NEWER = BinaryOperator.maxBy(Comparator.comparingLong(Alert::version));

    /** {@code gaps} are the parts of the span that may lack some closed alerts. */
    public record Found(AlertList list, List<Period> gaps) {}

    private record Version(long alert, long number) {
        Version(Alert alert) {
            this(alert.id(), alert.version());
        }
    }

    private final Registry registry;
    private final Optional<Archiver> archiver;
    private final Overflow overflow;
    private final Map<Version, Alert> offered = new ConcurrentHashMap<>();
    /** They expire, since their shard may have another worker by now. */
    private final Set<Version> cleared = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(5))
            .<Version, Boolean>build()
            .asMap());

    /** Those that no disk had when they were last read. */
    private final Set<Bundle> missing = ConcurrentHashMap.newKeySet();

    /** The rows of other URLs whose alerts this node's archive has, since it is that one moved. */
    private final Set<Map.Entry<String, String>> moved = ConcurrentHashMap.newKeySet();

    private CompletableFuture<Void> clearing = CompletableFuture.allOf();

    public OldAlerts(Registry registry, Optional<Archiver> archiver, Overflow overflow) {
        this.overflow = overflow;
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
        if (clearing.isDone()) {
            clearing = CompletableFuture.runAsync(
                            () -> {
                                recogniseMoves(new Period(0, Long.MAX_VALUE));
                                if (!offered.isEmpty()) {
                                    clear(nowMs);
                                }
                            },
                            Thread::startVirtualThread)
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
        return CompletableFuture.runAsync(() -> recogniseMoves(span), Thread::startVirtualThread)
                .completeOnTimeout(null, PATIENCE_S, TimeUnit.SECONDS)
                .thenCompose(_ -> shards.read(matches))
                .thenCompose(own -> withOverflow(own, span, matches, limit))
                .thenCompose(kept -> {
                    CompletableFuture<Found> whole = archived(span, matches, limit)
                            .thenApply(older -> new Found(joined(kept.list, older), kept.gaps));
                    return areArchivedIn(span)
                            ? whole
                            : whole.orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                                    .exceptionally(_ -> new Found(kept.list, List.of(span)));
                });
    }

    /** Whether a shard may have dropped an alert that is kept elsewhere, and that was open or changed in a span. */
    public boolean areKeptIn(Period span) {
        return areArchivedIn(span)
                || !overflow.touching(Bundle.Kind.ALERTS, span).isEmpty();
    }

    /** The parts of a span in which alerts were open or changed that nothing has any more. */
    public List<Period> lostIn(Period span) {
        Stream<Period> noted = registry.table(TABLE).keySet().stream()
                .flatMap(fate -> periodOf(fate).map(whole -> lostPartOf(whole, fate)));
        return Period.union(Streams.concat(noted, missing.stream().map(Bundle::span), new Outages(registry).all())
                .map(span::intersection));
    }

    /** The row by which a restored cluster knows that it lacks some alerts of a period. */
    public static Map<String, String> rowOfLost(Period period) {
        return Map.of(LOST + "-" + period.from() + "-" + period.to(), Json.MAPPER.writeValueAsString(period));
    }

    /** Given another cluster's, whose archive a restored one does not have. */
    public static Map<String, String> restoredRows(Map<String, String> rows) {
        var lost = new HashMap<String, String>();
        rows.values().forEach(row -> lost.putAll(rowOfLost(Json.MAPPER.readValue(row, Period.class))));
        return lost;
    }

    /** As {@link Archiver#closedAlerts}, with those of the overflow. */
    public CompletableFuture<List<Alert>> kept(Period span, Predicate<Alert> isWanted, int limit) {
        return overflown(span, isWanted, limit).thenCombine(archived(span, isWanted, limit), (some, others) -> {
            var newest = new HashMap<Long, Alert>();
            Stream.concat(some.stream(), others.stream()).forEach(alert -> newest.merge(alert.id(), alert, NEWER));
            return List.copyOf(newest.values());
        });
    }

    /** The list of bundles must be newer than that of the shards. */
    private CompletableFuture<Found> withOverflow(AlertList own, Period span, Predicate<Alert> isWanted, int limit) {
        return registry.sync()
                .handle((_, failure) -> failure == null)
                .thenCompose(isSure -> overflown(span, isWanted, limit)
                        .thenApply(older -> new Found(joined(own, older), isSure ? lostIn(span) : List.of(span))));
    }

    private CompletableFuture<List<Alert>> overflown(Period span, Predicate<Alert> isWanted, int limit) {
        return CompletableFuture.supplyAsync(
                () -> {
                    var newest = new HashMap<Long, Alert>();
                    Consumer<byte[]> take = bytes -> Optional.of(AlertCodec.decode(bytes))
                            .filter(isWanted)
                            .ifPresent(alert -> newest.merge(alert.id(), alert, NEWER));
                    overflow.touching(Bundle.Kind.ALERTS, span).stream()
                            .takeWhile(_ -> newest.size() < limit)
                            .forEachOrdered(bundle -> {
                                var _ = overflow.read(bundle, take) ? missing.remove(bundle) : missing.add(bundle);
                            });
                    return List.copyOf(newest.values());
                },
                Thread::startVirtualThread);
    }

    private boolean areArchivedIn(Period span) {
        return registry.table(TABLE).keySet().stream()
                .filter(this::isInOwnArchive)
                .flatMap(this::periodOf)
                .anyMatch(span::overlaps);
    }

    private boolean isInOwnArchive(String fate) {
        return archiver.filter(it -> fate.equals(fateIn(it))).isPresent()
                || moved.contains(Map.entry(fate, registry.table(TABLE).getOrDefault(fate, "")));
    }

    /**
     * The ends of a row's period are those of two alerts that were dropped. An archive that has both is the same one, and no old copy
     * of it, which an id could not show. It blocks.
     */
    private void recogniseMoves(Period span) {
        archiver.ifPresent(archive -> registry.table(TABLE).forEach((fate, row) -> {
            Period whole = Json.MAPPER.readValue(row, Period.class);
            if (fate.startsWith(ARCHIVED)
                    && whole.overlaps(span)
                    && !isInOwnArchive(fate)
                    && has(archive, whole.to(), Period::to)
                    && (whole.from() < archive.alertsExpiredBefore() || has(archive, whole.from(), Period::from))) {
                moved.add(Map.entry(fate, row));
            }
        }));
    }

    private static boolean has(Archiver archive, long time, ToLongFunction<Period> end) {
        try {
            return !archive.closedAlerts(
                            new Period(time, time), alert -> end.applyAsLong(AlertLayout.spanOf(alert)) == time, 1)
                    .isEmpty();
        } catch (ArchiveException _) {
            return false;
        }
    }

    private Period lostPartOf(Period whole, String fate) {
        return archiver.filter(_ -> isInOwnArchive(fate))
                .map(it -> whole.intersection(Period.before(it.alertsExpiredBefore())))
                .orElse(whole);
    }

    private static String fateIn(Archiver archive) {
        return ARCHIVED + archive.url();
    }

    private CompletableFuture<List<Alert>> archived(Period span, Predicate<Alert> isWanted, int limit) {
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
        // A worker goes on asking while a round is under way.
        offered.keySet().removeAll(cleared);
        List<Alert> asked = List.copyOf(offered.values());
        asked.forEach(alert -> offered.remove(new Version(alert)));
        if (archiver.isEmpty()) {
            spill(asked);
            return;
        }
        Set<Alert> awaited = new HashSet<>(awaitedBy(archiver.get(), asked));
        List<Alert> taken =
                asked.stream().filter(alert -> !awaited.contains(alert)).toList();
        if (!taken.isEmpty()) {
            note(fateIn(archiver.get()), taken.stream().map(AlertLayout::spanOf));
            taken.forEach(alert -> cleared.add(new Version(alert)));
        }
        Archiver.Report report = archiver.get().report(nowMs);
        if (report.problem() != null && !report.isInDoubt()) {
            spill(surplusOf(awaited.stream()).toList());
        }
    }

    /** Those of rules have room of their own, so that no storm of them costs one of distress. */
    private void spill(List<Alert> some) {
        some.stream()
                .collect(Collectors.groupingBy(alert -> alert.on().isRule() ? "rules" : Bundle.ALL))
                .forEach(this::spill);
    }

    private void spill(String payer, List<Alert> some) {
        if (some.size() < FEWEST_TO_OVERFLOW) {
            return;
        }
        List<Alert> inOrder =
                some.stream().sorted(Comparator.comparingLong(Alert::raisedMs)).toList();
        overflow.add(Bundle.Kind.ALERTS, payer, inOrder, AlertLayout::spanOf, AlertCodec::encode);
        some.forEach(alert -> cleared.add(new Version(alert)));
        List<Bundle> over = overflow.surplus(Bundle.Kind.ALERTS, payer);
        if (!over.isEmpty()) {
            note(LOST, over.stream().map(Bundle::span));
            overflow.remove(over);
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

    private void note(String fate, Stream<Period> spans) {
        var unchanged = new Registry.Expected(TABLE, fate, registry.table(TABLE).get(fate));
        Period whole =
                Stream.concat(periodOf(fate), spans).reduce(Period::spanning).orElseThrow();
        registry.update(TABLE, Map.of(fate, Json.MAPPER.writeValueAsString(whole)), Set.of(), List.of(unchanged))
                .join();
    }

    private Stream<Period> periodOf(String fate) {
        return Stream.ofNullable(registry.table(TABLE).get(fate)).map(row -> Json.MAPPER.readValue(row, Period.class));
    }
}
