package harborwatch.node.gossip;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The nodes' wall clocks, each kept as an offset from this node's monotonic clock. A dead node's clock thus runs on,
 * and still outvotes a wrong one. A reading is old by the time it arrives, so the least delayed one of late is kept. Thread-safe.
 */
public final class PeerClocks {
    private static final long TRUST_BEST_READING_MS = 30_000;

    private record Estimate(long offsetMs, long madeAtMs, long lastSaidMs) {}

    private final int self;
    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Estimate> estimates = new ConcurrentHashMap<>();

    public PeerClocks(int self, LongSupplier wallMs, LongSupplier monotonicMs) {
        this.self = self;
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
    }

    /** A node's own word corrects what was known of it. Another's word only fills a gap. */
    void note(int from, int node, long timeMs) {
        long nowMs = monotonicMs.getAsLong();
        var reading = new Estimate(timeMs - nowMs, nowMs, timeMs);
        if (from == node) {
            estimates.merge(node, reading, PeerClocks::better);
        } else {
            estimates.putIfAbsent(node, reading);
        }
    }

    // A heartbeat that was held up looks like a slow clock, and would make honest reports seem to be from the future.
    private static Estimate better(Estimate old, Estimate reading) {
        boolean heldUp = reading.offsetMs() < old.offsetMs()
                && reading.lastSaidMs() >= old.lastSaidMs()
                && reading.madeAtMs() - old.madeAtMs() < TRUST_BEST_READING_MS;
        return heldUp ? new Estimate(old.offsetMs(), old.madeAtMs(), reading.lastSaidMs()) : reading;
    }

    public OptionalLong timeOf(int node) {
        if (node == self) {
            return OptionalLong.of(wallMs.getAsLong());
        }
        Estimate known = estimates.get(node);
        return known == null ? OptionalLong.empty() : OptionalLong.of(monotonicMs.getAsLong() + known.offsetMs());
    }

    /** The newest time that a majority of these nodes have reached, or 0 if too few have been heard. */
    public long majorityTimeMs(List<Integer> nodes) {
        long[] times = new long[nodes.size()];
        Arrays.setAll(times, i -> timeOf(nodes.get(i)).orElse(0));
        Arrays.sort(times);
        return times[(times.length - 1) / 2];
    }
}
