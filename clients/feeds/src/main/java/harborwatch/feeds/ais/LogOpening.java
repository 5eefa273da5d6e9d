package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Holds back a log's first sentences until it has stated two times. Only their distance tells whether a radar's clock is fast, or
 * its target truly later, as in a log that states its time once.
 */
final class LogOpening {
    private static final int MOST_HELD = 50_000;

    private final List<Runnable> held = new ArrayList<>();
    private final LongConsumer onTimeBefore;
    private boolean isOver;
    private long firstMs = NO_TIME;
    private long datedMs = NO_TIME;
    private long periodMs = Units.DAY;

    // Of the targets before the first time.
    private long firstTargetMs = NO_TIME;
    private long targetsLastMs;

    /** {@code onTimeBefore} is told the time that a log which begins between two would have stated last. */
    LogOpening(LongConsumer onTimeBefore) {
        this.onTimeBefore = onTimeBefore;
    }

    boolean isOver() {
        return isOver;
    }

    /** A day if it is unknown. */
    long periodMs() {
        return periodMs;
    }

    void hold(Runnable reading) {
        held.add(reading);
        if (isOver || held.size() >= MOST_HELD) {
            end();
        }
    }

    void noteTarget(long ofDayMs) {
        if (firstMs == NO_TIME && ofDayMs != NO_TIME) {
            firstTargetMs = firstTargetMs == NO_TIME ? ofDayMs : firstTargetMs;
            targetsLastMs = apartMs(firstTargetMs, ofDayMs);
        }
    }

    void noteDate(long timeMs) {
        datedMs = timeMs;
        noteTime(Math.floorMod(timeMs, Units.DAY));
    }

    void noteTime(long ofDayMs) {
        if (firstMs == NO_TIME) {
            firstMs = ofDayMs;
        } else if (!isOver && ofDayMs != NO_TIME && ofDayMs != firstMs) {
            periodMs = apartMs(firstMs, ofDayMs);
            if (datedMs != NO_TIME && firstTargetMs != NO_TIME && targetsLastMs <= periodMs + OwnData.LASTS_MS) {
                onTimeBefore.accept(Units.nearest(datedMs, firstMs, Units.DAY) - periodMs);
            }
            end();
        }
    }

    void end() {
        isOver = true;
        held.forEach(Runnable::run);
        held.clear();
    }

    private static long apartMs(long oneMs, long otherMs) {
        return Math.abs(Units.nearest(oneMs, otherMs, Units.DAY) - oneMs);
    }
}
