package harborwatch.raft;

import static harborwatch.raft.Invariant.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in one log, after Ongaro's thesis, "Consensus: Bridging Theory and Practice". It has no thread,
 * clock, socket or file of its own, and never blocks. Give it any number of inputs, one call at a time, and then
 * {@link #flush}, which says through {@link Effects} what is to be done. If a call throws, drop it and start a new one.
 *
 * <ul>
 *   <li>The term never falls, and no message leaves before its term is on disk.
 *   <li>A replica votes once a term. It stores no vote, so after a start the vote in its term counts as spent.
 *   <li>It votes for any log that is as up to date as its own and passes its {@link VoteGate}, whoever it takes the
 *       members to be, if it is from a voter or from one of the {@link #onHolders holders}.
 *   <li>It stands only in an era that its log has reached, or that it has drawn.
 *   <li>The mark covers each promise before that leaves, and each commit before it is shown.
 *   <li>It takes no part, but for reports, until the gate knows what it may have forgotten.
 * </ul>
 */
public final class Raft {
    /** As a time for the next flush: only an input can make one due. */
    public static final long NEVER = Long.MAX_VALUE;

    private static final int MOST_MESSAGES_HELD = 1000;
    private static final int FIT_BACKLOG = 50;
    private static final int FED_BACKLOG = 10;
    private static final long STAND_ASIDE_MS = 2000;
    private static final long PAUSED_IF_LATE_BY_MS = 100;

    private record Outgoing(int to, Message message) {}

    final int group;
    final int self;
    final int founder;
    final LocalNode node;
    final RaftLog log;
    final Writer writer;
    final VoteGate gate;
    final Effects effects;
    final SplittableRandom random;
    final long startedMs;
    long nowMs;

    private final List<Outgoing> outbox = new ArrayList<>();
    private final Vetting vetting = new Vetting(this);
    private final boolean isOriginal;
    private long drawnTerm = -1;
    private Role role;
    private @Nullable List<Integer> holders;
    private long term;
    private int votedFor;
    private boolean retiring;
    private long standsFromMs = Long.MIN_VALUE;
    private long shownCommit;
    private long appliedIndex;
    private long dueMs = NEVER;

    /**
     * @param members for a log that has no membership entry yet, and to ask for reports. The first founds a new log.
     * @param mark as last set, if the machine has not rebooted since
     * @param seed must differ from one start to the next
     */
    public Raft(
            int group,
            LocalNode node,
            List<Integer> members,
            Saved saved,
            @Nullable Mark mark,
            long seed,
            Effects effects) {
        this.group = group;
        this.node = node;
        this.effects = effects;
        self = node.id;
        founder = members.getFirst();
        isOriginal = node.takeOriginal(group);
        random = new SplittableRandom(seed);
        nowMs = node.nowMs();
        startedMs = nowMs;
        log = new RaftLog(saved, members);
        writer = new Writer(self, saved, log, effects);
        term = Math.max(saved.term(), log.end().term());
        writer.saveTerm(term, writer.wasIntact());
        votedFor = self;
        shownCommit = log.commitIndex();
        appliedIndex = shownCommit;
        role = new Follower(this);
        gate = new VoteGate(this, members, mark);
    }

    public void onMessage(int from, Message message) {
        readClock();
        if (isStranger(from)) {
            return;
        }
        node.patience.onHeard(from, nowMs);
        gate.onCallFrom(from);
        if (message instanceof Message.Report report) {
            gate.onReport(from, report);
        } else if (message instanceof Message.ReportRequest request) {
            enter(request.term());
            gate.onAsked(from, request.run());
        } else if (gate.takesPart()) {
            enter(message.term());
            if (message.term() < term) {
                tellOfLaterTerm(from, message);
            } else if (!vetting.lets(from, message)) {
                return;
            } else if (message instanceof Message.VoteRequest request) {
                onVoteRequest(from, request.end());
            } else {
                role.onMessage(from, message);
            }
        }
    }

    /**
     * If all the members' disks have gone back in time, a node that joined it in the lost
     * stretch may outrank it. That node is neither a voter nor meant to become one. Behind the gate, anyone may know better.
     */
    private boolean isStranger(int from) {
        return holders != null
                && gate.isOpen()
                && !holders.contains(from)
                && !log.voters().contains(from);
    }

    /** Only these nodes are meant to hold the log, now or after a move. To be told of each change, however it is learnt. */
    public void onHolders(List<Integer> nodes) {
        holders = nodes;
    }

    /** The log is now said to be on these nodes, in place of the members that were given at the start. */
    public void onPlaced(List<Integer> members) {
        gate.onPlaced(members);
    }

    /** A link to that node has closed, as a killed process's do. What was sent on it may be lost. */
    public void onLinkClosed(int peer) {
        readClock();
        role.onLinkClosed(peer);
    }

    /** The last {@link Effects#write} is durable. */
    public void onWritten() {
        readClock();
        if (writer.isStalled(nowMs)) {
            node.onDiskTrouble();
        }
        long termBefore = writer.savedTerm();
        writer.onWritten(nowMs);
        if (writer.savedTerm() > termBefore) {
            role.onTermSaved();
        }
    }

    /** Answers the very object that {@link Effects#read} was given: with no entries if they could not be read. */
    public void onRead(Read read, List<Entry> entries) {
        readClock();
        if (role instanceof Leader leader) {
            leader.onRead(read, entries);
        }
    }

    /** The machine has taken all entries up to this one, so they can leave memory. Needs no flush. */
    public void onApplied(long index) {
        appliedIndex = Math.min(index, shownCommit);
        release();
    }

    /** The disk no longer holds the entries before this one. A checkpoint covers them. Needs no flush. */
    public void onCut(long firstIndex) {
        log.onCut(firstIndex);
    }

    /**
     * Appends an entry, if this replica {@link #leads} that term, and something is committed in its era. The payload must
     * never change afterwards.
     */
    public boolean propose(long term, long tag, ByteBuffer payload) {
        readClock();
        return term == this.term && role instanceof Leader leader && leader.propose(tag, payload);
    }

    /**
     * On a leader, makes these nodes the voters, in place of any earlier wish. It waits until all the newcomers
     * have caught up. If it is to go itself it hands over, and its successor must be asked to finish.
     * {@link #status} shows the outcome. False if this replica does not lead.
     */
    public boolean setMembers(Collection<Integer> nodes) {
        check(!nodes.isEmpty(), "there must be a member of log", group);
        readClock();
        return role instanceof Leader leader && leader.setMembers(nodes);
    }

    /** Begins to hand over to that node. Otherwise it changes nothing, and gives the reason. */
    public Optional<String> transferTo(int successor) {
        readClock();
        return role instanceof Leader leader && leads(term)
                ? leader.transferTo(successor)
                : Optional.of("log " + group + " is not led from here");
    }

    /** Gives up leading that term, to the best follower if there is one. */
    public void resign(long term, String why) {
        readClock();
        if (term == this.term && role instanceof Leader leader) {
            leader.resign(why);
        }
    }

    /** Gives up leading for good. It still follows and votes. */
    public void retire() {
        retiring = true;
        resign(term, "it is stopping");
    }

    /** Takes the operator's word that no silent or damaged disk holds more. False if the gate is open. */
    public boolean recoverUnsafely() {
        return gate.recoverUnsafely();
    }

    /** Does all that is due, and returns the time on the node's clock at which to call again if no input comes first. */
    public long flush() {
        readClock();
        if (writer.isStalled(nowMs)) {
            node.onDiskTrouble();
        }
        dueMs = gate.poll();
        gate.updateMark();
        writer.beginIfDue(nowMs);
        if (gate.takesPart()) {
            dueMs = Math.min(dueMs, pollRole());
            writer.beginIfDue(nowMs);
        }
        if (writer.isStateSaved()) {
            for (Outgoing next : outbox) {
                effects.send(next.to, next.message);
            }
            outbox.clear();
            shownCommit = log.commitIndex();
        }
        release();
        return dueMs;
    }

    /** Entries up to here are committed, and on this disk. It grows only in a flush. */
    public long commitIndex() {
        return shownCommit;
    }

    /** The entry if it is in memory. Otherwise it is on disk, if it is committed and not cut. */
    public @Nullable Entry entry(long index) {
        return log.inMemory(index);
    }

    /** Whether it takes proposals in that term. Its machine may lead once it has that term's first entry. */
    public boolean leads(long term) {
        return term == this.term && role instanceof Leader leader && !leader.hasResigned();
    }

    /** On a leader, whether this disk, and enough others for a majority, can take more than the log's upkeep. */
    public boolean hasRoom() {
        return !(role instanceof Leader leader) || leader.hasRoom();
    }

    /** On a leader, what a majority's links and disks would confirm in time, beyond what is under way. It may be negative. */
    public long roomBytes() {
        nowMs = node.nowMs();
        return role instanceof Leader leader ? leader.roomBytes() : 0;
    }

    /** On a leader, whether the links to a majority have lately had more to carry than they could. */
    public boolean areLinksFull() {
        return role instanceof Leader leader && leader.areLinksFull();
    }

    /** Whether the next commits are on their way to the machine here, so that no peer's copy of them would come sooner. */
    public boolean isFed() {
        nowMs = node.nowMs();
        return role.isFed() && !writer.isSlow(nowMs) && shownCommit - appliedIndex < FED_BACKLOG;
    }

    public Status status() {
        return new Status(
                leads(term),
                role.leader(),
                term,
                shownCommit,
                gate.isOpen()
                        && role.leader() != 0
                        && log.knowsTermAt(shownCommit)
                        && log.at(shownCommit).term() == term,
                role instanceof Follower follower && follower.isBehind(),
                log.voters().all(),
                role instanceof Leader leader ? leader.caughtUp() : List.of(),
                role instanceof Leader leader && leader.isChangingMembers(),
                gate.waitingFor(),
                role.leader() == 0 ? vetting.rivalry() : "");
    }

    private void readClock() {
        nowMs = node.nowMs();
        if (dueMs != NEVER && nowMs - dueMs > PAUSED_IF_LATE_BY_MS) {
            writer.onPaused(nowMs - dueMs);
            dueMs = NEVER;
            role.onPaused();
        }
    }

    /** A role waits while the term is being written, since nothing that it said could leave. */
    private long pollRole() {
        while (writer.isStateSaved()) {
            Role polled = role;
            long roleDueMs = polled.poll();
            if (polled.equals(role)) {
                return roleDueMs;
            }
        }
        return NEVER;
    }

    private void release() {
        log.release(role instanceof Leader leader ? Math.min(appliedIndex, leader.sentToAll()) : appliedIndex);
    }

    private void tellOfLaterTerm(int to, Message stale) {
        // A refusal bears the term, and means nothing else to a node that has since reached it.
        if (stale instanceof Message.Heartbeat
                || stale instanceof Message.Append
                || stale instanceof Message.PreVoteRequest) {
            send(to, new Message.PreVote(term, false, false));
        }
    }

    private void onVoteRequest(int candidate, LogEnd theirs) {
        if ((votedFor == 0 || votedFor == candidate) && wouldVoteFor(theirs) && role instanceof Follower follower) {
            votedFor = candidate;
            follower.await(candidate);
            send(candidate, new Message.Vote(term));
        }
    }

    long term() {
        return term;
    }

    /** Follows in that term, if it is a later one. */
    void enter(long laterTerm) {
        if (laterTerm > term) {
            boolean wasIntact = isIntact();
            term = laterTerm;
            votedFor = 0;
            writer.saveTerm(term, wasIntact && followsUnsafeRecovery());
            become(new Follower(this));
        }
    }

    /** Enters a term in which this replica may have voted, and forgotten it. */
    void enterWithoutVote(long forgottenTerm) {
        enter(forgottenTerm);
        if (term == forgottenTerm) {
            votedFor = self;
        }
    }

    void stand() {
        check(mayStand(), "it may not stand after term", term);
        if (mayWriteInThisEra()) {
            enterWithoutVote(term + 1);
            become(new Candidate(this));
        } else {
            // It must canvass once more, since a majority is in a term before anyone stands for the next.
            drawnTerm = Eras.draw(term, log.end(), followsUnsafeRecovery() && gate.holdsAllOfAnIntactQuorum(), random);
            enterWithoutVote(drawnTerm);
        }
    }

    /** A term may have been learnt from another history's disk. */
    private boolean mayWriteInThisEra() {
        long era = Eras.of(term);
        return (drawnTerm > 0 && era == Eras.of(drawnTerm))
                || (era == Eras.of(log.end().term()) && (isOriginal || log.end().index() >= 0));
    }

    /** Whether an operator has vouched for the log since this replica's last entry. */
    boolean followsUnsafeRecovery() {
        return Eras.hasUnsafeRecoveryBetween(Eras.of(log.end().term()), Eras.of(term));
    }

    /** See {@link Message.Report#intact}. */
    boolean isIntact() {
        return followsUnsafeRecovery()
                ? writer.wasIntact()
                : writer.incomplete().isEmpty();
    }

    boolean hasJustDrawn() {
        return term == drawnTerm;
    }

    void become(Role next) {
        if (role instanceof Leader leader) {
            leader.stopLeading();
        }
        role = next;
    }

    void onLeader(int leader) {
        effects.onLeader(leader, term);
    }

    boolean isSettledLeader() {
        return role instanceof Leader && log.areMembersCommitted();
    }

    boolean wouldVoteFor(LogEnd theirs) {
        return (gate.isAstray() || !theirs.isBefore(log.end()) || vetting.givesWayTo(theirs)) && gate.admits(theirs);
    }

    /** Leaves the next election to the others, which it would otherwise win with the entries that it could not send. */
    void standAside() {
        standsFromMs = nowMs + STAND_ASIDE_MS;
        node.onDiskTrouble();
    }

    boolean mayStand() {
        return !retiring
                && nowMs >= standsFromMs
                && gate.isOpen()
                && log.voters().contains(self)
                && !writer.isStalled(nowMs);
    }

    /** Whether the log would run well if it were led from here. */
    boolean isFit() {
        return mayStand() && node.isFit(nowMs) && log.commitIndex() - appliedIndex < FIT_BACKLOG;
    }

    long silenceMs() {
        return node.patience.silenceMs(nowMs);
    }

    void send(int to, Message message) {
        if (outbox.size() < MOST_MESSAGES_HELD || writer.isStateSaved()) {
            outbox.add(new Outgoing(to, message));
        }
    }

    void sendToVoters(Message message) {
        for (int voter : log.voters().all()) {
            if (voter != self) {
                send(voter, message);
            }
        }
    }
}
