package harborwatch.storage.raft;

import harborwatch.storage.Credentials;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.gate.Gate;
import harborwatch.storage.machine.Delivery;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/** A node's Ratis server, on which replicas are started and stopped. */
public final class RaftHost implements Closeable {
    private final RaftServer server;
    private final Executor executor;
    private final ClientId client = ClientId.randomId();
    private final Map<RaftGroupId, StateMachine> starting = new ConcurrentHashMap<>();
    private final Map<RaftGroupId, RaftMember> members = new ConcurrentHashMap<>();
    private final Map<RaftGroupId, RaftMember> running = new ConcurrentHashMap<>();
    private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("log-watchdog").daemon().factory());

    public RaftHost(
            int self,
            Path folder,
            InetSocketAddress listen,
            IntFunction<@Nullable InetSocketAddress> addresses,
            Credentials credentials,
            Executor executor)
            throws IOException {
        this.executor = executor;
        RaftProperties properties = RaftSettings.properties();
        Parameters parameters = new Parameters();
        GrpcTransport.configure(
                properties, parameters, listen, credentials, new GrpcTransport.Context(this::member, addresses));
        // Ratis would start every log that it finds, before its disk has been checked.
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(folder.resolve("none").toFile()));
        server = RaftServer.newBuilder()
                .setServerId(Ids.peer(self))
                .setStateMachineRegistry(starting::remove)
                .setProperties(properties)
                .setParameters(parameters)
                .build();
        RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
        server.start();
        var _ = watchdog.scheduleWithFixedDelay(
                () -> running.values().forEach(member -> member.leadership().watch()), 0, 100, TimeUnit.MILLISECONDS);
    }

    private RaftMember member(RaftGroupId group) throws IOException {
        RaftMember member = members.get(group);
        if (member == null) {
            throw new IOException(group + " is not running here");
        }
        return member;
    }

    public RaftMember start(
            int group,
            Collection<Integer> voters,
            boolean yields,
            ReplicaFolder folder,
            Gate gate,
            Delivery delivery,
            RaftMember.Owner owner)
            throws IOException {
        RaftGroupId id = Ids.group(group);
        RaftMember member = new RaftMember(group, gate, delivery, owner, executor, yields);
        starting.put(id, new RaftEvents(member, folder, delivery));
        members.put(id, member);
        server.groupManagement(GroupManagementRequest.newAdd(
                client, server.getId(), 0, RaftGroup.valueOf(id, Ids.peers(voters)), false));
        running.put(id, member);
        return member;
    }

    public void stop(int group) throws IOException {
        running.remove(Ids.group(group));
        members.remove(Ids.group(group));
        server.groupManagement(
                GroupManagementRequest.newRemove(client, server.getId(), 0, Ids.group(group), false, false));
    }

    @Override
    public void close() throws IOException {
        watchdog.close();
        server.close();
    }
}
