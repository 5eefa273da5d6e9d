package harborwatch.node;

import harborwatch.control.Cluster;
import harborwatch.control.ControllerClient;
import harborwatch.control.Request;
import harborwatch.control.Workers;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.link.Detours;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The {@link Cluster} as this node's parts know it between them. */
record ClusterView(
        Detours peers,
        IntFunction<Optional<String>> mismatches,
        StateCopy copy,
        Gossip gossip,
        ControllerClient controller,
        Workers workers)
        implements Cluster {
    private static final String UNSAFE_RECOVERY = "vouch";
    private static final int VERSION = 1;
    private static final long UNSAFE_RECOVERY_TIMEOUT_MS = 5000;

    /** {@code recoverUnsafely} opens this node's gates, and gives the groups that were waiting. */
    static void serveUnsafeRecovery(Peers peers, Supplier<List<Integer>> recoverUnsafely) {
        peers.respond(UNSAFE_RECOVERY, (_, request) -> {
            new ByteReader(request).expectVersion("a request to vouch", VERSION);
            return CompletableFuture.supplyAsync(recoverUnsafely)
                    .thenApply(
                            groups -> new ByteWriter().putVarint(groups.size()).view());
        });
    }

    /** Heartbeats have a lane of their own, and are so small that they pass where nothing else does. */
    Optional<String> whyAWorkerIsOutOfReach() {
        return IntStream.range(0, topology().shardCount())
                .map(shard -> gossip.directory().leader(shard).node())
                .filter(worker -> isUp(worker) && !peers.reaches(worker))
                .mapToObj(worker ->
                        "node " + worker + " is up, but a link to it carries no data; check the network's MTU")
                .findFirst();
    }

    @Override
    public boolean knowsTime() {
        return gossip.clock().nowMs() != 0;
    }

    @Override
    public int self() {
        return peers.self();
    }

    ClusterState state() {
        return copy.get();
    }

    @Override
    public Topology topology() {
        return copy.get().topology();
    }

    @Override
    public boolean isUp(int node) {
        return gossip.isUp(node);
    }

    @Override
    public boolean isStandingBy(int node) {
        return gossip.isStandingBy(node);
    }

    @Override
    public Upgrade upgrade() {
        return new Upgrade(copy.get());
    }

    @Override
    public Optional<Upgrade.Program> program(int node) {
        return gossip.current(node)
                .map(heartbeat -> new Upgrade.Program(heartbeat.release(), heartbeat.levels()))
                .or(() -> upgrade().programOf(node));
    }

    @Override
    public Optional<String> waiting(int node) {
        return gossip.current(node)
                .map(heartbeat -> heartbeat.condition().waiting())
                .filter(reason -> !reason.isEmpty())
                .or(() -> mismatches.apply(node));
    }

    @Override
    public long clockOffsetMs(int node) {
        return gossip.clock().offsetOf(node);
    }

    @Override
    public Optional<GroupReport> lastReport(int group) {
        return gossip.lastReport(group);
    }

    @Override
    public int leader(int group) {
        int node = gossip.directory().leader(group).node();
        return gossip.isUp(node) ? node : 0;
    }

    @Override
    public boolean isLed(int group) {
        return gossip.currentReport(group).isPresent();
    }

    @Override
    public CompletableFuture<Void> submit(Request request) {
        return controller.submit(request);
    }

    @Override
    public CompletableFuture<Void> await(Predicate<Topology> test, long timeoutMs) {
        return copy.reach(state -> test.test(state.topology()), timeoutMs);
    }

    @Override
    public CompletableFuture<Integer> recoverUnsafely(int node) {
        return peers.request(node, UNSAFE_RECOVERY, ByteBuffer.wrap(new byte[] {VERSION}), UNSAFE_RECOVERY_TIMEOUT_MS)
                .thenApply(reply -> new ByteReader(reply).getVarintAsInt());
    }
}
