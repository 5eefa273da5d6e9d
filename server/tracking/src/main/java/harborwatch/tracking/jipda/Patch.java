package harborwatch.tracking.jipda;

/** One sensor's bias and scatter over one tile. */
final class Patch {
    private static final float BIAS_PRIOR_M2 = 200;
    private static final float PRIOR_PLOTS = 40f;

    final Sensor sensor;
    final Tile tile;
    float lookedAt;
    float biasEast;
    float biasNorth;
    float biasVariance = BIAS_PRIOR_M2;
    float ee = 900;
    float en;
    float nn = 900;
    private float samples;

    Patch(Sensor sensor, Tile tile) {
        this.sensor = sensor;
        this.tile = tile;
    }

    /** The filter has just compared the plot with a settled track. */
    void learn(Plot plot, Filter fit) {
        samples = Math.min(samples + 1, 300);
        float gain = 1 / (samples + PRIOR_PLOTS);
        biasVariance = BIAS_PRIOR_M2 * PRIOR_PLOTS * gain;
        biasEast += gain * (fit.east - 0.05f * biasEast);
        biasNorth += gain * (fit.north - 0.05f * biasNorth);
        if (!plot.statesError) {
            // A step of expectation-maximisation.
            float inverse = 1 / (fit.see * fit.snn - fit.sen * fit.sen);
            float ae = (plot.ee * fit.snn - plot.en * fit.sen) * inverse;
            float an = (plot.en * fit.see - plot.ee * fit.sen) * inverse;
            float be = (plot.en * fit.snn - plot.nn * fit.sen) * inverse;
            float bn = (plot.nn * fit.see - plot.en * fit.sen) * inverse;
            float east = 1.05f * (ae * fit.east + an * fit.north);
            float north = 1.05f * (be * fit.east + bn * fit.north);
            gain = 1 / (samples / 2 + 3);
            ee += gain * (east * east + plot.ee - ae * plot.ee - an * plot.en + 3 - ee);
            en += gain * (east * north + plot.en - ae * plot.en - an * plot.nn - en);
            nn += gain * (north * north + plot.nn - be * plot.en - bn * plot.nn + 3 - nn);
        }
    }
}
