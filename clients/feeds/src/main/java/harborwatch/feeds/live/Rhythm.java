package harborwatch.feeds.live;

/** How long something that keeps coming may stay away. */
final class Rhythm {
    private static final int USUAL_GAPS = 3;
    /** A long gap counts for half as much after this much more time. */
    private static final double HALF_LIFE_MS = 6 * 3_600_000;

    private final long leastSilenceMs;
    private long heardMs;
    private long steadySinceMs;
    private double usualGapMs;

    Rhythm(long leastSilenceMs, long nowMs) {
        this.leastSilenceMs = leastSilenceMs;
        heardMs = steadySinceMs = nowMs;
    }

    long heardMs() {
        return heardMs;
    }

    /** A break in a steady run is an outage, however often it comes. No other gap teaches more than was already allowed. */
    void hear(long nowMs) {
        long gapMs = nowMs - heardMs;
        boolean isOutage = isSilent(nowMs) && heardMs - steadySinceMs >= 2 * allowedMs();
        steadySinceMs = isSilent(nowMs) ? nowMs : steadySinceMs;
        heardMs = nowMs;
        if (gapMs > 0 && !isOutage) {
            usualGapMs =
                    Math.max(usualGapMs * Math.pow(0.5, gapMs / HALF_LIFE_MS), Math.min((double) gapMs, allowedMs()));
        }
    }

    boolean isSilent(long nowMs) {
        return nowMs - heardMs > allowedMs();
    }

    private double allowedMs() {
        return Math.max((double) leastSilenceMs, USUAL_GAPS * usualGapMs);
    }
}
