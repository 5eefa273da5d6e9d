package harborwatch.raft;

import static harborwatch.raft.Invariant.check;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends, commits, and gives up when another would do better.
 *
 * <ul>
 *   <li>It only appends to its own log, and begins its term with a membership entry.
 *   <li>It commits by counting only an entry of its own term, on a quorum of disks and on its own.
 *   <li>It is always one of the voters, if only of the outgoing ones.
 *   <li>Once it has resigned, it appends nothing more in its term.
 * </ul>
 */
final class Leader implements Role {
    private static final Logger logger = LoggerFactory.getLogger(Leader.class);

    // A leader that has committed nothing serves no one, so waiting costs nothing, and a starved one needs the time.
    private static final long FIRST_COMMIT_MS = 10_000;
    private static final long HAND_OVER_WITHIN_MS = 500;
    private static final int MOST_UNCOMMITTED = 512;

    private final Raft raft;
    private final RaftLog log;
    private final long firstIndex;
    private final long sinceMs;
    private final List<Replication> followers = new ArrayList<>();
    private final Headroom headroom;
    private final MemberChange change;
    private long excusedUntilMs;
    private long awaitedWrite = -1;
    private long awaitedSinceMs;
    private boolean resigned;
    private @Nullable Replication successor;
    private long handOverByMs;

    Leader(Raft raft) {
        this.raft = raft;
        log = raft.log;
        sinceMs = raft.nowMs;
        excusedUntilMs = sinceMs + 2 * raft.silenceMs();
        firstIndex = log.end().index() + 1;
        headroom = new Headroom(followers, firstIndex);
        change = new MemberChange(raft, followers);
        change.replicateToAll();
        log.append(new Entry.Members(raft.term(), firstIndex, log.voters()));
        logger.info("leading group={} term={}", raft.group, raft.term());
    }

    @Override
    public int leader() {
        return raft.self;
    }

    boolean propose(long tag, ByteBuffer payload) {
        if (log.commitIndex() < firstIndex && log.settledEra() != Eras.of(raft.term())) {
            return false;
        }
        if (log.end().index() - Math.max(log.commitIndex(), firstIndex) >= MOST_UNCOMMITTED) {
            resign("too many entries await their commit");
        }
        if (!resigned) {
            var entry = new Entry.Data(raft.term(), log.end().index() + 1, tag, payload);
            log.append(entry);
            headroom.onAppended(entry, raft.nowMs);
        }
        return !resigned;
    }

    boolean setMembers(Collection<Integer> nodes) {
        if (!resigned) {
            change.aimAt(nodes);
        }
        return !resigned;
    }

    boolean isChangingMembers() {
        return change.isUnderWay();
    }

    @Override
    public void onMessage(int from, Message message) {
        Replication follower = follower(from);
        switch (message) {
            case Message.Ack ack when follower != null -> follower.onAck(ack);
            case Message.Reject reject when follower != null -> follower.onReject(reject);
            case Message.PreVoteRequest _ -> raft.send(from, new Message.PreVote(raft.term(), false, false));
            case Message.Append _, Message.Heartbeat _ -> check(false, "there are two leaders in term", raft.term());
            default -> {}
        }
    }

    void onRead(Read read, List<Entry> entries) {
        followers.forEach(follower -> follower.onRead(read, entries));
    }

    @Override
    public void onLinkClosed(int peer) {
        Replication follower = follower(peer);
        if (follower != null) {
            follower.onLinkClosed();
        }
    }

    @Override
    public void onPaused() {
        excusedUntilMs = raft.nowMs + raft.silenceMs();
        awaitedWrite = -1;
        followers.forEach(Replication::excuse);
    }

    @Override
    public long poll() {
        commit();
        if (!resigned) {
            if (change.advance()) {
                yieldTo(follower -> change.isStaying(follower) && follower.isFit(), "it is to leave the log");
                yieldTo(change::isStaying, "it is to leave the log");
            }
            watch();
        }
        if (resigned && isDoneHandingOver()) {
            return Raft.NEVER;
        }
        long dueMs = resigned ? handOverByMs : Raft.NEVER;
        for (Replication follower : followers) {
            // A learner cannot stand, so its log must never be the one that an election would need.
            dueMs = Math.min(dueMs, follower.poll(follower.isVoter() ? log.end().index() : log.commitIndex()));
        }
        return !resigned && awaitedWrite > log.durableIndex()
                ? Math.min(dueMs, awaitedSinceMs + Writer.STALL_MS)
                : dueMs;
    }

    private boolean isAllDurable() {
        return log.durableIndex() == log.end().index();
    }

    private void commit() {
        long onMajority = storedByQuorum(log.durableIndex(), log.durableIndex());
        if (onMajority >= firstIndex) {
            log.commit(onMajority);
            headroom.onCommitted(onMajority, raft.nowMs);
        }
    }

    /** The last entry, up to {@code last}, that a quorum has stored, if this replica has stored up to {@code own}. */
    private long storedByQuorum(long own, long last) {
        long best = isOnQuorum(last, own) ? last : -1;
        for (Replication follower : followers) {
            long index = follower.stored();
            best = index > best && index < last && isOnQuorum(index, own) ? index : best;
        }
        return best;
    }

    private boolean isOnQuorum(long index, long own) {
        return isQuorum(own >= index, follower -> follower.stored() >= index);
    }

    private boolean isQuorumWithSelf(Predicate<Replication> counts) {
        return isQuorum(true, counts);
    }

