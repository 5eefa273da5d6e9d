package harborwatch.clustersim;

import harborwatch.control.state.StateCopy;
import harborwatch.history.History;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.Names;
import harborwatch.node.gossip.Contact;
import harborwatch.node.gossip.ControllerLease;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.gossip.MajorityLease;
import harborwatch.node.gossip.Starvation;
import harborwatch.node.gossip.Witness;
import harborwatch.node.link.Traffic;
import harborwatch.picture.Picture;
import harborwatch.picture.port.LocalShards;
import harborwatch.picture.port.PictureContext;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.MessageCodec;
import harborwatch.stream.message.Network;
import harborwatch.stream.shard.CommitListener;
import harborwatch.stream.shard.Evidence;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.worker.ShardReplica;
import harborwatch.tracking.pipeline.Tracker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** One run of a node: the real router, replicas, logs and picture, on simulated disks and wires. It can be paused and killed. */
final class NodeProcess implements Directory, LocalShards {
    private static final long TICK_MS = 40;
    private static final long STEP_MS = 10;

    final SimulatedCluster cluster;
    final int node;
    final Router router;
    final SimulatedPeers peers = new SimulatedPeers(this);
    final Picture picture;
    final History history;
    /** By shard, the sequence of the last commit applied here. */
    final Map<Integer, Long> applied = new HashMap<>();

    final Contact contact;
    final Gossip gossip;
    final StateCopy copy;
    final NodeReplicas replicas;

    private final ClusterLevel level;
    private final ShardContext context;
    private final Leader[] leaders;
    private final List<Runnable> heldByPause = new ArrayList<>();
    private CellMap cellHint;
    private long waitedMs;
    private boolean paused;
    private boolean dead;
    private boolean routerIsDue;

    NodeProcess(SimulatedCluster cluster, Host host) {
        this.cluster = cluster;
        node = host.node;
        cellHint = cluster.foundingCells;
        leaders = new Leader[cluster.shards];
        Arrays.fill(leaders, Leader.UNKNOWN);
        router = new Router(node, this, new RoutersNetwork(), cluster.scheduler::nanoTime, cluster.random.nextLong());
        long skewMs = cluster.random.nextInt(-300, 300);
        copy = new StateCopy(host.savedState, peers, Runnable::run);
        Set<Integer> others = cluster.neighboursOf(node);
        level = new ClusterLevel(Levels.OWN, host.savedLevel, seen -> {
            host.savedLevel = seen;
            return true;
        });
        gossip = new Gossip(
                peers,
                () -> others,
                copy,
                level,
                () -> nowMs() + skewMs + cluster.host(node).clockErrorMs,
                this::nowMs);
        var witness = new Witness(OptionalLong.empty(), _ -> {});
        contact = new Contact(
                gossip,
                copy,
                new ControllerLease(peers, copy, witness, level, this::nowMs),
                new MajorityLease(peers, copy, witness, level, this::nowMs),
                CompletableFuture::allOf,
                true,
                this::nowMs,
                ms -> task -> after(ms, task));
        context = new ShardContext(
                cluster.scheduler::nanoTime,
                gossip.clock(),
                this::send,
                this,
                Tracker::new,
                Evidence.NONE,
                () -> 0,
                () -> 0,
                Runnable::run,
                () -> cluster.keeper,
                () -> cluster.rules,
                _ -> true);
        Executor queue = task -> after(0, task);
        picture = new Picture(
                new PictureContext(
                        this,
                        peers,
                        this,
                        router::barrier,
                        Names.NONE,
                        cluster.scheduler::nanoTime,
                        gossip.clock()::bestEstimateMs),
                queue,
                queue);
        history = TrackReader.history(peers, this, router::barrier);
        replicas = new NodeReplicas(this, host);
    }

    void start() {
        replicas.start();
        every(cluster.random.nextInt(300, 2_000), () -> cellHint = cluster.record.cells());
        every(Gossip.BEAT_EVERY_MS, () -> {
            level.raiseTo(cluster.levelKnownTo(node));
            gossip.describe(replicas.condition());
            gossip.beat();
            contact.review();
            replicas.reviewContact();
        });
        var starvation = new Starvation(
                new Starvation.Gauges(this::nowMs, () -> waitedMs, () -> 0, () -> cluster.host(node).slowdown));
        every(Starvation.REVIEW_EVERY_MS, () -> gossip.reviewCores(starvation));
        router.onPollWanted(this::pollRouterSoon, this::pollRouterSoon);
        every(Picture.POLL_INTERVAL_MS * 2, picture::poll);
    }

    ShardReplica newShard(int shard, ReplicatedLog log, CommitListener itsHistory) {
        return new ShardReplica(
                new ShardConfig(shard, cluster.foundingCells, TICK_MS), log, context, new CommitListener() {
                    @Override
                    public void onCommit(Commit commit) {
                        applied.put(commit.shard(), commit.position().sequence());
                        cluster.onCommit.accept(commit);
                        picture.onCommit(commit);
                        itsHistory.onCommit(commit);
                    }

                    @Override
                    public void onLoss(long afterLogTime) {
                        itsHistory.onLoss(afterLogTime);
                    }
                });
    }

