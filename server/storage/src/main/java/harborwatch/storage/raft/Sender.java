package harborwatch.storage.raft;

import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. It has one request out at a time: all entries that the follower lacks, or news
 * of a commit, or a heartbeat. After any failure it sends no entries until the follower's place is known again.
 */
final class Sender extends LogAppenderBase {
    /** As a request's argument; any other value is the index that the follower must first reach by a copy. */
    static final long IN_REACH = -1;

    private static final Logger log = LoggerFactory.getLogger(Sender.class);
    private static final Duration HEARTBEAT = Duration.ofMillis(150);
    private static final Duration RETRY = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final RaftMember member;
    private final Links links;
    private final FollowerInfo follower;
    private volatile @Nullable Thread thread;
    private volatile DiskRoom.Level room = DiskRoom.Level.AMPLE;
    private boolean placeKnown;
    private boolean failing;
    private volatile long toldCommit = -1;
    private long heartbeatDueNs;

    Sender(RaftServer.Division division, LeaderState leader, FollowerInfo follower, RaftMember member, Links links) {
        super(division, leader, follower);
        this.member = member;
        this.links = links;
        this.follower = follower;
    }

    /** Ratis's reply has no field for this, but its call id is free, since a link has one call out at a time. */
    static AppendEntriesReplyProto withRoom(AppendEntriesReplyProto reply, DiskRoom.Level room) {
        return reply.toBuilder()
                .setServerReply(reply.getServerReply().toBuilder().setCallId(room.ordinal()))
                .build();
    }

    /** On the follower's disk, as it last said. */
    DiskRoom.Level room() {
        return room;
    }

    @Override
    public void run() throws InterruptedException {
        thread = Thread.currentThread();
        follower.setAttemptedToInstallSnapshot();
        while (isRunning()) {
            try {
                long waitNs = heartbeatDueNs - System.nanoTime();
                if (placeKnown && waitNs > 0 && !hasNews()) {
                    LockSupport.parkNanos(waitNs);
                } else if (!exchange()) {
                    Thread.sleep(RETRY);
                }
                failing = false;
            } catch (IOException | RuntimeException e) {
                if (!failing && isRunning()) {
                    log.info(
                            "follower lost group={} node={} cause=\"{}\"",
                            member.group(),
                            getFollowerId(),
                            e.toString());
                }
                // The first failure may be only a link that had gone stale in the pool.
                Thread.sleep(failing ? RETRY : Duration.ZERO);
                failing = true;
                placeKnown = false;
            }
        }
    }

    private boolean hasNews() {
        long sendable = member.leadership().writesFirst()
                ? getRaftLog().getFlushIndex()
                : getRaftLog().getNextIndex() - 1;
        return (room != DiskRoom.Level.FULL && follower.getNextIndex() <= sendable)
                || Math.min(getRaftLog().getLastCommittedIndex(), follower.getMatchIndex()) > toldCommit;
    }

    /** False if the follower can take nothing for now. */
    private boolean exchange() throws IOException {
        long next = follower.getNextIndex();
        TermIndex previous = getPrevious(next);
        boolean inReach = previous != null || (next == 0 && getRaftLog().getStartIndex() == 0);
        List<LogEntryProto> entries =
                inReach && placeKnown && room != DiskRoom.Level.FULL ? entriesFrom(next) : List.of();
        AppendEntriesRequestProto request =
                getLeaderState().newAppendEntriesRequestProto(follower, entries, previous, 0);
        // Without a previous entry to match, Ratis would have the follower commit whatever it holds at index 0.
        if (previous == null && entries.isEmpty()) {
            request = request.toBuilder().setLeaderCommit(-1).build();
        } else if (!entries.isEmpty() && completesMajority(entries.getLast(), request.getLeaderTerm())) {
            request = request.toBuilder()
                    .setLeaderCommit(entries.getLast().getIndex())
                    .build();
        }
        TermIndex committed = getRaftLog().getTermIndex(request.getLeaderCommit());
        if (committed != null) {
            member.beforeRevealing(new LogEnd(committed.getTerm(), committed.getIndex()));
        }
        long sentNs = System.nanoTime();
        heartbeatDueNs = sentNs + HEARTBEAT.toNanos();
        long argument = inReach ? IN_REACH : leastIndexInReach();
        AppendEntriesReplyProto reply = links.call(
                        Ids.node(getFollowerId()),
                        new Request(Request.Kind.APPEND, member.group(), argument, request),
                        PATIENCE,
                        follower::updateLastRpcResponseTime)
                .as(AppendEntriesReplyProto.parser());
        follower.updateLastRpcResponseTime();
        toldCommit = request.getLeaderCommit();
        room = DiskRoom.Level.values()[(int) reply.getServerReply().getCallId()];
        placeKnown = inReach && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS;
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            getLeaderState().onFollowerTerm(follower, reply.getTerm());
            return false;
        }
        if (!placeKnown) {
            return moveTo(
                    Math.max(inReach ? reply.getNextIndex() : 0, reply.getFollowerCommit() + 1),
                    reply.getFollowerCommit());
        }
        if (!entries.isEmpty()) {
            member.onAppended(Ids.node(getFollowerId()), System.nanoTime() - sentNs);
        }
        follower.setNextIndex(next + entries.size());
        follower.updateCommitIndex(reply.getFollowerCommit());
        boolean matchesMore = follower.updateMatchIndex(next + entries.size() - 1);
        if (request.getLeaderCommit() > getRaftLog().getLastCommittedIndex()) {
            getRaftLog().updateCommitIndex(request.getLeaderCommit(), request.getLeaderTerm(), true);
            member.leadership().onCommitted();
        }
        // This wakes a thread of Ratis's, which has work only for a commit, a newcomer or a handover.
        boolean matters = follower.getMatchIndex() > getRaftLog().getLastCommittedIndex()
                || !member.leadership().leads(request.getLeaderTerm());
        if ((matchesMore && matters) || request.getInitializing()) {
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
        return true;
    }

    private boolean completesMajority(LogEntryProto entry, long term) {
        return entry.getTerm() == term && member.leadership().lacksOnly(getFollowerId(), entry);
    }

    /** The log's first entry may be this leader's own, which cannot be committed until the follower has the copy. */
    private long leastIndexInReach() {
        return Math.min(getRaftLog().getStartIndex(), getRaftLog().getLastCommittedIndex());
    }

    private boolean moveTo(long next, long followerCommit) {
        boolean moved = next != follower.getNextIndex();
        if (next <= follower.getMatchIndex()) {
            // It has lost entries that it acknowledged. Only this call of Ratis's lowers the match index.
            follower.setSnapshotIndex(followerCommit);
        }
        follower.setNextIndex(next);
        return moved;
    }

    private List<LogEntryProto> entriesFrom(long first) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long end = getRaftLog().getNextIndex();
        for (long index = first, bytes = 0; index < end && bytes < Pieces.BYTES; index++) {
            LogEntryProto entry = member.entries().get(index);
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        return entries;
    }

    /** Ratis's own signal is lost if it comes just before the wait. */
    @Override
    public void notifyLogAppender() {
        if (hasNews()) {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }
}
