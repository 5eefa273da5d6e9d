package harborwatch.stream.worker;

import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.ObservationIds;
import harborwatch.model.OverloadedAreas;
import harborwatch.model.Verdict;
import harborwatch.stream.admission.Excess;
import harborwatch.stream.admission.Intake;
import harborwatch.stream.admission.LoadMeter;
import harborwatch.stream.admission.LogRoom;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.SummaryPieces;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Ask;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.Inquiry;
import harborwatch.stream.message.Message.Recall;
import harborwatch.stream.message.Message.RecallQuery;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.message.Message.SharedIds;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.Batch;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardReport;
import harborwatch.stream.shard.ShardState;
import harborwatch.stream.shard.ShardTerritory;
import harborwatch.stream.shard.Slice;
import harborwatch.stream.transfer.TransferSender;
import harborwatch.tracking.SensorEstimate;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leader for one epoch. It decides when to cut a record, and holds back every answer, transfer and ghost
 * until that record is committed and has passed the fence. It is thrown away whole when the epoch ends.
 */
final class Worker {
    static final long IDLE_TICK_MS = 250;

    // A shard with no tracks only marks time. A reader who wants it sooner asks for a barrier.
    private static final long RESTING_TICK_MS = 2_000;
    private static final long SPARE_TICK_MS = 725;
    private static final long SPARE_TICK_SPREAD_MS = 50;
    private static final long REST_AFTER_MS = 10_000;
    private static final long HARMLESS_PUBLISHING_LAG_MS = 200;
    private static final long HARMLESS_DELIVERY_LAG_MS = 500;
    /** Readers can make their own lag as long as they like. */
    private static final long MOST_READERS_LAG_MS = 1_500;

    private static final long HOPELESS_PUBLISHING_LAG_MS = 2_000;
    // The log hands over sooner when it can see the cause. This catches an append that was lost in silence.
    private static final long STALL_LIMIT_MS = 5_000;

    private static final long LONGEST_HOLD_MS = 1_000;
    // Any node can supply them in a moment. If none does, reports matter more.
    private static final long LONGEST_WAIT_FOR_RULES_MS = 2_000;

    private static final double SHORT_OF_TIME = 0.6;
    private static final long HICCUP_MS = 100;

    private record Held(Submit submit, long sinceMs) {}

    final long epoch;
    final SummaryPieces.Outgoing summaries = new SummaryPieces.Outgoing();

    private final ShardConfig config;
    private final ShardState state;
    private final ReplicatedLog log;
    private final ShardContext context;
    private final Intake queue;
    private final TransferSender outgoing;
    private final LoadMeter meter;
    private final Excess excess;
    private final LogRoom room;
    private final InFlight inFlight;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final Deque<Held> held = new ArrayDeque<>();
    private final Asks asks = new Asks();
    private final Stepper stepper;
    private final Recovery recovery;
    private final long startedAtMs;
    private Pending.@Nullable Restored restored;
    private long lastRecordAtMs;
    private long lastRowsAtMs;
    private long lastMessageAtMs;
    private long tickMs;
    private long progressAtMs;
    private long commitMs;

    Worker(long epoch, ShardConfig config, ShardState state, ReplicatedLog log, ShardContext context) {
        this.epoch = epoch;
        this.config = config;
        this.state = state;
        this.log = log;
        this.context = context;

        tickMs = config.tickMs();
        queue = new Intake(
                context.monotonicMs(),
                state.logTime,
                state::tracks,
                !context.directory().overloadedAreas(config.shard()).equals(OverloadedAreas.NONE));
        outgoing = new TransferSender(config.shard(), state.outbox, context);
        meter = new LoadMeter(context.monotonicMs());
        excess = new Excess(context.monotonicMs(), state.tracks().size() == 0);
        room = new LogRoom(log);
        inFlight = new InFlight(config.tickMs());
        stepper = new Stepper(
                config.shard(),
                state,
                context,
                () -> new Composer(config.shard(), epoch, state, context, outgoing, meter));
        recovery = new Recovery(config.shard(), epoch, state, context, stepper);
        lastRecordAtMs = context.monotonicMs() - IDLE_TICK_MS;
        lastRowsAtMs = lastRecordAtMs;
        lastMessageAtMs = context.monotonicMs();
        startedAtMs = context.monotonicMs();
    }

