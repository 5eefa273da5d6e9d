package harborwatch.simulator.small;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A spell in which a transponder's receiver gives it false positions. Call it for each fix, in order. */
public final class FixFault {
    private static final double CIRCLING_MPS = 15;
    private static final double CIRCLE_M = 500;

    private final Sort sort;
    private final long fromMs;
    private final long untilMs;
    private final double jumpM;
    private final double driftMps;
    private final double bearingRad;
    private final boolean isVariant;
    private @Nullable Pose lastSound;

    public enum Sort {
        /** The position jumps 300 m to 50 km, and then goes on as the craft does, or round a circle. */
        SPOOFED,
        /** It is led away from the craft at 1 to 5 m/s. */
        DRIFTING,
        /** It is repeated as new, with the old velocity or with none. */
        FROZEN
    }

    public FixFault(Sort sort, long fromMs, long untilMs, RandomGenerator random) {
        this.sort = sort;
        this.fromMs = fromMs;
        this.untilMs = untilMs;
        jumpM = 300 * Math.pow(50_000 / 300.0, random.nextDouble());
        driftMps = random.nextDouble(1, 5);
        bearingRad = random.nextDouble(2 * Math.PI);
        isVariant = random.nextDouble() < 0.3;
    }

    public boolean holdsAt(long timeMs) {
        return timeMs >= fromMs && timeMs < untilMs;
    }

    /** What is sent in place of a sound fix. */
    public Pose spoil(Pose fix, long timeMs) {
        if (!holdsAt(timeMs) || lastSound == null) {
            lastSound = fix;
            return fix;
        }
        double seconds = (timeMs - fromMs) * 1e-3;
        double east = Math.sin(bearingRad);
        double north = Math.cos(bearingRad);
        return switch (sort) {
            case SPOOFED ->
                isVariant
                        ? circle(lastSound.shifted(jumpM * east, jumpM * north), seconds)
                        : fix.shifted(jumpM * east, jumpM * north);
            case DRIFTING ->
                new Pose(
                        fix.x() + driftMps * seconds * east,
                        fix.y() + driftMps * seconds * north,
                        fix.vx() + driftMps * east,
                        fix.vy() + driftMps * north,
                        fix.headingRad());
            case FROZEN -> isVariant ? new Pose(lastSound.x(), lastSound.y(), 0, 0, fix.headingRad()) : lastSound;
        };
    }

    private static Pose circle(Pose start, double seconds) {
        double angle = CIRCLING_MPS * seconds / CIRCLE_M;
        return new Pose(
                start.x() + CIRCLE_M * (1 - Math.cos(angle)),
                start.y() + CIRCLE_M * Math.sin(angle),
                CIRCLING_MPS * Math.sin(angle),
                CIRCLING_MPS * Math.cos(angle),
                start.headingRad());
    }
}
