package harborwatch.feeds.asterix;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Units;

/** Gives a day to ASTERIX times, which count 1/128 s from midnight UTC. */
final class DayClock {
    private final Decoding context;
    private long referenceMs = NO_TIME;
    private long previousMs;

    DayClock(Decoding context) {
        this.context = context;
    }

    /** {@link Decoding#NO_TIME} if the count is beyond a day and a leap second. */
    long timeOf(int ticks) {
        long timeOfDay = Math.round(ticks * 1000.0 / 128);
        if (timeOfDay > Units.DAY + 1000) {
            return NO_TIME;
        }
        if (context.arrivalMs() != NO_TIME) {
            return Units.nearest(context.arrivalMs(), timeOfDay, Units.DAY);
        }
        if (referenceMs == NO_TIME) {
            referenceMs = context.firstMidnightMs("ASTERIX has times of day but no dates") + timeOfDay;
        }
        long timeMs = Units.nearest(referenceMs, timeOfDay, Units.DAY);
        // Two times in a row must agree, so that a damaged one cannot move the recording to another day.
        referenceMs = Math.abs(timeMs - previousMs) < Units.HOUR ? timeMs : referenceMs;
        previousMs = timeMs;
        return timeMs;
    }
}