    void receive(Message.ToShard message, long arrivedAtNanos) {
        lastMessageAtMs = context.monotonicMs();
        switch (message) {
            case Submit submit -> {
                if (!joinRecordInFlight(submit, arrivedAtNanos)) {
                    accept(submit);
                }
            }
            case Ask ask -> asks.add(ask);
            case Inquiry inquiry -> reportLost(inquiry);
            case Delivery delivery -> stepper.incoming().add(delivery);
            case Ghosts ghosts -> stepper.incoming().add(ghosts);
            case SharedIds shared -> stepper.composer().receive(shared);
            case Message.NeighbourSummary neighbourSummary -> stepper.composer().receive(neighbourSummary);
            case Receipt receipt -> outgoing.onReceipt(receipt);
            case Message.Reminder reminder ->
                stepper.incoming().remind(reminder).ifPresent(context::send);
            case Message.Missing missing -> outgoing.onMissing(missing.fromShard());
            case RecallQuery query -> recovery.receive(query);
            case Recall recall -> recovery.receive(recall);
            case ClaimQuery query -> recovery.receive(query);
            case Claims claims -> recovery.receive(claims);
        }
    }

    /** Cuts a record if one is due, and returns the milliseconds until the next may be. */
    long poll() {
        long now = context.monotonicMs();
        outgoing.send(now);
        recovery.backfill.send(log::areLinksFull, now, context::send);
        reviewHeld(now);
        if (now >= nextRecordAtMs()) {
            long clusterTime = context.time().nowMs();
            if (clusterTime == 0 || awaitsRules(now) || !recovery.mayAppend(clusterTime, now) || !hasRoomInFlight()) {
                return config.tickMs();
            }
            appendRecord(clusterTime);
        }
        return Math.max(0, nextRecordAtMs() - context.monotonicMs());
    }

    /** A tracker cannot go back in time, so it takes a new worker to do so. */
    boolean isAheadOfTime() {
        return context.time().disproves(stepper.composer().logTime());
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
        commitMs = progressAtMs - record.cutAtMs;
        inFlight.onCommit(
                TimeUnit.NANOSECONDS.toMillis(context.nanoTime().getAsLong() - record.appendedAtNanos), progressAtMs);
        for (Pending.Reply reply : record.replies) {
            Batch batch = reply.slice().batch();
            batch.noteCommitted(reply.rows(), reply.answers());
            if (reply.slice().isLast()) {
                meter.noteLag(progressAtMs - batch.arrivedAtMs);
                context.network()
                        .send(
                                batch.submit.replyNode(),
                                batch.answer(
                                        record.sequence,
                                        commit.logTime(),
                                        queue.plan().forSender(batch.submit.sender())));
            }
        }
        asks.answer(record, state, context.network());
        outgoing.onCommit(record.announced);
        outgoing.send(progressAtMs);
        record.notices.forEach(context::send);
        if (record.restored != null) {
            record.restored.committed().complete(null);
        }
        recovery.onCommit(record);
        Supplier<Summary> summary = state.summaryIfDue();
        if (summary != null) {
            context.background().execute(() -> summaries.add(summary.get()));
        }
    }

    /** Tells the routers not to wait. */
    void abandon() {
        unanswered().forEach(batch -> context.network().send(batch.submit.replyNode(), batch.dropped()));
        held.forEach(request -> decline(request.submit()));
    }

    /** The caller must not wait for ever: a worker that is dropped says nothing. */
    CompletableFuture<Void> commitRestored(byte[] part) {
        if (restored != null) {
            return CompletableFuture.failedFuture(new IOException("another part is waiting"));
        }
        restored = new Pending.Restored(part, new CompletableFuture<>());
        return restored.committed();
    }

