package harborwatch.stream.worker;

import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Doubt;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.message.Message.Recall;
import harborwatch.stream.message.Message.RecallQuery;
import harborwatch.stream.recovery.Backfill;
import harborwatch.stream.recovery.OwnershipCheck;
import harborwatch.stream.recovery.Recalling;
import harborwatch.stream.recovery.Resumption;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.Repair;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardState;
import harborwatch.stream.shard.ShardTerritory;
import harborwatch.stream.transfer.SharedCells;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A new worker's {@link Resumption} and {@link OwnershipCheck}, and its answers to other workers' checks. */
final class Recovery {
    private static final long LONGEST_DISPUTE_MS = 8_000;

    final Backfill backfill = new Backfill();
    private final int shard;
    private final ShardState state;
    private final ShardContext context;
    private final Stepper stepper;
    private final boolean followsNewEra;
    private final OwnershipCheck ownershipCheck;
    private final Map<Integer, ClaimQuery> claimQueries = new TreeMap<>();
    private final Map<Integer, RecallQuery> recallQueries = new TreeMap<>();
    private final Map<Integer, Long> epochsThatAsked = new TreeMap<>();
    private @Nullable Resumption resumption;
    private @Nullable Doubt doubt;
    private Repair repair = Repair.NONE;
    private boolean hasStarted;
    private long skip;
    private long resumesByMs = Long.MIN_VALUE;

    Recovery(int shard, long epoch, ShardState state, ShardContext context, Stepper stepper) {
        this.shard = shard;
        this.state = state;
        this.context = context;
        this.stepper = stepper;
        boolean isBlank = state.position.sequence() == 0;
        boolean followsLoss = ReplicatedLog.hasLossyRecoveryBetween(state.epoch, epoch);
        // No record is appended until the wait is over, so every worker until then sees this.
        followsNewEra = !isBlank && ReplicatedLog.hasNewEraBetween(state.epoch, epoch);
        skip = followsNewEra ? Resumption.SHORTEST_OUTAGE_MS : 0;
        doubt = state.doubt;
        if (isBlank ? context.directory().shardCount() > 1 : followsLoss) {
            Doubt earlier = doubt == null ? new Doubt(state.position.sequence(), state.logTime, false, null) : doubt;
            doubt = new Doubt(earlier.sequence(), earlier.logTime(), earlier.isProven(), null);
            skip = Resumption.SHORTEST_OUTAGE_MS;
        }
        long stateTime = doubt == null ? state.logTime : doubt.logTime();
        ownershipCheck = new OwnershipCheck(shard, stateTime, epoch << Integer.SIZE, context);
    }

    /** The answer waits for a commit, which a deposed worker never gets, unless the commit would wait for other answers. */
    void receive(RecallQuery query) {
        stepper.incoming().forgetEarly(query.fromShard());
        if (holdsRecords()) {
            context.send(Recalling.answer(query, state));
        } else {
            recallQueries.put(query.fromShard(), query);
        }
    }

    void receive(Recall recall) {
        if (resumption != null) {
            resumption.receive(recall);
        }
    }

    void receive(ClaimQuery query) {
        claimQueries.put(query.fromShard(), query);
    }

    void receive(Claims claims) {
        OwnershipCheck.Correction correction = ownershipCheck.receive(claims, state.ownership);
        if (correction != null) {
            stepper.composer().correct(correction);
        }
    }

    /** False while other shards are being asked about the tracks, after an outage. */
    boolean mayAppend(long clusterTime, long nowMs) {
        if (!hasStarted) {
            hasStarted = true;
            skip = Math.max(skip, Resumption.skipAfter(state.logTime, clusterTime));
            // The worker that saw the outage may have handed over before its check was done.
            long sinceOutageMs = skip > 0 ? 0 : Math.max(0, clusterTime - state.resumedAtMs);
            resumesByMs = nowMs - sinceOutageMs + Resumption.LONGEST_WAIT_MS;
            if (skip > 0 || doubt != null) {
                resumption = new Resumption(shard, state, context, clusterTime, doubt, followsNewEra);
            } else if (state.isOwnershipChecked
                    && ShardTerritory.contested(
                                    shard, state.ownership, context.directory().cells())
                            .isEmpty()) {
                ownershipCheck.inherit(nowMs);
            }
        }
        ownershipCheck.poll(nowMs, !mayAdmit(nowMs));
        ownershipCheck.greet(state.ownership, nowMs);
        if (resumption != null) {
            boolean isOver = resumption.poll(nowMs);
            doubt = resumption.doubt();
            if (isOver) {
                stepper.rewrite(resumption.rewrites());
                repair = Objects.requireNonNullElse(resumption.repair(), Repair.NONE);
                resumption = null;
            }
        } else if (doubt != null && isSettled()) {
            doubt = null;
        }
        return !holdsRecords();
    }

