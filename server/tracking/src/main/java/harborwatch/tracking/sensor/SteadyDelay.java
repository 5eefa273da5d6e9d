package harborwatch.tracking.sensor;

/** A delay that holds is a link's own, such as a relay's. That of a backlog falls as the backlog is sent. */
public final class SteadyDelay {
    static final long WITHIN_MS = 2_000;
    private static final long FOR_MS = 5_000;

    private long steadyMs = Integer.MIN_VALUE;
    private long sinceMs;

    /** Takes that of the newest report, and says whether it has held. */
    public boolean holds(long delayMs, long nowMs) {
        if (Math.abs(delayMs - steadyMs) > Math.max(WITHIN_MS, delayMs / 4)) {
            steadyMs = delayMs;
            sinceMs = nowMs;
        }
        return nowMs - sinceMs > FOR_MS;
    }
}
