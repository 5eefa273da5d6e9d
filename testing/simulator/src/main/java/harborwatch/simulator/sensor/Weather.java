package harborwatch.simulator.sensor;

import harborwatch.simulator.scenario.Storms;
import harborwatch.simulator.scenario.Storms.FlushOrder;
import java.util.random.RandomGenerator;

/** What the storms do to one feed. */
final class Weather {
    private final Storms storms;
    private final RandomGenerator random;
    private final FlushOrder order;
    private long endMs;
    private long silenceMs;

    Weather(Storms storms, long startMs, RandomGenerator random) {
        this.storms = storms;
        this.random = random;
        order = storms.order() == FlushOrder.BY_FEED ? FlushOrder.values()[random.nextInt(3)] : storms.order();
        endMs = startMs + storms.firstEndMs();
        drawSilence();
    }

    /** When a packet that is ready at {@code readyMs} gets through. */
    long sendTime(long readyMs) {
        while (readyMs >= endMs + storms.everyMs() / 3) {
            endMs += storms.everyMs();
            drawSilence();
        }
        long waitMs = endMs - readyMs;
        if (waitMs <= 0 || waitMs > silenceMs) {
            return readyMs;
        }
        double placeInFlush = switch (order) {
            case OLDEST_FIRST -> 1 - (double) waitMs / silenceMs;
            case NEWEST_FIRST -> (double) waitMs / silenceMs;
            case MIXED, BY_FEED -> random.nextDouble();
        };
        return endMs + (long) (placeInFlush * storms.flushMs());
    }

    private void drawSilence() {
        boolean silenced = random.nextDouble() < storms.silencedShare();
        silenceMs = silenced ? random.nextLong(storms.shortestMs(), storms.longestMs() + 1) : 0;
    }
}
