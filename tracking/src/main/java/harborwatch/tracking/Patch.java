package harborwatch.tracking;

/**
 * How one sensor behaves over one tile of its cover: its bias, its errors and its clutter. Range and bearing bias are
 * nearly constant over a tile, so nobody needs to know where the sensor stands.
 */
final class Patch {
    static final Tiling TILING = new Tiling(18);

    private static final double BIAS_PRIOR_M2 = 200;
    private static final double BIAS_PRIOR_WEIGHT = 6;
    private static final double BIAS_MEMORY = 300;
    private static final double BIAS_SHRINKAGE = 0.02;
    private static final double UNSTATED_ERROR_M2 = 25 * 25;
    private static final double LEAST_ERROR_M2 = 4;
    private static final double ERROR_PRIOR_WEIGHT = 10;
    private static final double CLUTTER_MEMORY_MS = 20_000;
    private static final double LEAST_CLUTTER_PER_M2 = 1e-8;
    private static final double MOST_CLUTTER_PER_M2 = 2e-6;
    private static final double AREA_M2 = Numbers.square(TILING.sideM());

    double biasEast;
    double biasNorth;
    /** The covariance of reports that state none. */
    final Measurement error = new Measurement().spread(UNSTATED_ERROR_M2, 0, UNSTATED_ERROR_M2);

    double samples;
    long usedAwakeMs;
    private double strays;
    private long straysAwakeMs;

    double biasVariance() {
        return BIAS_PRIOR_M2 * BIAS_PRIOR_WEIGHT / (BIAS_PRIOR_WEIGHT + samples);
    }

    /** Learns from what is left between a corrected plot and a settled track. */
    void learnBias(Measurement residual) {
        samples++;
        double gain = 1 / Math.min(samples + BIAS_PRIOR_WEIGHT, BIAS_MEMORY);
        biasEast += gain * (residual.east - BIAS_SHRINKAGE * biasEast);
        biasNorth += gain * (residual.north - BIAS_SHRINKAGE * biasNorth);
    }

    /** A step of expectation-maximisation, which keeps the covariance positive whatever the track's share is. */
    void learnError(Measurement residual) {
        double gain = 1 / Math.min(samples / 2 + ERROR_PRIOR_WEIGHT, BIAS_MEMORY / 2);
        double east = residual.weigh(error.ee, error.en, residual.east, residual.north);
        double north = residual.weigh(error.en, error.nn, residual.east, residual.north);
        double ee = east * east - residual.weigh(error.ee, error.en, error.ee, error.en);
        double en = east * north - residual.weigh(error.ee, error.en, error.en, error.nn);
        double nn = north * north - residual.weigh(error.en, error.nn, error.en, error.nn);
        error.spread(
                error.ee + gain * (ee + LEAST_ERROR_M2), error.en + gain * en, error.nn + gain * (nn + LEAST_ERROR_M2));
    }

    /** Counts a plot that fitted no track. */
    void countStray(long awakeMs) {
        strays = recentStrays(awakeMs) + 1;
        straysAwakeMs = awakeMs;
    }

    /** The negative logarithm of the density of false plots in one look. */
    double clutterCost(Sensor sensor, long awakeMs) {
        double perLook = recentStrays(awakeMs) * Math.max(sensor.periodMs(), 1_000) / CLUTTER_MEMORY_MS;
        return -Numbers.roughLog(Numbers.clamp(perLook / AREA_M2, LEAST_CLUTTER_PER_M2, MOST_CLUTTER_PER_M2));
    }

    private double recentStrays(long awakeMs) {
        return strays * CLUTTER_MEMORY_MS / (CLUTTER_MEMORY_MS + awakeMs - straysAwakeMs);
    }
}
