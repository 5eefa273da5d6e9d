package harborwatch.stream.shard;

/**
 * When a worker that has work cuts its next record. All shards keep the same beat of the cluster's clock, so their
 * commits reach a node together, and its views can send a frame right behind them. See journal/whole-brief.md.
 */
final class Tick {
    /** Much of a record's cost is the same whatever it holds, so above this load every other beat is left out. */
    private static final double HEAVY_ROWS_PER_SECOND = 35_000;

    private Tick() {}

    /** From a record that was cut at this time to the next. One that was cut just before a beat counts for that beat. */
    static long msToNext(long clusterTimeMs, long tickMs, double rowsPerSecond) {
        long length = rowsPerSecond > HEAVY_ROWS_PER_SECOND && 2 * tickMs <= Worker.IDLE_TICK_MS ? 2 * tickMs : tickMs;
        long toBeat = length - Math.floorMod(clusterTimeMs, length);
        return toBeat <= length / 4 ? toBeat + length : toBeat;
    }
}
