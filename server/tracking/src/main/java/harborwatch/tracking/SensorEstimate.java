package harborwatch.tracking;

/**
 * What a tracker has learnt about a sensor. Unknown values are NaN.
 *
 * @param weight how many reports the estimate rests on, for combining the estimates of several trackers
 */
public record SensorEstimate(
        String sensor, float weight, float clockOffsetMs, float rangeBiasM, float bearingBiasDeg) {}
