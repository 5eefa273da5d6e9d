package harborwatch.tracking.track;

import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;

/**
 * Holds the velocities that a track's reports state against the way that their positions make. A feed may give knots
 * for metres a second, a heading for a course, or a value that has frozen. Such a velocity is not used.
 */
public final class StatedVelocity {
    private static final double MEMORY_S = 20;
    /** Positions that come seldom are remembered over a few reports all the same. */
    private static final double LEAST_KEPT = 0.6;

    private static final double SIGMAS = 2.5;
    private static final double MISTIMING_S = 1;
    private static final double LEEWAY_SHARE = 0.15;
    private static final double LEEWAY_MPS = 0.3;
    /** Over a longer gap, the velocities at its ends say little of the way between. */
    private static final double LONGEST_GAP_S = 200;

    private long timeMs = Long.MIN_VALUE / 2;
    private int latE7;
    private int lonE7;
    private float eastMps;
    private float northMps;
    // Fading sums: by how much the positions have outrun the velocities, and how much of that turns could explain.
    private float driftEast;
    private float driftNorth;
    private float allowedM;
    private int excesses;
    private boolean isBelied;
    private int print;

    /** For a track whose velocities another tracker has found false. */
    public static StatedVelocity belied(Track track) {
        var stated = new StatedVelocity();
        stated.isBelied = true;
        stated.excesses = 2;
        stated.driftEast = (float) (4 * (SIGMAS * track.lastErrorM + MISTIMING_S * track.speedMps()));
        return stated;
    }

    public boolean isBelied() {
        return isBelied;
    }

    /** For a track that was made from positions which are already known to contradict their velocities. */
    public void belie(Report report) {
        isBelied = true;
        excesses = 2;
        allowedM = 0;
        driftEast = (float) (4 * marginM(report));
        driftNorth = 0;
        remember(report);
    }

    /** Takes in a report that states a velocity. */
    public void weigh(Report report, Offset way) {
        double seconds = (report.timeMs - timeMs) * 1e-3;
        if (seconds <= 0) {
            return;
        }
        // One that is the very same as the last may have stuck, and gets no benefit of the doubt.
        boolean isRepeated = report.velocityPrint == print && report.speedMps > Motion.ANCHORED_MPS;
        print = report.velocityPrint;
        if (seconds < LONGEST_GAP_S) {
            way.between(latE7, lonE7, report.position.latE7, report.position.lonE7);
            double east = report.velocity.east;
            double north = report.velocity.north;
            double kept = Math.max(LEAST_KEPT, 1 - seconds / MEMORY_S);
            driftEast = (float) (kept * driftEast + way.east - (east + eastMps) * seconds / 2);
            driftNorth = (float) (kept * driftNorth + way.north - (north + northMps) * seconds / 2);
            double changeMps = Math.abs(east - eastMps) + Math.abs(north - northMps);
            allowedM =
                    (float) (kept * allowedM + seconds * (LEEWAY_MPS + LEEWAY_SHARE * report.speedMps + changeMps / 2));
            // Once it is belied, it must fit well to be believed again.
            double limitM = (allowedM + marginM(report)) / (isBelied || isRepeated ? 2 : 1);
            // A steady ship repeats its velocity too, and its positions are as noisy as any.
            limitM += isRepeated && !isBelied ? noiseM(report) / 2 : 0;
            // One wild fix is undone by the next. A plot has passed a gate.
            excesses = driftEast * driftEast + driftNorth * driftNorth > limitM * limitM
                    ? Math.min(excesses + (report.hasIdentity() ? 1 : 2), 2)
                    : 0;
            isBelied = excesses == 2;
        }
        remember(report);
    }

    private static double marginM(Report report) {
        return noiseM(report) + MISTIMING_S * report.speedMps;
    }

    private static double noiseM(Report report) {
        return SIGMAS * Math.sqrt(report.error.ee + report.error.nn);
    }

    private void remember(Report report) {
        timeMs = report.timeMs;
        latE7 = report.position.latE7;
        lonE7 = report.position.lonE7;
        eastMps = (float) report.velocity.east;
        northMps = (float) report.velocity.north;
    }
}
