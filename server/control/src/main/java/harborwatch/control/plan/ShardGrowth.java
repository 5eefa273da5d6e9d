package harborwatch.control.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.stream.shard.ShardConfig;
import java.util.Collections;
import java.util.List;

/**
 * Sizes the cluster to its cores. A worker is one thread, and each log costs CPU of its own, so shards are added only
 * when the workers stay busy and the nodes have cores that more workers could use.
 */
public final class ShardGrowth {
    private static final double BUSY = 0.65;
    private static final double AIM = 0.4;
    private static final long BUSY_FOR_MS = 4_000;
    /** The other cores serve requests and logs. */
    private static final double WORKERS_PER_CORE = 0.7;

    private static final int MOST_PER_NODE = 16;

    private final int cores;
    private long easyAtMs;

    /** {@code cores} is the controller's machine's, which stands for all. */
    public ShardGrowth(int cores, long nowMs) {
        this.cores = cores;
        easyAtMs = nowMs;
    }

    /** How many shards there should be, given the share of their time that the workers were busy, on average. */
    public int wanted(Topology topology, double busyFraction, long nowMs) {
        List<Integer> nodes = topology.nodesThatAre(Standing.ACTIVE);
        easyAtMs = busyFraction < BUSY ? nowMs : easyAtMs;
        if (nowMs - easyAtMs < BUSY_FOR_MS || nodes.isEmpty()) {
            return topology.shardCount();
        }
        easyAtMs = nowMs;
        long nodesPerMachine = Collections.max(topology.members().values().stream()
                .filter(member -> nodes.contains(member.id()))
                .collect(groupingBy(member -> member.peers().replaceFirst(":\\d+$", ""), counting()))
                .values());
        long most = Math.min(MOST_PER_NODE, (long) (cores * WORKERS_PER_CORE / (double) nodesPerMachine));
        long needed = (long) Math.ceil(topology.shardCount() * busyFraction / AIM / nodes.size());
        long shards = Math.min(Math.min(most, needed) * nodes.size(), ShardConfig.MAX_SHARDS);
        return (int) Math.max(topology.shardCount(), shards);
    }
}
