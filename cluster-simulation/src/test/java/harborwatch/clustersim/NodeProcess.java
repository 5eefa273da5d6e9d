package harborwatch.clustersim;

import harborwatch.model.CellMap;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.MessageCodec;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardReplica;
import harborwatch.tracking.Tracker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** One run of a node: the real router and replicas, on simulated logs. It can be paused and killed. */
final class NodeProcess implements Directory {
    private static final long TICK_MS = 40;

    final SimulatedCluster cluster;
    final int node;
    final Router router;
    final Map<Integer, SimulatedLog> logs = new TreeMap<>();

    private final Map<Integer, Leader> leaders = new HashMap<>();
    private final List<Runnable> heldByPause = new ArrayList<>();
    private CellMap cellHint;
    private boolean paused;
    private boolean dead;

    NodeProcess(SimulatedCluster cluster, int node, IntFunction<Disk> disks) {
        this.cluster = cluster;
        this.node = node;
        cellHint = cluster.foundingCells;
        router = new Router(node, this, this::send, cluster.scheduler::nanoTime, cluster.random.nextLong());
        // Replicas' clocks differ, so log time must cope with a new worker whose majority is behind.
        long clockErrorMs = cluster.random.nextInt(-300, 300);
        var context = new ShardContext(
                cluster.scheduler::nanoTime, () -> nowMs() + clockErrorMs, this::send, this, Tracker::new);
        for (int shard = 0; shard < shardCount(); shard++) {
            if (replicas(shard).contains(node)) {
                var config = new ShardConfig(shard, cluster.foundingCells, TICK_MS);
                logs.put(
                        shard,
                        new SimulatedLog(
                                this,
                                shard,
                                disks.apply(shard),
                                log -> new ShardReplica(config, log, context, cluster.record::onCommit)));
            }
        }
        logs.values().forEach(SimulatedLog::start);
        every(Router.POLL_INTERVAL_MS * 3, router::poll);
    }

    long nowMs() {
        return cluster.scheduler.nowMs();
    }

    void run(Runnable task) {
        if (paused) {
            heldByPause.add(task);
        } else if (!dead) {
            task.run();
        }
    }

    void after(long delayMs, Runnable task) {
        cluster.scheduler.after(delayMs, () -> run(task));
    }

    void every(long periodMs, Runnable task) {
        after(periodMs, () -> {
            task.run();
            every(periodMs, task);
        });
    }

    /** Reaches whichever process runs on that node when the message arrives. */
    void send(int to, Consumer<NodeProcess> message) {
        cluster.wires.send(node, to, () -> {
            NodeProcess receiver = cluster.host(to).process();
            if (receiver != null) {
                receiver.run(() -> message.accept(receiver));
            }
        });
    }

    private void send(int to, Message message) {
        ByteBuffer bytes = MessageCodec.encode(message);
        send(to, receiver -> receiver.deliver(MessageCodec.decode(bytes)));
    }

    void announce(int shard, long epoch) {
        for (Host host : cluster.hosts) {
            send(host.node, receiver -> {
                if (epoch > receiver.leader(shard).epoch()) {
                    receiver.leaders.put(shard, new Leader(node, epoch));
                }
            });
        }
    }

    void hint(CellMap cells) {
        cellHint = cells;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        List<Runnable> held = List.copyOf(heldByPause);
        heldByPause.clear();
        held.forEach(this::run);
    }

    void kill() {
        dead = true;
        paused = false;
    }

    @Override
    public CellMap cells() {
        return cellHint;
    }

    @Override
    public int shardCount() {
        return cluster.shards;
    }

    @Override
    public List<Integer> replicas(int shard) {
        return cluster.replicasOf(shard);
    }

    @Override
    public Leader leader(int shard) {
        return leaders.getOrDefault(shard, Leader.UNKNOWN);
    }

    private void deliver(Message message) {
        switch (message) {
            case Message.ToRouter reply -> router.receive(reply);
            case Message.ToShard mail ->
                Objects.requireNonNull(logs.get(mail.shard())).call(replica -> replica.receive(mail));
        }
    }
}
