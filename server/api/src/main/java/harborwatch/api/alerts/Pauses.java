package harborwatch.api.alerts;

import java.util.function.LongSupplier;

/** Notices when this process has stood still, so that a request may have waited unread for any time. Thread-safe. */
public final class Pauses {
    public static final long TICK_MS = 200;

    private static final long SHORTEST_MS = 1_000;

    /** Such a request then also waits for its token's check. */
    private static final long BACKLOG_MS = 6_000;

    private final LongSupplier monotonicMs;
    private long tickedMs;
    private long caughtUpMs;
    private boolean hasTicked;

    public Pauses(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
        caughtUpMs = monotonicMs.getAsLong();
    }

    public synchronized void tick() {
        long nowMs = monotonicMs.getAsLong();
        if (hasTicked && nowMs - tickedMs > SHORTEST_MS) {
            caughtUpMs = nowMs + BACKLOG_MS;
        }
        hasTicked = true;
        tickedMs = nowMs;
    }

    public synchronized boolean mayHaveHeldARequest() {
        tick();
        return tickedMs < caughtUpMs;
    }
}
