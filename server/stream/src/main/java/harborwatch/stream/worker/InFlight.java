package harborwatch.stream.worker;

import harborwatch.stream.commit.Commit;

/**
 * How many records a worker may append before the first of them is committed. A far log gets one on every beat. It goes by
 * the quickest commit of late, so a log that is slow for want of CPU or bandwidth gets fewer and larger records.
 */
final class InFlight {
    /** Records that are full would gain nothing by waiting, so any log takes this many. */
    static final int MOST_IF_FULL = 3;

    private static final long WINDOW_MS = 2_000;

    private final long tickMs;
    private long windowEndMs = Long.MIN_VALUE;
    private long lastMs;
    private long sampleMs;
    private long sampledAtMs = Long.MIN_VALUE;
    private long usualMs;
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
        if (nowMs - tookMs >= sampledAtMs) {
            usualMs = Math.min(sampleMs, tookMs);
            sampleMs = tookMs;
            sampledAtMs = nowMs;
        }
    }

    /** From an append to its commit. It is the shorter of the last two that did not overlap, since one slow commit was a stall. */
    long usualMs() {
        return usualMs;
    }

    /** A commit may take half as long again as the quickest, and still hold up no beat. One that takes twice as long has met a queue. */
    int most() {
        long distanceMs = Math.min(quickestMs, quickestBeforeMs);
        long beats = lastMs > 2 * distanceMs ? 0 : 3 * distanceMs / (2 * tickMs);
        return (int) Math.min(1 + beats, Commit.MOST_IN_FLIGHT);
    }
}
