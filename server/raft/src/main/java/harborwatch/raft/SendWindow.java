package harborwatch.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How many bytes may be on their way over a path, so that they queue there for no more than a set time. As in FAST TCP, each
 * confirmation shows what the path carries in that time beyond its own best. A quick path's window grows fourfold with each
 * answer. A narrow one is kept full, but never holds a long queue, behind which the node's other logs would wait.
 */
final class SendWindow {
    /** Every log may have this much under way, which also evens out their shares of a link. */
    private static final int LEAST_BYTES = 16 << 10;

    private static final int FIRST_BYTES = 128 << 10;
    /** A shaper lets a first burst through at any speed. */
    private static final int MOST_GROWTH = 4;

    /** Any more is taken for a queue, whoever has made it. */
    private static final long LONGEST_BEST_MS = 400;

    private static final long UNKNOWN = Long.MAX_VALUE;
    private static final long GUESSED_BEST_MS = 50;
    private static final int LOOKS_REMEMBERED = 8;
    private static final long BUSY_FOR_MS = 1_000;
    private static final long FULL_FOR_MS = 5_000;

    private record Sent(long lastIndex, long bytes, long atMs, long confirmedBefore) {}

    private final long queueMs;
    private final Deque<Sent> underWay = new ArrayDeque<>();
    private long underWayBytes;
    private long confirmedBytes;
    private long carriedBytes = FIRST_BYTES;
    private long bestMs = UNKNOWN;
    private double busyShare;
    private long busyUntilMs = Long.MIN_VALUE;
    private long fullUntilMs = Long.MIN_VALUE;

    SendWindow(long queueMs) {
        this.queueMs = queueMs;
    }

    long bytes() {
        return LEAST_BYTES + carriedBytes;
    }

    /** Negative if more than the window is under way, since an entry goes whole. */
    long freeBytes() {
        return bytes() - underWayBytes;
    }

    boolean isEmpty() {
        return underWay.isEmpty();
    }

    /** Something has been under way for too long, so the path has narrowed since the last confirmation. */
    boolean isOverdue(long nowMs) {
        return !underWay.isEmpty() && nowMs - underWay.getFirst().atMs > 2 * budgetMs();
    }

    /** Whether the path has lately had more to carry than it could. */
    boolean wasFull(long nowMs) {
        return nowMs < fullUntilMs;
    }

    /** A path that is mostly found carrying bytes, whoever's they are, is slow by its queue and not by its length or its ends. */
    void onLookedAt(boolean isCarrying) {
        busyShare += ((isCarrying ? 1 : 0) - busyShare) / LOOKS_REMEMBERED;
    }

    /** A link whose leader waits for another is idle at times, though it could not carry much more. */
    boolean wasBusy(long nowMs) {
        return nowMs < busyUntilMs;
    }

    private boolean isBusy() {
        return busyShare >= 0.5;
    }

    void onSent(long lastIndex, long bytes, long nowMs) {
        underWay.add(new Sent(lastIndex, bytes, nowMs, confirmedBytes));
        underWayBytes += bytes;
    }

    void onConfirmed(long upToIndex, long nowMs) {
        Sent newest = null;
        while (!underWay.isEmpty() && underWay.getFirst().lastIndex <= upToIndex) {
            newest = underWay.removeFirst();
            underWayBytes -= newest.bytes;
            confirmedBytes += newest.bytes;
        }
        if (newest != null) {
            learn(confirmedBytes - newest.confirmedBefore, Math.max(1, nowMs - newest.atMs), nowMs);
        }
    }

    private void learn(long bytes, long tookMs, long nowMs) {
        boolean isBusy = isBusy();
        busyUntilMs = isBusy ? nowMs + BUSY_FOR_MS : busyUntilMs;
        if (tookMs < bestMs && !(isBusy && bestMs == UNKNOWN)) {
            bestMs = Math.min(tookMs, LONGEST_BEST_MS);
        } else if (!isBusy && tookMs > budgetMs() && carriedBytes <= 2 * LEAST_BYTES) {
            // So little cannot be the cause: the path has become longer.
            bestMs = Math.min(LONGEST_BEST_MS, bestMs + (tookMs - bestMs) / 8);
        }
        long inTime = Math.min(bytes * budgetMs() / tookMs, MOST_GROWTH * bytes);
        if (tookMs > budgetMs()) {
            carriedBytes = inTime;
            fullUntilMs = isBusy ? nowMs + FULL_FOR_MS : fullUntilMs;
        } else {
            carriedBytes = Math.max(carriedBytes, inTime);
        }
    }

    private long budgetMs() {
        return queueMs + (bestMs == UNKNOWN ? GUESSED_BEST_MS : bestMs);
    }

    /** What was on its way may have been lost, and the path may be another by now. */
    void clear() {
        underWay.clear();
        underWayBytes = 0;
        carriedBytes = Math.min(carriedBytes, FIRST_BYTES);
    }
}
