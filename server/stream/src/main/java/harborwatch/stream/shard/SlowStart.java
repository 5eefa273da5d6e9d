package harborwatch.stream.shard;

/**
 * Bounds the rows in one step that are likely to start tracks. A step's size is learnt from steady rows, and as many births can
 * take seconds, and ten times that afterwards. As in TCP, the bound starts low, and doubles while steps stay short.
 */
final class SlowStart {
    private static final int FEWEST_ROWS = 64;
    private static final int MOST_ROWS = 1 << 16;
    private static final double STEP_MS = 100;
    private static final long FORGET_AFTER_MS = 5_000;

    private int mostRows = FEWEST_ROWS;
    private int rows;
    private long reachedAtMs;

    void beginStep(long nowMs) {
        rows = 0;
        mostRows = nowMs - reachedAtMs > FORGET_AFTER_MS ? FEWEST_ROWS : mostRows;
    }

    /** Counts a row. True if no more should follow it. */
    boolean takeLast() {
        return ++rows >= mostRows;
    }

    /** True if the step reached the bound, so that its time says nothing of steady rows. */
    boolean onStepDone(double tookMs, long nowMs) {
        if (rows < mostRows) {
            return false;
        }
        reachedAtMs = nowMs;
        mostRows =
                Math.clamp(Math.round(mostRows * Math.min(2, STEP_MS / Math.max(tookMs, 1))), FEWEST_ROWS, MOST_ROWS);
        return true;
    }
}
