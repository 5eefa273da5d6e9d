package harborwatch.storage.raft;

import harborwatch.storage.disk.DiskHealth;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.gate.LocalVoteGate;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.BoolValue;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.ProtoUtils;

/** One run of Ratis on one replica. Every message in or out passes here, to be gated and marked. */
public final class RaftMember implements Closeable {
    /** How long the other members of a new log leave the first election to the first member. */
    private static final Duration HEAD_START = Duration.ofMillis(1500);

    private static final int FIT_BACKLOG = 50;

    /** Calls come on Ratis's threads, and must not block. */
    public interface Owner {
        void onLeader(int node, long term);

        /** Whether the rest of the node could make use of leading. */
        boolean canServe();

        void onAppended(int follower, long tookNanos);

        /** The leader can carry on only from a checkpoint as of this index or later. */
        void onTooFarBehind(long leastIndex);

        /** This run must be closed, and the disk looked at. */
        void onFailure(Throwable cause);
    }

    /** What a replica lends to each run. {@code yields} leaves a new log's first election to another member. */
    public record Parts(
            int group,
            int self,
            boolean yields,
            ReplicaFolder folder,
            DiskHealth disk,
            DiskRoom room,
            Patience patience,
            Succession succession,
            LocalVoteGate gate,
            Delivery delivery) {}

    private final int group;
    private final LocalVoteGate gate;
    private final DiskHealth disk;
    private final DiskRoom room;
    private final Delivery delivery;
    private final LinkTransport transport;
    private final Owner owner;
    private final long standFromNs;
    private final Set<Integer> firstVoters;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final Leadership leadership;
    private final Commits commits;
    private final Entries entries;
    private final Takeover takeover;
    private final Succession succession;
    private final Following following;
    private final FileLog log;
    private final RatisLog ratisLog;
    // Ratis checks an append and makes it in two steps. A vote between them would overlook acknowledged entries.
    final Object appendOrVote = new Object();
    private volatile boolean retiring;

    /**
     * Each log has a Ratis server of its own: a shared one loads its logs one after another.
     *
     * @param term to start in. The vote in it counts as spent, since the replica may have given it and forgotten.
     */
    public RaftMember(
            Parts parts,
            ReplicaFolder.Contents contents,
            long term,
            Set<Integer> voters,
            Links links,
            Executor executor,
            Owner owner)
            throws IOException {
        RaftStorageMetadata vote = RaftStorageMetadata.valueOf(term, Ids.peer(parts.self));
        parts.folder.raft().prepare(vote);
        this.owner = owner;
        group = parts.group;
        gate = parts.gate;
        disk = parts.disk;
        room = parts.room;
        delivery = parts.delivery;
        succession = parts.succession;
        transport = new LinkTransport(this, links);
        standFromNs = System.nanoTime() + (parts.yields ? HEAD_START.toNanos() : 0);
        firstVoters = voters;
        commits = new Commits(parts.folder.checkpointEnd(), delivery, this::beforeRevealing);
        // Ratis wants a newcomer to start with no members, and to learn them from the leader.
        Set<Integer> known = voters.contains(parts.self) ? voters : Set.of();
        server = RaftServer.newBuilder()
                .setServerId(Ids.peer(parts.self))
                .setGroup(RaftGroup.valueOf(Ids.group(group), Ids.peers(known)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(new RaftEvents(this, parts.folder, delivery, commits))
                .setProperties(RaftSettings.properties(parts.folder.raft().root()))
                .setParameters(transport.asParameters())
                .build();
        division = server.getDivision(Ids.group(group));
        log = new FileLog(group, parts.folder, contents, executor, new LogEvents());
        ratisLog = new RatisLog(division, log, parts.folder, contents.members(), vote);
        leadership = new Leadership(parts, division, log, links, executor);
        entries = new Entries(group, commits, log);
        takeover = new Takeover(this, parts.self, parts.patience, succession, links, executor);
        following = new Following(this, parts, owner, division, log, takeover);
    }

    public void start() throws IOException {
        RatisInternals.install(division, ratisLog);
        server.start();
        takeover.restartTimer();
    }

    /** Called several times a second, on one thread. Never blocks. */
    public void watch(boolean afterPause) {
        if (afterPause) {
            takeover.restartTimer();
        }
        if (log.writingFor().compareTo(DiskHealth.STALL) > 0) {
            disk.onTrouble();
        }
        if (takeover.hasHeardLeader()) {
            RatisInternals.restartElectionTimer(division);
        }
        leadership.watch(owner.canServe());
        takeover.watch();
    }

    /** Answers a peer's Ratis. May block. */
    public ByteBuffer answer(Request.Incoming request) throws IOException {
        takeover.onCallFrom(request.from());
        if (request.kind() == Request.Kind.EXTEND) {
            int answer = following.extend(Extension.decode(request.body().encoded()), request.link());
            return ByteBuffer.wrap(new byte[] {(byte) answer});
        }
        return Request.bytes(answerForRatis(request));
    }

    private MessageLite answerForRatis(Request.Incoming request) throws IOException {
        Request.Body body = request.body();
        return switch (request.kind()) {
            case APPEND ->
                following.append(body.as(AppendEntriesRequestProto.parser()), request.argument(), request.link());
            case VOTE -> requestVote(body.as(RequestVoteRequestProto.parser()));
            case LEAD -> startElection(body.as(StartLeaderElectionRequestProto.parser()));
            case TAKEOVER -> takeover.answer(request.argument(), body.as(TermIndexProto.parser()));
            case FITNESS -> BoolValue.of(isFit());
            default -> throw new IllegalArgumentException(request.kind() + " is not for Ratis");
        };
    }

    int group() {
        return group;
    }

    FileLog log() {
        return log;
    }

    public Entries entries() {
        return entries;
    }

    public Leadership leadership() {
        return leadership;
    }

    private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        requireAdmitted(request);
        if (!request.getPreVote() && request.getCandidateTerm() > term()) {
            transport.abandonVotes();
        }
        synchronized (appendOrVote) {
            RequestVoteReplyProto reply = ((RaftServerProtocol) division).requestVote(request);
            gate.promise(new Progress(reply.getTerm(), LogEnd.EMPTY));
            if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
                takeover.restartTimer();
            }
            // Ratis ignores a vote that it sees is from an empty log. The gate has already judged this one.
            return reply.toBuilder().clearLastEntry().build();
        }
    }

