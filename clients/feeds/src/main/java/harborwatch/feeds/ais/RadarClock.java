package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Units;

/**
 * Dates one radar's targets. Its clock is often set by hand. A steady offset from the true time is that clock's error, and a
 * sudden one after a silence is a backlog.
 */
final class RadarClock {
    private static final long JITTER_MS = 3_000;

    /** A link that gains nothing in this time is not catching up. */
    private static final long PROGRESS_EVERY_MS = 10_000;

    private static final long LEAST_GAIN_MS = 1_000;

    /** Less may be the age of the antenna's last look. */
    private static final long LEAST_ERROR_MS = 5_000;

    /** How late a satellite receiver's times come by the radar's link, if it has one. */
    long linkDelayMs;

    private SteadyLag smallLag = new SteadyLag();
    private long slowMs;
    private long lastMs = NO_TIME;
    private long lastTrueMs = NO_TIME;

    /** Above zero only while a backlog comes in. */
    private long delayMs;

    private long gainedAtMs;

    void continueFrom(RadarClock before) {
        smallLag = before.smallLag;
        slowMs = before.slowMs;
        lastMs = before.lastMs;
        lastTrueMs = before.lastTrueMs;
        delayMs = before.delayMs;
        gainedAtMs = before.gainedAtMs;
    }

    boolean disagreesWith(RadarClock other) {
        return isKnown() && other.isKnown() && Math.abs(slowMs - other.slowMs) > JITTER_MS;
    }

    boolean isKnown() {
        return lastMs != NO_TIME;
    }

    /** The last target of a first burst is the least delayed, and so shows the clock's error best. */
    void expect(long ofDayMs, long receivedMs) {
        if (!isKnown()) {
            slowMs = errorAt(ofDayMs, receivedMs);
            lastMs = receivedMs - Units.DAY;
            lastTrueMs = lastMs;
        }
    }

    long date(long ofDayMs, long receivedMs) {
        long timeMs = Units.nearest(receivedMs, ofDayMs + slowMs, Units.DAY);
        if (!isHeldUp(timeMs, receivedMs)) {
            delayMs = 0;
            slowMs = errorAt(ofDayMs, receivedMs);
            timeMs = Units.nearest(receivedMs, ofDayMs + slowMs, Units.DAY);
        }
        lastMs = timeMs;
        lastTrueMs = receivedMs;
        return timeMs;
    }

    boolean isRight() {
        return slowMs == 0;
    }

    /**
     * For a log without times of reception.
     *
     * @param trueMs the last time that a satellite receiver stated there
     * @param dueInMs when the next is due, so that a target cannot be much later
     */
    long dateInLog(long ofDayMs, long trueMs, long dueInMs) {
        if (trueMs != lastTrueMs) {
            long lagMs = trueMs - Units.nearest(trueMs, ofDayMs, Units.DAY);
            if (isPlausible(lagMs, dueInMs)) {
                slowMs = 0;
            } else if (!isPlausible(lagMs - slowMs, dueInMs)) {
                slowMs = lagMs;
            }
            lastTrueMs = trueMs;
            lastMs = trueMs;
        }
        lastMs = Units.nearest(lastMs, ofDayMs + slowMs, Units.DAY);
        return lastMs;
    }

    private static boolean isPlausible(long lagMs, long dueInMs) {
        return lagMs <= OwnData.LASTS_MS && lagMs >= -dueInMs - OwnData.LASTS_MS;
    }

    private boolean isHeldUp(long timeMs, long receivedMs) {
        long lateMs = receivedMs - timeMs;
        if (lastMs == NO_TIME || lateMs <= JITTER_MS || timeMs < lastMs - JITTER_MS) {
            return false;
        }
        boolean followsStall = receivedMs - lastTrueMs > Math.max(0, timeMs - lastMs) + JITTER_MS;
        if (followsStall || lateMs < delayMs - LEAST_GAIN_MS) {
            delayMs = lateMs;
            gainedAtMs = receivedMs;
        }
        return delayMs > 0 && receivedMs - gainedAtMs < PROGRESS_EVERY_MS;
    }

    private long errorAt(long ofDayMs, long receivedMs) {
        long lagMs = receivedMs - Units.nearest(receivedMs, ofDayMs, Units.DAY);
        if (lagMs < -Units.MAX_LEAD_MS || lagMs > Units.MAX_DELAY_MS) {
            return lagMs;
        }
        smallLag.add(lagMs, receivedMs);
        long errorMs = smallLag.ms() - linkDelayMs;
        return errorMs > LEAST_ERROR_MS ? errorMs : 0;
    }
}
