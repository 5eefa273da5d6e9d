package harborwatch.stream.admission;

/**
 * Tells whether a worker admits more than it did while every node's readers kept up. Only then is their lag laid to it, so a slow
 * node or a costly reader can hold back a flood, but not the usual load.
 *
 * <p>A new cluster has no usual load yet, and the cold code of its readers' nodes may not keep up with its first. So a worker that began
 * with no tracks heeds all lag that it did not find there, until readers have kept up for a while.
 */
public final class Excess {
    static final long HARMLESS_LAG_MS = 1_000;

    private static final double USUAL_MEMORY_MS = 60_000;
    private static final double RECENT_MEMORY_MS = 2_000;
    private static final double SLACK = 1.25;
    /** A new worker knows nothing of before, so its first seconds count as usual. */
    private static final long FIRST_MS = 5_000;
    /** A flood that is held back leaves readers in time for a moment now and then. */
    private static final long CALM_AFTER_MS = 30_000;

    private static final long PROVEN_AFTER_MS = 15_000;
    /** By then the code is compiled, and a node that still lags is slow for another reason. */
    private static final long LONGEST_COLD_MS = 60_000;

    private static final long NOT_YET = Long.MIN_VALUE;

    private final boolean beganEmpty;
    private long loadedAtMs = NOT_YET;
    private long coldUntilMs = NOT_YET;
    private long steppedAtMs;
    private long calmAtMs = Long.MIN_VALUE;
    // These fade.
    private double usualRows;
    private double usualMs;
    private double recentRows;

    public Excess(long nowMs, boolean beganEmpty) {
        this.beganEmpty = beganEmpty;
        steppedAtMs = nowMs;
    }

    public void onStep(int rows, long readersLagMs, long nowMs) {
        if (loadedAtMs == NOT_YET && rows > 0) {
            loadedAtMs = nowMs;
            coldUntilMs = beganEmpty && readersLagMs <= HARMLESS_LAG_MS ? nowMs + PROVEN_AFTER_MS : NOT_YET;
        } else if (nowMs < coldUntilMs && readersLagMs > HARMLESS_LAG_MS) {
            coldUntilMs = Math.min(nowMs + PROVEN_AFTER_MS, loadedAtMs + LONGEST_COLD_MS);
            // What is admitted while it holds back is not the usual load.
            usualRows = 0;
            usualMs = 0;
        }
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
    public long lagMs(long readersLagMs, long nowMs) {
        boolean isItsDoing =
                nowMs < coldUntilMs || recentRowsAt(nowMs) * usualMs > SLACK * usualRows * RECENT_MEMORY_MS;
        return isItsDoing ? Math.max(0, readersLagMs - HARMLESS_LAG_MS) : 0;
    }

    private double recentRowsAt(long nowMs) {
        return recentRows * StrictMath.exp((double) (steppedAtMs - nowMs) / RECENT_MEMORY_MS);
    }
}
