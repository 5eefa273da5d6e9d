package harborwatch.api.ingest;

import io.vertx.core.Context;
import java.util.function.LongSupplier;

/** How long one event loop's turns take, which is how long a request lies in its socket. For that loop's thread. */
final class LoopLag {
    private static final long MEMORY_MS = 1_000;

    private final LongSupplier monotonicMs;
    private boolean isTiming;
    private long lastTurnMs;
    private long turnBeforeMs;
    private long turnEndedAtMs;
    private long timingSinceMs;

    LoopLag(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** Times the rest of this turn. */
    void onRequest(Context eventLoop) {
        if (!isTiming) {
            isTiming = true;
            timingSinceMs = monotonicMs.getAsLong();
            if (timingSinceMs - turnEndedAtMs > MEMORY_MS) {
                lastTurnMs = 0;
            }
            eventLoop.runOnContext(_ -> {
                isTiming = false;
                turnEndedAtMs = monotonicMs.getAsLong();
                turnBeforeMs = lastTurnMs;
                lastTurnMs = turnEndedAtMs - timingSinceMs;
            });
        }
    }

    /** One long turn is a pause of the process, so the shorter of two counts. */
    long ms() {
        return Math.min(lastTurnMs, turnBeforeMs);
    }
}
