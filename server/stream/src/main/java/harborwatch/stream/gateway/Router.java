package harborwatch.stream.gateway;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.gateway.Outcome.Refusal;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Inquiry;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.message.Message.Told;
import harborwatch.stream.message.Network;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;

/**
 * Takes observations to the workers that own their cells, through elections, cell moves and lost messages. Thread-safe: whoever
 * removes an attempt from the table decides what happens to it next.
 *
 * <p>A refusal must be true. Once an attempt's outcome is unknown, its rows end as saved or as unavailable, unless a
 * later worker answers. That one knows what the attempt saved, if its clock is still within the window for repeats, and the attempt can save no more.
 * Futures fail with {@link UnavailableException}, and complete on the thread of {@link #receive} or {@link #poll}.
 */
public final class Router {
    /** How soon {@link #poll} is needed while a part waits for a worker. */
    public static final long POLL_INTERVAL_MS = 10;

    /** The same while all parts are with workers, if it is also called whenever a new worker is heard of. */
    public static final long CALM_POLL_INTERVAL_MS = 100;

    private static final long PATIENCE_MS = 4_000;

    private static final long RETRY_DECLINED_AFTER_MS = 20;
    private static final long TAKEOVER_MS = 800;
    private static final long INQUIRE_AFTER_MS = 400;
    private static final long INQUIRE_EVERY_MS = 200;

    /** A part that is with a worker, or that waits for one if not {@code sent}. */
    private record Attempt(Part part, boolean sent, long epoch, long sinceMs) {}

    private final int node;
    private final Directory directory;
    private final Network network;
    private final LongSupplier nanoTime;
    private final AtomicLong requestIds;
    private final Enquiries enquiries;
    private final RepeatFinder repeats;
    private final Shedding shedding;
    private final Outages outages = new Outages();
    /** In order, so that a new worker is sent the oldest first. */
    private final Map<Long, Attempt> attempts = new ConcurrentSkipListMap<>();

    private volatile long inquireAtMs = Long.MIN_VALUE;
    private volatile Runnable wantPoll = () -> {};
    private volatile Runnable wantCalmPoll = () -> {};

    /** Takes a random {@code firstRequestId}, so that a reply to the process before this one matches nothing. */
    public Router(int node, Directory directory, Network network, LongSupplier nanoTime, long firstRequestId) {
        this.node = node;
        this.directory = directory;
        this.network = network;
        this.nanoTime = nanoTime;
        requestIds = new AtomicLong(firstRequestId);
        enquiries = new Enquiries(node, directory, network, this::nowMs, requestIds::incrementAndGet);
        repeats = new RepeatFinder(directory, this::ask, this::nowMs);
        shedding = new Shedding(
                repeats,
                part -> send(part, true),
                part -> hold(part, directory.leader(part.shard()).epoch()));
    }

    /** For a caller that polls only on demand: one of these is run whenever one more poll is needed. */
    public void onPollWanted(Runnable wantPoll, Runnable wantCalmPoll) {
        this.wantCalmPoll = wantCalmPoll;
        this.wantPoll = wantPoll;
        wantPoll.run();
    }

    /** For a batch that has only just come. */
    public CompletableFuture<Outcome> submit(int sender, Observations batch) {
        return submit(sender, batch, 0, 0, false, NO_DEADLINE, _ -> {});
    }

