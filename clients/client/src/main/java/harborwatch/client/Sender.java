package harborwatch.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import harborwatch.client.Packet.Part;
import harborwatch.model.AwakeTime;
import harborwatch.model.Cells;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sends observations in batches, several requests at a time, each straight to the node that works on them. What
 * gets no answer is sent again to another node, which is safe because the cluster applies an id only once.
 * Thread-safe.
 */
public final class Sender implements AutoCloseable {
    private static final long BATCH_INTERVAL_MS = 5;
    private static final long ASKING_INTERVAL_MS = 100;
    private static final long ROUTES_INTERVAL_MS = 500;
    /** A node that has failed is about to lose its workers. Until they are found, all their rows crowd through one other node. */
    private static final long ROUTES_INTERVAL_IN_TAKEOVER_MS = 50;

    private static final long TAKEOVER_MS = 1_500;
    private static final Duration ROUTES_TIMEOUT = Duration.ofSeconds(2);
    private static final long FIRST_RESEND_DELAY_MS = 10;
    private static final long RESEND_DELAY_MS = 250;
    private static final int MOST_DOUBLINGS = 3;
    /** In failed attempts. A node that is refusing rows is slow, and sending them twice would make it slower. */
    private static final int PATIENCE_IN_OVERLOAD = 2;

    private static final int MAX_UNSETTLED_ROWS = 4_000_000;

    // A worker that goes on thinning says so with each answer. One that is short of CPU answers seldom.
    private static final long THINNING_HOLDS_MS = 3_000;
    private static final long THINNING_HOLDS_UNSAID_MS = 400;

    private record Advice(Thinning thinning, Lane lane, long atMs) {}

