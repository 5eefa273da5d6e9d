package harborwatch.stream.shard;

/**
 * When a worker that has work cuts its next record. All shards keep the same beat of the cluster's clock, so their
 * commits reach a node together, and its views can send a frame right behind them. A burst does not wait for the beat,
 * where it would make one long step. See journal/when-to-cut-a-record.md.
 */
final class Tick {
    static final int BURST_ROWS = 1_000;

    /** Much of a record's cost is the same whatever it holds, and a busier worker needs its time for rows. */
    private static final double MOST_BUSY_FOR_EARLY_CUTS = 0.5;

    private Tick() {}

    /** From a record that was cut at this time to the next. One that was cut just before a beat counts for that beat. */
    static long msToNext(long clusterTimeMs, long tickMs) {
        long toBeat = tickMs - Math.floorMod(clusterTimeMs, tickMs);
        return toBeat <= tickMs / 4 ? toBeat + tickMs : toBeat;
    }

    /** An operator who has lengthened the tick wants fewer records, and gets none in between. */
    static boolean mayCutEarly(long tickMs, long msToBeat, double busyFraction) {
        return tickMs <= ShardConfig.DEFAULT_TICK_MS
                && msToBeat > tickMs / 3
                && busyFraction < MOST_BUSY_FOR_EARLY_CUTS;
    }
}
