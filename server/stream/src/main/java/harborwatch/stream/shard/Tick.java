package harborwatch.stream.shard;

/**
 * How long a busy worker gathers work for one record. Much of a record's cost, on every replica, is the same whatever it
 * holds, so a longer tick saves CPU at the price of latency.
 */
final class Tick {
    static final long IDLE_MS = 250;

    private static final double COMMIT_TIME_WEIGHT = 0.1;
    private static final double COMMITS_PER_TICK = 1.5;
    // Above this load the tick grows in proportion, up to the longest that leaves room for a forwarded report's two.
    private static final double HEAVY_ROWS_PER_MS = 25;
    static final int LONGEST_STRETCH = 2;
    // A short surge costs little CPU in all, so only a lasting load is worth the latency.
    private static final double LOAD_MEMORY_MS = 10_000;

    private final long shortestMs;
    private double commitMs;
    private double rowsPerMs;

    Tick(long shortestMs) {
        this.shortestMs = shortestMs;
    }

    void noteCommit(long tookMs) {
        commitMs += COMMIT_TIME_WEIGHT * (Math.min(tookMs, IDLE_MS) - commitMs);
    }

    void noteRecord(int rows, long sinceLastMs) {
        rowsPerMs = rowsPerMs * StrictMath.exp(-sinceLastMs / LOAD_MEMORY_MS) + rows / LOAD_MEMORY_MS;
    }

    double usualCommitMs() {
        return commitMs;
    }

    /** On nodes that are short of CPU, fewer records are also what makes slow commits quick again. */
    long lengthMs() {
        double forLoad = shortestMs * Math.min(rowsPerMs / HEAVY_ROWS_PER_MS, LONGEST_STRETCH);
        double wanted = Math.max(forLoad, COMMITS_PER_TICK * commitMs);
        return Math.max(shortestMs, Math.min(IDLE_MS, Math.round(wanted)));
    }
}
