package harborwatch.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps the entries that are on their way to one follower to about what has reached it in the last second. On a quick
 * link that doubles with each answer. A slow one never holds a long queue, behind which the node's other logs would wait,
 * and which would all be sent again after an election or on a new connection.
 */
final class SendWindow {
    private static final int LEAST_BYTES = 64 << 10;
    private static final int MOST_BYTES_AN_APPEND = 2 << 20;
    private static final double MEMORY_MS = 1000;

    private record Sent(long lastIndex, long bytes) {}

    private final Deque<Sent> underWay = new ArrayDeque<>();
    private long underWayBytes;
    private double arrivedBytes;
    private long arrivedAtMs;

    boolean isOpen(long nowMs) {
        return freeBytes(nowMs) > 0;
    }

    /** An entry that begins within this many bytes goes whole. */
    int bytesForAnAppend(long nowMs) {
        return Math.clamp(freeBytes(nowMs), LEAST_BYTES, MOST_BYTES_AN_APPEND);
    }

    void onSent(long lastIndex, long bytes) {
        underWay.add(new Sent(lastIndex, bytes));
        underWayBytes += bytes;
    }

    /** They need not be stored yet, so a slow disk does not pass for a slow link. */
    void onArrived(long upToIndex, long nowMs) {
        while (!underWay.isEmpty() && underWay.getFirst().lastIndex <= upToIndex) {
            long bytes = underWay.removeFirst().bytes;
            underWayBytes -= bytes;
            arrivedBytes = arrivedLately(nowMs) + bytes;
            arrivedAtMs = nowMs;
        }
    }

    /** What was on its way may have been lost. */
    void clear() {
        underWay.clear();
        underWayBytes = 0;
    }

    private long freeBytes(long nowMs) {
        return LEAST_BYTES + (long) arrivedLately(nowMs) - underWayBytes;
    }

    private double arrivedLately(long nowMs) {
        return arrivedBytes == 0 ? 0 : arrivedBytes * StrictMath.exp((arrivedAtMs - nowMs) / MEMORY_MS);
    }
}
