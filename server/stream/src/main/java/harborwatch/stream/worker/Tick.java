package harborwatch.stream.worker;

/**
 * When a worker that has work cuts its next record. All shards keep the same beat of the cluster's clock, so their
 * commits reach a node together, and its views can send a frame right behind them. See
 * journal/when-to-cut-a-record.md.
 */
final class Tick {
    /** Much of a record's cost is the same whatever it holds, so a busier worker, or any on a busier node, leaves out every other beat. */
    private static final double SHORT_OF_TIME = 0.6;

    private Tick() {}

    /** From a record that was cut at this time to the next. One that was cut just before a beat counts for that beat. */
    static long msToNext(long clusterTimeMs, long tickMs, double busyFraction) {
        long length = busyFraction > SHORT_OF_TIME && 2 * tickMs <= Worker.IDLE_TICK_MS ? 2 * tickMs : tickMs;
        long toBeat = length - Math.floorMod(clusterTimeMs, length);
        return toBeat <= length / 4 ? toBeat + length : toBeat;
    }
}
