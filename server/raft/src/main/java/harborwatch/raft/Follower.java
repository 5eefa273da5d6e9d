package harborwatch.raft;

import static harborwatch.raft.Invariant.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a leader's entries, and asks for an election once that leader is lost. A learner is a follower that is not a
 * voter, and so never asks.
 *
 * <ul>
 *   <li>It confirms and commits only what it has matched with this term's leader and has on disk.
 *   <li>It commits only what the leader says that it has committed, so the leader knows all that any client has seen.
 *   <li>It truncates only from an entry that conflicts with the leader's. The disk keeps a copy of what another era cuts off.
 *   <li>While it hears its leader it backs no pre-vote, so one bad link causes no election.
 * </ul>
 */
final class Follower implements Role {
    /** While its disk is busy, it still answers within this time, so that it is not taken for dead. */
    private static final long ANSWER_WITHIN_MS = 100;

    /** How long the other members of a new log leave the first election to its founder. */
    private static final long HEAD_START_MS = 1500;

    /** The bytes that arrive may be another log's. */
    private static final long LONGEST_CONGESTED_SILENCE_MS = 2000;

    private final Raft raft;
    private final RaftLog log;
    private int leader;
    /** The leader, or the node that is about to be it, for as long as it is trusted. */
    private int awaited;

    private long heardMs;
    private boolean excusedPause;
    private int lost;
    private boolean lostBySilence;
    private long canvassAtMs;
    private @Nullable Canvass canvass;
    private long matched = -1;
    private long tookEntriesMs;
    private long leaderCommit = -1;
    private long confirmed = -1;
    private long answerAtMs = Raft.NEVER;

    Follower(Raft raft) {
        this.raft = raft;
        log = raft.log;
        if (raft.term() == 0) {
            canvassAtMs = raft.startedMs + (raft.self == raft.founder ? 0 : HEAD_START_MS);
        } else {
            canvassAtMs = raft.nowMs
                    + (log.voters().all().size() == 1 || raft.hasJustDrawn() ? 0 : Canvass.randomWaitMs(raft));
        }
    }

    @Override
    public int leader() {
        return awaited == leader ? leader : 0;
    }

    @Override
    public boolean isFed() {
        return leader() != 0
                && matched >= 0
                && (leaderCommit <= matched
                        || raft.nowMs - tookEntriesMs < raft.silenceMs()
                        || raft.effects.isReceivingFrom(leader));
    }

    boolean isBehind() {
        return leader() != 0 && (matched < 0 || leaderCommit > log.commitIndex());
    }

    @Override
    public void onMessage(int from, Message message) {
        switch (message) {
            case Message.Append append -> {
                hear(from);
                onAppend(append);
            }
            case Message.Heartbeat heartbeat -> {
                hear(from);
                leaderCommit = Math.max(leaderCommit, heartbeat.commit());
                answerAtMs = heartbeat.wantsAnswer() ? raft.nowMs : answerAtMs;
            }
            case Message.TooFarBehind behind -> {
                hear(from);
                reject(behind.previousIndex(), log.commitIndex());
                if (log.commitIndex() < behind.leastIndex()) {
                    raft.effects.needsCheckpoint(from, behind.leastIndex());
                }
            }
            case Message.Resign resign -> onResign(from, resign.successor());
            case Message.PreVoteRequest request -> onPreVoteRequest(from, request);
            case Message.PreVote answer when canvass != null -> canvass.onAnswer(from, answer);
            default -> {}
        }
    }

    private void hear(int from) {
        if (leader != from) {
            check(leader == 0, "there are two leaders in term", raft.term());
            leader = from;
            raft.onLeader(from);
        }
        await(from);
    }

    /** Holds back from elections for as long as it would for a leader. */
    void await(int node) {
        awaited = node;
        heardMs = raft.nowMs;
        excusedPause = false;
        canvass = null;
    }

    private void onAppend(Message.Append append) {
        LogEnd previous = append.previous();
        leaderCommit = Math.max(leaderCommit, append.commit());
        if (!log.knowsTermAt(previous.index()) || !log.at(previous.index()).equals(previous)) {
            // Where the checkpoint hides its term, the entry is of the last committed one's term at most.
            if (previous.index() <= Math.min(log.commitIndex(), finalUpTo())
                    && (log.knowsTermAt(previous.index())
                            || previous.term() > log.at(log.commitIndex()).term())) {
                throw new DivergedException(previous.index());
            }
            long hint = log.lastPossibleMatch(new LogEnd(previous.term(), previous.index() - 1));
            reject(previous.index(), Math.max(hint, log.commitIndex()));
            return;
        }
        List<Entry> entries = raft.node.room() == Room.FULL ? List.of() : append.entries();
        matched = Math.max(matched, previous.index());
        for (Entry entry : entries) {
            if (!take(entry)) {
                break;
            }
            matched = Math.max(matched, entry.index());
            tookEntriesMs = raft.nowMs;
        }
        answerAtMs = Math.min(answerAtMs, raft.nowMs + (entries.isEmpty() ? 0 : ANSWER_WITHIN_MS));
    }

