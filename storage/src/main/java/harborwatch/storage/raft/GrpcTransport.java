package harborwatch.storage.raft;

import harborwatch.storage.Credentials;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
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
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/** Ratis's gRPC transport with mutual TLS, with every message passed through its {@link RaftMember}. */
public final class GrpcTransport implements RpcType {
    private static final String CONTEXT = "harborwatch.context";

    record Context(
            CheckedFunction<RaftGroupId, RaftMember, IOException> members,
            IntFunction<@Nullable InetSocketAddress> addresses) {}

    static void configure(
            RaftProperties properties,
            Parameters parameters,
            InetSocketAddress listen,
            Credentials tls,
            Context context) {
        RaftConfigKeys.Rpc.setType(properties, new GrpcTransport());
        GrpcConfigKeys.Server.setHost(properties, listen.getHostString());
        GrpcConfigKeys.Server.setPort(properties, listen.getPort());
        GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("8MB"));
        GrpcConfigKeys.Server.setBossGroupSize(properties, 1);
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, 2);
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, 2);
        GrpcConfigKeys.TLS.setConf(parameters, new GrpcTlsConfig(tls.key(), tls.certificate(), tls.authority(), true));
        parameters.put(CONTEXT, context, Context.class);
    }

    @Override
    public String name() {
        return GrpcTransport.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return new Factory(new GrpcFactory(parameters), parameters.get(CONTEXT, Context.class));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object forward(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private static final class Factory implements ServerFactory {
        private final GrpcFactory plain;
        private final Context context;
        private @Nullable GrpcServicesImpl grpc;

        Factory(GrpcFactory plain, Context context) {
            this.plain = plain;
            this.context = context;
        }

        @Override
        public RpcType getRpcType() {
            return new GrpcTransport();
        }

        GrpcServicesImpl grpc() {
            return java.util.Objects.requireNonNull(grpc);
        }

        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            grpc = (GrpcServicesImpl) plain.newRaftServerRpc(proxy(RaftServer.class, (_, method, arguments) -> {
                return switch (arguments == null ? null : arguments[0]) {
                    case AppendEntriesRequestProto r ->
                        member(r.getServerRequest()).appendEntries(r);
                    case RequestVoteRequestProto r ->
                        member(r.getServerRequest()).requestVote(r);
                    case StartLeaderElectionRequestProto r ->
                        member(r.getServerRequest()).startElection(r);
                    case InstallSnapshotRequestProto r -> answerFirstIndex(r);
                    case null, default -> forward(server, method, arguments);
                };
            }));
            return proxy(RaftServerRpc.class, (_, method, arguments) -> {
                if (method.getName().equals("addRaftPeers")) {
                    return null;
                }
                if (arguments != null && arguments[0] instanceof RequestVoteRequestProto r) {
                    member(r.getServerRequest()).beforeStanding(r);
                    connect(RaftPeerId.valueOf(r.getServerRequest().getReplyId()));
                }
                return forward(grpc(), method, arguments);
            });
        }

        private InstallSnapshotReplyProto answerFirstIndex(InstallSnapshotRequestProto request) throws IOException {
            RaftMember member = member(request.getServerRequest());
            boolean follows = member.canFollowFrom(
                    request.getNotification().getFirstAvailableTermIndex().getIndex());
            return InstallSnapshotReplyProto.newBuilder()
                    .setTerm(member.term())
                    .setResult(follows ? InstallSnapshotResult.ALREADY_INSTALLED : InstallSnapshotResult.IN_PROGRESS)
                    .setSnapshotIndex(member.commitIndex())
                    .build();
        }

        private RaftMember member(RaftRpcRequestProto request) throws IOException {
            return context.members().apply(ProtoUtils.toRaftGroupId(request.getRaftGroupId()));
        }

        private void connect(RaftPeerId peer) throws IOException {
            InetSocketAddress address = context.addresses().apply(Ids.node(peer));
            if (address == null) {
                throw new IOException("the address of node " + peer + " is not known");
            }
            grpc().addRaftPeers(List.of(RaftPeer.newBuilder()
                    .setId(peer)
                    .setAddress(address.getHostString() + ":" + address.getPort())
                    .build()));
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
            return new Appender(division, leader, follower);
        }
    }

    private static final class Appender extends GrpcLogAppender {
        private @Nullable RaftMember member;

        Appender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
            super(division, leader, follower);
        }

        private Factory factory() {
            return (Factory) getServer().getRaftServer().getFactory();
        }

        @Override
        public GrpcServicesImpl getServerRpc() {
            return factory().grpc();
        }

        @Override
        public void run() throws IOException {
            RaftMember leader =
                    factory().context.members().apply(getServer().getMemberId().getGroupId());
            member = leader;
            leader.leadership().track(getFollower());
            while (isRunning() && factory().context.addresses().apply(Ids.node(getFollowerId())) == null) {
                java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
            }
            factory().connect(getFollowerId());
            try {
                super.run();
            } catch (RaftLogIOException e) {
                if (isRunning() && getFollower().getNextIndex() >= getRaftLog().getStartIndex()) {
                    leader.fail(e);
                }
                throw e;
            }
        }

        @Override
        public AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
                throws RaftLogIOException {
            AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
            TermIndex committed = getRaftLog().getTermIndex(getRaftLog().getLastCommittedIndex());
            if (committed != null && member != null) {
                member.beforeRevealing(new LogEnd(committed.getTerm(), committed.getIndex()));
            }
            return request;
        }
    }
}
