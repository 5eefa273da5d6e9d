package harborwatch.raft;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks for votes. If too few come, it holds a pre-vote for the next term, and meanwhile still counts late ones.
 *
 * <p>It wins with a quorum of the voters in its own log, of which it is one.
 */
final class Candidate implements Role {
    private final Raft raft;
    private final Set<Integer> votes = new HashSet<>();
    private long canvassAtMs = Raft.NEVER;
    private @Nullable Canvass canvass;

    Candidate(Raft raft) {
        this.raft = raft;
        votes.add(raft.self);
        raft.sendToVoters(new Message.VoteRequest(raft.term(), raft.log.end()));
    }

    @Override
    public int leader() {
        return 0;
    }

    @Override
    public void onMessage(int from, Message message) {
        switch (message) {
            case Message.Vote _ when raft.log.voters().contains(from) -> votes.add(from);
            case Message.PreVote answer when canvass != null -> canvass.onAnswer(from, answer);
            case Message.PreVoteRequest request -> {
                boolean better =
                        Canvass.answer(raft, from, request, canvass == null ? Canvass.rank(raft) : canvass.rank());
                if (better && canvass != null) {
                    canvass.askAgain();
                }
            }
            case Message.Append _, Message.Heartbeat _, Message.TooFarBehind _ -> {
                var follower = new Follower(raft);
                raft.become(follower);
                follower.onMessage(from, message);
            }
            default -> {}
        }
    }

    @Override
    public long poll() {
        if (raft.log.voters().haveQuorum(votes::contains)) {
            raft.become(new Leader(raft));
            raft.onLeader(raft.self);
            return Raft.NEVER;
        }
        if (canvassAtMs == Raft.NEVER) {
            canvassAtMs = raft.nowMs + Canvass.randomWaitMs(raft);
        }
        if (raft.nowMs < canvassAtMs) {
            return canvassAtMs;
        }
        if (canvass == null) {
            canvass = new Canvass(raft, 0);
        }
        long dueMs = canvass.poll();
        if (canvass.isWon()) {
            raft.stand();
        }
        return dueMs;
    }
}
