package harborwatch.storage.raft;

import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.LogFiles;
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
    private static final DiskRoom.Level[] LEVELS = DiskRoom.Level.values();

    private final RaftMember member;
    private final Links links;
    private final FollowerInfo follower;
    private final int node;
    private final long term;
    private final FileLog entries;
    private final Runnable onAlive;
    private volatile @Nullable Thread thread;
    private volatile DiskRoom.Level room = DiskRoom.Level.AMPLE;
    private boolean placeKnown;
    private boolean inStep;
    private boolean failing;
    private volatile long toldCommit = -1;
    private long heartbeatDueNs;

    Sender(RaftServer.Division division, LeaderState leader, FollowerInfo follower, RaftMember member, Links links) {
        super(division, leader, follower);
        this.member = member;
        this.links = links;
        this.follower = follower;
        node = Ids.node(follower.getId());
        term = division.getInfo().getCurrentTerm();
        entries = member.log();
        onAlive = follower::updateLastRpcResponseTime;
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
        try {
            send();
        } finally {
            member.leadership().forget(this);
        }
    }

    private void send() throws InterruptedException {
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
        long next = follower.getNextIndex();
        boolean hasEntries = room != DiskRoom.Level.FULL
                && next < entries.nextIndex()
                && (next <= entries.durableIndex() || !member.leadership().writesFirst());
        return hasEntries || Math.min(entries.commitIndex(), follower.getMatchIndex()) > toldCommit;
    }

    /** False if the follower can take nothing for now. */
    private boolean exchange() throws IOException {
        long next = follower.getNextIndex();
        // Until it knows that the last membership entry is committed, the follower's Ratis has work to do.
        if (placeKnown
                && inStep
                && toldCommit >= getServer().getRaftConf().getLogEntryIndex()
                && next >= entries.startIndex()) {
            List<LogEntryProto> batch = batchFrom(next);
            if (Extension.canCarry(batch, term)) {
                extend(new Extension(term, next - 1, commitAfter(next - 1, batch), batch));
                return true;
            }
        }
        return appendThroughRatis(next);
    }

    private void extend(Extension request) throws IOException {
        long sentNs = System.nanoTime();
        int answer = call(new Request(Request.Kind.EXTEND, member.group(), 0, request.encode()), request.commit())
                        .encoded()[0]
                & 0xff;
        if (answer == Extension.DECLINED) {
            inStep = false;
            heartbeatDueNs = sentNs;
        } else {
            room = LEVELS[answer];
            onStored(request.end().index(), request.commit(), !request.entries().isEmpty(), sentNs);
        }
    }

    private boolean appendThroughRatis(long next) throws IOException {
        TermIndex previous = getPrevious(next);
        boolean inReach = previous != null || (next == 0 && entries.startIndex() == 0);
        List<LogEntryProto> batch = inReach && placeKnown ? batchFrom(next) : List.of();
        // Without a previous entry to match, Ratis would have the follower commit whatever it holds at index 0.
        long commit = previous == null && batch.isEmpty() ? -1 : commitAfter(next - 1, batch);
        AppendEntriesRequestProto request =
                getLeaderState().newAppendEntriesRequestProto(follower, batch, previous, 0).toBuilder()
                        .setLeaderCommit(commit)
                        .build();
        long sentNs = System.nanoTime();
        long argument = inReach ? IN_REACH : leastIndexInReach();
        AppendEntriesReplyProto reply = call(
                        new Request(Request.Kind.APPEND, member.group(), argument, request), commit)
                .as(AppendEntriesReplyProto.parser());
        room = LEVELS[(int) reply.getServerReply().getCallId()];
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
        follower.updateCommitIndex(reply.getFollowerCommit());
        onStored(next + batch.size() - 1, commit, !batch.isEmpty(), sentNs);
        inStep = !request.getInitializing();
        if (request.getInitializing()) {
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
        return true;
    }

    /** What the follower may take as committed once it has stored the batch. */
    private long commitAfter(long previousIndex, List<LogEntryProto> batch) {
        long lastIndex = previousIndex + batch.size();
        boolean completesMajority = !batch.isEmpty()
                && batch.getLast().getTerm() == term
                && member.leadership().lacksOnly(getFollowerId(), batch.getLast());
        return completesMajority ? lastIndex : Math.min(entries.commitIndex(), lastIndex);
    }

    private Request.Body call(Request request, long commit) throws IOException {
        LogFiles.Header committed = entries.header(commit);
        // A later leader may have changed the log while the request was put together.
        if (getServer().getInfo().getCurrentTerm() != term) {
            throw new IOException("term " + term + " is over");
        }
        if (committed != null) {
            member.beforeRevealing(new LogEnd(committed.term(), commit));
        }
        heartbeatDueNs = System.nanoTime() + HEARTBEAT.toNanos();
        Request.Body answer = links.call(node, request, PATIENCE, onAlive);
        follower.updateLastRpcResponseTime();
        return answer;
    }

    private void onStored(long lastIndex, long commit, boolean hadEntries, long sentNs) {
        toldCommit = commit;
        follower.setNextIndex(lastIndex + 1);
        boolean matchesMore = follower.updateMatchIndex(lastIndex);
        if (entries.commitAsLeader(commit, term)) {
            member.leadership().onCommitted();
        }
        // This wakes a thread of Ratis's, which has work only for a commit that we could not make, or a handover.
        if (matchesMore
                && (lastIndex > entries.commitIndex() || !member.leadership().leads(term))) {
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
        if (hadEntries) {
            member.onAppended(node, System.nanoTime() - sentNs);
        }
    }

    /** The log's first entry may be this leader's own, which cannot be committed until the follower has the copy. */
    private long leastIndexInReach() {
        return Math.min(entries.startIndex(), entries.commitIndex());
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

    private List<LogEntryProto> batchFrom(long first) throws IOException {
        List<LogEntryProto> batch = new ArrayList<>();
        long end = room == DiskRoom.Level.FULL ? first : entries.nextIndex();
        for (long index = first, bytes = 0; index < end && bytes < Pieces.BYTES; index++) {
            LogEntryProto entry = member.entries().get(index);
            batch.add(entry);
            bytes += entry.getSerializedSize();
        }
        return batch;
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
