package harborwatch.storage.raft;

import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Plugs our {@link Links} into Ratis, for what one replica sends. */
final class LinkTransport implements ServerFactory, RaftServerRpc {
    // A vote waits for two fsyncs. Ratis waits for no more votes than it needs to win, but for all of them to lose.
    private static final Duration VOTE_PATIENCE = Duration.ofSeconds(2);

    /** Ratis makes its transport from a class name. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), LinkTransport.class);
        }
    }

    private final RaftMember member;
    private final Links links;
    private final Set<Thread> askingForVotes = ConcurrentHashMap.newKeySet();

    LinkTransport(RaftMember member, Links links) {
        this.member = member;
        this.links = links;
    }

    Parameters asParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, LinkTransport.class);
        return parameters;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        member.beforeStanding(request);
        askingForVotes.add(Thread.currentThread());
        try {
            return call(Request.Kind.VOTE, request.getServerRequest(), request).as(RequestVoteReplyProto.parser());
        } finally {
            askingForVotes.remove(Thread.currentThread());
        }
    }

    /** A candidate answers a winning rival only once its own election ends, which a frozen voter would draw out. */
    void abandonVotes() {
        askingForVotes.forEach(Thread::interrupt);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return call(Request.Kind.LEAD, request.getServerRequest(), request).as(StartLeaderElectionReplyProto.parser());
    }

    private Request.Body call(Request.Kind kind, RaftRpcRequestProto header, MessageLite body) throws IOException {
        int node = Ids.node(RaftPeerId.valueOf(header.getReplyId()));
        return links.call(node, new Request(kind, member.group(), 0, body), VOTE_PATIENCE);
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        Sender sender = new Sender(division, leader, follower, member, links);
        member.leadership().track(sender);
        return sender;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("each follower's Sender makes its own calls");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("a follower fetches its own checkpoint");
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("node", 0);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
