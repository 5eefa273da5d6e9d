package harborwatch.benchmarks.gossip;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Peers;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What gossip costs each node, in clusters of the sizes given. All run in one thread, with no network under them. */
public final class GossipCost {
    private static final int SECONDS = 20;

    private final List<Gossip> nodes = new ArrayList<>();
    private final Peers.Listener[] listeners;
    private final Random random = new Random(1);
    private long nowMs = 1_800_000_000_000L;
    private long messages;
    private long bytes;

    private GossipCost(int size) {
        listeners = new Peers.Listener[size + 1];
        for (int id = 1; id <= size; id++) {
            int self = id;
            var peers = new Wire(self);
            var copy = new StateCopy(ClusterState.initial(Topology.empty(new CellMap(9, 1))), peers, Runnable::run);
            Set<Integer> others = IntStream.rangeClosed(1, size)
                    .filter(node -> node != self)
                    .boxed()
                    .collect(Collectors.toUnmodifiableSet());
            var gossip =
                    new Gossip(peers, () -> others, copy, ClusterLevel.unsaved(Levels.OWN), () -> nowMs, () -> nowMs);
            gossip.describe(new Condition(false, "", List.of(report(2 * id, id), report(2 * id + 1, id))));
            nodes.add(gossip);
        }
    }

    public static void main(String[] sizes) {
        System.out.println("nodes  messages/s  KB/s  CPU us/s   (each node)");
        for (String size : sizes.length > 0 ? sizes : new String[] {"50", "500", "50", "500"}) {
            new GossipCost(Integer.parseInt(size)).measure();
        }
    }

    private void measure() {
        pass(SECONDS);
        messages = bytes = 0;
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        pass(SECONDS);
        double cpuUs = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1e3;
        double share = 1.0 / SECONDS / nodes.size();
        System.out.printf(
                "%5d %11.0f %5.0f %9.0f%n", nodes.size(), messages * share, bytes * share / 1e3, cpuUs * share);
    }

    private void pass(int seconds) {
        for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; nowMs += Gossip.BEAT_EVERY_MS) {
            Collections.shuffle(nodes, random);
            nodes.forEach(Gossip::beat);
        }
    }

    private static GroupReport report(int shard, int node) {
        return new GroupReport(shard, node, 3, List.of(1, 2, 3, 4, 5), List.of(2, 3, 4, 5), 20_000, 9, 80_000, 30);
    }

    private final class Wire implements Peers {
        private final int self;

        Wire(int self) {
            this.self = self;
        }

        @Override
        public int self() {
            return self;
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {
            messages++;
            bytes += message.remaining();
            listeners[node].onMessage(self, message.slice());
        }

        @Override
        public void listen(String channel, Listener listener) {
            listeners[self] = listener;
        }

        @Override
        public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
            throw new UnsupportedOperationException("the state never changes here");
        }

        @Override
        public void respond(String channel, Responder responder) {}
    }
}
