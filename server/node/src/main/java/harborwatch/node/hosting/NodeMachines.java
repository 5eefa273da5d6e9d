package harborwatch.node.hosting;

import com.google.common.util.concurrent.MoreExecutors;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.api.monitoring.PromiseWatch;
import harborwatch.control.Controller;
import harborwatch.control.Request;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.topology.Topology;
import harborwatch.history.History;
import harborwatch.history.ShardHistory;
import harborwatch.model.CellMap;
import harborwatch.model.alert.Alert;
import harborwatch.node.gossip.Gossip;
import harborwatch.picture.Picture;
import harborwatch.storage.LogServer;
import harborwatch.storage.Replica;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Network;
import harborwatch.stream.shard.CommitListener;
import harborwatch.stream.shard.Evidence;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.TableKeeper;
import harborwatch.stream.worker.ShardReplica;
import harborwatch.tracking.pipeline.Tracker;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the machine behind each replica: the controller, or a shard with the picture and history listening. */
public final class NodeMachines implements Hosting.Machines {
    /** What every shard on a node shares. */
    public record ShardParts(
            HostedShards shards,
            Gossip gossip,
            Network network,
            Picture picture,
            CommitListener alerts,
            History history,
            PromiseWatch promises,
            Evidence evidence,
            HeapBudget heap,
            Supplier<Edition> rules,
            Predicate<Alert> mayDropAlert,
            int tickMs) {}

    private final LogServer logs;
    private final Controller.Context controllerContext;
    private final ShardParts parts;
    private final Executor backgrounds = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("shard-background-", 1).daemon().factory());
    private volatile @Nullable Replica<Controller> controller;

    public NodeMachines(LogServer logs, Controller.Context controllerContext, ShardParts parts) {
        this.logs = logs;
        this.controllerContext = controllerContext;
        this.parts = parts;
    }

    @Override
    public Replica<?> start(int group, List<Integer> members) throws IOException {
        if (group == Topology.CONTROLLER) {
            Replica<Controller> replica = logs.host(group, members, (log, _) -> new Controller(log, controllerContext));
            controller = replica;
            return replica;
        }
        var shard = new CompletableFuture<ShardReplica>();
        Replica<?> replica = logs.host(group, members, (log, store) -> {
            Executor background = MoreExecutors.newSequentialExecutor(backgrounds);
            ShardHistory history = parts.history().open(group, store, background);
            CommitListener promises =
                    parts.promises().forReplica(() -> parts.gossip().leads(group), background);
            var listeners = new Listeners(List.of(parts.picture(), parts.alerts(), history, promises));
            shard.complete(shard(group, log, listeners, background));
            return history.around(shard.resultNow(), shard.resultNow()::offer);
        });
        parts.shards().add(group, replica, shard.resultNow());
        return replica;
    }

    @Override
    public void detach(int group) {
        if (group == Topology.CONTROLLER) {
            controller = null;
        } else {
            parts.shards().remove(group);
            parts.history().remove(group);
        }
    }

    @Override
    public Optional<Long> termOf(int group) {
        return parts.gossip().currentReport(group).map(GroupReport::epoch);
    }

    /** Hands a request to the controller's replica here, which takes it only if it leads. */
    @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
    public CompletableFuture<Long> decide(Request request) {
        Replica<Controller> replica = controller;
        return replica == null
                ? CompletableFuture.failedFuture(new IOException("the controller is not on this node"))
                : replica.ask(machine -> machine.submit(request)).thenCompose(version -> version);
    }

    private ShardReplica shard(int shard, ReplicatedLog log, CommitListener listener, Executor background) {
        Directory directory = parts.gossip().directory();
        var founding =
                new CellMap(directory.cells().baseLevel(), directory.cells().foundingShards());
        var context = new ShardContext(
                System::nanoTime,
                parts.gossip().clock(),
                parts.network(),
                directory,
                (territory, ids) -> new Tracker(territory, ids, parts.heap().forWorker(shard)),
                parts.evidence(),
                parts.picture()::publishingLagMs,
                parts.picture()::deliveryLagMs,
                background,
                () -> TableKeeper.NONE,
                parts.rules(),
                parts.mayDropAlert());
        return new ShardReplica(new ShardConfig(shard, founding, parts.tickMs()), log, context, listener);
    }

    private record Listeners(List<CommitListener> inOrder) implements CommitListener {
        @Override
        public void onCommit(Commit commit) {
            inOrder.forEach(listener -> listener.onCommit(commit));
        }

        @Override
        public void onLoss(long afterLogTime) {
            inOrder.forEach(listener -> listener.onLoss(afterLogTime));
        }

        @Override
        public void onRestore(LogPosition position) {
            inOrder.forEach(listener -> listener.onRestore(position));
        }
    }
}
