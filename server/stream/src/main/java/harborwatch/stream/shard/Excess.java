package harborwatch.stream.shard;

/**
 * Tells whether a worker admits more than it did while every node's readers kept up. Only then is their lag laid to it, so a slow
 * node or a costly reader can hold back a flood, but not the usual load.
 */
final class Excess {
    static final long HARMLESS_LAG_MS = 1_000;

    private static final double USUAL_MEMORY_MS = 60_000;
    private static final double RECENT_MEMORY_MS = 2_000;
    private static final double SLACK = 1.25;
    /** A new worker knows nothing of before, so its first seconds count as usual. */
    private static final long FIRST_MS = 5_000;
    /** A flood that is held back leaves readers in time for a moment now and then. */
    private static final long CALM_AFTER_MS = 30_000;

    private long steppedAtMs;
    private long calmAtMs = Long.MIN_VALUE;
    // These fade.
    private double usualRows;
    private double usualMs;
    private double recentRows;

    Excess(long nowMs) {
        steppedAtMs = nowMs;
    }

    void onStep(int rows, long readersLagMs, long nowMs) {
        double gapMs = (double) (nowMs - steppedAtMs);
        recentRows = recentRowsAt(nowMs) + rows;
        steppedAtMs = nowMs;
        calmAtMs = readersLagMs > HARMLESS_LAG_MS ? nowMs + CALM_AFTER_MS : calmAtMs;
        if (usualRows + rows > 0 && (usualMs < FIRST_MS || nowMs >= calmAtMs)) {
            double kept = StrictMath.exp(-gapMs / USUAL_MEMORY_MS);
            usualRows = usualRows * kept + rows;
            usualMs = usualMs * kept + gapMs;
        }
    }

    /** The part of the readers' lag that the worker must heed. */
    long lagMs(long readersLagMs, long nowMs) {
        return readersLagMs > HARMLESS_LAG_MS && recentRowsAt(nowMs) * usualMs > SLACK * usualRows * RECENT_MEMORY_MS
                ? readersLagMs - HARMLESS_LAG_MS
                : 0;
    }

    private double recentRowsAt(long nowMs) {
        return recentRows * StrictMath.exp((double) (steppedAtMs - nowMs) / RECENT_MEMORY_MS);
    }
}
