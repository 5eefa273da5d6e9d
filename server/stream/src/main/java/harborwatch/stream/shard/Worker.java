package harborwatch.stream.shard;

import harborwatch.model.Cells;
import harborwatch.model.TrackRows;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.Inquiry;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.message.Message.Submit;
import harborwatch.tracking.SensorEstimate;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A shard's leader for one epoch. It decides when to cut a record, and holds back every answer, transfer and ghost
 * until that record is committed and has passed the fence. It is thrown away whole when the epoch ends.
 */
final class Worker {
    // A shard with no tracks only marks time. A reader who wants it sooner asks for a barrier.
    private static final long RESTING_TICK_MS = 2_000;
    private static final long REST_AFTER_MS = 10_000;
    private static final int MAX_PENDING_RECORDS = 3;
    // The log hands over sooner when it can see the cause. This catches an append that was lost in silence.
    private static final long STALL_LIMIT_MS = 5_000;
    // A cell's tracks travel in one record, so a fuller cell must be moved in parts.
    private static final int MAX_TRACKS_PER_MOVE = 30_000;

    final long epoch;

    private final ShardConfig config;
    private final ShardState state;
    private final ReplicatedLog log;
    private final ShardContext context;
    private final Backlog backlog = new Backlog();
    private final TransferReceiver incoming;
    private final TransferSender outgoing;
    private final LoadMeter meter;
    private final Composer composer;
    private final Tick tick;
    private final Deque<Pending> pending = new ArrayDeque<>();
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
        composer = new Composer(config.shard(), epoch, state, context, incoming, outgoing, meter);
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
        }
    }

    /** Cuts a record if one is due, and returns the milliseconds until the next may be. */
    long poll() {
        long now = context.monotonicMs();
        outgoing.send(now);
        if (pending.size() >= MAX_PENDING_RECORDS) {
            return Tick.IDLE_MS;
        }
        if (now >= nextRecordAtMs()) {
            long majorityTime = context.time().nowMs();
            if (majorityTime == 0) {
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
        outgoing.send(progressAtMs);
        for (Message.ToShard notice : record.notices) {
            int node = context.directory().leader(notice.shard()).node();
            if (node != Leader.UNKNOWN.node()) {
                context.network().send(node, notice);
            }
        }
    }

    /** Tells the routers not to wait. */
    void abandon() {
        for (Pending record : pending) {
            for (Pending.Reply reply : record.replies) {
                context.network().send(reply.node(), new Dropped(reply.answer().requestId(), true));
            }
        }
        backlog.waiting().forEach(submit -> context.network().send(submit.replyNode(), submit.declined()));
    }

    boolean moveCell(long cell, int receiver) {
        if (receiver == config.shard()
                || composer.isMovingCell()
                || !composer.owns(cell)
                || tracksIn(cell) > MAX_TRACKS_PER_MOVE) {
            return false;
        }
        var move = new CellMove(cell, receiver, state, context.monotonicMs());
        pending.forEach(record -> move.noteSaved(record.savedIds));
        composer.startMove(move);
        return true;
    }

    ShardReport.Load load() {
        return meter.load(composer.isMovingCell());
    }

    List<SensorEstimate> sensorEstimates() {
        return composer.sensorEstimates();
    }

    /** A request that is not here never came, or its answer was lost. The worker cannot tell which. */
    private void reportLost(Inquiry inquiry) {
        var lost = new LongLinkedOpenHashSet(inquiry.requestIds());
        backlog.waiting()
                .filter(submit -> submit.replyNode() == inquiry.replyNode())
                .forEach(submit -> lost.remove(submit.requestId()));
        pending.stream()
                .flatMap(record -> record.replies.stream())
                .filter(reply -> reply.node() == inquiry.replyNode())
                .forEach(reply -> lost.remove(reply.answer().requestId()));
        lost.forEach((long id) -> context.network().send(inquiry.replyNode(), new Dropped(id, true)));
    }

    private long nextRecordAtMs() {
        if (backlog.isBehind()) {
            return lastRecordAtMs;
        }
        if (!backlog.isEmpty() || incoming.hasWork() || composer.wantsRecord()) {
            return lastRecordAtMs + tick.lengthMs();
        }
        return lastRecordAtMs + (mayRest() ? RESTING_TICK_MS : Tick.IDLE_MS);
    }

    private boolean mayRest() {
        return context.monotonicMs() - lastMessageAtMs > REST_AFTER_MS
                && pending.isEmpty()
                && !composer.isMovingCell()
                && state.tracks().size() == 0
                && state.outbox.transfers().isEmpty();
    }

    private void appendRecord(long majorityTime) {
        long startNanos = context.nanoTime().getAsLong();
        // While there is a backlog, time spent waiting for the log slows the worker just as computing does.
        long pacedFromNanos = backlog.isBehind() ? lastStepEndNanos : startNanos;
        long sinceLastMs = context.monotonicMs() - lastRecordAtMs;
        lastRecordAtMs += sinceLastMs;

        var earlierIds = new ArrayList<IdSet>(List.of(state.savedIds));
        pending.forEach(earlier -> earlierIds.add(earlier.savedIds));
        var record = new Pending(state.position.sequence() + pending.size() + 1);
        var entry = composer.compose(record, majorityTime, backlog, earlierIds);
        if (pending.isEmpty()) {
            progressAtMs = context.monotonicMs();
        }
        record.appendedAtMs = context.monotonicMs();
        pending.add(record);
        log.append(epoch, entry);

        lastStepEndNanos = context.nanoTime().getAsLong();
        tick.noteRecord(composer.admittedRows(), sinceLastMs);
        backlog.notePace(composer.admittedRows(), (lastStepEndNanos - pacedFromNanos) / 1e6);
        meter.noteStep((lastStepEndNanos - startNanos) / 1e6, context.monotonicMs());
    }

    private int tracksIn(long cell) {
        TrackRows rows = state.tracks();
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            count += Cells.contains(cell, Cells.leafAt(rows.latE7(row), rows.lonE7(row))) ? 1 : 0;
        }
        return count;
    }
}
