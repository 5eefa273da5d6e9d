package harborwatch.services.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.history.archive.AuditShelf;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.overflow.Bundle;
import harborwatch.services.overflow.Outages;
import harborwatch.services.overflow.Overflow;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit events that the cluster has: the newest in the controller's registry, and the rest in the archive. With no archive, or none
 * that answers, the oldest go to the {@link Overflow} once the registry's share is full. Thread-safe, and no call blocks.
 */
public final class AuditStore {
    static final int MOST_CHARS = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(AuditStore.class);
    private static final String TABLE = "audit";
    /** Its one row has the time of the newest audit event that was dropped. */
    private static final String DROPPED = "audit-dropped";
    /** By the number of each day that the archive should have, a {@link Shelved}. */
    private static final String SHELVED = "audit-days";
    /** An audit event that has no status after so long may never get one. */
    private static final long ANSWERED_WITHIN_MS = 60_000;

    private static final long EXPIRE_EVERY_MS = 3_600_000;
    private static final long SPILL_AGAIN_MS = 30_000;
    private static final long ARCHIVE_PATIENCE_S = 30;
    private static final int MOST_IN_A_PAGE = 10_000;
    private static final int MOST_BUNDLES_OF_A_TABLE = 40;

    /** Only older audit events give way to their doer's new ones. */
    private static final Duration KEPT_AT_LEAST = Duration.ofDays(7);

    /** Whoever has so much among the audit events that overflow together pays for their room. */
    private static final int CHARS_OF_A_PAYER = MOST_CHARS / 32;

    private static final Pattern ANSWER = Pattern.compile("\"action\":\"(acknowledge|close)\"");

    private static final Executor WAITING = Executors.newVirtualThreadPerTaskExecutor();

    public record Page(
            @JsonProperty("deeds") List<AuditEvent> auditEvents,
            @Nullable Long next,
            @Nullable Long droppedUntil) {}

    /** How many objects a day has been given, and the time of its newest audit event. */
    private record Shelved(int objects, long until) {}

    private final Registry registry;
    private final Optional<AuditShelf> archive;
    private final Overflow overflow;
    private final Supplier<Optional<List<Extent>>> holds;
    private final InstantSource clock;
    private CompletableFuture<Void> lastShelving = CompletableFuture.allOf();
    private volatile long spillFailedMs;
    private final AtomicLong expiredInHour = new AtomicLong();

    /** {@code holds} may block, and gives nothing if they cannot be known now. */
    public AuditStore(
            Registry registry,
            Optional<AuditShelf> archive,
            Overflow overflow,
            Supplier<Optional<List<Extent>>> holds,
            InstantSource clock) {
        this.registry = registry;
        this.archive = archive;
        this.overflow = overflow;
        this.holds = holds;
        this.clock = clock;
    }

    /** Takes each as JSON, by its id. */
    public CompletableFuture<Void> add(Map<String, String> rows) {
        return makeRoom().thenCompose(_ -> registry.append(TABLE, rows));
    }

    /** Throws if this doer's recent audit events have filled their room, since the only other way is to lose some. */
    public void checkRoomFor(AuditEvent auditEvent) {
        int rooms = isUrgent(auditEvent) ? 2 : 1;
        if (!overflow.surplus(Bundle.Kind.DEEDS, Bundle.payerNamed(auditEvent.name()), rooms).stream()
                .allMatch(this::mayGo)) {
            throw new ApiException(
                    429,
                    "your deeds of the last " + KEPT_AT_LEAST.toDays()
                            + " days fill your room in the audit log; it needs a working archive, or a larger history_gib");
        }
    }

    /** What an officer needs in order to answer an alarm has room that no other audit event can take. */
    private static boolean isUrgent(AuditEvent auditEvent) {
        return auditEvent.request().startsWith("POST /v1/sign-in")
                || (auditEvent.request().startsWith("POST /v1/alerts")
                        && ANSWER.matcher(Strings.nullToEmpty(auditEvent.body()))
                                .find());
    }

    public CompletableFuture<Page> read(Period span) {
        return read(span, _ -> true);
    }

    public CompletableFuture<Page> read(Period span, Predicate<AuditEvent> isWanted) {
        return registry.sync().thenApplyAsync(_ -> pageOf(span, isWanted), WAITING);
    }

    /** Moves audit events to the archive, and lets the oldest expire there. */
    public CompletableFuture<Void> tidy() {
        return shelve().thenRunAsync(
                        () -> archive.ifPresent(shelf -> {
                            expire(shelf);
                            shelveOverflow(shelf);
                        }),
                        WAITING);
    }

