package harborwatch.stream.message;

import harborwatch.model.CellMap;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Query;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import java.util.List;

/** What routers and workers say to each other. A message is never changed once sent. */
public sealed interface Message {
    /** An inquiry must not overtake the reports that it asks after. Nobody waits for shared ids, and they can be many. */
    default Lane lane() {
        return switch (this) {
            case Submit submit when !submit.isUrgent() -> Lane.FORWARD;
            case Inquiry _ -> Lane.FORWARD;
            case SharedIds shared when shared.ids().size() > SharedIds.FEW -> Lane.BULK;
            default -> Lane.STREAM;
        };
    }

    /** For the replica of {@link #shard} on the receiving node. */
    sealed interface ToShard extends Message {
        int shard();
    }

    /** For the router of the receiving node. */
    sealed interface ToRouter extends Message {
        long requestId();
    }

    /**
     * Observations to admit. With none, it asks only for a fresh commit.
     *
     * @param epoch that of the worker that it is meant for. A later one declines it, so its doubt ends with that epoch
     * @param sender tells apart those between whom an overloaded worker shares its time
     * @param isResent whether their sender knows no outcome of an earlier request
     * @param deadline the last log time at which any but distress may be saved
     * @param atSenderMs how long they had been at their sender, as far as it says
     * @param waitedMs how long they have been at their gateway
     * @param sentAtMs by the gateway's monotonic clock
     * @param leaves each row's leaf cell, which the router has already worked out
     * @param sought ids of other reports, of which the answer lists those that are saved here
     */
    record Submit(
            int shard,
            int replyNode,
            long requestId,
            long epoch,
            int sender,
            boolean isResent,
            long deadline,
            int atSenderMs,
            int waitedMs,
            long sentAtMs,
            Observations observations,
            long[] leaves,
            ObservationIds sought)
            implements ToShard {
        public static final int UNKNOWN_SENDER = 0;

        private static final int MOST_URGENT_ROWS = 256;

        /** Whether it has no rows, or only a little distress. */
        boolean isUrgent() {
            int row = 0;
            while (row < Math.min(observations.size(), MOST_URGENT_ROWS)
                    && DistressLane.isDistress(observations, row)) {
                row++;
            }
            return row == observations.size();
        }

        /** The reply of a node that has no worker for the shard. */
        public Dropped declined() {
            return new Dropped(requestId, false);
        }
    }

    /** Asks after {@link Submit}s that are still unanswered. A worker replies {@link Dropped} for each that it lacks. */
    record Inquiry(int shard, int replyNode, long[] requestIds) implements ToShard {}

    /**
     * The committed answer to a {@link Submit}. Rows that are not listed are saved.
     *
     * @param thinning what this sender need not send for now
     * @param answers for each listed row, a verdict's code, or {@link #redirectTo} a shard that should know better
     * @param found those of the sought ids that were saved when the question came
     */
    record Answered(
            long requestId,
            long sequence,
            long logTime,
            Thinning thinning,
            int[] rows,
            int[] answers,
            ObservationIds found)
            implements ToRouter {
        public static int redirectTo(int shard) {
            return ~shard;
        }

        public static boolean isRedirect(int answer) {
            return answer < 0;
        }

        public static int redirectTarget(int answer) {
            return ~answer;
        }
    }

    /** Queries for a shard's alerts. A worker answers each one that reaches it, and nobody else does. */
    record Ask(int shard, int replyNode, long requestId, List<Query> queries) implements ToShard {}

    /** The committed answer to an {@link Ask}: a finding for each query. */
    record Told(long requestId, List<Finding> findings) implements ToRouter {}

    /** No answer will come. If {@code appended}, the observations may be saved all the same. */
    record Dropped(long requestId, boolean appended) implements ToRouter {}

    /** A committed transfer, which {@code follows} another that is not known to have arrived, or else 0. */
    record Delivery(int fromShard, long follows, Transfer transfer) implements ToShard {
        @Override
        public int shard() {
            return transfer.toShard();
        }
    }

    /** {@code fromShard} has committed every transfer from {@code shard} up to {@code number}. */
    record Receipt(int shard, int fromShard, long number) implements ToShard {}

    /** Asks after the transfers up to {@code number}, which have no receipt yet. It travels behind them. */
    record Reminder(int shard, int fromShard, long number) implements ToShard {}

    /** The answer, if {@code fromShard} lacks some of them. */
    record Missing(int shard, int fromShard) implements ToShard {}

    /** Ghosts as of the sender's commit {@code sequence}. */
    record Ghosts(int shard, int fromShard, long sequence, byte[] ghosts) implements ToShard {}

    /** What the rules of two shards tell each other. Only a cluster with zones sends it. */
    record NeighbourSummary(int shard, int fromShard, byte[] content) implements ToShard {}

    /**
     * Asks what {@code shard} recalls of commits of {@code fromShard} after {@code sequence}.
     *
     * @param sent the asker knows of no transfer to {@code shard} above this
     * @param received the last transfer of {@code shard} that the asker has consumed
     */
    record RecallQuery(int shard, int fromShard, boolean isSecondRound, long sequence, long sent, long received)
            implements ToShard {}

    /**
     * The answer.
     *
     * @param provesLoss the two have exchanged a transfer that the asker has forgotten
     * @param confirmed the last transfer that the asker has confirmed
     * @param sent the last transfer to the asker
     * @param relayed by sender, the last transfer of which the asker may have passed on a report
     * @param tracks those that may have come from the lost commits, each with its version
     * @param savedIds of reports that are saved, though the asker may own their cells
     */
    record Recall(
            int shard,
            int fromShard,
            boolean isSecondRound,
            boolean provesLoss,
            long confirmed,
            long sent,
            ShardCounters relayed,
            long[] tracks,
            long[] versions,
            IdSet savedIds)
            implements ToShard {}

    /** Ids that another shard has saved in base cells that it shares with this one. */
    record SharedIds(int shard, IdSet ids) implements ToShard {
        /** So many go with their commit's answers and ghosts, which spares a write and a wake-up. */
        static final int FEW = 512;
    }

    record ClaimQuery(int shard, int fromShard, long round) implements ToShard {}

    /**
     * A shard's map, as of a commit that was appended after the query came.
     *
     * @param revision changes whenever the map does
     * @param releasing whether a cell that it gave away may still be on its way
     * @param stateTime the log time that its worker started from, while that is checking ownership too
     */
    record Claims(
            int shard, int fromShard, long round, long revision, boolean releasing, long stateTime, CellMap ownership)
            implements ToShard {
        public static final long NOT_CHECKING = Long.MAX_VALUE;
    }
}
