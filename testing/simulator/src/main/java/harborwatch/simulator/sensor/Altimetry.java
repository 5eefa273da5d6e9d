package harborwatch.simulator.sensor;

import harborwatch.model.Observations;
import java.util.random.RandomGenerator;

/**
 * How one sensor or transponder gives heights.
 *
 * @param errorM NaN if it gives none
 * @param statedM NaN if it does not state their error
 * @param biasShare of the height, as warm or cold air puts a barometric one off
 * @param stepM what it rounds them to
 */
public record Altimetry(double errorM, float statedM, double biasM, double biasShare, double stepM) {
    public static final Altimetry NONE = new Altimetry(Double.NaN, Float.NaN, 0, 0, 1);

    private static final double HUNDRED_FEET_M = 30.48;

    /** Its errors are 3 m to 1 km. One in four states none, and one in four as little as half. */
    public static Altimetry ofRadar(RandomGenerator random) {
        double errorM = 3 * Math.pow(1_000 / 3.0, random.nextDouble());
        double stated = switch (random.nextInt(4)) {
            case 0 -> Double.NaN;
            case 1 -> random.nextDouble(0.5, 1);
            default -> 1;
        };
        double biasM = errorM * random.nextDouble(-1.5, 1.5) + random.nextDouble(-40, 40);
        return new Altimetry(errorM, (float) (Math.rint(10 * stated * errorM) / 10), biasM, 0, 1);
    }

    /** One in ten gives none. Half of the rest are barometric, and state no error. */
    public static Altimetry ofTransponder(RandomGenerator random) {
        if (random.nextInt(10) == 0) {
            return NONE;
        }
        float errorM = random.nextInt(3, 46);
        return random.nextBoolean()
                ? new Altimetry(errorM, errorM, random.nextDouble(-50, 50), 0, 1)
                : new Altimetry(
                        3, Float.NaN, random.nextDouble(-80, 80), random.nextDouble(-0.03, 0.03), HUNDRED_FEET_M);
    }

    /** NaN if it gives none. */
    public float measure(double trueM, double deviate) {
        return (float) (stepM * Math.rint((trueM * (1 + biasShare) + biasM + errorM * deviate) / stepM));
    }

    public void state(Observations rows, int row, float measuredM) {
        rows.altM[row] = measuredM;
        rows.errAltM[row] = statedM;
    }
}
