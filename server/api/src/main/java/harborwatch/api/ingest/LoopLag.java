package harborwatch.api.ingest;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** How long one event loop's turns take, which is how long a request lies in its socket. For that loop's thread. */
final class LoopLag {
    /** A loop that is this far behind takes little but distress, which leaves it the time to catch up. */
    private static final long LONGEST_MS = 250;

    private static final long MEMORY_MS = 1_000;

    private final LongSupplier monotonicMs;
    /** For the last few seconds that the loop was behind. */
    private final Int2LongOpenHashMap bytesBySender = new Int2LongOpenHashMap();

    private long bytes;
    private long countedSinceMs;
    private boolean isTiming;
    private long lastTurnMs;
    private long turnBeforeMs;
    private long turnEndedAtMs;
    private long timingSinceMs;

    LoopLag(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** Times the rest of this turn. */
    void onRequest(Executor eventLoop) {
        if (!isTiming) {
            isTiming = true;
            timingSinceMs = monotonicMs.getAsLong();
            if (timingSinceMs - turnEndedAtMs > MEMORY_MS) {
                lastTurnMs = 0;
            }
            eventLoop.execute(() -> {
                isTiming = false;
                turnEndedAtMs = monotonicMs.getAsLong();
                turnBeforeMs = lastTurnMs;
                lastTurnMs = turnEndedAtMs - timingSinceMs;
            });
        }
    }

    /** While the loop is behind, it refuses the senders that bring it an equal share or more. */
    boolean refuses(int sender, long bodyBytes, long waitedMs) {
        if (ms() + waitedMs <= LONGEST_MS) {
            return false;
        }
        if (monotonicMs.getAsLong() - countedSinceMs > 5 * MEMORY_MS) {
            countedSinceMs = monotonicMs.getAsLong();
            bytesBySender.clear();
            bytes = 0;
        }
        bytes += bodyBytes;
        return (bytesBySender.addTo(sender, bodyBytes) + bodyBytes) * bytesBySender.size() >= bytes;
    }

    /** One long turn is a pause of the process, so the shorter of two counts. */
    long ms() {
        return Math.min(lastTurnMs, turnBeforeMs);
    }
}