    private StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        if (retiring || !gate.admits(entries.end())) {
            throw new IOException("log " + group + " cannot be led from here now");
        }
        synchronized (appendOrVote) {
            return ((RaftServerProtocol) division).startLeaderElection(request);
        }
    }

    /** Stands as if the lost leader had handed over. */
    void stand(int leader, TermIndexProto end) throws IOException {
        startElection(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(Ids.peer(leader).toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(Ids.group(group))))
                .setLeaderLastEntry(end)
                .build());
    }

    /** Ratis takes a handover only from the term of the last entry. */
    boolean canStandAtOnce() {
        LogEnd end = entries.end();
        return !retiring && end.term() == term() && end.term() > 0 && gate.admits(end);
    }

    /** Whether the log would run well if it were led from here. */
    boolean isFit() {
        return !retiring
                && owner.canServe()
                && gate.admits(entries.end())
                && disk.isGood()
                && room.level().takesLoad()
                && entries.commitIndex() - delivery.appliedIndex() < FIT_BACKLOG;
    }

    boolean wouldVoteFor(LogEnd candidate) {
        return !candidate.isBefore(entries.end()) && gate.admits(candidate);
    }

    boolean follows() {
        return division.getInfo().isFollower();
    }

    void abandonVotes() {
        transport.abandonVotes();
    }

    /** Ratis leaves the field out for an empty log. */
    static LogEnd end(TermIndexProto last) {
        return last.getTerm() == 0 ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex());
    }

    void beforeStanding(RequestVoteRequestProto request) throws IOException {
        requireAdmitted(request);
        boolean yields = request.getCandidateTerm() == 0 && System.nanoTime() - standFromNs < 0;
        if (retiring || (request.getPreVote() && (yields || takeover.isWaitingLonger()))) {
            throw new IOException("log " + group + " is left to another to lead");
        }
        gate.promise(new Progress(request.getCandidateTerm(), LogEnd.EMPTY));
    }

    /** A leader's own copy counts toward a commit, so it is promised before the commit is known anywhere. */
    void beforeRevealing(LogEnd committed) {
        promise(new Progress(committed.term(), committed));
    }

    void promise(Progress progress) {
        try {
            gate.promise(progress);
        } catch (IOException e) {
            fail(e);
            throw new UncheckedIOException(e);
        }
    }

    private void requireAdmitted(RequestVoteRequestProto request) throws IOException {
        if (!gate.admits(end(request.getCandidateLastEntry()))) {
            throw new IOException("log " + group + " is gated: " + gate.waitingFor());
        }
    }

    void onAppended(int follower, long tookNanos) {
        owner.onAppended(follower, tookNanos);
    }

    void onLeader(int node) {
        succession.onLeader(group, node);
        owner.onLeader(node, term());
    }

    void fail(Throwable cause) {
        disk.onTrouble();
        owner.onFailure(cause);
    }

    /** Gives up leading, for good. */
    public CompletableFuture<Void> retire() {
        retiring = true;
        return leadership().handOver("it is stopping");
    }

    /** Ratis closes itself after some failures, and when it is no longer a member. */
    public boolean isAlive() {
        return division.getInfo().isAlive() && ratisLog.isOpened();
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    /** 0 if none is known. */
    public int leader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null ? 0 : Ids.node(leader);
    }

    /** One set, or the new and the old. */
    public List<Set<Integer>> voters() {
        RaftConfiguration members = division.getRaftConf();
        if (members.getCurrentPeers().isEmpty()) {
            return List.of(firstVoters);
        }
        return Stream.of(members.getCurrentPeers(), members.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(Ids::nodes)
                .toList();
    }

    public LocalVoteGate.Holdings holdings() {
        LogEnd end = entries.end();
        return new LocalVoteGate.Holdings(new Progress(term(), end), voters());
    }

    @Override
    public void close() throws IOException {
        try (server) {
            // Unlike closing the server, this waits for a log that is already closing itself.
            server.groupManagement(GroupManagementRequest.newRemove(
                    ClientId.emptyClientId(), server.getId(), 0, Ids.group(group), false, false));
        } finally {
            succession.forget(group);
            commits.close();
            log.awaitClosed();
        }
    }

    private final class LogEvents implements FileLog.Listener {
        @Override
        public void onDurable() {
            leadership.onDurable();
        }

        @Override
        public void onCommitted() {
            commits.handOnWhatIsAtHand(log);
            if (!entries.hasReaders()) {
                log.release(Math.min(commits.handedOn().index(), leadership.storedByAll()));
            }
        }

        @Override
        public void onFailure(Throwable cause) {
            fail(cause);
        }
    }
}