    /** True if requests may have to wait for as long as another shard is silent. */
    boolean isWaiting() {
        return doubt != null || (resumption != null && context.monotonicMs() >= resumesByMs);
    }

    /** A shard that has just been added does not hold up readers for as long as another is silent. */
    boolean mayAnswerReaders(long nowMs) {
        return isEmptyForAllItKnows() && nowMs >= resumesByMs;
    }

    boolean isEmptyForAllItKnows() {
        return doubt != null && doubt.sequence() == 0 && !doubt.isProven() && shard >= state.ownership.foundingShards();
    }

    /** After an outage its cells may be another's, which would then apply a resent report again. */
    boolean mayAdmit(long nowMs) {
        return doubt == null
                && !isAsking()
                && (isChecked() || nowMs >= resumesByMs + (ownershipCheck.mayBeWrong() ? LONGEST_DISPUTE_MS : 0));
    }

    /** A cell that may be another's must not be passed on: its receiver would admit reports for it. */
    boolean mayMoveCells(long nowMs) {
        return doubt == null
                && resumption == null
                && (isChecked() || (hasStarted && nowMs >= resumesByMs + LONGEST_DISPUTE_MS));
    }

    boolean wantsRecord() {
        return !claimQueries.isEmpty() || !recallQueries.isEmpty();
    }

    Pending recordAfter(long previous) {
        var record = new Pending(previous, previous + 1 + skip);
        record.takesTransfers = resumption == null;
        record.repair = repair;
        record.doubt = doubt;
        record.isOwnershipChecked = isChecked();
        return record;
    }

    void onAppend(Pending record) {
        skip = 0;
        record.claimQueries.addAll(claimQueries.values());
        claimQueries.clear();
        record.recallQueries.addAll(recallQueries.values());
        recallQueries.clear();
    }

    void onCommit(Pending record) {
        record.recallQueries.forEach(query -> context.send(Recalling.answer(query, state)));
        for (ClaimQuery query : record.claimQueries) {
            shareIdsWithNewWorker(query);
            boolean releasing = state.outbox.transfers().stream().anyMatch(sent -> Cargo.isCell(sent.cargo()));
            context.send(new Claims(
                    query.fromShard(),
                    shard,
                    query.round(),
                    state.ownershipRevision,
                    releasing,
                    ownershipCheck.stateTime(),
                    state.ownership));
        }
    }

    /** Every new worker asks the shards that share its cells, and its own. It has not been told the others' ids, and its forerunner may not have told its own. */
    private void shareIdsWithNewWorker(ClaimQuery query) {
        int asker = query.fromShard();
        long askersEpoch = query.round() >>> Integer.SIZE;
        if (!Objects.equals(epochsThatAsked.put(asker, askersEpoch), askersEpoch)) {
            backfill.add(SharedCells.noticesOfAll(
                    state.savedIds(),
                    shard,
                    other -> asker == shard || asker == other,
                    state.ownership,
                    context.directory().cells()));
        }
    }

    private boolean isAsking() {
        return !hasStarted || resumption != null;
    }

    /** A record would show old tracks, and tell the next worker that there was no outage. */
    private boolean holdsRecords() {
        return !hasStarted
                || (resumption != null && (followsNewEra || state.tracks().size() > 0));
    }

    private boolean isChecked() {
        return ownershipCheck.stateTime() == Claims.NOT_CHECKING;
    }

    /** A new shard has no cells to dispute, and the cells that it is given would keep the check from ending. */
    private boolean isSettled() {
        return !stepper.hasRewrites()
                && !stepper.composer().hasUnsavedAlerts()
                && (isChecked() || isEmptyForAllItKnows())
                && repair.isDoneBy(stepper.composer().received());
    }
}
