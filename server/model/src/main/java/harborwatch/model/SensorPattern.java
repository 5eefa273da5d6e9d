package harborwatch.model;

/** A sensor's name, or the beginning of many with {@code *} after it. */
public final class SensorPattern {
    private SensorPattern() {}

    public static boolean matches(String pattern, String sensor) {
        return pattern.endsWith("*")
                ? sensor.regionMatches(0, pattern, 0, pattern.length() - 1)
                : sensor.equals(pattern);
    }
}
