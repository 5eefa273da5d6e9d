package harborwatch.alerts.rules;

import harborwatch.model.SensorPattern;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says whose plots bring no new track to the screen within a zone, and when.
 *
 * @param sensors one that ends in {@code *} is a prefix
 */
public record Mask(List<String> sensors, Schedule schedule) {
    public static final List<String> ALL_SENSORS = List.of("*");

    /** A sensor that is not known may be any of its own. */
    boolean holdsFor(@Nullable String sensor, long timeMs) {
        return schedule.holdsAt(timeMs)
                && (sensor == null || sensors.stream().anyMatch(pattern -> SensorPattern.matches(pattern, sensor)));
    }
}
