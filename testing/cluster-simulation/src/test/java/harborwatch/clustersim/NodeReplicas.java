package harborwatch.clustersim;

import harborwatch.control.Controller;
import harborwatch.control.LocalReplicas;
import harborwatch.control.Request;
import harborwatch.control.Workers;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Heirs;
import harborwatch.control.plan.Placer;
import harborwatch.control.plan.WorkerSpread;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellSet;
import harborwatch.node.gossip.Heartbeat;
import harborwatch.raft.LocalNode;
import harborwatch.stream.shard.ShardReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The replicas in one process, which come and go as the real controller decides. */
final class NodeReplicas implements LocalReplicas.Host<SimulatedReplica>, Workers {
    private static final long RECONCILE_EVERY_MS = 100;

    /** It adds no shards, and gives a node up for lost within the length of a fault. */
    private static final Placer.Policy POLICY = new Placer.Policy(0, 5, 2_000);

    final Map<Integer, SimulatedShard> shards = new TreeMap<>();

    private final NodeProcess process;
    private final Host host;
    private final LocalNode localNode;
    private final LocalReplicas<SimulatedReplica> replicas;
    private final Map<Integer, SimulatedReplica> started = new HashMap<>();
    private @Nullable Controller controller;

    NodeReplicas(NodeProcess process, Host host) {
        this.process = process;
        this.host = host;
        localNode = new LocalNode(host.node, process::nowMs);
        reviewContact();
        replicas = new LocalReplicas<>(host.node, this, host.groupsOnDisk());
    }

    void start() {
        var heirs = new Heirs();
        localNode.setInheritance(group -> heirs.isHeir(host.node, group));
        process.every(
                Heirs.REVIEW_EVERY_MS, () -> heirs.review(process.copy.get().topology(), process.gossip.health()));
        if (process.cluster.hasController) {
            reconcile();
            process.every(RECONCILE_EVERY_MS, this::reconcile);
        } else {
            replicas.startMissing(process.cluster.topology);
        }
    }

    /** As a node does. */
    private void reconcile() {
        ClusterState state = process.copy.get();
        host.savedState = state;
        Set<Integer> members = state.topology().members().keySet();
        boolean informed = 2 * members.stream().filter(process.gossip::isUp).count() >= members.size()
                && !process.gossip.isBehind();
        if (state.version() > 0) {
            replicas.startMissing(state.topology());
        } else if (informed) {
            replicas.startMissing(state.topology().withoutShards());
        }
        if (informed && state.version() > 0) {
            replicas.follow(state.topology());
        }
    }

    Collection<SimulatedReplica> all() {
        return replicas.running().values();
    }

    Optional<SimulatedReplica> find(int group) {
        return Optional.ofNullable(replicas.running().get(group));
    }

    void reviewContact() {
        localNode.setCanServe(process.contact.canServe() && !process.gossip.isSlow());
    }

    Heartbeat.Condition condition() {
        List<GroupReport> reports = new ArrayList<>();
        replicas.running()
                .forEach((group, replica) -> replica.lead()
                        .ifPresent(lead -> reports.add(new GroupReport(
                                        group, host.node, lead.term(), lead.members(), lead.caughtUp(), 0, 0, 0, 0)
                                .withMoved(replicas.hasFinishedMove(group, lead)))));
        return new Heartbeat.Condition(false, "", reports);
    }

    /** It is taken only if the controller is led from here. */
    void submit(Request request) {
        if (controller != null) {
            var _ = controller.submit(request);
        }
    }

    void closeLinks() {
        for (int peer : process.cluster.neighboursOf(host.node)) {
            process.send(
                    Wires.Kind.LOG,
                    peer,
                    Wires.Size.SMALL,
                    other -> other.replicas
                            .all()
                            .forEach(replica -> replica.driver.tell(raft -> raft.onLinkClosed(host.node))));
        }
    }

    void stop() {
        all().forEach(SimulatedReplica::stop);
    }

    @Override
    public SimulatedReplica start(int group, List<Integer> members) {
        var replica = new SimulatedReplica(process, localNode, group, members);
        if (group != Topology.CONTROLLER) {
            shards.put(group, new SimulatedShard(process, group, replica));
            replica.start(shards.get(group));
        } else {
            var machine = new Controller(
                    replica,
                    new Controller.Context(
                            process.cluster.topology,
                            _ -> POLICY,
                            process.copy,
                            process.gossip::health,
                            this,
                            _ -> CompletableFuture.allOf(),
                            process::nowMs,
                            process.gossip.clock()::bestEstimateMs));
            controller = machine;
            replica.start(() -> machine);
        }
        started.put(group, replica);
        return replica;
    }

    @Override
    public Executor starter() {
        return Runnable::run;
    }

    @Override
    public void drop(int group) {
        Optional.ofNullable(started.remove(group)).ifPresent(SimulatedReplica::stop);
        if (group == Topology.CONTROLLER) {
            controller = null;
        } else if (shards.remove(group) != null) {
            process.history.remove(group);
        }
        host.deleteDisk(group);
    }

    @Override
    public void handOver(WorkerSpread.Handover handover) {
        if (!process.cluster.spreadsWorkers) {
            return;
        }
        process.send(
                handover.from(),
                leader -> leader.replicas
                        .find(handover.group())
                        .ifPresent(replica -> replica.driver.tell(raft -> raft.transferTo(handover.to()))));
    }

    @Override
    public CompletableFuture<ShardReport> report(int shard) {
        return new CompletableFuture<>();
    }

    @Override
    public List<ShardReport> takeReports() {
        return List.of();
    }

    @Override
    public CompletableFuture<Boolean> moveCells(int shard, CellSet cells, int toShard) {
        throw new UnsupportedOperationException("balancing is off");
    }
}