    CompletableFuture<Void> whenDelivered() {
        return outgoing.whenDelivered();
    }

    boolean moveCells(CellSet cells, int receiver) {
        return receiver != config.shard()
                && !cells.isEmpty()
                && recovery.mayMoveCells(context.monotonicMs())
                && room.allowsMove(context.monotonicMs())
                && stepper.composer()
                        .startMove(
                                cells,
                                receiver,
                                pending.stream().map(record -> record.savedIds).toList());
    }

    /** Until it may admit, it claims no cell that the controller gives to another, or routers would send that cell's reports here. */
    CellMap claimedCells() {
        return recovery.mayAdmit(context.monotonicMs())
                ? state.ownership
                : state.ownership.assign(ShardTerritory.contested(
                        config.shard(), state.ownership, context.directory().cells()));
    }

    ShardReport.Load load() {
        return meter.load(stepper.composer().isMovingCells(), queue.plan().areas());
    }

    void onRenamed(LongList identities) {
        stepper.composer().onRenamed(identities);
    }

    List<SensorEstimate> sensorEstimates() {
        return stepper.composer().sensorEstimates();
    }

    /**
     * A question for repeats that came during a step need not wait for another. Any record that was appended after it came proves,
     * once committed, that no later worker had saved anything by then.
     */
    private boolean joinRecordInFlight(Submit question, long arrivedAtNanos) {
        if (question.sought().isEmpty() || question.leaves().length > 0 || !recovery.mayAdmit(context.monotonicMs())) {
            return false;
        }
        for (Pending record : pending) {
            if (record.mayAdmit && record.appendedAtNanos - arrivedAtNanos > 0) {
                var batch = new Batch(
                        question,
                        savedAmong(question.sought()),
                        context.monotonicMs(),
                        context.time().nowMs());
                batch.referToOwners(state.ownership);
                record.replies.add(
                        new Pending.Reply(new Slice(batch, 0, 0, Verdict.SAVED), IntList.of(), IntList.of()));
                return true;
            }
        }
        return false;
    }

    private void accept(Submit submit) {
        if (recovery.isWaiting() && !(submit.leaves().length == 0 && recovery.isEmptyForAllItKnows())) {
            held.add(new Held(submit, context.monotonicMs()));
        } else {
            queue.add(submit, savedAmong(submit.sought()), context.time().nowMs(), context.monotonicMs())
                    .referToOwners(state.ownership);
        }
    }

    /** The wait has no limit, so requests go back to their routers, which give up in time. */
    private void reviewHeld(long nowMs) {
        while (!held.isEmpty() && !recovery.isWaiting()) {
            accept(held.remove().submit());
        }
        while (!held.isEmpty() && nowMs - held.element().sinceMs() > LONGEST_HOLD_MS) {
            decline(held.remove().submit());
        }
    }

    private void decline(Submit submit) {
        context.network().send(submit.replyNode(), submit.declined());
    }

    /** It leaves with the next commit, which shows that no other worker had saved more by now. */
    private ObservationIds savedAmong(ObservationIds sought) {
        if (sought.isEmpty()) {
            return sought;
        }
        queue.onAskedForRepeats(context.monotonicMs());
        return state.savedIds().among(sought);
    }

    /** A request that is not here never came, or its answer was lost. The worker cannot tell which. */
    private void reportLost(Inquiry inquiry) {
        var lost = new LongLinkedOpenHashSet(inquiry.requestIds());
        Stream.concat(unanswered().map(batch -> batch.submit), held.stream().map(Held::submit))
                .filter(submit -> submit.replyNode() == inquiry.replyNode())
                .forEach(submit -> lost.remove(submit.requestId()));
        lost.forEach((long id) -> context.network().send(inquiry.replyNode(), new Dropped(id, true)));
    }

