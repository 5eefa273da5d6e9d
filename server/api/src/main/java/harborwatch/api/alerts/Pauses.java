package harborwatch.api.alerts;

import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Routes;
import java.util.function.LongSupplier;

/** Notices when this process has stood still, so that a request may have waited unread for any time. Thread-safe. */
public final class Pauses implements Endpoints {
    public static final long TICK_MS = 200;

    /** In less, nobody gives up on a change, makes it elsewhere and then makes another. What waited is read as soon after. */
    private static final long LONG_MS = 2_000;

    private final LongSupplier monotonicMs;
    private long tickedMs;
    private long allReadMs = Long.MIN_VALUE;
    private boolean hasTicked;

    public Pauses(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    @Override
    public void addTo(Routes routes) {
        routes.refuseHeldChanges(() -> {
            long readMs = monotonicMs.getAsLong();
            return () -> mayLongHaveHeld(readMs);
        });
    }

    public synchronized void tick() {
        long nowMs = monotonicMs.getAsLong();
        if (hasTicked && nowMs - tickedMs > LONG_MS) {
            allReadMs = nowMs + LONG_MS;
        }
        hasTicked = true;
        tickedMs = nowMs;
    }

    private synchronized boolean mayLongHaveHeld(long readMs) {
        tick();
        return readMs < allReadMs;
    }
}
