package harborwatch.services.sensors;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is usual for one sensor, by which its faults are judged.
 *
 * @param gaps how many times it has been heard anew, up to {@link #SETTLED_GAPS}
 * @param usualGapMs the longest recent time between two of its reports, outages aside
 * @param steadiness for how long no gap has been much longer than the one before, up to {@link #STEADY}
 * @param biasAgeMs for how long the usual biases have been learnt; they are NaN until there is an estimate
 */
public record SensorHabits(
        long lastHeard,
        int gaps,
        long usualGapMs,
        long lastGapMs,
        int steadiness,
        long biasAgeMs,
        double rangeBiasM,
        double bearingBiasDeg) {
    private static final int SETTLED_GAPS = 3;
    private static final int STEADY = 4;
    /** A sensor with no longer gaps was heard at every look. */
    private static final long PROMPT_MS = 7_500;

    private static final int GAPS_IN_A_SILENCE = 3;
    private static final long SHORTEST_SILENCE_MS = 15_000;
    /** Before its rhythm is known, a sensor may be one that hears a single ship at anchor. */
    private static final long FIRST_SILENCE_MS = Duration.ofMinutes(10).toMillis();

    private static final long MEMORY_MS = Duration.ofHours(1).toMillis();
    private static final long SETTLED_BIAS_MS = Duration.ofMinutes(5).toMillis();
    private static final long DELAYED_MS = 10_000;
    // Beyond these, neighbouring radars' plots of one ship begin to fall outside each other's gates.
    private static final double RANGE_CHANGE_M = 25;
    private static final double BEARING_CHANGE_DEG = 0.25;

    static SensorHabits first(long heard) {
        return new SensorHabits(heard, 0, 0, 0, 0, 0, Double.NaN, Double.NaN);
    }

    static SensorHabits decode(String text) {
        String[] parts = text.split(" ", -1);
        return new SensorHabits(
                Long.parseLong(parts[0]),
                Integer.parseInt(parts[1]),
                Long.parseLong(parts[2]),
                Long.parseLong(parts[2]),
                STEADY,
                Long.parseLong(parts[3]),
                Double.parseDouble(parts[4]),
                Double.parseDouble(parts[5]));
    }

    String encode() {
        return lastHeard + " " + gaps + " " + usualGapMs + " " + biasAgeMs + " " + (float) rangeBiasM + " "
                + (float) bearingBiasDeg;
    }

    /** Learns from the sensor's being heard again. It is looked at every 5 s, and {@code bursts} tells of the times between. */
    SensorHabits after(long heard, int bursts, @Nullable Double rangeM, @Nullable Double bearingDeg) {
        long gap = heard - lastHeard;
        if (gap <= 0) {
            return this;
        }
        // A break in steady reports is an outage, however often it comes. A new rhythm shows by the gaps after it.
        boolean isBreak = gap > Math.max(PROMPT_MS, 2 * lastGapMs);
        long taught = isBreak && steadiness == STEADY ? lastGapMs : gap;
        long longest = gaps < SETTLED_GAPS ? taught : Math.min(taught, 2 * usualGapMs);
        long usual = Math.max(longest, Math.round(usualGapMs * Math.exp((double) -gap / MEMORY_MS)));
        long watchedMs = Math.min(gap, SHORTEST_SILENCE_MS);
        long age = rangeM == null ? biasAgeMs : biasAgeMs + watchedMs;
        // A tracker's first estimates are rough, so they are followed closely.
        double gain = age < SETTLED_BIAS_MS ? 1 : (double) watchedMs / MEMORY_MS;
        return new SensorHabits(
                heard,
                Math.clamp(bursts - 1, Math.min(gaps + 1, SETTLED_GAPS), SETTLED_GAPS),
                usual,
                gap,
                isBreak ? 0 : Math.min(steadiness + (gap > PROMPT_MS ? 1 : 2), STEADY),
                age,
                toward(rangeBiasM, rangeM, gain),
                toward(bearingBiasDeg, bearingDeg, gain));
    }

    public long silenceMs() {
        return Math.max(gaps < SETTLED_GAPS ? FIRST_SILENCE_MS : SHORTEST_SILENCE_MS, GAPS_IN_A_SILENCE * usualGapMs);
    }

    public List<String> faults(SensorHealth health) {
        List<String> faults = new ArrayList<>();
        Long silentMs = health.traffic().silentMs();
        Long latenessMs = health.traffic().latenessMs();
        if (silentMs != null && silentMs > silenceMs()) {
            faults.add("silent");
        } else if (latenessMs != null && latenessMs > DELAYED_MS) {
            faults.add("delayed");
        }
        if (biasAgeMs >= SETTLED_BIAS_MS
                && (differs(health.rangeBiasM(), rangeBiasM, RANGE_CHANGE_M)
                        || differs(health.bearingBiasDeg(), bearingBiasDeg, BEARING_CHANGE_DEG))) {
            faults.add("bias_changed");
        }
        return faults;
    }

    private static double toward(double usual, @Nullable Double now, double gain) {
        return now == null ? usual : Double.isNaN(usual) ? now : usual + gain * (now - usual);
    }

    private static boolean differs(@Nullable Double now, double usual, double limit) {
        return now != null && Math.abs(now - usual) > limit;
    }
}
