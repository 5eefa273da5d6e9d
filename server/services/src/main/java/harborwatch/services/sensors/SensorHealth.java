package harborwatch.services.sensors;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import harborwatch.tracking.SensorEstimate;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One sensor in {@code GET /v1/sensors}. */
public record SensorHealth(
        String sensor,
        @JsonUnwrapped Traffic traffic,
        @Nullable Double clockOffsetMs,
        @Nullable Double rangeBiasM,
        @Nullable Double bearingBiasDeg) {
    /** What the gateways saw. {@code bursts} counts the first separate times that reports came. */
    record Traffic(
            double rate,
            @Nullable Long latenessMs,
            @Nullable Long lastHeard,
            @Nullable Long silentMs,
            long received,
            @JsonIgnore int bursts,
            Map<String, Long> refused,
            @Nullable String lastRefusal,
            @Nullable Long lastRefusedAt) {
        boolean hasSaved() {
            return received
                    > refused.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    /** Null if it has never been heard. */
    public @Nullable Long silentMs() {
        return traffic.silentMs;
    }

    /** Each worker that sees the sensor has an estimate of its own. */
    public static SensorHealth of(String sensor, Traffic traffic, List<SensorEstimate> estimates) {
        return new SensorHealth(
                sensor,
                traffic,
                weightedMean(estimates, SensorEstimate::clockOffsetMs),
                weightedMean(estimates, SensorEstimate::rangeBiasM),
                weightedMean(estimates, SensorEstimate::bearingBiasDeg));
    }

    private static @Nullable Double weightedMean(
            List<SensorEstimate> estimates, ToDoubleFunction<SensorEstimate> figure) {
        double sum = 0;
        double weight = 0;
        for (SensorEstimate estimate : estimates) {
            if (Double.isFinite(figure.applyAsDouble(estimate))) {
                sum += figure.applyAsDouble(estimate) * estimate.weight();
                weight += estimate.weight();
            }
        }
        return weight > 0 ? Math.round(sum / weight * 1000) / 1000.0 : null;
    }
}