    @Override
    public ClusterLevel level() {
        return level;
    }

    long nowMs() {
        return cluster.scheduler.nowMs();
    }

    /** Returns how long a step that ends now has to wait for a core. */
    long waitForACore() {
        long ms = STEP_MS * (cluster.host(node).slowdown - 1);
        waitedMs += ms;
        return ms;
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

    private void pollRouterSoon() {
        if (!routerIsDue) {
            routerIsDue = true;
            after(Router.POLL_INTERVAL_MS * 3, () -> {
                routerIsDue = false;
                router.poll();
            });
        }
    }

    void send(int to, Consumer<NodeProcess> message) {
        send(Wires.Kind.PEER, to, Wires.Size.SMALL, message);
    }

    /** Reaches whichever process runs on that node when the message arrives. */
    void send(Wires.Kind kind, int to, Wires.Size size, Consumer<NodeProcess> message) {
        cluster.wires.send(kind, node, to, size, () -> {
            NodeProcess receiver = cluster.host(to).process();
            if (receiver != null) {
                receiver.run(() -> message.accept(receiver));
            }
        });
    }

    private void send(int to, Message message) {
        ByteBuffer bytes = MessageCodec.encode(message);
        Traffic traffic = message instanceof Message.Ghosts ? Traffic.RENEWED : Traffic.of(message.lane());
        boolean skipsLinks = cluster.sensorsReachWorkers && message instanceof Message.Submit;
        var size = new Wires.Size(
                message.lane(), skipsLinks ? 0 : bytes.remaining(), skipsLinks ? Traffic.SMALL : traffic, () -> true);
        send(Wires.Kind.PEER, to, size, receiver -> receiver.deliver(MessageCodec.decode(bytes)));
    }

    private final class RoutersNetwork implements Network {
        @Override
        public void send(int to, Message message) {
            NodeProcess.this.send(to, message);
        }

        @Override
        public boolean hasRoomForReports(int to) {
            return cluster.sensorsReachWorkers || cluster.wires.hasRoomForReports(node, to);
        }
    }

    void announce(int shard, long epoch) {
        var elected = new Leader(node, epoch);
        for (Host host : cluster.hosts) {
            send(host.node, receiver -> {
                if (shard >= 0 && epoch > receiver.leader(shard).epoch()) {
                    receiver.leaders[shard] = elected;
                }
            });
        }
    }

    /** As gossip does once nobody claims the epoch. */
    void forgetLeader(int shard) {
        leaders[shard] = Leader.UNKNOWN;
    }

    void pause() {
        paused = true;
    }

    boolean isPaused() {
        return paused;
    }

    void resume() {
        paused = false;
        List<Runnable> held = List.copyOf(heldByPause);
        heldByPause.clear();
        held.forEach(this::run);
    }

    void kill() {
        replicas.stop();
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
    public String siteOf(int other) {
        return gossip.directory().siteOf(other);
    }

    @Override
    public List<Integer> replicas(int shard) {
        return gossip.directory().replicas(shard);
    }

    @Override
    public Leader leader(int shard) {
        return shard >= 0 && shard < leaders.length ? leaders[shard] : Leader.UNKNOWN;
    }

    @Override
    public CompletableFuture<ShardSnapshot> snapshot(int shard) {
        return ask(shard, hosted -> hosted.machine.snapshot());
    }

    @Override
    public CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes) {
        return ask(shard, hosted -> hosted.committedFrom(fromIndex));
    }

    @Override
    public long ledEpoch(int shard) {
        SimulatedShard hosted = replicas.shards.get(shard);
        return hosted == null ? 0 : hosted.machine.lastEpochLed();
    }

    @Override
    public boolean isFed(int shard) {
        return replicas.find(shard).filter(replica -> replica.driver.isFed()).isPresent();
    }

    private <T> CompletableFuture<T> ask(int shard, Function<SimulatedShard, T> question) {
        SimulatedShard hosted = replicas.shards.get(shard);
        if (hosted == null) {
            return CompletableFuture.failedFuture(new IOException("shard " + shard + " is not here"));
        }
        return CompletableFuture.supplyAsync(() -> question.apply(hosted), task -> after(1, task));
    }

    private void deliver(Message message) {
        if (cluster.isLost.test(message)) {
            return;
        }
        if (message instanceof Message.Delivery delivery) {
            cluster.onDelivery.accept(delivery);
        }
        if (message instanceof Message.Submit submit) {
            gossip.clock().noteReports(submit.observations());
            if (!gossip.clock().canJudge(submit.observations())) {
                send(submit.replyNode(), submit.declined());
                return;
            }
        }
        switch (message) {
            case Message.ToRouter reply -> router.receive(reply);
            case Message.ToShard mail -> {
                SimulatedShard hosted = replicas.shards.get(mail.shard());
                if (hosted != null) {
                    hosted.call(shard -> shard.receive(mail));
                } else if (mail instanceof Message.Submit submit) {
                    send(submit.replyNode(), submit.declined());
                }
            }
        }
    }
}