    /** Publishing what was accepted comes before accepting more. */
    private long rowsHeldUntilMs() {
        long unpublishedMs = publishingLagMs() - HARMLESS_PUBLISHING_LAG_MS;
        return unpublishedMs > 0 ? lastRowsAtMs + Math.min(tickMs + unpublishedMs, 2 * IDLE_TICK_MS) : Long.MIN_VALUE;
    }

    private long nextRecordAtMs() {
        long heldUntilMs = rowsHeldUntilMs();
        if (heldUntilMs != Long.MIN_VALUE) {
            // A transfer's reports have been accepted already.
            boolean passesOn = stepper.incoming().hasWork() || outgoing.wantsRecord();
            return passesOn ? Math.min(heldUntilMs, lastRecordAtMs + 2 * tickMs) : heldUntilMs;
        }
        if (stepper.composer().hasTracker() && queue.hasFullStep() && recovery.mayAdmit(context.monotonicMs())) {
            return lastRecordAtMs;
        }
        if (!queue.isEmpty()
                || !held.isEmpty()
                || !asks.isEmpty()
                || restored != null
                || queue.owesUpkeep()
                || stepper.hasWork()
                || recovery.wantsRecord()
                || !recovery.backfill.isEmpty()
                || outgoing.wantsRecord()) {
            return lastRecordAtMs + tickMs;
        }
        return lastRecordAtMs + idleMs();
    }

    private boolean awaitsRules(long nowMs) {
        return nowMs - startedAtMs < LONGEST_WAIT_FOR_RULES_MS
                && stepper.composer().lacksRules();
    }

    private long idleMs() {
        boolean isUnasked = context.monotonicMs() - lastMessageAtMs > REST_AFTER_MS;
        if ((isUnasked || !state.ownership.givesCellsTo(config.shard())) && isEmpty()) {
            // Spares that one read has roused must not go on writing in step.
            return isUnasked ? RESTING_TICK_MS : SPARE_TICK_MS + config.shard() % SPARE_TICK_SPREAD_MS;
        }
        return IDLE_TICK_MS;
    }

    private boolean isEmpty() {
        return pending.isEmpty()
                && !stepper.composer().isMovingCells()
                && state.tracks().size() == 0
                && state.outbox.transfers().isEmpty();
    }

    /** A full log gets only refusals and distress. */
    private boolean hasRoomInFlight() {
        if (room.rows() == 0) {
            return pending.isEmpty() && context.monotonicMs() - lastRecordAtMs >= IDLE_TICK_MS;
        }
        // What is appended behind a stall can no longer be refused. A worker with time to spare loses nothing by
        // waiting.
        boolean sitsOutStall = context.monotonicMs() - progressAtMs > 2 * commitMs + HICCUP_MS
                && meter.busyFraction() <= SHORT_OF_TIME
                && !log.areLinksFull();
        if (pending.isEmpty() || sitsOutStall || !stepper.composer().hasTracker()) {
            return pending.isEmpty();
        }
        return (queue.hasFullStep() && pending.size() < InFlight.MOST_IF_FULL)
                || (pending.size() < inFlight.most() && !queue.isShort() && !log.areLinksFull());
    }

    private Stream<Batch> unanswered() {
        Stream<Slice> inRecords =
                pending.stream().flatMap(record -> record.replies.stream()).map(Pending.Reply::slice);
        return Stream.concat(Stream.concat(inRecords, stepper.held().stream()).map(Slice::batch), queue.waiting())
                .distinct();
    }

