package harborwatch.tracking.geometry;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** Short distances on the WGS 84 ellipsoid, poles and antimeridian included, by table instead of trigonometry. */
public final class Earth {
    public static final int POLE_E7 = 900_000_000;
    public static final long FULL_TURN_E7 = 3_600_000_000L;
    static final double RADIANS_PER_E7 = Math.PI / 1.8e9;
    /** Nearer to a pole than this, meridians are too far from parallel for the flat formulas. */
    private static final int POLAR_E7 = 890_000_000;

    private static final double EQUATOR_RADIUS_M = 6_378_137;
    private static final double ECCENTRICITY_SQUARED = 6.69437999014e-3;
    private static final int STEP_BITS = 20;
    private static final double[] SINE = tabulate(StrictMath::sin);
    private static final double[] NORTH_SCALE = tabulate(
            lat -> RADIANS_PER_E7 * EQUATOR_RADIUS_M * (1 - ECCENTRICITY_SQUARED) / StrictMath.pow(flattening(lat), 3));
    private static final double[] EAST_SCALE =
            tabulate(lat -> RADIANS_PER_E7 * EQUATOR_RADIUS_M * StrictMath.cos(lat) / flattening(lat));

    private static final double[] INVERSE_EAST_SCALE =
            Arrays.stream(EAST_SCALE).map(scale -> 1 / Math.max(scale, 1e-12)).toArray();

    static final double MOST_LAT_E7_PER_M = 1 / metresPerLatE7(0);

    private Earth() {}

    public static boolean isPolar(int latE7) {
        return Math.abs(latE7) > POLAR_E7;
    }

    /** True away from the poles and the antimeridian, where a difference of longitudes can be scaled to metres. */
    public static boolean isFlatAround(int latE7, int lonE7) {
        return !isPolar(latE7) && Math.abs(lonE7) < FULL_TURN_E7 / 2 - POLE_E7 / 9;
    }

    public static double metresPerLatE7(int latE7) {
        return NORTH_SCALE[(POLE_E7 - Math.abs(latE7)) >> STEP_BITS];
    }

    public static double metresPerLonE7(int latE7) {
        return interpolate(EAST_SCALE, latE7);
    }

    /** Errs on the large side. */
    static double mostLonE7PerM(int latE7) {
        int fromPole = POLE_E7 - Math.abs(latE7);
        return isPolar(latE7) ? 1 / (metresPerLonE7(latE7) + 1e-12) : INVERSE_EAST_SCALE[fromPole >> STEP_BITS];
    }

    static double sine(int latE7) {
        return Math.copySign(interpolate(SINE, latE7), latE7);
    }

    /** The same meridian, or difference of meridians, within half a turn of zero. */
    static int wrap(long lonE7) {
        if (Math.abs(lonE7) <= FULL_TURN_E7 / 2) {
            return (int) lonE7;
        }
        return (int) (Math.floorMod(lonE7 + FULL_TURN_E7 / 2, FULL_TURN_E7) - FULL_TURN_E7 / 2);
    }

    static int clampLatitude(long latE7) {
        return latE7 > POLE_E7 ? POLE_E7 : latE7 < -POLE_E7 ? -POLE_E7 : (int) latE7;
    }

    private static double interpolate(double[] table, int latE7) {
        int fromPole = POLE_E7 - Math.abs(latE7);
        int step = fromPole >> STEP_BITS;
        double fraction = (fromPole & ((1 << STEP_BITS) - 1)) * (1.0 / (1 << STEP_BITS));
        return table[step] + fraction * (table[step + 1] - table[step]);
    }

    private static double flattening(double lat) {
        return Math.sqrt(1 - ECCENTRICITY_SQUARED * StrictMath.pow(StrictMath.sin(lat), 2));
    }

    private static double[] tabulate(DoubleUnaryOperator ofLatitude) {
        double[] table = new double[(POLE_E7 >> STEP_BITS) + 2];
        for (int step = 0; step < table.length; step++) {
            table[step] = ofLatitude.applyAsDouble((POLE_E7 - (step << STEP_BITS)) * RADIANS_PER_E7);
        }
        return table;
    }
}
