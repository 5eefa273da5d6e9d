package harborwatch.stream.shard;

import harborwatch.model.CellSet;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.HeldTracks;
import harborwatch.stream.message.Message.Inquiry;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.message.Message.TrackQuery;
import harborwatch.stream.shard.Backlog.Waiting;
import harborwatch.stream.shard.Quarantine.Trial;
import harborwatch.tracking.SensorEstimate;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's leader for one epoch. It decides when to cut a record, and holds back every answer, transfer and ghost
 * until that record is committed and has passed the fence. It is thrown away whole when the epoch ends.
 */
final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    // A shard with no tracks only marks time. A reader who wants it sooner asks for a barrier.
    private static final long RESTING_TICK_MS = 2_000;
    private static final long REST_AFTER_MS = 10_000;
    private static final int MAX_PENDING_RECORDS = 3;
    // The log hands over sooner when it can see the cause. This catches an append that was lost in silence.
    private static final long STALL_LIMIT_MS = 5_000;

    final long epoch;

    private final ShardConfig config;
    private final ShardState state;
    private final ReplicatedLog log;
    private final ShardContext context;
    private final Backlog backlog = new Backlog();
    private final TransferSender outgoing;
    private final LoadMeter meter;
    private final Tick tick;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final Quarantine quarantine;
    private final OwnershipCheck ownershipCheck;
    private final Map<Integer, ClaimQuery> claimQueries = new TreeMap<>();
    private final Deque<Rewrite> rewrites = new ArrayDeque<>();
    private final List<Waiting> retried = new ArrayList<>();
    private TransferReceiver incoming;
    private Composer composer;
    private @Nullable Resumption resumption;
    private @Nullable StepInput failedInput;
    private Pending.@Nullable Restored restored;
    private boolean hasStarted;
    private long skip;
    private long resumesByMs = Long.MIN_VALUE;
    private long lastRecordAtMs;
    private long lastMessageAtMs;
    private long lastStepEndNanos;
    private long progressAtMs;

    Worker(long epoch, ShardConfig config, ShardState state, ReplicatedLog log, ShardContext context) {
        this.epoch = epoch;
        this.config = config;
        this.state = state;
        this.log = log;
        this.context = context;
        tick = new Tick(config.tickMs());
        incoming = new TransferReceiver(state.received);
        outgoing = new TransferSender(config.shard(), state.outbox, context);
        meter = new LoadMeter(context.monotonicMs());
        quarantine = new Quarantine(config.shard());
        ownershipCheck = new OwnershipCheck(config.shard(), state.logTime, epoch << Integer.SIZE, context);
        composer = newComposer();
        lastRecordAtMs = context.monotonicMs() - Tick.IDLE_MS;
        lastMessageAtMs = context.monotonicMs();
    }

    void receive(Message.ToShard message, long waitedMs) {
        lastMessageAtMs = context.monotonicMs();
        switch (message) {
            // A longer wait was a pause of this thread, which is no sign of overload.
            case Submit submit -> backlog.add(submit, lastMessageAtMs - Math.min(waitedMs, tick.lengthMs()));
            case Inquiry inquiry -> reportLost(inquiry);
            case Delivery delivery -> incoming.add(delivery);
            case Ghosts ghosts -> incoming.add(ghosts);
            case Receipt receipt -> outgoing.onReceipt(receipt);
            case TrackQuery query -> context.send(Resumption.answer(query, state));
            case HeldTracks held -> {
                if (resumption != null) {
                    resumption.receive(held);
                }
            }
            case ClaimQuery query -> claimQueries.put(query.fromShard(), query);
            case Claims claims -> {
                OwnershipCheck.Correction correction = ownershipCheck.receive(claims);
                if (correction != null) {
                    composer.correct(correction);
                }
            }
        }
    }

    /** Cuts a record if one is due, and returns the milliseconds until the next may be. */
    long poll() {
        long now = context.monotonicMs();
        outgoing.send(now);
        ownershipCheck.poll(now);
        if (pending.size() >= (composer.hasTracker() ? MAX_PENDING_RECORDS : 1)) {
            return Tick.IDLE_MS;
        }
        if (now >= nextRecordAtMs()) {
            long majorityTime = context.time().nowMs();
            if (majorityTime == 0 || !isReady(majorityTime, now)) {
                return config.tickMs();
            }
            appendRecord(majorityTime);
        }
        return Math.max(0, nextRecordAtMs() - context.monotonicMs());
    }

    /** A tracker cannot go back in time, so it takes a new worker to do so. */
    boolean isAheadOfTime() {
        return context.time().disproves(composer.logTime());
    }

    boolean isStalled() {
        return !pending.isEmpty() && context.monotonicMs() - progressAtMs > STALL_LIMIT_MS;
    }

    /** The oldest pending record is committed, so what it held back may leave. */
    void onCommit(Commit commit) {
        Pending record = pending.remove();
        if (record.sequence != commit.position().sequence()) {
            throw new IllegalStateException("record " + record.sequence + " came back as " + commit.position());
        }
        progressAtMs = context.monotonicMs();
        tick.noteCommit(progressAtMs - record.appendedAtMs);
        backlog.noteCommitTime(tick.usualCommitMs());
        for (Pending.Reply reply : record.replies) {
            meter.noteLag(progressAtMs - reply.arrivedAtMs());
            context.network().send(reply.node(), reply.answer());
        }
        outgoing.onCommit(record.announced);
        outgoing.send(progressAtMs);
        record.notices.forEach(context::send);
        if (record.restored != null) {
            record.restored.committed().complete(null);
        }
        for (ClaimQuery query : record.claimQueries) {
            boolean releasing = state.outbox.transfers().stream().anyMatch(sent -> Cargo.isCell(sent.cargo()));
            context.send(new Claims(
                    query.fromShard(),
                    config.shard(),
                    query.round(),
                    state.ownershipRevision,
                    releasing,
                    ownershipCheck.stateTime(),
                    state.ownership));
        }
    }

    /** Tells the routers not to wait. */
    void abandon() {
        for (Pending record : pending) {
            for (Pending.Reply reply : record.replies) {
                context.network().send(reply.node(), new Dropped(reply.answer().requestId(), true));
            }
        }
        waiting().forEach(submit -> context.network().send(submit.replyNode(), submit.declined()));
    }

    /** The caller must not wait for ever: a worker that is dropped says nothing. */
    CompletableFuture<Void> commitRestored(byte[] part) {
        if (restored != null) {
            return CompletableFuture.failedFuture(new IOException("another part is waiting"));
        }
        restored = new Pending.Restored(part, new CompletableFuture<>());
        return restored.committed();
    }

    boolean moveCells(CellSet cells, int receiver) {
        return receiver != config.shard()
                && !cells.isEmpty()
                && composer.startMove(
                        cells,
                        receiver,
                        pending.stream().map(record -> record.savedIds).toList());
    }

    ShardReport.Load load() {
        return meter.load(composer.isMovingCells());
    }

    List<SensorEstimate> sensorEstimates() {
        return composer.sensorEstimates();
    }

    /** A request that is not here never came, or its answer was lost. The worker cannot tell which. */
    private void reportLost(Inquiry inquiry) {
        var lost = new LongLinkedOpenHashSet(inquiry.requestIds());
        waiting()
                .filter(submit -> submit.replyNode() == inquiry.replyNode())
                .forEach(submit -> lost.remove(submit.requestId()));
        pending.stream()
                .flatMap(record -> record.replies.stream())
                .filter(reply -> reply.node() == inquiry.replyNode())
                .forEach(reply -> lost.remove(reply.answer().requestId()));
        lost.forEach((long id) -> context.network().send(inquiry.replyNode(), new Dropped(id, true)));
    }

    private long nextRecordAtMs() {
        if (backlog.isBehind() || !rewrites.isEmpty()) {
            return lastRecordAtMs;
        }
        if (!backlog.isEmpty()
                || failedInput != null
                || restored != null
                || !retried.isEmpty()
                || incoming.hasWork()
                || !claimQueries.isEmpty()
                || composer.wantsRecord()
                || outgoing.wantsRecord()) {
            return lastRecordAtMs + tick.lengthMs();
        }
        return lastRecordAtMs + (mayRest() ? RESTING_TICK_MS : Tick.IDLE_MS);
    }

    private boolean mayRest() {
        return context.monotonicMs() - lastMessageAtMs > REST_AFTER_MS
                && pending.isEmpty()
                && !composer.isMovingCells()
                && state.tracks().size() == 0
                && state.outbox.transfers().isEmpty();
    }

    private Stream<Submit> waiting() {
        List<Waiting> held = failedInput == null ? retried : failedInput.batches();
        return Stream.concat(held.stream().map(Waiting::submit), backlog.waiting());
    }

    /** False while other shards are being asked about the tracks, after an outage. */
    private boolean isReady(long clusterTime, long now) {
        if (!hasStarted) {
            hasStarted = true;
            skip = Resumption.skipAfter(state.logTime, clusterTime);
            resumesByMs = skip > 0 ? now + Resumption.LONGEST_WAIT_MS : resumesByMs;
            if (skip > 0 && state.tracks().size() > 0) {
                resumption = new Resumption(config.shard(), state, context, skip);
            }
        }
        if (resumption != null && resumption.poll(now)) {
            rewrites.addAll(resumption.rewrites());
            resumption = null;
        }
        return resumption == null;
    }

    /** After an outage its cells may be another's, which would then apply a resent report again. */
    private boolean awaitsOwnership() {
        return context.monotonicMs() < resumesByMs && ownershipCheck.stateTime() != Claims.NOT_CHECKING;
    }

    private Composer newComposer() {
        return new Composer(config.shard(), epoch, state, context, outgoing, meter);
    }

    private Pending newRecord() {
        long previous = pending.isEmpty() ? state.position.sequence() : pending.getLast().sequence;
        return new Pending(previous, previous + 1 + skip);
    }

    /** Null if the step failed. All that it computed is then dropped, and its input is kept for a closer look. */
    private @Nullable ByteBuffer step(Pending record, long clusterTime) {
        List<Waiting> batches = new ArrayList<>(retried);
        retried.clear();
        if (batches.isEmpty() && !awaitsOwnership()) {
            batches = backlog.takeStep(Math.max(composer.logTime(), clusterTime), context.monotonicMs());
        }
        quarantine.screen(batches, context.monotonicMs());
        if (!log.hasRoom()) {
            batches.forEach(batch -> batch.shed().set(0, batch.rows()));
        }
        var input = new StepInput(incoming.takeGhosts(), incoming.takeTransfers(), batches);
        var earlierIds = new ArrayList<IdSet>(List.of(state.savedIds));
        pending.forEach(earlier -> earlierIds.add(earlier.savedIds));
        try {
            ByteBuffer entry = composer.compose(record, clusterTime, input, earlierIds);
            if (entry.remaining() <= ReplicatedLog.MAX_ENTRY_BYTES) {
                for (int sender : incoming.takeOwedReceipts()) {
                    record.notices.add(new Receipt(
                            sender, config.shard(), composer.received().get(sender)));
                }
                return entry;
            }
            LOG.error("record-too-large shard={} bytes={}", config.shard(), entry.remaining());
        } catch (RuntimeException | StackOverflowError failure) {
            LOG.error("step-failed shard={}", config.shard(), failure);
        }
        failedInput = input;
        composer = newComposer();
        return null;
    }

    /** Transfers that are left out come again, since they get no receipt. */
    private void isolate(StepInput input, long clusterTime) {
        StepInput sound = quarantine.isolate(input, tried -> trial(tried, clusterTime), context.monotonicMs());
        composer = newComposer();
        incoming = new TransferReceiver(state.received);
        retried.addAll(Objects.requireNonNullElse(sound, input).batches());
        if (sound == null) {
            LOG.error(
                    "ending-all-tracks shard={} tracks={}",
                    config.shard(),
                    state.tracks().size());
            rewrites.addAll(composer.startFromNothing());
        } else {
            sound.deliveries().forEach(incoming::add);
        }
    }

    private Trial trial(StepInput input, long clusterTime) {
        try {
            int bytes = newComposer()
                    .compose(newRecord(), clusterTime, input, List.of(state.savedIds))
                    .remaining();
            return bytes <= ReplicatedLog.MAX_ENTRY_BYTES ? Trial.PASSED : Trial.TOO_LARGE;
        } catch (RuntimeException | StackOverflowError failure) {
            return Trial.THREW;
        }
    }

    private void appendRecord(long majorityTime) {
        long startNanos = context.nanoTime().getAsLong();
        // While there is a backlog, time spent waiting for the log slows the worker just as computing does.
        long pacedFromNanos = backlog.isBehind() ? lastStepEndNanos : startNanos;
        long sinceLastMs = context.monotonicMs() - lastRecordAtMs;
        lastRecordAtMs += sinceLastMs;

        if (failedInput != null) {
            isolate(failedInput, majorityTime);
            failedInput = null;
        }
        Pending record = newRecord();
        record.restored = restored;
        restored = null;
        ByteBuffer entry = rewrites.isEmpty()
                ? step(record, majorityTime)
                : composer.compose(record, majorityTime, rewrites.remove());
        if (entry == null) {
            return;
        }
        skip = 0;
        record.claimQueries.addAll(claimQueries.values());
        claimQueries.clear();
        if (pending.isEmpty()) {
            progressAtMs = context.monotonicMs();
        }
        record.appendedAtMs = context.monotonicMs();
        record.announced = outgoing.onAppend();
        pending.add(record);
        log.append(epoch, entry);

        lastStepEndNanos = context.nanoTime().getAsLong();
        tick.noteRecord(composer.admittedRows(), sinceLastMs);
        backlog.notePace(composer.admittedRows(), (lastStepEndNanos - pacedFromNanos) / 1e6);
        meter.noteStep((lastStepEndNanos - startNanos) / 1e6, context.monotonicMs());
    }
}
