package harborwatch.raft;

import java.util.List;

/**
 * What the replicas of one log tell each other. Any message may be lost, repeated or overtaken. It is quickest if
 * {@link Append}s keep their order, and if the others, which are all small, never wait behind them.
 */
public sealed interface Message {
    /** The sender's term, unless stated otherwise. */
    long term();

    /** Entries for a follower whose log holds {@code previous}. With none, it only asks whether that is so. */
    record Append(long term, LogEnd previous, List<Entry> entries, long commit) implements Message {}

    /** A sign of life, or only news of a commit, which needs no answer. */
    record Heartbeat(long term, long commit, boolean wantsAnswer) implements Message {}

    /** The leader no longer has the entries after {@code previousIndex}, so the follower must copy a checkpoint. */
    record TooFarBehind(long term, long previousIndex, long leastIndex) implements Message {}

    /**
     * Where a follower stands.
     *
     * @param matched its log equals the leader's up to here
     * @param stored and that much of it is on disk
     * @param whole its vote gate is open
     * @param fit the log would run well if it were led from there
     * @param receiving a message in the appends' lane from the leader's node is part way in, and its bytes are coming
     */
    record Ack(long term, long matched, long stored, Room room, boolean whole, boolean fit, boolean receiving)
            implements Message {}

    /** The follower could not go on from {@code previousIndex}. The logs may agree at the hint. */
    record Reject(long term, long previousIndex, LogEnd hint) implements Message {}

    /** The leader has stopped. Its successor, which has all its entries, stands at once; 0 if it has none. */
    record Resign(long term, int successor) implements Message {}

    /** Would the receiver vote for this log in the next term? Of equal logs, the lowest rank goes first. */
    record PreVoteRequest(long term, LogEnd end, long rank) implements Message {}

    /** The answer. A {@code rival} has the better claim, and is about to ask for itself. */
    record PreVote(long term, boolean granted, boolean rival) implements Message {}

    record VoteRequest(long term, LogEnd end) implements Message {}

    /** A vote that is granted. A refusal is not sent. */
    record Vote(long term) implements Message {}

    /**
     * Asks for a {@link Report}.
     *
     * @param term that the receiver must first enter; usually 0
     * @param run tells this start of the sender's from its earlier ones
     */
    record ReportRequest(long term, long run) implements Message {}

    /**
     * What a replica says of itself to one whose vote gate is shut, or that does not know its era.
     *
     * @param settledLeader it leads, and has committed its first entry and its last change of members
     * @param intact its disk showed no loss, before any operator's word that the log has yet to go on from
     */
    record Report(
            long term,
            long run,
            LogEnd end,
            Trust trust,
            Voters voters,
            boolean settledLeader,
            Lineage lineage,
            Founding founding,
            boolean intact)
            implements Message {
        /** What it shows if its log is of a history that gives way: no more than the oldest of copies would. */
        Report withoutLog() {
            Trust left = trust == Trust.CURRENT ? Trust.UNPROVEN : trust;
            return new Report(term, run, LogEnd.EMPTY, left, Voters.NONE, false, Lineage.NONE, founding, false);
        }
    }

    /**
     * What a replica knows of its log's {@link Founders}.
     *
     * @param run its own
     * @param met the runs that it heard from while it was blank
     * @param admitted the runs that every first member had so met
     */
    record Founding(long run, List<Long> met, List<Long> admitted) {}

    /** What a replica knows of its own disk. The ordinals are sent. */
    enum Trust {
        /** It is new or has lost something, and has not caught up since. */
        INCOMPLETE,
        /** It looks sound, as an old copy does too. */
        UNPROVEN,
        /** It has reached a target that was learnt since the last reboot. */
        CURRENT
    }
}
