package harborwatch.alerts.patrol;

import harborwatch.model.Degrees;

/** Finds a steady turn in a track's latest courses, since its updates carry no rate of turn. */
final class Helm {
    /** Courses are compared over stretches of at least this time. */
    private static final long STRETCH_MS = 5_000;

    private static final int LEAST_STRETCHES = 3;
    private static final double LEAST_MPS = 1.5;
    private static final double LEAST_RADIANS_PER_S = Math.toRadians(0.1);

    /** A ship that keeps her course can yaw by half of this to each side. */
    private static final double WIDEST_YAW_RADIANS = Math.toRadians(20);

    /** By which a stretch's rate may differ from the turn's. */
    private static final double STEADY_SHARE = 0.8;

    /**
     * A turn is taken to go on for as long again as it has lasted, and by a right angle at most.
     *
     * @param radiansPerS positive to port
     * @param aheadRadians by which the ship has turned further than its track's smoothed velocity
     */
    record Turn(float radiansPerS, float forS, float aheadRadians) {}

    private long lastMs;
    private double lastRadians;
    private int lastLatE7;
    private int lastLonE7;

    // Of the turn so far.
    private int stretches;
    private double turnedRadians;
    private double lastedS;
    private double aheadRadianSeconds;

    /** Brings the pose's turn up to date. */
    void follow(Pose pose) {
        if (Math.abs(pose.timeMs - lastMs) < STRETCH_MS) {
            return;
        }
        double passedS = (pose.timeMs - lastMs) / 1e3;
        double radians = pose.speedMps() < LEAST_MPS ? Double.NaN : Math.atan2(pose.northMps, pose.eastMps);
        double rate = Math.IEEEremainder(radians - lastRadians, Math.TAU) / passedS;
        lastMs = pose.timeMs;
        lastRadians = radians;
        boolean isTurning = passedS > 0 && Math.abs(rate) >= LEAST_RADIANS_PER_S;
        if (!isTurning || Math.abs(rate * lastedS - turnedRadians) > STEADY_SHARE * Math.abs(turnedRadians)) {
            stretches = 0;
            turnedRadians = 0;
            lastedS = 0;
            aheadRadianSeconds = 0;
        }
        if (isTurning) {
            stretches++;
            turnedRadians += rate * passedS;
            lastedS += passedS;
            // A chord has the course of its arc's middle.
            double chord = Math.atan2(
                    (double) pose.latE7 - lastLatE7,
                    Math.IEEEremainder((double) pose.lonE7 - lastLonE7, 360e7)
                            * Math.cos(Math.toRadians(Degrees.fromE7(pose.latE7))));
            aheadRadianSeconds += passedS * Math.IEEEremainder(chord + rate * passedS / 2 - radians, Math.TAU);
        }
        lastLatE7 = pose.latE7;
        lastLonE7 = pose.lonE7;
        // A track's velocity is off by about its position's error in 10 s.
        boolean isSure = stretches >= LEAST_STRETCHES
                && Math.abs(turnedRadians) > WIDEST_YAW_RADIANS
                && Math.abs(turnedRadians) * pose.speedMps() > 3 * pose.errM / 10;
        pose.turn = isSure
                ? new Turn(
                        (float) (turnedRadians / lastedS),
                        (float) (lastedS * Math.min(1, Math.PI / 2 / Math.abs(turnedRadians))),
                        (float) (aheadRadianSeconds / lastedS))
                : null;
    }
}
