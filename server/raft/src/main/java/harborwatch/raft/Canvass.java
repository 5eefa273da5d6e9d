package harborwatch.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A pre-vote (thesis, 9.6): finds out whether an election could be won, before a term is spent on it.
 *
 * <p>Followers lose a leader at the same moment, so they also settle here who goes first: the longest log, and then
 * the lowest rank. Votes then seldom split, and nobody waits for a random time. A rival is given way to only for a
 * while, since it may be unable to win.
 *
 * <p>Only answers of the asker's own term count. So a majority is in a term before anyone stands for the next, which
 * the {@link VoteGate} relies on.
 */
final class Canvass {
    private static final long ASK_EVERY_MS = 100;
    private static final long WAIT_FOR_ALL_MS = 50;
    private static final long GIVE_WAY_FOR_MS = 400;
    private static final long ANSWER_HOLDS_FOR_MS = 1000;

    private record Answer(Message.PreVote said, long atMs) {}

    private final Raft raft;
    private final int lost;
    private final long giveWayForMs;
    private final Map<Integer, Answer> answers = new HashMap<>();
    private long askAtMs;
    private long rank;
    private long rankAtMs = Long.MIN_VALUE;
    private long backedSinceMs = Raft.NEVER;
    private long winsAtMs = Raft.NEVER;

    /** The {@code lost} leader, or 0, is not waited for. */
    Canvass(Raft raft, int lost) {
        this.raft = raft;
        this.lost = lost;
        askAtMs = raft.nowMs;
        giveWayForMs = GIVE_WAY_FOR_MS + randomWaitMs(raft);
    }

    static long randomWaitMs(Raft raft) {
        return raft.random.nextLong(150, 400);
    }

    /** Answers for a replica that has no leader. True if its own claim is the better, so that it should now ask. */
    static boolean answer(Raft raft, int from, Message.PreVoteRequest request, long rank) {
        LogEnd own = raft.log.end();
        boolean rival = raft.mayStand()
                && (request.end().isBefore(own) || (request.end().equals(own) && rank < request.rank()));
        raft.send(from, new Message.PreVote(raft.term(), raft.wouldVoteFor(request.end()), rival));
        return rival;
    }

    /** It holds for as long as answers do. If it changed as other logs elect, two could each find the other the worse, and both stand. */
    long rank() {
        if (raft.nowMs >= rankAtMs) {
            rankAtMs = raft.nowMs + ANSWER_HOLDS_FOR_MS;
            rank = rank(raft);
        }
        return rank;
    }

    /** The heir goes first. A draw breaks ties. */
    static long rank(Raft raft) {
        if ((raft.term() == 0 && raft.self == raft.founder) || raft.hasJustDrawn()) {
            return Long.MIN_VALUE;
        }
        long place = raft.node.isHeirOf(raft.group) ? 0 : 1;
        int drawn = new SplittableRandom((long) raft.group << 32 | raft.self).nextInt(Integer.MAX_VALUE);
        return (raft.isFit() ? Long.MIN_VALUE / 2 : 0) + (place << Integer.SIZE) + drawn;
    }

    /** Soon, but not at once for every request: two replicas can each take itself for the better for a moment. */
    void askAgain() {
        askAtMs = Math.min(askAtMs, Math.max(raft.nowMs, askAtMs - ASK_EVERY_MS + 2));
    }

    void onAnswer(int from, Message.PreVote answer) {
        answers.put(from, new Answer(answer, raft.nowMs));
    }

    long poll() {
        if (raft.nowMs >= askAtMs) {
            askAtMs = raft.nowMs + ASK_EVERY_MS;
            if (raft.mayStand()) {
                if (raft.followsUnsafeRecovery()) {
                    raft.gate.askVotersForReports();
                }
                raft.sendToVoters(new Message.PreVoteRequest(raft.term(), raft.log.end(), rank()));
            }
        }
        count();
        return Math.min(askAtMs, winsAtMs);
    }

    /** The waits run from when a majority is there. Rivals that have long lacked one would otherwise stand together. */
    private void count() {
        Set<Integer> backers = new HashSet<>(Set.of(raft.self));
        long waitMs = 0;
        for (int voter : raft.log.voters().all()) {
            Answer answer = answers.get(voter);
            if (answer != null && raft.nowMs - answer.atMs < ANSWER_HOLDS_FOR_MS) {
                if (answer.said.granted()) {
                    backers.add(voter);
                }
                waitMs = answer.said.rival() ? giveWayForMs : waitMs;
            } else if (voter != raft.self && voter != lost) {
                waitMs = Math.max(waitMs, WAIT_FOR_ALL_MS);
            }
        }
        boolean backed = raft.log.voters().haveQuorum(backers::contains) && raft.mayStand();
        backedSinceMs = backed ? Math.min(backedSinceMs, raft.nowMs) : Raft.NEVER;
        winsAtMs = backed ? backedSinceMs + waitMs : Raft.NEVER;
    }

    /** As of the last poll. */
    boolean isWon() {
        return raft.nowMs >= winsAtMs;
    }
}
