package harborwatch.feeds.drone;

import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Units;
import java.util.Map;

/** Tells a drone whose reports are old from one whose clock is wrong: a link that drains its backlog gains on it. */
final class DroneClocks {
    private static final long GAIN_MS = 300;
    private static final long GAINS_WITHIN_MS = 3_000;

    /** The least delay so far, and when it last fell. */
    private record Delay(long ms, long sinceMs) {}

    /** Of the drones whose own times are believed. */
    private final Map<String, Delay> delays = new Recent<>(20_000);

    /** {@code earliestMs} is as for {@link Units#timeOfFix}. */
    long timeOf(String drone, long ofHourMs, long earliestMs, long receivedMs) {
        long statedMs = Units.nearest(receivedMs, ofHourMs, Units.HOUR);
        long delayMs = receivedMs - statedMs;
        Delay last = delays.get(drone);
        boolean isPlausible = Units.timeOfFix(earliestMs, receivedMs, ofHourMs, Units.HOUR) == statedMs;
        boolean isDraining = last != null
                && delayMs > 0
                && delayMs < last.ms + GAINS_WITHIN_MS
                && receivedMs - last.sinceMs < GAINS_WITHIN_MS;
        if (!isPlausible && !isDraining) {
            delays.remove(drone);
            return receivedMs;
        }
        if (isPlausible || (last != null && delayMs < last.ms - GAIN_MS)) {
            delays.put(drone, new Delay(delayMs, receivedMs));
        }
        return statedMs;
    }
}