    private void appendRecord(long clusterTime) {
        long startNanos = context.nanoTime().getAsLong();
        lastRecordAtMs = context.monotonicMs();
        boolean restores = !stepper.composer().hasTracker();

        var earlierIds = new ArrayList<IdSet>(List.of(state.savedIds()));
        pending.forEach(earlier -> earlierIds.add(earlier.savedIds));
        Pending record =
                recovery.recordAfter(pending.isEmpty() ? state.position.sequence() : pending.getLast().sequence);
        record.restored = restored;
        record.meetsFullLinks = log.areLinksFull();
        record.holdsMovesBack = room.wasShort(lastRecordAtMs);
        record.hurriesMoves = queue.isBehind() && !record.meetsFullLinks && meter.busyFraction() > SHORT_OF_TIME;
        if (record.meetsFullLinks) {
            summaries.drop();
        }
        record.summaryPiece = summaries.next();
        record.electedAt = state.epoch == epoch ? 0 : clusterTime - log.ledForMs();
        record.cutAtMs = lastRecordAtMs;
        record.overlaps = !pending.isEmpty();
        record.mayAdmit = recovery.mayAdmit(lastRecordAtMs);
        if (record.mayAdmit) {
            asks.offerTo(record);
            queue.onStepAt(clusterTime, lastRecordAtMs);
        }
        stepper.composer().budget(queue.budget());
        long bornBefore = stepper.composer().tracksBorn();
        boolean takesRows = lastRecordAtMs >= rowsHeldUntilMs();
        ByteBuffer entry = stepper.step(record, clusterTime, takesRows ? this::takeStep : List::of, earlierIds);
        if (entry == null) {
            return;
        }
        if (pending.isEmpty()) {
            progressAtMs = context.monotonicMs();
        }
        restored = null;
        recovery.onAppend(record);
        record.announced = outgoing.onAppend();
        pending.add(record);
        room.onAppended(entry.remaining(), queue.takenRows());
        record.appendedAtNanos = context.nanoTime().getAsLong();
        log.append(epoch, entry);

        double tookMs = (context.nanoTime().getAsLong() - startNanos) / 1e6;
        if (takesRows) {
            lastRowsAtMs = context.monotonicMs();
            queue.onStepDone(
                    stepper.composer().work(),
                    stepper.composer().tracksBorn() - bornBefore,
                    restores ? Double.NaN : tookMs,
                    context.monotonicMs());
        }
        boolean lacksTime = !queue.plan().thinning().isEmpty() && !record.meetsFullLinks && log.hasRoom();
        meter.noteStep(tookMs, lacksTime, context.monotonicMs());
        tickMs = Tick.msToNext(
                clusterTime,
                config.tickMs(),
                Math.max(meter.busyFraction(), context.directory().usedShare()));
    }

    private List<Slice> takeStep() {
        if (!recovery.mayAdmit(context.monotonicMs()) && !recovery.mayAnswerReaders(context.monotonicMs())) {
            return List.of();
        }
        long lagMs = publishingLagMs();
        var ahead = new Intake.Ahead(
                room.rows(),
                log.hasRoom() && lagMs <= HOPELESS_PUBLISHING_LAG_MS,
                log.areLinksFull(),
                !log.hasRoom(),
                inFlight.usualMs(),
                msToAScreen(lagMs));
        List<Slice> slices = queue.takeStep(ahead, context.monotonicMs());
        if (queue.isShort() || !queue.isEmpty()) {
            room.onRowsLeftOut(context.monotonicMs());
        }
        excess.onStep(queue.takenRows(), context.directory().readersLagMs(), context.monotonicMs());
        return slices;
    }

    /** In a large cluster many reports are forwarded, which takes three commits. The last can just miss a round of the views. */
    private long msToAScreen(long publishingLagMs) {
        long readersMs = Math.max(
                context.deliveryLagMs().getAsLong(), context.directory().readersLagMs());
        int moreCommits = context.directory().canFailAlone(config.shard()) ? 2 : 1;
        return moreCommits * inFlight.usualMs()
                + Math.max(publishingLagMs, Math.min(2 * readersMs, MOST_READERS_LAG_MS));
    }

    /** What readers can load counts only in an overload or against an {@link Excess}, so they cannot close a cluster that has room. */
    private long publishingLagMs() {
        long deliveryMs = queue.isShort() ? context.deliveryLagMs().getAsLong() : 0;
        return Math.max(
                Math.max(
                        context.publishingLagMs().getAsLong(),
                        excess.lagMs(context.directory().readersLagMs(), context.monotonicMs())),
                deliveryMs - HARMLESS_DELIVERY_LAG_MS);
    }
}