    /**
     * Saves a batch of valid observations, which the caller must not change afterwards.
     *
     * @param sender the same on every node for one sender: see {@link Submit}
     * @param atSenderMs see {@link Submit}
     * @param waitedMs since the batch reached this node's socket
     * @param isResent see {@link Submit}
     * @param deadline see {@link Submit}
     * @param onStranded told the share of the rows that were saved, perhaps many times, once all that are left wait for shards that
     *     are {@link Outages out}
     */
    public CompletableFuture<Outcome> submit(
            int sender,
            Observations batch,
            int atSenderMs,
            long waitedMs,
            boolean isResent,
            long deadline,
            DoubleConsumer onStranded) {
        if (batch.size() == 0) {
            return CompletableFuture.completedFuture(new Outcome(List.of()));
        }
        long[] leaves = Cells.leavesOf(batch);
        int[] rows = new int[batch.size()];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = row;
        }
        var request = new Request(
                sender,
                isResent,
                deadline,
                atSenderMs,
                nowMs() - waitedMs,
                nowMs() + PATIENCE_MS,
                new ObservationIds());
        request.rows = batch.size();
        request.onStranded = onStranded;
        var whole = new Part(request, Part.NO_SHARD, batch, leaves, rows, Part.NO_DOUBT);
        start(request, whole.split(directory.cells().ownersOf(leaves)));
        return request.result.thenApply(Request.Result::outcome);
    }

    /** The sequence of a commit that was appended after this call, and so covers all that any client has seen. */
    public CompletableFuture<Long> barrier(int shard) {
        return ask(shard, new ObservationIds()).thenApply(Answered::sequence);
    }

    /**
     * Those of the ids that any worker had saved before this call, and still knows as repeats. It waits only for the owners of their
     * areas. The caller must not change them afterwards.
     */
    public CompletableFuture<ObservationIds> savedAmong(ObservationIds sought) {
        return sought.isEmpty() ? CompletableFuture.completedFuture(sought) : repeats.find(sought);
    }

    /** Whether {@link #savedAmong} should be told where the ids lie. A small cluster may be asked whole, while all its shards answer. */
    public boolean needsAreas() {
        return repeats.needsAreas();
    }

    public CellMap cells() {
        return directory.cells();
    }

    /** For what concerns alerts and is no observation. */
    public AlertDesk alerts() {
        return commands -> {
            List<CompletableFuture<AlertOutcome>> outcomes = commands.stream()
                    .map(command -> CommandDispatch.run(command, enquiries, directory))
                    .toList();
            enquiries.flush();
            wantPoll.run();
            return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                    .thenApply(
                            _ -> outcomes.stream().map(CompletableFuture::join).toList());
        };
    }

    public void receive(Message.ToRouter reply) {
        switch (reply) {
            case Told told -> enquiries.receive(told);
            case Answered answered ->
                end(reply, attempt -> {
                    outages.onAnswer(attempt.part().shard(), nowMs());
                    settle(attempt.part().answeredIn(attempt.epoch()), answered);
                });
            case Dropped dropped ->
                end(
                        reply,
                        attempt -> hold(
                                dropped.appended() ? attempt.part().doubtedUntil(attempt.epoch()) : attempt.part(),
                                attempt.epoch()));
        }
    }

    private void end(Message.ToRouter reply, Consumer<Attempt> next) {
        Attempt attempt = attempts.remove(reply.requestId());
        if (attempt != null) {
            next.accept(attempt);
        }
    }

    /** Moves attempts on to newer workers, asks after slow ones, and gives up on the oldest. */
    public void poll() {
        long now = nowMs();
        var stranded = new LinkedHashMap<Request, List<Part>>();
        attempts.forEach((id, attempt) -> {
            Part part = attempt.part();
            if (outages.isOut(part.shard(), now)) {
                stranded.computeIfAbsent(part.request(), _ -> new ArrayList<>()).add(part);
            }
            boolean due = now >= part.request().givenUpAtMs
                    || (!attempt.sent() && now - attempt.sinceMs() >= retryAfterMs(part, now))
                    || directory.leader(part.shard()).epoch() > attempt.epoch();
            if (due && attempts.remove(id) != null) {
                send(attempt.sent() ? part.doubtedUntil(attempt.epoch()) : part);
            } else {
                askForPoll(attempt);
            }
        });
        stranded.forEach(Request::noteStranded);
        if (now >= inquireAtMs && !attempts.isEmpty()) {
            inquireAtMs = now + INQUIRE_EVERY_MS;
            inquire(now);
        }
        enquiries.poll();
        if (enquiries.wantsPoll()) {
            wantPoll.run();
        }
    }

    /** A shard that declines for longer than a takeover is waiting for something. A new worker is tried at once all the same. */
    private static long retryAfterMs(Part part, long nowMs) {
        return Math.max(RETRY_DECLINED_AFTER_MS, (nowMs - part.request().arrivedAtMs - TAKEOVER_MS) / 8);
    }

    /** Only the worker can tell a lost batch from a slow one, and sending a slow one again would add to its overload. */
    private void inquire(long now) {
        var idsByShard = new TreeMap<Integer, LongArrayList>();
        attempts.forEach((id, attempt) -> {
            if (attempt.sent()
                    && now - attempt.sinceMs() >= INQUIRE_AFTER_MS
                    && directory.leader(attempt.part().shard()).node() != Leader.UNKNOWN.node()) {
                idsByShard
                        .computeIfAbsent(attempt.part().shard(), _ -> new LongArrayList())
                        .add((long) id);
            }
        });
        idsByShard.forEach((shard, ids) ->
                network.send(directory.leader(shard).node(), new Inquiry(shard, node, ids.toLongArray())));
    }

    private CompletableFuture<Answered> ask(int shard, ObservationIds sought) {
        var request = new Request(Submit.UNKNOWN_SENDER, false, NO_DEADLINE, 0, nowMs(), nowMs() + PATIENCE_MS, sought);
        start(request, List.of(Part.empty(request, shard)));
        return request.result.thenApply(Request.Result::lastAnswer);
    }

    private void start(Request request, List<Part> parts) {
        request.open(parts.size());
        parts.forEach(this::send);
    }

    private void send(Part part) {
        send(part, false);
    }

    /** Unless it {@code mustCross}, a link that is too narrow gets only what cannot be refused here. */
    private void send(Part part, boolean mustCross) {
        long now = nowMs();
        Leader leader = directory.leader(part.shard());
        if (now >= part.request().givenUpAtMs || part.request().result.isDone()) {
            part.request().fail("shard " + part.shard() + " gave no answer in time");
        } else if (leader.node() == Leader.UNKNOWN.node()) {
            hold(part, leader.epoch());
        } else if (mustCross || part.leaves().length == 0 || network.hasRoomForReports(leader.node())) {
            long id = requestIds.incrementAndGet();
            track(id, new Attempt(part, true, leader.epoch(), now));
            network.send(
                    leader.node(),
                    new Submit(
                            part.shard(),
                            node,
                            id,
                            leader.epoch(),
                            part.request().sender,
                            part.request().isResent,
                            part.request().deadline,
                            part.request().atSenderMs,
                            (int) (now - part.request().arrivedAtMs),
                            now,
                            part.observations(),
                            part.leaves(),
                            part.request().sought));
        } else {
            shedding.shed(part);
        }
    }

    private void hold(Part part, long epoch) {
        track(requestIds.incrementAndGet(), new Attempt(part, false, epoch, nowMs()));
    }

    private void track(long id, Attempt attempt) {
        outages.onAsked(attempt.part().shard(), attempt.sinceMs());
        attempts.put(id, attempt);
        askForPoll(attempt);
    }

    /** The poll for a new worker may have come just before the attempt was in the table. */
    private void askForPoll(Attempt attempt) {
        boolean isWithWorker =
                attempt.sent() && directory.leader(attempt.part().shard()).epoch() == attempt.epoch();
        (isWithWorker ? wantCalmPoll : wantPoll).run();
    }

    private void settle(Part part, Answered answered) {
        var refusals = new ArrayList<Refusal>();
        boolean mayBeForgotten = false;
        for (int i = 0; i < answered.rows().length; i++) {
            int answer = answered.answers()[i];
            if (!Answered.isRedirect(answer)) {
                int row = part.requestRows()[answered.rows()[i]];
                refusals.add(new Refusal(row, Verdict.of(answer), answered.logTime()));
                long ageMs = answered.logTime() - part.observations().time[answered.rows()[i]];
                mayBeForgotten |= part.request().wasInDoubt && ageMs >= Verdict.REPEAT_WINDOW_MS;
            }
        }
        if (mayBeForgotten || (part.doubtedUntil() != Part.NO_DOUBT && !refusals.isEmpty())) {
            part.request().fail("shard " + part.shard() + " may have saved these observations in an earlier attempt");
            return;
        }
        if (refusals.size() < answered.rows().length && part.observations().size() > 0) {
            start(part.request(), redirected(part, answered));
        }
        part.request().close(part.shard(), refusals, answered);
    }

    private static List<Part> redirected(Part part, Answered answered) {
        int[] targets = new int[part.observations().size()];
        Arrays.fill(targets, Part.NO_SHARD);
        for (int i = 0; i < answered.rows().length; i++) {
            if (Answered.isRedirect(answered.answers()[i])) {
                targets[answered.rows()[i]] = Answered.redirectTarget(answered.answers()[i]);
            }
        }
        return part.split(targets);
    }

    private long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
    }
}