    private final Nodes nodes;
    private final Format format;
    private final InstantSource clock;
    private final Map<Integer, Lane> lanes = new ConcurrentHashMap<>();
    private final Map<Integer, Advice> told = new ConcurrentHashMap<>();
    private final DistressLane distress = new DistressLane();
    private final Semaphore room = new Semaphore(MAX_UNSETTLED_ROWS);
    private final LongSupplier awakeMs;
    private final Watchdog watchdog;
    private final Outage outage;
    private final Shedding shedding;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("harbor-sender").daemon().factory());
    private volatile Routes routes = Routes.UNKNOWN;
    private volatile String lastFailure = "";
    private volatile long overloadAt = Long.MIN_VALUE / 2;
    private volatile long nodeFailedAtMs = Long.MIN_VALUE / 2;
    private long routesAskedAtMs = Long.MIN_VALUE / 2;
    private CompletableFuture<?> routesAnswer = CompletableFuture.allOf();

    Sender(Nodes nodes, Format format, InstantSource clock) {
        this(nodes, format, clock, AwakeTime.ofProcess()::nowMs);
    }

    /** {@code silenceClockMs} measures how long a node has been silent. This process's own pauses must not count. */
    @SuppressWarnings("FutureReturnValueIgnored") // These run until the timer is shut down.
    Sender(Nodes nodes, Format format, InstantSource clock, LongSupplier silenceClockMs) {
        this.nodes = nodes;
        this.format = format;
        this.clock = clock;
        awakeMs = silenceClockMs;
        watchdog = new Watchdog(silenceClockMs);
        outage = new Outage(clock);
        shedding = new Shedding(nodes, clock, this::enqueue);
        timer.scheduleWithFixedDelay(shedding::ask, 0, ASKING_INTERVAL_MS, MILLISECONDS);
        timer.scheduleWithFixedDelay(this::refreshRoutesIfDue, 0, ROUTES_INTERVAL_IN_TAKEOVER_MS, MILLISECONDS);
        timer.scheduleWithFixedDelay(this::dispatch, 0, BATCH_INTERVAL_MS, MILLISECONDS);
    }

    /**
     * Sends a copy of a packet. Its rows for one node stay in one request, so pass a radar's sector in one call.
     * Blocks only while four million rows are unanswered. Overload is reported, not retried; it is also the
     * verdict for rows that have queued here for a second behind a node that is answering, and for those that an
     * overloaded worker has said that it will not take, unless they repeat saved reports. Distress goes ahead of all
     * else. A row whose attempt went unanswered is sent until it is saved, or no attempt can save it any more. What has waited
     * through an outage goes after live reports, and is offered until it is 30 s old.
     *
     * @return fails only with a {@link RefusedException}, as for a bad token
     */
    public CompletableFuture<Receipt> send(Observations observations) {
        var packet = new Packet(observations, clock.millis(), outage);
        Part valid = packet.validRows();
        int rows = Math.min(observations.size(), MAX_UNSETTLED_ROWS);
        room.acquireUninterruptibly(rows);
        // Only now, since closing needs all the room.
        if (timer.isShutdown()) {
            room.release(rows);
            throw new IllegalStateException("the sender is closed");
        }
        var _ = packet.result.whenComplete((receipt, failure) -> room.release(rows));
        enqueue(valid);
        return packet.result;
    }

    /** Waits until every packet has its receipt, which takes a minute if the cluster cannot be reached. */
    @Override
    public void close() {
        room.acquireUninterruptibly(MAX_UNSETTLED_ROWS);
        timer.shutdownNow();
        room.release(MAX_UNSETTLED_ROWS);
    }

    private void enqueue(Part part) {
        Routes current = routes;
        Observations observations = part.packet().observations;
        Map<Integer, Thinning> thinning = thinningByShard();
        var rowsByWorker = new Int2ObjectOpenHashMap<IntList>();
        var unwanted = new IntArrayList();
        // Many at once are quicker.
        long[] leaves = part.isFresh() ? Cells.leavesOf(observations) : null;
        for (int i = 0; i < part.rows().size(); i++) {
            int row = part.rows().getInt(i);
            long leaf = leaves == null ? Cells.leafAt(observations.latE7[row], observations.lonE7[row]) : leaves[row];
            int shard = current.cells().ownerOf(leaf);
            if (DistressLane.isDistress(observations, row)
                    && (part.isDistress() || hasRoomForDistress(observations, row))) {
                laneOf(current.workerOf(shard)).add(part.withRows(IntList.of(row), true));
            } else if (!thinning.isEmpty()
                    && thinning.getOrDefault(shard, Thinning.NONE).refuses(observations, row, leaf)
                    && !Thinning.isProbe(observations, row)
                    && !part.needsWorker(row)) {
                unwanted.add(row);
            } else {
                rowsByWorker
                        .computeIfAbsent(current.workerOf(shard), (int worker) -> new IntArrayList())
                        .add(row);
            }
        }
        split(
                part,
                unwanted,
                ObservationFormat.MAX_PER_REQUEST,
                piece -> shedding.add(piece, "the worker for this area has no time for it"));
        rowsByWorker.forEach(
                (worker, rows) -> split(part, rows, laneOf(worker).mostRows(clock.millis()), laneOf(worker)::add));
    }

    /** Into pieces that each fit one request. */
    private static void split(Part part, IntList rows, int mostRows, Consumer<Part> pieces) {
        for (int from = 0; from < rows.size(); from += mostRows) {
            int to = Math.min(rows.size(), from + mostRows);
            pieces.accept(part.withRows(rows.subList(from, to), false));
        }
    }

    private Lane laneOf(int worker) {
        return lanes.computeIfAbsent(worker, _ -> new Lane());
    }

    private synchronized boolean hasRoomForDistress(Observations rows, int row) {
        return distress.passes(rows, row, clock.millis());
    }

    private void onAdvice(Lane lane, Map<Integer, Thinning> byShard) {
        long now = clock.millis();
        if (!byShard.isEmpty()) {
            lane.onOverload(now);
        }
        byShard.forEach((shard, thinning) -> told.put(shard, new Advice(thinning, lane, now)));
        told.values().removeIf(advice -> advice.lane().equals(lane) && now - advice.atMs() > THINNING_HOLDS_UNSAID_MS);
    }

    private Map<Integer, Thinning> thinningByShard() {
        long now = clock.millis();
        told.values().removeIf(advice -> Math.abs(now - advice.atMs()) >= THINNING_HOLDS_MS);
        var byShard = new HashMap<Integer, Thinning>();
        told.forEach((shard, advice) -> byShard.put(shard, advice.thinning()));
        return byShard;
    }

    private void dispatch() {
        watchdog.quietNodes().forEach(node -> nodes.probe(node, () -> watchdog.onSignOfLife(node)));
        watchdog.abandonSilent();
        lanes.forEach((worker, lane) -> {
            lane.takeOverdue(clock.millis())
                    .forEach(part ->
                            shedding.add(part, "the cluster is taking observations more slowly than they come"));
            boolean isBehind = lane.isBehind(clock.millis());
            boolean isHurried = isBehind || Deadline.isShort(overloadAt, clock.millis());
            for (List<Part> parts = lane.takeRequest(clock.millis(), isHurried);
                    !parts.isEmpty();
                    parts = lane.takeRequest(clock.millis(), isHurried)) {
                ship(shipmentOf(parts, isBehind, lane), lane, worker, false);
            }
            List<Part> backlog = lane.takeBacklogRequest(clock.millis());
            if (!backlog.isEmpty()) {
                ship(shipmentOf(backlog, isBehind, lane), lane, worker, true);
            }
            for (Part part : lane.takeExpired(clock.millis())) {
                var _ = shipmentOf(List.of(part), isBehind, lane).onUnknownOutcome(lastFailure, false, clock.millis());
            }
        });
    }

    /** It looks for refusals only once it has its parts, since they may have been sent in answer to one. */
    private Shipment shipmentOf(List<Part> parts, boolean isBehind, Lane lane) {
        long now = clock.millis();
        Deadline deadline = Deadline.of(parts, isBehind ? now : overloadAt, now, routes.timeAt(monotonicMs()));
        return new Shipment(parts, deadline, rows -> noteOverload(lane, rows));
    }

    private void noteOverload(Lane lane, int rows) {
        lane.onRefused(rows, clock.millis());
        overloadAt = clock.millis();
    }

    private void ship(Shipment shipment, Lane lane, int worker, boolean isBacklog) {
        URI direct = nodes.choose(routes.addresses().get(worker));
        long sentAt = clock.millis();
        long sentAtMs = monotonicMs();
        boolean isDetour = lane.detour.isTaken(sentAtMs);
        URI node = isDetour ? nodes.otherThan(direct) : direct;
        var exchange = nodes.sendAsync(
                () -> shipment.toRequest(nodes.request(node, "/v1/observations"), format, clock.millis()));
        var _ = watchdog.watch(
                        node,
                        exchange,
                        shipment.failedAttempts() + (lane.meetsRefusals(clock.millis()) ? PATIENCE_IN_OVERLOAD : 0))
                .whenComplete((reply, failure) -> {
                    boolean isSuccess = failure == null && nodes.isSuccess(reply);
                    boolean isAnswered = isSuccess || (failure == null && isOverload(reply));
                    if (isBacklog) {
                        lane.onBacklogRequestEnded();
                    } else {
                        lane.onRequestEnded(shipment.size(), isAnswered, clock.millis());
                    }
                    if (isAnswered) {
                        outage.onAnswer();
                    } else {
                        outage.onFailure(sentAt);
                    }
                    if (isSuccess) {
                        onAdvice(
                                lane,
                                reply.headers()
                                        .firstValue(Thinning.HEADER)
                                        .map(Thinning::fromHeader)
                                        .orElse(Map.of()));
                        lane.detour.onAnswer(isDetour, monotonicMs() - sentAtMs, monotonicMs());
                    }
                })
                .thenApply(reply -> onReply(shipment, lane, node, reply))
                .exceptionally(failure -> {
                    List<Part> again = onFailure(
                            shipment,
                            node,
                            String.valueOf(failure.getCause()),
                            !(failure.getCause() instanceof ConnectException));
                    var _ = exchange.thenAccept(late -> {
                        if (nodes.isSuccess(late) || isOverload(late)) {
                            outage.onAnswer();
                            shipment.onLateReply(late.statusCode(), late.body());
                        }
                    });
                    return again;
                })
                .thenAccept(again -> {
                    if (shipment.saved() > 0) {
                        outage.onSaved();
                        lane.onSaved(shipment.saved(), clock.millis());
                    }
                    again.forEach(this::resend);
                });
    }

    private List<Part> onReply(Shipment shipment, Lane lane, URI node, HttpResponse<byte[]> reply) {
        if (nodes.isSuccess(reply)) {
            nodes.onSuccess(node);
            return shipment.onVerdicts(reply.body(), clock.millis(), routes.timeAt(monotonicMs()));
        }
        if (reply.statusCode() == 413 && shipment.size() > 1) {
            lane.onTooLarge(shipment.size(), clock.millis());
            shipment.parts().forEach(this::enqueue);
            return List.of();
        }
        IOException failure = ReplyCheck.failure(reply, reply.body());
        if (failure instanceof RefusedException refusal) {
            return shipment.onRefused(refusal);
        }
        String explanation = String.valueOf(failure.getMessage());
        return isOverload(reply)
                ? shipment.onOverload(explanation, clock.millis())
                : onFailure(shipment, node, explanation, true);
    }

    private static boolean isOverload(HttpResponse<byte[]> reply) {
        return reply.statusCode() == 429
                && ReplyCheck.nodesError(reply, reply.body()).isPresent();
    }

    private List<Part> onFailure(Shipment shipment, URI node, String cause, boolean mayHaveArrived) {
        nodes.onFailure(node);
        nodeFailedAtMs = awakeMs.getAsLong();
        String failure = node + ": " + cause;
        lastFailure = failure;
        return shipment.onUnknownOutcome(failure, mayHaveArrived, clock.millis());
    }

    /** Rows in doubt are sent ever more seldom while they are refused. Once they are overdue, they wait for their deadlines to pass. */
    private void resend(Part part) {
        long delayMs = part.failedAttempts() + part.refusedAttempts() == 1
                ? FIRST_RESEND_DELAY_MS
                : RESEND_DELAY_MS << Math.clamp(part.refusedAttempts() - 1, 0, MOST_DOUBLINGS);
        if (part.refusedAttempts() > 0 && clock.millis() + delayMs - part.packet().sentAt > Deadline.TIMELY_MS) {
            part.packet().noteOverdue();
        }
        if (part.isInquiry()) {
            delayMs = Math.clamp(
                            part.packet().doubtEndsAt()
                                    - routes.timeAt(monotonicMs()).orElse(0),
                            0,
                            Watchdog.LONGEST_WAIT_MS)
                    + RESEND_DELAY_MS;
        }
        var _ = timer.schedule(() -> enqueue(part), delayMs, MILLISECONDS);
    }

    private static long monotonicMs() {
        return NANOSECONDS.toMillis(System.nanoTime());
    }

    private void refreshRoutesIfDue() {
        long nowMs = awakeMs.getAsLong();
        boolean isHurried = nowMs - nodeFailedAtMs <= TAKEOVER_MS && routesAnswer.isDone();
        if (nowMs - routesAskedAtMs < ROUTES_INTERVAL_MS && !isHurried) {
            return;
        }
        nodes.probeFailed();
        routesAskedAtMs = nowMs;
        long askedAtMs = monotonicMs();
        URI node = nodes.choose(null);
        routesAnswer = nodes.sendAsync(() -> nodes.request(node, "/v1/routes").build(), ROUTES_TIMEOUT)
                .whenComplete((reply, failure) -> {
                    if (failure != null) {
                        nodes.onFailure(node);
                    }
                })
                .thenAccept(reply -> {
                    if (nodes.isSuccess(reply)) {
                        routes = Routes.parse(reply.body(), askedAtMs, nodes::asGiven);
                        nodes.learn(routes.addresses().values(), routes.up());
                    }
                });
    }
}
