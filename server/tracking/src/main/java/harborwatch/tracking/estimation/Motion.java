package harborwatch.tracking.estimation;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.tracking.geometry.Numbers;

/** How things move. Speed tells most of it, so a plot needs no hint of air or surface. Noise is in m2/s3. */
public final class Motion {
    public static final double ANCHORED_MPS = 1.5;
    public static final double FASTEST_VESSEL_MPS = 40;
    public static final double FASTEST_AIRCRAFT_MPS = 350;

    private static final double STEADY_NOISE = 0.002;
    private static final double STEADY_TURN_RATE = 0.003;
    private static final double AGILE_NOISE = 0.15;
    private static final double AGILE_TURN_RATE = 0.28;
    private static final double DRONE_AGILE_NOISE = 6;
    private static final double MOST_AGILE_NOISE = 400;
    private static final double SURFACE_BIRTH_MPS = 5;
    private static final double DRONE_BIRTH_MPS = 12;
    private static final double AIRCRAFT_BIRTH_MPS = 130;

    private Motion() {}

    public static double steadyNoise(double speedSquared) {
        return STEADY_NOISE + square(STEADY_TURN_RATE) * speedSquared;
    }

    public static double agileNoise(Kind kind, double speedSquared) {
        double atRest = kind == Kind.DRONE || kind == Kind.AIRCRAFT ? DRONE_AGILE_NOISE : AGILE_NOISE;
        return Numbers.clamp(atRest + square(AGILE_TURN_RATE) * speedSquared, 0, MOST_AGILE_NOISE);
    }

    public static double fastestMps(Kind kind) {
        return kind == Kind.VESSEL ? FASTEST_VESSEL_MPS : FASTEST_AIRCRAFT_MPS;
    }

    /** The spread of each component of a new track's velocity. */
    public static double birthSpeedMps(Kind kind, boolean airborne) {
        if (kind == Kind.DRONE) {
            return DRONE_BIRTH_MPS;
        }
        return airborne ? AIRCRAFT_BIRTH_MPS : SURFACE_BIRTH_MPS;
    }

    /** How far from its straight course the hardest manoeuvre takes an object. */
    public static double swerveM(double speedMps, double seconds) {
        double acceleration = Numbers.clamp(0.5 + 0.25 * speedMps, 0, 20);
        return Math.min(acceleration * seconds * seconds / 2, (2 * speedMps + 10) * Math.abs(seconds));
    }
}
