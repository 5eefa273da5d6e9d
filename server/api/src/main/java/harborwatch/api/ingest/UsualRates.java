package harborwatch.api.ingest;

import harborwatch.model.Observations;
import java.util.HashMap;
import java.util.Map;

/**
 * What each of a sender's sensors brought this node before its flood. So much is still read out of the bodies that are shed, or the
 * ships on the screen would be heard as seldom as the flood is. Thread-safe.
 */
final class UsualRates {
    private static final double MEMORY_MS = 10_000;
    /** Nothing is learnt or forgotten until so long after a refusal. */
    private static final long CALM_AFTER_MS = 3_000;

    private static final double SLACK = 2;
    /** A radar's plots come in bursts, and its sender takes turns among the nodes. */
    private static final double SAVED_UP_MS = 2_000;

    private static final int MOST_SENSORS = 4_096;

    private static final class Sensor {
        double rowsPerMs;
        /** It has used its allowance up to this time. */
        double usedUntilMs;
    }

    private final Map<String, Sensor> sensors = new HashMap<>();
    private long calmAtMs = Long.MIN_VALUE;
    private long fadedAtMs;

    /** For a body that was read whole, once it has its verdicts. */
    synchronized void onAnswered(Observations rows, boolean isOverload, long nowMs) {
        if (isOverload) {
            onShed(nowMs);
        }
        boolean isCalm = nowMs >= calmAtMs;
        if (isCalm && nowMs - fadedAtMs >= 1_000) {
            double kept = Math.exp((double) (fadedAtMs - nowMs) / MEMORY_MS);
            sensors.values().forEach(sensor -> sensor.rowsPerMs *= kept);
            sensors.values().removeIf(sensor -> sensor.rowsPerMs * MEMORY_MS < 0.5);
            fadedAtMs = nowMs;
        }
        for (int from = 0, to = 0; from < rows.size(); from = to) {
            String name = rows.sensor[from];
            while (to < rows.size() && rows.sensor[to].equals(name)) {
                to++;
            }
            if (!isCalm) {
                var _ = take(name, to - from, nowMs);
            } else if (sensors.size() < MOST_SENSORS || sensors.containsKey(name)) {
                sensors.computeIfAbsent(name, _ -> new Sensor()).rowsPerMs += (to - from) / MEMORY_MS;
            }
        }
    }

    synchronized void onShed(long nowMs) {
        calmAtMs = nowMs + CALM_AFTER_MS;
        fadedAtMs = calmAtMs;
    }

    /** Counts these rows, and says whether the sensor still keeps to its usual rate. One that floods is heard often enough by chance. */
    synchronized boolean take(String name, int rows, long nowMs) {
        Sensor sensor = sensors.get(name);
        if (sensor == null) {
            return false;
        }
        double usedUntilMs =
                Math.max(sensor.usedUntilMs, (double) nowMs - SAVED_UP_MS) + rows / (SLACK * sensor.rowsPerMs);
        sensor.usedUntilMs = Math.min(usedUntilMs, (double) nowMs + SAVED_UP_MS);
        return usedUntilMs <= (double) nowMs;
    }
}