    private boolean isQuorumWithoutSelf(Predicate<Replication> counts) {
        return isQuorum(false, counts);
    }

    private boolean isQuorum(boolean selfCounts, Predicate<Replication> counts) {
        return log.voters()
                .haveQuorum(node -> node == raft.self ? selfCounts : counts.test(requireNonNull(follower(node))));
    }

    private void watch() {
        boolean excused = raft.nowMs < excusedUntilMs
                || (log.commitIndex() < firstIndex && raft.nowMs < sinceMs + FIRST_COMMIT_MS);
        if (!excused && !isQuorumWithSelf(Replication::answers)) {
            handOver(null, "a majority does not answer");
        } else if (reachesNoMajority()) {
            raft.standAside();
            handOver(null, "its entries do not reach a majority");
        } else if (hasDiskStalled()) {
            raft.node.onDiskTrouble();
            resign("its disk has stalled");
        } else if (!raft.node.room().takesLoad() && !excused && isQuorumWithoutSelf(Replication::hasRoom)) {
            resign("its disk is nearly full");
        } else if (!raft.node.canServe()) {
            yieldTo(Replication::isFit, "its node cannot serve");
        }
    }

    /** Only if enough of them answer to elect another. Otherwise it would win again, and only delay a slow catching up. */
    private boolean reachesNoMajority() {
        return !isQuorumWithSelf(follower -> !follower.isStalled()) && isQuorumWithoutSelf(Replication::isPrompt);
    }

    /** Timed from when a majority without this replica has an entry: if all disks are slow, no one would do better. */
    private boolean hasDiskStalled() {
        if (log.durableIndex() >= awaitedWrite) {
            awaitedWrite = isAllDurable() ? -1 : storedByQuorum(-1, log.end().index());
            awaitedSinceMs = raft.nowMs;
        }
        return raft.nowMs - awaitedSinceMs >= Writer.STALL_MS;
    }

    boolean hasRoom() {
        return raft.node.room().takesLoad()
                && (isQuorumWithSelf(Replication::hasRoom)
                        || followers.stream()
                                .noneMatch(other -> other.isVoter() && other.answers() && !other.hasRoom()));
    }

    boolean areLinksFull() {
        return headroom.areLinksFull(log.majority(), raft.nowMs);
    }

    long roomBytes() {
        return headroom.bytes(log.majority(), raft.nowMs);
    }

    @Override
    public boolean isFed() {
        return isQuorumWithSelf(Replication::isPrompt);
    }

    List<Integer> caughtUp() {
        return followers.stream()
                .filter(follower -> follower.isVoter() && follower.isCaughtUp())
                .map(follower -> follower.node)
                .sorted()
                .toList();
    }

    /** The last entry that has been sent to every follower that is taking entries. */
    long sentToAll() {
        long index = Long.MAX_VALUE;
        for (Replication follower : followers) {
            index = Math.min(index, follower.needsNothingUpTo());
        }
        return index;
    }

    Optional<String> transferTo(int node) {
        Replication follower = follower(node);
        if (change.isUnderWay() || !log.areMembersCommitted()) {
            return Optional.of("the members of log " + raft.group + " are changing");
        }
        if (follower == null || !follower.isVoter() || !follower.isCaughtUp() || !follower.isFit()) {
            return Optional.of("node " + node + " is not a caught-up follower with a good disk");
        }
        handOver(follower, "it was asked to");
        return Optional.empty();
    }

    void resign(String why) {
        Optional<Replication> best = followers.stream()
                .filter(follower -> follower.isVoter() && follower.isPrompt())
                .max(Comparator.comparing(Replication::isFit).thenComparingLong(Replication::stored));
        handOver(best.orElse(null), why);
    }

    /** If no follower will do, stepping down would gain nothing. */
    private void yieldTo(Predicate<Replication> willDo, String why) {
        List<Replication> choice = followers.stream()
                .filter(follower -> follower.isVoter() && follower.isCaughtUp() && willDo.test(follower))
                .toList();
        if (!choice.isEmpty()) {
            // So that a node's logs spread over the others.
            handOver(choice.get(Math.floorMod(raft.group, choice.size())), why);
        }
    }

    private void handOver(@Nullable Replication to, String why) {
        if (!resigned) {
            int node = to == null ? 0 : to.node;
            logger.info("resigning group={} term={} successor={} why=\"{}\"", raft.group, raft.term(), node, why);
            successor = to;
            handOverByMs = raft.nowMs + (to == null ? 0 : HAND_OVER_WITHIN_MS);
            stopLeading();
        }
    }

    /** The successor must have every entry before it stands (thesis, 3.10). */
    private boolean isDoneHandingOver() {
        int ready = successor != null && successor.stored() == log.end().index() ? successor.node : 0;
        if (ready == 0 && raft.nowMs < handOverByMs) {
            return false;
        }
        raft.sendToVoters(new Message.Resign(raft.term(), ready));
        var follower = new Follower(raft);
        if (ready != 0) {
            follower.await(ready);
        }
        raft.become(follower);
        return true;
    }

    void stopLeading() {
        if (!resigned) {
            resigned = true;
            raft.effects.onStoppedLeading();
        }
    }

    boolean hasResigned() {
        return resigned;
    }

    private @Nullable Replication follower(int node) {
        for (Replication follower : followers) {
            if (follower.node == node) {
                return follower;
            }
        }
        return null;
    }
}