    /** False if it conflicts with a commit here, and the leader, which may have been deposed, has not committed it. */
    private boolean take(Entry entry) {
        check(entry.term() <= raft.term(), "the leader sent a later term's entry", entry.index());
        if (entry.index() <= log.end().index()) {
            if (log.at(entry.index()).term() == entry.term()) {
                return true;
            }
            if (entry.index() <= log.commitIndex() && entry.index() > finalUpTo()) {
                return false;
            }
            check(entry.index() > matched, "the leader changed its entry", entry.index());
            log.truncateFrom(entry.index());
            raft.writer.onTruncated(entry.index());
        }
        log.append(entry);
        return true;
    }

    /**
     * How far the leader's log overrules a commit here. One of a later era is not merely deposed, and may be unable to
     * commit without this replica.
     */
    private long finalUpTo() {
        return Eras.of(raft.term()) > Eras.of(log.at(log.commitIndex()).term()) ? Long.MAX_VALUE : leaderCommit;
    }

    private void reject(long previousIndex, long hint) {
        raft.send(leader, new Message.Reject(raft.term(), previousIndex, log.at(hint)));
    }

    private void onResign(int from, int successor) {
        if (successor == raft.self && raft.mayStand()) {
            raft.stand();
        } else if (successor == raft.self || successor == 0) {
            lose(from, false);
        } else {
            await(successor);
        }
    }

    private void onPreVoteRequest(int from, Message.PreVoteRequest request) {
        noticeSilence();
        if (awaited != 0) {
            raft.send(from, new Message.PreVote(raft.term(), false, false));
            return;
        }
        if (Canvass.answer(raft, from, request, canvass == null ? Canvass.rank(raft) : canvass.rank())) {
            canvassAtMs = raft.nowMs;
            if (canvass != null) {
                canvass.askAgain();
            }
        }
        giveUpOnLeader();
    }

    @Override
    public void onLinkClosed(int peer) {
        if (peer == awaited) {
            lose(peer, false);
        }
    }

    /** Only once for each silence, or a starved node would never notice a loss. */
    @Override
    public void onPaused() {
        if (awaited != 0 && !excusedPause) {
            excusedPause = true;
            heardMs = raft.nowMs;
        }
    }

    @Override
    public void onTermSaved() {
        heardMs = raft.nowMs;
    }

    /** On a congested link a heartbeat can be lost more than once, while entries still trickle in. */
    private void noticeSilence() {
        long silentMs = raft.nowMs - heardMs;
        if (awaited != 0
                && silentMs >= raft.silenceMs()
                && (silentMs >= LONGEST_CONGESTED_SILENCE_MS || !raft.effects.isReceivingFrom(awaited))) {
            lose(awaited, true);
        }
    }

    private void lose(int node, boolean bySilence) {
        awaited = 0;
        lost = node;
        lostBySilence = bySilence && node == leader;
        canvassAtMs = raft.nowMs;
    }

    /** Another voter has lost it too. If it then turns out to be alive, this node was too hasty. */
    private void giveUpOnLeader() {
        if (lostBySilence) {
            lostBySilence = false;
            raft.node.patience.onGivenUp(lost, raft.nowMs);
        }
    }

    @Override
    public long poll() {
        long stored = Math.min(matched, log.durableIndex());
        log.commit(Math.min(leaderCommit, stored));
        if (stored > confirmed || raft.nowMs >= answerAtMs) {
            confirmed = stored;
            answerAtMs = Raft.NEVER;
            raft.send(leader, ack(stored));
        }
        return Math.min(answerAtMs, watchLeader());
    }

    private Message.Ack ack(long stored) {
        boolean receiving = raft.effects.isReceivingFrom(leader);
        return new Message.Ack(
                raft.term(), matched, stored, raft.node.room(), raft.gate.isOpen(), raft.isFit(), receiving);
    }

    private long watchLeader() {
        noticeSilence();
        if (awaited != 0) {
            long silentAtMs = heardMs + raft.silenceMs();
            return silentAtMs > raft.nowMs ? silentAtMs : raft.nowMs + ANSWER_WITHIN_MS;
        }
        if (raft.nowMs < canvassAtMs) {
            return canvassAtMs;
        }
        if (canvass == null) {
            canvass = new Canvass(raft, lost);
        }
        long dueMs = canvass.poll();
        if (canvass.isWon()) {
            giveUpOnLeader();
            raft.stand();
        }
        return dueMs;
    }
}
