package harborwatch.node.gossip;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The nodes' wall clocks, each kept as an offset from this node's monotonic clock. A dead node's clock thus runs on,
 * and still outvotes a wrong one. A reading is old by the time it arrives, so an estimate is never ahead. Thread-safe.
 */
public final class PeerClocks {
    private final int self;
    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Long> offsetsMs = new ConcurrentHashMap<>();

    public PeerClocks(int self, LongSupplier wallMs, LongSupplier monotonicMs) {
        this.self = self;
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
    }

    /** A node's own word replaces what was known of it. Another's word only fills a gap. */
    void note(int from, int node, long timeMs) {
        long offsetMs = timeMs - monotonicMs.getAsLong();
        if (from == node) {
            offsetsMs.put(node, offsetMs);
        } else {
            offsetsMs.putIfAbsent(node, offsetMs);
        }
    }

    public OptionalLong timeOf(int node) {
        if (node == self) {
            return OptionalLong.of(wallMs.getAsLong());
        }
        Long offsetMs = offsetsMs.get(node);
        return offsetMs == null ? OptionalLong.empty() : OptionalLong.of(monotonicMs.getAsLong() + offsetMs);
    }

    /** The newest time that a majority of these nodes have reached, or 0 if too few have been heard. */
    public long majorityTimeMs(List<Integer> nodes) {
        long[] times = new long[nodes.size()];
        Arrays.setAll(times, i -> timeOf(nodes.get(i)).orElse(0));
        Arrays.sort(times);
        return times[(times.length - 1) / 2];
    }
}
