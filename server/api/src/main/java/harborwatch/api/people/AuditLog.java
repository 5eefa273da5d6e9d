package harborwatch.api.people;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import harborwatch.api.access.Access;
import harborwatch.api.http.ApiException;
import harborwatch.api.http.Deed;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.history.archive.ObjectStore;
import harborwatch.model.Verdict;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who changed or exported what, on any node. Deeds go to the controller's registry before they are done, and from there to
 * the archive. With no archive, or none that answers, the oldest are dropped once the registry's share is full. Thread-safe.
 */
public final class AuditLog implements Endpoints {
    public static final long TIDY_EVERY_MS = 60_000;

    static final int MOST_CHARS = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final String TABLE = "audit";

    /** Its one row has the time of the newest deed that was dropped. */
    private static final String DROPPED = "audit-dropped";

    /** Officers must be able to acknowledge, and operators to repair, while the controller is down. */
    private static final long PATIENCE_MS = 1_000;

    private static final int MOST_WAITING = 10_000;
    private static final int MOST_IN_A_CHANGE = 50;
    private static final int MOST_IN_A_REPLY = 10_000;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final int MOST_DAYS = 31;
    private static final Executor WAITING = Executors.newVirtualThreadPerTaskExecutor();
    private static final Executor IN_A_SECOND = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    /** Where deeds go under {@code prefix}, and for how long. */
    public record Shelf(ObjectStore store, String prefix, Duration kept) {
        String folderOf(long time) {
            return prefix + LocalDate.ofEpochDay(Math.floorDiv(time, DAY_MS)) + "/";
        }
    }

    record Page(
            List<Deed> deeds, @Nullable Long next, @Nullable Long droppedUntil) {}

    private record Unsaved(String row, CompletableFuture<Boolean> isSavedInTime) {}

    private final Registry registry;
    private final Optional<Shelf> archive;
    private final InstantSource clock;
    private final Map<String, Unsaved> waiting = new LinkedHashMap<>();
    private boolean isWriting;
    private CompletableFuture<Void> lastTidying = CompletableFuture.allOf();
    private long expiredOnDay;

    public AuditLog(Registry registry, Optional<Shelf> archive, InstantSource clock) {
        this.registry = registry;
        this.archive = archive;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.onDeed(this::add, clock);
        routes.get("/v1/audit", Access.CORRECT, request -> {
            long to = Params.time(request, "to").orElse(clock.millis() + Verdict.FUTURE_AFTER_MS);
            long from = Math.max(0, Params.time(request, "from").orElse(to - DAY_MS));
            if (from > to || to - from > MOST_DAYS * DAY_MS) {
                throw new ApiException(400, "from must be up to " + MOST_DAYS + " days before to");
            }
            Replies.when(
                    request,
                    registry.sync().thenApplyAsync(_ -> read(from, to), WAITING),
                    page -> Replies.json(request, page));
        });
    }

    /** Completes once the deed is in the registry, or else in this node's log. It is then still saved if that becomes possible. */
    synchronized CompletableFuture<Void> add(Deed deed) {
        var unsaved = new Unsaved(Replies.JSON.writeValueAsString(deed), new CompletableFuture<>());
        boolean isStuck = waiting.values().stream().limit(1).anyMatch(oldest -> oldest.isSavedInTime.isDone());
        if (isStuck) {
            unsaved.isSavedInTime.complete(false);
        }
        if (waiting.size() < MOST_WAITING) {
            waiting.put(deed.id(), unsaved);
            writeSome();
        }
        return unsaved.isSavedInTime
                .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
                .thenAccept(isSaved -> {
                    if (!isSaved) {
                        LOG.warn("deed-unsaved deed={}", unsaved.row);
                    }
                });
    }

