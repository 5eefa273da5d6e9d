package harborwatch.feeds.ais;

/**
 * The least by which a device's times have trailed their arrival, once that has held steady. It rises only as fast as
 * a clock drifts, so a link that falls behind later does not add to it.
 */
final class SteadyLag {
    private static final long WINDOW_MS = 5_000;
    private static final long STEADY_WITHIN_MS = 1_500;
    private static final double DRIFT = 0.001;

    private double lagMs = Double.NaN;
    private double leastMs = Double.NaN;
    private double leastBeforeMs = Double.NaN;
    private long windowFromMs;

    void add(long sampleMs, long nowMs) {
        if (Math.abs(nowMs - windowFromMs) >= WINDOW_MS) {
            boolean settles = Double.isNaN(lagMs) && Math.abs(leastMs - leastBeforeMs) <= STEADY_WITHIN_MS;
            lagMs = Math.min(leastMs, settles ? leastBeforeMs : lagMs + DRIFT * WINDOW_MS);
            leastBeforeMs = leastMs;
            leastMs = (double) sampleMs;
            windowFromMs = nowMs;
        }
        leastMs = Math.min(leastMs, (double) sampleMs);
        lagMs = Math.min(lagMs, leastMs);
    }

    /** Zero while it is unknown. */
    long ms() {
        return Math.round(lagMs);
    }
}
