package harborwatch.tracking.association;

import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Remembers which track each recent plot went to, so that a copy of it is known. A sensor's plots can come by two paths,
 * under different numbers, and two plots in one scan would pass for two objects.
 */
final class Copies {
    static final long NO_COPY = -1;
    /** The first reception is of the scan in hand. */
    static final long UNDECIDED = 0;

    /** As late as a report can be. Under load the count ends a generation sooner. */
    private static final long GENERATION_MS = 30_000;

    private static final int GENERATION_PLOTS = 190_000;

    private final AwakeClock clock;
    private Long2LongOpenHashMap newer = empty();
    private Long2LongOpenHashMap older = empty();
    private long turnedAwakeMs;
    private long olderUntilMs = Long.MIN_VALUE;
    private long newerUntilMs = Long.MIN_VALUE;

    Copies(AwakeClock clock) {
        this.clock = clock;
    }

    /** Call it between scans. */
    void age() {
        if (newer.size() >= GENERATION_PLOTS || clock.awakeMs() - turnedAwakeMs > GENERATION_MS) {
            Long2LongOpenHashMap spare = older;
            older = newer;
            newer = spare;
            newer.clear();
            olderUntilMs = newerUntilMs;
            newerUntilMs = Long.MIN_VALUE;
            turnedAwakeMs = clock.awakeMs();
        }
    }

    /** Notes a plot. Returns the id of the track that took its first reception, if it is a copy. */
    long hear(Report plot) {
        long id = plot.sensorTimeMs <= olderUntilMs ? older.get(keyOf(plot)) : NO_COPY;
        newerUntilMs = Math.max(newerUntilMs, plot.sensorTimeMs);
        return id == NO_COPY ? newer.putIfAbsent(keyOf(plot), UNDECIDED) : id;
    }

    /** Call it once a first reception has gone to its track. */
    void settle(Report plot) {
        newer.put(keyOf(plot), plot.takerId);
    }

    private static long keyOf(Report plot) {
        return HashCommon.mix(plot.sensorTimeMs) ^ ((long) plot.sensor.key << Integer.SIZE) + plot.fingerprint;
    }

    private static Long2LongOpenHashMap empty() {
        var map = new Long2LongOpenHashMap();
        map.defaultReturnValue(NO_COPY);
        return map;
    }
}