    /** The registry is read first, since deeds leave it only once they are in the archive. */
    Page read(long from, long to) {
        var byId = new TreeMap<String, Deed>();
        Consumer<String> take = row -> {
            Deed deed = Replies.JSON.readValue(row, Deed.class);
            if (deed.time() >= from && deed.time() <= to) {
                byId.merge(deed.id(), deed, (one, other) -> one.status() == null ? other : one);
            }
            if (byId.size() > MOST_IN_A_REPLY + 1) {
                byId.pollLastEntry();
            }
        };
        registry.table(TABLE).values().forEach(take);
        archive.ifPresent(shelf -> LongStream.rangeClosed(from / DAY_MS, to / DAY_MS)
                .mapToObj(day -> shelf.store.list(shelf.folderOf(day * DAY_MS)))
                .flatMap(List::stream)
                .forEach(name ->
                        new String(shelf.store.read(name), UTF_8).lines().forEach(take)));
        Long next =
                byId.size() > MOST_IN_A_REPLY ? byId.pollLastEntry().getValue().time() : null;
        return new Page(List.copyOf(byId.values()), next, droppedUntil() >= from ? droppedUntil() : null);
    }

    /** For one node to call every {@link #TIDY_EVERY_MS}. What fails is tried again, and the archive has an alert of its own. */
    public synchronized CompletableFuture<Void> tidy() {
        if (lastTidying.isDone()) {
            lastTidying = CompletableFuture.runAsync(() -> archive.ifPresent(this::shelve), WAITING);
        }
        return lastTidying;
    }

    private synchronized void writeSome() {
        if (isWriting || waiting.isEmpty()) {
            return;
        }
        isWriting = true;
        Map<String, Unsaved> some = ImmutableMap.copyOf(Iterables.limit(waiting.entrySet(), MOST_IN_A_CHANGE));
        Map<String, String> rows = ImmutableMap.copyOf(Maps.transformValues(some, Unsaved::row));
        var _ = makeRoom()
                .thenCompose(_ -> registry.update(TABLE, rows, Set.of()))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        goOnAfter(some);
                    } else {
                        IN_A_SECOND.execute(() -> goOnAfter(Map.of()));
                    }
                });
    }

    private synchronized void goOnAfter(Map<String, Unsaved> saved) {
        saved.forEach(waiting::remove);
        saved.values().forEach(deed -> deed.isSavedInTime.complete(true));
        isWriting = false;
        writeSome();
    }

    private CompletableFuture<Void> makeRoom() {
        Table table = Table.copyOf(registry.table(TABLE));
        if (table.chars() <= MOST_CHARS) {
            return CompletableFuture.allOf();
        }
        List<String> oldest = table.keySet().stream()
                .sorted()
                .limit(Math.ceilDiv(table.size(), 4))
                .toList();
        long until = Math.max(droppedUntil(), timeOf(oldest.getLast()));
        return registry.update(DROPPED, Map.of(TABLE, Long.toString(until)), Set.of())
                .thenCompose(_ -> registry.update(TABLE, Map.of(), Set.copyOf(oldest)));
    }

    private long droppedUntil() {
        return Long.parseLong(registry.table(DROPPED).getOrDefault(TABLE, "-1"));
    }

    private void shelve(Shelf shelf) {
        long nowMs = clock.millis();
        Map<String, String> table = registry.table(TABLE);
        table.keySet().stream()
                .filter(id -> timeOf(id) < nowMs - TIDY_EVERY_MS)
                .sorted()
                .collect(Collectors.groupingBy(id -> shelf.folderOf(timeOf(id))))
                .forEach((folder, ids) -> {
                    String lines = ids.stream().map(table::get).collect(Collectors.joining("\n", "", "\n"));
                    shelf.store.create(folder + UUID.randomUUID() + ".jsonl", lines.getBytes(UTF_8));
                    registry.update(TABLE, Map.of(), Set.copyOf(ids)).join();
                });
        if (expiredOnDay != nowMs / DAY_MS) {
            expire(shelf, nowMs);
            expiredOnDay = nowMs / DAY_MS;
        }
    }

    /** A day goes only once as many later days have deeds as are kept, so a wrong clock deletes nothing. */
    private static void expire(Shelf shelf, long nowMs) {
        Map<String, List<String>> byFolder = shelf.store.list(shelf.prefix).stream()
                .collect(Collectors.groupingBy(name -> name.substring(0, name.lastIndexOf('/') + 1)));
        new TreeMap<>(byFolder)
                .headMap(shelf.folderOf(nowMs - shelf.kept.toMillis())).values().stream()
                        .limit(Math.max(0, byFolder.size() - 1 - shelf.kept.toDays()))
                        .flatMap(List::stream)
                        .forEach(shelf.store::delete);
    }

    private static long timeOf(String id) {
        return Long.parseLong(id, 0, id.indexOf('-'), 10);
    }
}
