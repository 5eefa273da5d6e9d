package harborwatch.tracking;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** What has been learnt about one sensor from its reports alone: its rhythm, its progress and its clock. */
final class Sensor {
    /** A look's pieces can overtake each other by this much. */
    private static final double REORDERING_MS = 900;
    /** Plots this close in time are of one look, even if nothing is known of the sensor. */
    private static final int INSTANT_MS = 20;

    private static final double SILENCE_MS = 2_500;
    private static final double SETTLING_MS = 1_500;
    private static final double PERIOD_TOLERANCE = 0.2;
    private static final double REGULAR = 0.55;
    private static final double HEAVIEST_MISS = 2.0;
    private static final double CLOCK_PRIOR_S2 = 0.25;
    private static final double CLOCK_FLOOR_S2 = 0.002;
    private static final double LARGEST_CLOCK_OFFSET_S = 2.5;
    private static final double CLOCK_SHRINKAGE = 0.01;

    final String name;
    /** The same at every tracker, and never zero. */
    final int key;

    final Long2ObjectOpenHashMap<Patch> patches = new Long2ObjectOpenHashMap<>(4);
    long heardAwakeMs;
    /** Its place among the sensors of the batch being sorted. */
    int rank = Track.NONE;

    private double periodMs;
    private double looksPerMs;
    /** The share of a track's plots that follow the one before by one period: about the chance of detection. */
    private double regularity;

    private int intervals;
    private long progressMs;
    private double usualDelayMs = Double.NaN;
    private long flowingSinceMs;
    private double clockOffsetS;
    private double clockVariance = CLOCK_PRIOR_S2;
    private long residuals;
    private double corroboration;

    Sensor(String name, int key) {
        this.name = name;
        this.key = key;
    }

    /** Zero while unknown. */
    double periodMs() {
        return periodMs;
    }

    boolean isRegular() {
        return regularity > REGULAR;
    }

    /** The nearest whole number of periods in a span of time. */
    int looksIn(int spanMs) {
        return (int) Math.rint(spanMs * looksPerMs);
    }

    /** For reports with no scan number: how close in time two must be to be of different objects. */
    int sameLookMs() {
        return isRegular() && intervals > 8 ? (int) (periodMs / 3) : INSTANT_MS;
    }

    void learnInterval(int elapsedMs) {
        if (elapsedMs <= INSTANT_MS) {
            return;
        }
        intervals = Math.min(intervals + 1, 300);
        boolean onTime = Math.abs(elapsedMs - periodMs) < PERIOD_TOLERANCE * periodMs;
        regularity += ((onTime ? 1 : 0) - regularity) / intervals;
        if (onTime) {
            periodMs += (elapsedMs - periodMs) / intervals;
        } else if (periodMs == 0) {
            periodMs = elapsedMs;
        } else if (regularity < 0.3) {
            periodMs *= Numbers.clamp(Math.sqrt(elapsedMs / periodMs), 0.7, 1.2);
        }
        looksPerMs = 1 / periodMs;
    }

    /** The evidence against a track of one look that did not see it. */
    double missWeight() {
        return Numbers.clamp(-Numbers.roughLog(1.001 - regularity), 0.3, HEAVIEST_MISS);
    }

    /** Follows the newest report of a look. After a silence, the backlog's gaps say nothing about tracks. */
    void advance(long timeMs, long nowMs) {
        if (Double.isNaN(usualDelayMs)) {
            usualDelayMs = (double) Math.min(nowMs - timeMs, 1_000);
            flowingSinceMs = timeMs;
        } else if (timeMs <= progressMs) {
            return;
        } else {
            if (nowMs - progressMs > usualDelayMs + periodMs + SILENCE_MS) {
                flowingSinceMs = (long) (nowMs - usualDelayMs + SETTLING_MS);
            }
            double weight = Numbers.clamp((timeMs - progressMs) / 60_000.0, 0, 0.05);
            usualDelayMs += weight * (nowMs - timeMs - usualDelayMs);
        }
        progressMs = timeMs;
    }

    long progressMs() {
        return progressMs;
    }

    /** How many later looks at a place should have arrived by now. */
    int looksArrivedSince(int timeMs) {
        double slack = REORDERING_MS + (isRegular() ? 0 : periodMs);
        return (int) (((int) progressMs - timeMs - slack) * looksPerMs);
    }

    boolean wasFlowingAt(int timeMs) {
        return progressMs - flowingSinceMs > 3_600_000 || timeMs - (int) flowingSinceMs >= 0;
    }

    /** How far the sensor's clock is ahead of the others'. */
    long clockOffsetMs() {
        return (long) (clockOffsetS * 1000);
    }

    double clockVariance() {
        return clockVariance + CLOCK_FLOOR_S2;
    }

    long residuals() {
        return residuals;
    }

    /** A clock that is ahead puts every plot behind its track, by the offset times the velocity. */
    void learnClock(Measurement residual, Track track) {
        residuals++;
        double information = residual.weigh(track.eastMps, track.northMps, track.eastMps, track.northMps);
        double pull = -residual.weigh(track.eastMps, track.northMps, residual.east, residual.north);
        // The residual's covariance holds the clock's own, and neighbouring residuals are not independent.
        double gain = clockVariance / 2;
        clockOffsetS += gain * (pull - CLOCK_SHRINKAGE * information * clockOffsetS);
        clockOffsetS = Numbers.clamp(clockOffsetS, -LARGEST_CLOCK_OFFSET_S, LARGEST_CLOCK_OFFSET_S);
        clockVariance = Math.max(clockVariance * (1 - gain * information / 2), CLOCK_FLOOR_S2 / 4);
    }

    /** Notes whether a transponder report from this receiver fell on a track that other sensors see too. */
    void learnCorroboration(boolean corroborated) {
        corroboration += ((corroborated ? 1 : 0) - corroboration) / 40;
    }

    /** True if what this receiver hears is nearly always seen as well, so that an unseen fix is probably wild. */
    boolean isUsuallyCorroborated() {
        return corroboration > 0.6;
    }
}
