package harborwatch.tracking.sensor;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Height;

/**
 * How good a sensor's heights are. One that states no error may pass on altimeters' readings, or measure to a kilometre.
 * A few dozen plots tell, so a tracker that takes over learns it afresh.
 */
public final class HeightErrors {
    private static final float LEAST_M = 1.5f;
    private static final float LARGEST_M = 20_000;
    private static final float ALTIMETER_M = 15;
    /** Heights of no stated error may have any datum, and the air's warmth puts barometric ones off by a share. */
    private static final float UNSTATED_BIAS_SHARE = 0.016f;
    /** A sensor that measures heights is sure of low ones, whereas an altimeter follows the weather. */
    private static final float LOW_BIAS_M = 22;

    private static final float BIAS_PER_M = 0.01f;
    private static final float OFFSET_STEP = 1.25f;
    /** The median of the square of a normal deviate. */
    private static final double MEDIAN_SQUARED = 0.455;

    private final Median unstatedM = new Median(500, ALTIMETER_M, LARGEST_M);
    private final Median understatement = new Median(1, 1, 30);
    /** How far its heights lie, in two cases of three, from those that craft give of themselves. */
    private float offsetM = LOW_BIAS_M;

    private long offsetIdentity;

    /** Follows a median by small steps, so that no wild height can move it far. */
    private static final class Median {
        private static final double LEAST_STEP = 0.03;

        private final float least;
        private final float most;
        private float value;
        private int steps;

        Median(float first, float least, float most) {
            value = first;
            this.least = least;
            this.most = most;
        }

        void step(boolean isUp) {
            double factor = 1 + Math.max(LEAST_STEP, 4.0 / (16 + steps));
            value = (float) Math.clamp(isUp ? value * factor : value / factor, least, most);
            steps = Math.min(steps + 1, 1_000);
        }
    }

    /** Sets a report's {@link Report#height}. */
    void measure(Report report, Height into) {
        float statedM = report.statedAltErrorM;
        boolean isStated = !Float.isNaN(statedM);
        float leastBiasM = isStated ? 0 : UNSTATED_BIAS_SHARE * report.altM;
        if (report.hasIdentity()) {
            float errorM = isStated ? Math.clamp(statedM, LEAST_M, LARGEST_M) : ALTIMETER_M;
            float biasM = Math.max(Math.max(errorM, leastBiasM), Height.DATUM_M);
            into.set(report.timeMs, report.altM, errorM, biasM, Height.sourceOfCraft(report.identity));
            return;
        }
        float errorM = isStated ? Math.clamp(statedM * understatement.value, LEAST_M, LARGEST_M) : unstatedM.value;
        float datumM = Math.min(LOW_BIAS_M + BIAS_PER_M * report.altM, Height.DATUM_M);
        float biasM = Math.max(Math.max(errorM, leastBiasM), Math.max(datumM, offsetM));
        into.set(report.timeMs, report.altM, errorM, biasM, Height.sourceOfSensor(report.sensor.key));
    }

    /** From a plot's height, and that of the live track which has taken it. */
    public void learnScatter(Report plot, Height measured, Height expected) {
        // A scan is read before any of it is learnt from. Judged by the error of that time, all its plots would step
        // the same way.
        measure(plot, measured);
        boolean isStated = !Float.isNaN(plot.statedAltErrorM);
        // Until its error is learnt, a sensor that states none is no track's best source.
        if (expected.hasSourceOf(measured) || !isStated) {
            (isStated ? understatement : unstatedM)
                    .step(square(measured.above(expected)) > MEDIAN_SQUARED * measured.varianceBeside(expected));
        }
    }

    /** From a plot that lies on a named craft, whichever track takes it. One craft alone may as well have another above it. */
    public void learnOffset(Height measured, Height own, long identity) {
        if (Math.abs(measured.above(own)) < offsetM) {
            offsetM = Math.max(LOW_BIAS_M, offsetM / (OFFSET_STEP * OFFSET_STEP));
        } else if (identity != offsetIdentity) {
            offsetM = Math.min(LARGEST_M, offsetM * OFFSET_STEP);
            offsetIdentity = identity;
        }
    }
}
