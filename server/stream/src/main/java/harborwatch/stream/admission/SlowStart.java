package harborwatch.stream.admission;

/**
 * Bounds the rows in one step that are likely to start tracks. A step's size is learnt from steady rows, and as many births can
 * take seconds, and ten times that afterwards. As in TCP, the bound starts low, and doubles while steps stay short.
 */
final class SlowStart {
    private static final int FIRST_ROWS = 8;
    /** Upkeep alone can make a step look too long. So the bound goes below this only for slow steps with births. */
    private static final int USEFUL_ROWS = 64;

    private static final double SLOW_STEP_MS = 150;
    /** As after a takeover, when all water seems new. */
    private static final double GROWTH_WITH_FEW_BIRTHS = 8;

    private static final int MOST_ROWS = 1 << 16;
    private static final double STEP_MS = 100;
    private static final long FORGET_AFTER_MS = 5_000;

    private int mostRows = FIRST_ROWS;
    private int rows;
    private long reachedAtMs;

    /** A cold worker's steps are slow whatever they hold. */
    void beginStep(boolean isCold, long nowMs) {
        rows = 0;
        mostRows = nowMs - reachedAtMs > FORGET_AFTER_MS ? FIRST_ROWS : mostRows;
        mostRows = isCold ? Math.max(mostRows, USEFUL_ROWS) : mostRows;
    }

    /** Counts a row. True if no more should follow it. */
    boolean takeLast() {
        return ++rows >= mostRows;
    }

    /** True if the step reached the bound, so that its time says nothing of steady rows. */
    boolean onStepDone(double tookMs, long births, long nowMs) {
        if (rows < mostRows) {
            return false;
        }
        reachedAtMs = nowMs;
        boolean hasFewBirths = 4 * births < rows;
        double scale = mostRows / Math.max(tookMs, 1);
        double useful = hasFewBirths ? USEFUL_ROWS : Math.min(scale * SLOW_STEP_MS, USEFUL_ROWS);
        double wanted =
                Math.min((hasFewBirths ? GROWTH_WITH_FEW_BIRTHS : 2) * mostRows, Math.max(scale * STEP_MS, useful));
        mostRows = Math.clamp(Math.round(wanted), 1, MOST_ROWS);
        return true;
    }
}
