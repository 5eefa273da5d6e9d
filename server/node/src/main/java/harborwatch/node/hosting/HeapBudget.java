package harborwatch.node.hosting;

import harborwatch.control.plan.GroupReport;
import harborwatch.tracking.Headroom;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Keeps the tracks of all shards that have a copy on this node to what its heap could hold if it had to run all their
 * workers. A worker needs three times the memory of a standby, and a takeover cannot be refused. So a shard refuses
 * new objects while any of its nodes says that it is full. Thread-safe.
 */
public final class HeapBudget {
    /**
     * 4,000 as measured with moving ships, on a worker, with its history and picture (journal/bugs/default-heap-cannot-take-over.md),
     * and 800 for a track's last plots.
     */
    private static final long BYTES_A_TRACK = 4800;

    private static final int GHOSTS_TO_A_TRACK = 3;

    /** The rest is for clients, checkpoints and the collector. */
    private static final double SHARE_OF_HEAP = 0.7;

    private static final double NEARLY_FULL = 0.9;

    private final int self;
    private final long mostTracks;
    private final IntFunction<Optional<GroupReport>> lastReport;
    private final IntPredicate hasAFullNode;
    /** By shard. A figure outlives its worker, since the next will restore as many. */
    private final Map<Integer, Integer> held = new ConcurrentHashMap<>();

    private volatile long total;

    /** {@code hasAFullNode} says whether any node with a copy of that shard has said that it {@link #isFull}. */
    public HeapBudget(
            int self, long heapBytes, IntFunction<Optional<GroupReport>> lastReport, IntPredicate hasAFullNode) {
        this.self = self;
        mostTracks = (long) (heapBytes * SHARE_OF_HEAP / BYTES_A_TRACK);
        this.lastReport = lastReport;
        this.hasAFullNode = hasAFullNode;
    }

    Headroom forWorker(int shard) {
        return (owned, ghosts) -> {
            held.put(shard, owned + ghosts / GHOSTS_TO_A_TRACK);
            return !hasAFullNode.test(shard);
        };
    }

    /** To be called with each heartbeat, with the logs that have a copy here. */
    void review(Collection<Integer> groups) {
        held.keySet().retainAll(groups);
        for (int group : groups) {
            lastReport
                    .apply(group)
                    .filter(report -> report.leader() != self)
                    .ifPresent(report -> held.put(group, report.heldTracks()));
        }
        total = held.values().stream().mapToLong(Integer::longValue).sum();
    }

    int heldBy(int shard) {
        return held.getOrDefault(shard, 0);
    }

    boolean isFull() {
        return total >= mostTracks;
    }

    Optional<String> warning() {
        return total < NEARLY_FULL * mostTracks
                ? Optional.empty()
                : Optional.of(
                        ("its heap is full, or nearly: beyond %,d tracks in the shards that it has copies of, their new"
                                        + " objects are refused; give it more heap, or mute a sensor that invents objects")
                                .formatted(mostTracks));
    }
}
