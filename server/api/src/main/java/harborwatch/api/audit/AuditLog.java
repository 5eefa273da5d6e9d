package harborwatch.api.audit;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.history.gaps.Period;
import harborwatch.model.Verdict;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.Spool;
import harborwatch.services.audit.AuditEvent;
import harborwatch.services.audit.AuditStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who changed or exported what, on any node. An audit event is among the {@link AuditStore} before it is done. If that takes too long, it
 * is on this node's disk, and is saved later. Thread-safe.
 */
public final class AuditLog implements Endpoints {
    public static final long TIDY_EVERY_MS = 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    /** Officers must be able to acknowledge, and operators to repair, while the controller is down. */
    private static final long PATIENCE_MS = 1_000;
    /** In memory. Any more are only on the disk. */
    private static final int MOST_WAITING = 10_000;

    private static final int MOST_IN_A_CHANGE = 50;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final int MOST_DAYS = 31;
    private static final Executor IN_A_SECOND = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private record Unsaved(String row, CompletableFuture<Boolean> isSavedInTime) {}

    private final AuditStore saved;
    private final Spool spool;
    private final Executor disk = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
    private final InstantSource clock;
    private final Map<String, Unsaved> waiting = new LinkedHashMap<>();
    private boolean isWriting;
    private boolean hasMoreOnDisk;

    public AuditLog(AuditStore saved, Spool spool, InstantSource clock) {
        this.saved = saved;
        this.clock = clock;
        this.spool = spool;
    }

    @Override
    public void addTo(Routes routes) {
        routes.onAuditEvent(this::add, clock);
        routes.beforeAuditEvent(saved::checkRoomFor);
        routes.get("/v1/audit", Access.CORRECT, request -> {
            long to = Params.time(request, "to").orElse(clock.millis() + Verdict.FUTURE_AFTER_MS);
            long from = Math.max(0, Params.time(request, "from").orElse(to - DAY_MS));
            if (from > to || to - from > MOST_DAYS * DAY_MS) {
                throw new ApiException(400, "from must be up to " + MOST_DAYS + " days before to");
            }
            Replies.when(request, saved.read(new Period(from, to)), page -> Replies.json(request, page));
        });
    }

    /** Begins to save what an earlier run has left on the disk. */
    public void start() {
        disk.execute(this::load);
    }

    /** For one node to call every {@link #TIDY_EVERY_MS}. What fails is tried again, and the archive has an alert of its own. */
    public CompletableFuture<Void> tidy() {
        return saved.tidy();
    }

    /** Completes once the audit event is saved, or else in this node's log and on its disk. */
    synchronized CompletableFuture<Void> add(AuditEvent auditEvent) {
        var unsaved = new Unsaved(Json.MAPPER.writeValueAsString(auditEvent), new CompletableFuture<>());
        boolean isStuck = waiting.values().stream().limit(1).anyMatch(oldest -> oldest.isSavedInTime.isDone());
        boolean hasRoom = waiting.size() < MOST_WAITING || waiting.containsKey(auditEvent.id());
        if (isStuck || !hasRoom) {
            unsaved.isSavedInTime.complete(false);
        }
        hasMoreOnDisk |= !hasRoom;
        if (hasRoom) {
            waiting.put(auditEvent.id(), unsaved);
            writeSome();
        }
        return unsaved.isSavedInTime
                .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
                .thenCompose(
                        isSaved -> isSaved ? CompletableFuture.allOf() : keep(auditEvent.id(), unsaved.row, hasRoom));
    }

    /** Unless it has been saved at the last moment. */
    private synchronized CompletableFuture<Void> keep(String id, String row, boolean wasWaiting) {
        if (wasWaiting && !waiting.containsKey(id)) {
            return CompletableFuture.allOf();
        }
        LOG.warn("deed-unsaved deed={}", row);
        return CompletableFuture.runAsync(() -> spool.put(id, row), disk)
                .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null);
    }

    private void load() {
        Map<String, String> rows = spool.some(MOST_WAITING / 2);
        synchronized (this) {
            rows.forEach(
                    (id, row) -> waiting.putIfAbsent(id, new Unsaved(row, CompletableFuture.completedFuture(false))));
            hasMoreOnDisk |= rows.size() == MOST_WAITING / 2;
            writeSome();
        }
    }

    private synchronized void writeSome() {
        if (isWriting || waiting.isEmpty()) {
            return;
        }
        isWriting = true;
        Map<String, Unsaved> some = ImmutableMap.copyOf(Iterables.limit(waiting.entrySet(), MOST_IN_A_CHANGE));
        var _ = saved.add(ImmutableMap.copyOf(Maps.transformValues(some, Unsaved::row)))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        goOnAfter(some);
                    } else {
                        IN_A_SECOND.execute(() -> goOnAfter(Map.of()));
                    }
                });
    }

    private synchronized void goOnAfter(Map<String, Unsaved> done) {
        done.forEach((id, auditEvent) -> {
            boolean isNewest = waiting.remove(id, auditEvent);
            if (!auditEvent.isSavedInTime.complete(true) && isNewest) {
                disk.execute(() -> spool.remove(id));
            }
        });
        if (waiting.isEmpty() && hasMoreOnDisk) {
            hasMoreOnDisk = false;
            disk.execute(this::load);
        }
        isWriting = false;
        writeSome();
    }
}
