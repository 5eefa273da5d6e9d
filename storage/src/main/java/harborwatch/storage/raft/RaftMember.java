package harborwatch.storage.raft;

import harborwatch.storage.gate.Gate;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** One run of Ratis on one replica. Every message in or out passes here, to be gated and marked. */
public final class RaftMember {
    /** How long the other members of a new log leave the first election to the first member. */
    private static final Duration HEAD_START = Duration.ofMillis(1500);

    /** Calls come on Ratis's threads, and must not block. */
    public interface Owner {
        void onLeader(int node, long term);

        /** The leader's log starts at this index, beyond this replica's end. */
        void onTooFarBehind(long leadersFirstIndex);

        /** This run must be closed, and the disk looked at. */
        void onFailure(Throwable cause);
    }

    private final int group;
    private final Gate gate;
    private final Delivery delivery;
    private final Owner owner;
    private final Executor executor;
    private final long standFromNs;
    // Ratis checks an append and makes it in two steps. A vote between them would overlook acknowledged entries.
    private final Object appendOrVote = new Object();
    private volatile RaftServer.@Nullable Division division;
    private volatile @Nullable Leadership leadership;
    private volatile boolean retiring;

    RaftMember(int group, Gate gate, Delivery delivery, Owner owner, Executor executor, boolean yields) {
        this.group = group;
        this.gate = gate;
        this.delivery = delivery;
        this.owner = owner;
        this.executor = executor;
        standFromNs = System.nanoTime() + (yields ? HEAD_START.toNanos() : 0);
    }

    void attach(RaftServer.Division started) {
        leadership = new Leadership(group, started, delivery, executor);
        division = started;
    }

    private RaftServer.Division division() {
        return Objects.requireNonNull(division);
    }

    public Leadership leadership() {
        return Objects.requireNonNull(leadership);
    }

    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        requireAdmitted(request);
        synchronized (appendOrVote) {
            RequestVoteReplyProto reply = ((RaftServerProtocol) division()).requestVote(request);
            gate.promise(new Progress(reply.getTerm(), LogEnd.EMPTY));
            return reply;
        }
    }

    StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        if (retiring || !gate.admits(end())) {
            throw new IOException("log " + group + " cannot be led from here now");
        }
        synchronized (appendOrVote) {
            return ((RaftServerProtocol) division()).startLeaderElection(request);
        }
    }

    CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) throws IOException {
        CompletableFuture<AppendEntriesReplyProto> stored;
        synchronized (appendOrVote) {
            stored = ((RaftServerAsynchronousProtocol) division()).appendEntriesAsync(request);
        }
        return stored.thenApply(reply -> {
            LogEnd end = LogEnd.EMPTY;
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && request.getEntriesCount() > 0) {
                LogEntryProto last = request.getEntriesList().getLast();
                end = new LogEnd(last.getTerm(), last.getIndex());
                // Ratis confirms at once an entry that is sent again while its first copy waits for the disk.
                if (log().getFlushIndex() < end.index()) {
                    throw new UncheckedIOException(new IOException("entry " + end.index() + " is not yet on disk"));
                }
            }
            promise(new Progress(reply.getTerm(), end));
            return reply;
        });
    }

    /** Whether the leader can carry on from the commit index. If not, a checkpoint is fetched. */
    boolean canFollowFrom(long leadersFirstIndex) {
        boolean can = leadersFirstIndex == 0 || commitIndex() >= leadersFirstIndex;
        if (!can) {
            owner.onTooFarBehind(leadersFirstIndex);
        }
        return can;
    }

    void beforeStanding(RequestVoteRequestProto request) throws IOException {
        requireAdmitted(request);
        if (retiring
                || (request.getPreVote() && request.getCandidateTerm() == 0 && System.nanoTime() - standFromNs < 0)) {
            throw new IOException("log " + group + " is left to another to lead");
        }
        gate.promise(new Progress(request.getCandidateTerm(), LogEnd.EMPTY));
    }

    /** A leader's own copy counts toward a commit, so it is promised before the commit is known anywhere. */
    void beforeRevealing(LogEnd committed) {
        promise(new Progress(committed.term(), committed));
    }

    private void promise(Progress progress) {
        try {
            gate.promise(progress);
        } catch (IOException e) {
            fail(e);
            throw new UncheckedIOException(e);
        }
    }

    private void requireAdmitted(RequestVoteRequestProto request) throws IOException {
        TermIndexProto last = request.getCandidateLastEntry();
        if (!gate.admits(last.getTerm() == 0 ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex()))) {
            throw new IOException("log " + group + " is gated: " + gate.waitingFor());
        }
    }

    void onLeader(int node) {
        owner.onLeader(node, term());
    }

    void fail(Throwable cause) {
        owner.onFailure(cause);
    }

    /** Gives up leading, for good. */
    public CompletableFuture<Void> retire() {
        retiring = true;
        return leadership().handOver("it is stopping");
    }

    /** Ratis closes itself after some failures, and when it is no longer a member. */
    public boolean isAlive() {
        return division().getInfo().isAlive() && log().isOpened();
    }

    public long term() {
        return division().getInfo().getCurrentTerm();
    }

    /** 0 if none is known. */
    public int leader() {
        RaftPeerId leader = division().getInfo().getLeaderId();
        return leader == null ? 0 : Ids.node(leader);
    }

    public long commitIndex() {
        return log().getLastCommittedIndex();
    }

    /** One set, or the new and the old. */
    public List<Set<Integer>> voters() {
        RaftConfiguration members = division().getRaftConf();
        return Stream.of(members.getCurrentPeers(), members.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(Ids::nodes)
                .toList();
    }

    public Gate.Holdings holdings() {
        LogEnd end = end();
        return new Gate.Holdings(new Progress(term(), end), voters());
    }

    private LogEnd end() {
        TermIndex last = log().getLastEntryTermIndex();
        TermIndex end = last != null ? last : division().getStateMachine().getLastAppliedTermIndex();
        return new LogEnd(end.getTerm(), end.getIndex());
    }

    /** Deletes the log files that end at or before this index, which a checkpoint must cover. */
    public void cut(long index) {
        var _ = log().purge(index);
    }

    public List<LogReader.Entry> read(long fromIndex, int maxBytes) throws IOException {
        List<LogReader.Entry> entries = new ArrayList<>();
        long last = commitIndex();
        long index = Math.max(0, fromIndex);
        if (index <= last) {
            index -= Pieces.before(get(index));
        }
        Pieces pieces = new Pieces();
        for (long bytes = 0; index <= last && (bytes < maxBytes || entries.isEmpty()); index++) {
            LogEntryProto piece = get(index);
            LogReader.Entry entry = piece.hasStateMachineLogEntry() ? pieces.add(piece) : null;
            if (entry != null) {
                entries.add(entry);
                bytes += entry.bytes().remaining();
            }
        }
        return entries;
    }

    private LogEntryProto get(long index) throws IOException {
        try {
            LogEntryProto entry = log().get(index);
            if (entry != null) {
                return entry;
            }
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IOException("log " + group + " is being reopened", e);
        } catch (IOException e) {
            if (index >= log().getStartIndex()) {
                fail(e);
                throw e;
            }
        }
        throw new LogReader.CutException("log " + group + " no longer holds entry " + index);
    }

    private RaftLog log() {
        return division().getRaftLog();
    }
}
