package harborwatch.stream.shard;

import harborwatch.stream.commit.Cargo;
import harborwatch.stream.message.Message.ClaimQuery;
import harborwatch.stream.message.Message.Claims;
import harborwatch.stream.message.Message.HeldTracks;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A new worker's {@link Resumption} and {@link OwnershipCheck}, and its answers to other workers' checks. */
final class Recovery {
    private static final long LONGEST_DISPUTE_MS = 8_000;

    private final int shard;
    private final ShardState state;
    private final ShardContext context;
    private final Stepper stepper;
    private final OwnershipCheck ownershipCheck;
    private final Map<Integer, ClaimQuery> claimQueries = new TreeMap<>();
    private @Nullable Resumption resumption;
    private boolean hasStarted;
    private long skip;
    private long resumesByMs = Long.MIN_VALUE;

    Recovery(int shard, long epoch, ShardState state, ShardContext context, Stepper stepper) {
        this.shard = shard;
        this.state = state;
        this.context = context;
        this.stepper = stepper;
        ownershipCheck = new OwnershipCheck(shard, state.logTime, epoch << Integer.SIZE, context);
    }

    void receive(HeldTracks held) {
        if (resumption != null) {
            resumption.receive(held);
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
            skip = Resumption.skipAfter(state.logTime, clusterTime);
            // The worker that saw the outage may have handed over before its check was done.
            long sinceOutageMs = skip > 0 ? 0 : Math.max(0, clusterTime - state.resumedAtMs);
            resumesByMs = nowMs - sinceOutageMs + Resumption.LONGEST_WAIT_MS;
            if (skip > 0 && state.tracks().size() > 0) {
                resumption = new Resumption(shard, state, context, skip);
            }
        }
        ownershipCheck.poll(nowMs, !mayAdmit(nowMs));
        if (resumption != null && resumption.poll(nowMs)) {
            stepper.rewrite(resumption.rewrites());
            resumption = null;
        }
        return resumption == null;
    }

    /** After an outage its cells may be another's, which would then apply a resent report again. */
    boolean mayAdmit(long nowMs) {
        return ownershipCheck.stateTime() == Claims.NOT_CHECKING
                || nowMs >= resumesByMs + (ownershipCheck.mayBeWrong() ? LONGEST_DISPUTE_MS : 0);
    }

    /** A cell that may be another's must not be passed on: its receiver would admit reports for it. */
    boolean mayMoveCells(long nowMs) {
        return ownershipCheck.stateTime() == Claims.NOT_CHECKING
                || (hasStarted && nowMs >= resumesByMs + LONGEST_DISPUTE_MS);
    }

    boolean wantsRecord() {
        return !claimQueries.isEmpty();
    }

    Pending recordAfter(long previous) {
        return new Pending(previous, previous + 1 + skip);
    }

    void onAppend(Pending record) {
        skip = 0;
        record.claimQueries.addAll(claimQueries.values());
        claimQueries.clear();
    }

    void onCommit(Pending record) {
        for (ClaimQuery query : record.claimQueries) {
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
}