    /** Audit events leave one place only once they are in the next, so the places are read in that order. */
    private Page pageOf(Period span, Predicate<AuditEvent> isWanted) {
        var byId = new TreeMap<String, AuditEvent>();
        Consumer<String> take = row -> {
            AuditEvent auditEvent = auditEventIn(row);
            if (span.contains(auditEvent.time()) && isWanted.test(auditEvent)) {
                byId.merge(auditEvent.id(), auditEvent, (one, other) -> one.status() == null ? other : one);
            }
            if (byId.size() > MOST_IN_A_PAGE + 1) {
                byId.pollLastEntry();
            }
        };
        registry.table(TABLE).values().forEach(take);
        LongSupplier end =
                () -> byId.size() > MOST_IN_A_PAGE ? byId.lastEntry().getValue().time() : span.to();
        long lostUntil = new Outages(registry)
                .all()
                .filter(span::overlaps)
                .mapToLong(Period::to)
                .reduce(-1, Math::max);
        for (Bundle bundle : overflow.touching(Bundle.Kind.DEEDS, span)) {
            if (bundle.span().from() <= end.getAsLong()
                    && !overflow.read(bundle, row -> take.accept(new String(row, UTF_8)))) {
                lostUntil = Math.max(lostUntil, bundle.span().to());
            }
        }
        Map<String, String> shelved = registry.table(SHELVED);
        Multiset<Long> found =
                archive.map(shelf -> shelf.read(span.from(), end, take)).orElseGet(HashMultiset::create);
        long lastDay = AuditShelf.dayOf(end.getAsLong());
        Long next =
                byId.size() > MOST_IN_A_PAGE ? byId.pollLastEntry().getValue().time() : null;
        long missingUntil = LongStream.rangeClosed(AuditShelf.dayOf(span.from()), lastDay)
                .filter(day -> found.count(day) < shelvedOn(day, shelved).objects)
                .map(day -> shelvedOn(day, shelved).until)
                .reduce(Math.max(lostUntil, droppedUntil(registry)), Math::max);
        return new Page(List.copyOf(byId.values()), next, missingUntil >= span.from() ? missingUntil : null);
    }

    private static Shelved shelvedOn(long day, Map<String, String> table) {
        String row = table.get(Long.toString(day));
        return row == null ? new Shelved(0, 0) : Json.MAPPER.readValue(row, Shelved.class);
    }

    /** The archive is given audit events long before the share is full, so that a new one seldom waits for it. */
    private CompletableFuture<Void> makeRoom() {
        CompletableFuture<Void> shelved =
                archive.isPresent() && chars() > MOST_CHARS / 4 ? shelve() : CompletableFuture.allOf();
        // If the archive has made room, others may have taken that already. The next audit event then waits in turn.
        return chars() <= MOST_CHARS || Math.abs(clock.millis() - spillFailedMs) < SPILL_AGAIN_MS
                ? CompletableFuture.allOf()
                : shelved.copy()
                        .orTimeout(ARCHIVE_PATIENCE_S, TimeUnit.SECONDS)
                        .handle((_, failure) -> archive.isPresent() && failure == null)
                        .thenCompose(hasMadeRoom -> hasMadeRoom
                                ? CompletableFuture.allOf()
                                : CompletableFuture.runAsync(this::spillIfFull, WAITING))
                        .exceptionally(failure -> {
                            // The table has room for many times its share.
                            LOG.warn("deeds-kept reason=\"{}\"", failure.getMessage());
                            spillFailedMs = clock.millis();
                            return null;
                        });
    }

    private void spillIfFull() {
        registry.sync().join();
        if (chars() <= MOST_CHARS) {
            return;
        }
        var oldest = new TreeMap<>(registry.table(TABLE));
        for (long kept = 0; kept < MOST_CHARS / 2 && !oldest.isEmpty(); ) {
            kept += oldest.pollLastEntry().getValue().length();
        }
        var byPayer = new HashMap<String, List<String>>();
        oldest.values().stream()
                .collect(Collectors.groupingBy(row -> auditEventIn(row).name()))
                .forEach((name, rows) -> {
                    boolean pays = rows.stream().mapToInt(String::length).sum() >= CHARS_OF_A_PAYER;
                    byPayer.computeIfAbsent(pays ? Bundle.payerNamed(name) : Bundle.ALL, _ -> new ArrayList<>())
                            .addAll(rows);
                });
        byPayer.forEach(this::spill);
        remove(oldest);
    }

    private void spill(String payer, List<String> rows) {
        overflow.add(Bundle.Kind.DEEDS, payer, rows, AuditStore::momentOf, row -> row.getBytes(UTF_8));
        List<Bundle> over = overflow.surplus(Bundle.Kind.DEEDS, payer).stream()
                .filter(this::mayGo)
                .toList();
        over.stream().mapToLong(bundle -> bundle.span().to()).max().ifPresent(until -> {
            noteDropped(until);
            overflow.remove(over);
        });
    }

    private boolean mayGo(Bundle bundle) {
        return bundle.span().to() < clock.millis() - KEPT_AT_LEAST.toMillis();
    }

    private void shelveOverflow(AuditShelf shelf) {
        for (Bundle bundle : overflow.touching(Bundle.Kind.DEEDS, Period.before(Long.MAX_VALUE))) {
            var rows = new HashMap<String, String>();
            if (readInto(rows, bundle, overflow)) {
                move(shelf, rows.entrySet().stream());
                overflow.remove(List.of(bundle));
            }
        }
    }

