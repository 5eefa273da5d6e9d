package harborwatch.stream.worker;

import harborwatch.model.Levels;
import harborwatch.stream.commit.Commit;

/**
 * How many records a worker may append before the first of them is committed. A far log gets one on every beat. It goes by
 * the quickest commit of late, so a log that is slow for want of CPU or bandwidth gets fewer and larger records.
 */
final class InFlight {
    /** The readers of 0.10.0 rely on this. */
    private static final int MOST_AT_FIRST_LEVEL = 3;

    /** Records that are full would gain nothing by waiting, so any log takes this many. */
    static final int MOST_IF_FULL = MOST_AT_FIRST_LEVEL;

    private static final long WINDOW_MS = 2_000;

    private final long tickMs;
    private long windowEndMs = Long.MIN_VALUE;
    private long lastMs;
    private long quickestMs;
    private long quickestBeforeMs;

    InFlight(long tickMs) {
        this.tickMs = tickMs;
    }

    void onCommit(long tookMs, long nowMs) {
        if (nowMs >= windowEndMs) {
            windowEndMs = nowMs + WINDOW_MS;
            quickestBeforeMs = quickestMs;
            quickestMs = tookMs;
        }
        quickestMs = Math.min(quickestMs, tookMs);
        lastMs = tookMs;
    }

    /** A commit may take half as long again as the quickest, and still hold up no beat. One that takes twice as long has met a queue. */
    int most(int level) {
        long distanceMs = Math.min(quickestMs, quickestBeforeMs);
        long beats = lastMs > 2 * distanceMs ? 0 : 3 * distanceMs / (2 * tickMs);
        return (int) Math.min(1 + beats, level < Levels.SECOND ? MOST_AT_FIRST_LEVEL : Commit.MOST_IN_FLIGHT);
    }
}