    /** The table's rows, and those that have left it since a backup listed the bundles up to a time. It blocks. */
    public static Map<String, String> withOverflowAfter(long time, Map<String, String> table, Overflow overflow) {
        var rows = new HashMap<String, String>();
        overflow.touching(Bundle.Kind.DEEDS, new Period(time + 1, Long.MAX_VALUE)).stream()
                .limit(MOST_BUNDLES_OF_A_TABLE)
                .forEach(bundle -> readInto(rows, bundle, overflow));
        rows.putAll(table);
        return rows;
    }

    private static boolean readInto(Map<String, String> rows, Bundle bundle, Overflow overflow) {
        return overflow.read(bundle, bytes -> {
            String row = new String(bytes, UTF_8);
            rows.put(auditEventIn(row).id(), row);
        });
    }

    private void noteDropped(long until) {
        noteDropped(registry, until).join();
    }

    /** From then on, reads say that audit events up to a time may be missing. */
    public static CompletableFuture<Void> noteDropped(Registry registry, long until) {
        var unchanged =
                new Registry.Expected(DROPPED, TABLE, registry.table(DROPPED).get(TABLE));
        return until > droppedUntil(registry)
                ? registry.update(DROPPED, Map.of(TABLE, Long.toString(until)), Set.of(), List.of(unchanged))
                : CompletableFuture.allOf();
    }

    private static long droppedUntil(Registry registry) {
        return Long.parseLong(registry.table(DROPPED).getOrDefault(TABLE, "-1"));
    }

    private long chars() {
        return Table.copyOf(registry.table(TABLE)).chars();
    }

    private synchronized CompletableFuture<Void> shelve() {
        if (lastShelving.isDone()) {
            lastShelving = CompletableFuture.runAsync(() -> archive.ifPresent(this::shelve), WAITING);
        }
        return lastShelving;
    }

    /** Audit events that are under way wait for their status while there is room. A slow store can see the share fill again. */
    private void shelve(AuditShelf shelf) {
        do {
            long overdueBefore = chars() > MOST_CHARS / 2 ? Long.MAX_VALUE : clock.millis() - ANSWERED_WITHIN_MS;
            move(
                    shelf,
                    registry.table(TABLE).entrySet().stream()
                            .filter(row -> timeOf(row.getKey()) < overdueBefore
                                    || auditEventIn(row.getValue()).status() != null));
        } while (chars() > MOST_CHARS);
    }

    private void move(AuditShelf shelf, Stream<Map.Entry<String, String>> rows) {
        rows.collect(Collectors.groupingBy(row -> AuditShelf.dayOf(timeOf(row.getKey()))))
                .forEach((day, ofDay) -> move(shelf, day, ImmutableSortedMap.copyOf(ofDay)));
    }

    private void move(AuditShelf shelf, long day, SortedMap<String, String> rows) {
        Shelved before = shelvedOn(day, registry.table(SHELVED));
        var span = new Period(timeOf(rows.firstKey()), timeOf(rows.lastKey()));
        int objects = before.objects + (shelf.add(span, List.copyOf(rows.values())) ? 1 : 0);
        var after = new Shelved(Math.max(objects, shelf.objectsOf(day).size()), Math.max(before.until, span.to()));
        registry.update(SHELVED, Map.of(Long.toString(day), Json.MAPPER.writeValueAsString(after)), Set.of())
                .join();
        remove(rows);
    }

    /** One that has got its status meanwhile stays, and goes again. */
    private void remove(Map<String, String> rows) {
        Map<String, String> now = registry.table(TABLE);
        registry.update(
                        TABLE,
                        Map.of(),
                        Set.copyOf(Maps.filterEntries(rows, now.entrySet()::contains)
                                .keySet()))
                .join();
    }

    private void expire(AuditShelf shelf) {
        long nowMs = clock.millis();
        if (expiredInHour.getAndSet(nowMs / EXPIRE_EVERY_MS) != nowMs / EXPIRE_EVERY_MS) {
            holds.get().ifPresent(held -> shelf.expire(nowMs, held, this::noteDropped));
            Set<String> over = registry.table(SHELVED).keySet().stream()
                    .filter(day -> Long.parseLong(day) < AuditShelf.dayOf(droppedUntil(registry)))
                    .collect(Collectors.toSet());
            if (!over.isEmpty()) {
                registry.update(SHELVED, Map.of(), over).join();
            }
        }
    }

    private static AuditEvent auditEventIn(String row) {
        return Json.MAPPER.readValue(row, AuditEvent.class);
    }

    private static Period momentOf(String row) {
        long time = auditEventIn(row).time();
        return new Period(time, time);
    }

    private static long timeOf(String id) {
        return Long.parseLong(id, 0, id.indexOf('-'), 10);
    }
}
