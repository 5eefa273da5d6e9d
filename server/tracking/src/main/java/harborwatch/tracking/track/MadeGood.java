package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Trail;
import harborwatch.tracking.geometry.Offset;
import org.jspecify.annotations.Nullable;

/**
 * A guess at the velocity of a ship that holds her course, with the variance along each axis. A filter's allows for a turn that
 * has just begun, so a line along her trail is about twice as good. No trail outlives a takeover, so a nameless ship's row has it.
 */
public record MadeGood(double eastMps, double northMps, double variance) {
    private static final int LONGEST_MS = 40_000;
    private static final int SHORTEST_MS = 4_000;
    private static final int SHORTEST_KEPT_MS = 20_000;
    private static final double KEPT_S = 25;
    /** Of the error that a filter states, the share that a steady ship's has. */
    private static final double FILTERS_SHARE = 0.25;
    /** A new track may have begun among its neighbours' plots. Each further fit heeds less the waypoints that lay off the last. */
    private static final int FITS = 3;

    private static final double STOPPING_SLACK_MPS = 2;
    private static final double SUDDEN_MPS = 10;

    public static MadeGood of(Track track) {
        Doubts kept = track.doubts;
        MadeGood line = alongTrail(track, SHORTEST_MS, FITS);
        if (kept.madeGoodEastMps != 0 && (line == null || track.isIdInDoubt)) {
            line = new MadeGood(kept.madeGoodEastMps, kept.madeGoodNorthMps, 2 * square(track.errM / KEPT_S));
        }
        return line != null ? line : ofFilter(track);
    }

    /** The better guess if she has just turned, or her trail has another's plots. */
    public static MadeGood ofFilter(Track track) {
        return new MadeGood(track.eastMps, track.northMps, square(FILTERS_SHARE * track.errMps));
    }

    public static void keep(Track track, Fields fields) {
        Doubts kept = track.doubts;
        boolean isWanted = fields.isReading() || (!track.hasIdentity() && track.speedSquared() > 1);
        MadeGood line = isWanted && !fields.isReading() ? alongTrail(track, SHORTEST_KEPT_MS, 1) : null;
        kept.madeGoodEastMps =
                fields.real(line != null ? (float) line.eastMps : isWanted ? kept.madeGoodEastMps : 0, 0);
        kept.madeGoodNorthMps =
                fields.real(line != null ? (float) line.northMps : isWanted ? kept.madeGoodNorthMps : 0, 0);
    }

    public double speedMps() {
        return Math.sqrt(square(eastMps) + square(northMps));
    }

    public double differsByMps(MadeGood other) {
        return Math.sqrt(square(eastMps - other.eastMps) + square(northMps - other.northMps));
    }

    /** True if a boat can change to another velocity within a few scans. She can stop dead, but not go about at speed. */
    public boolean mayBecome(MadeGood later) {
        return differsByMps(later) < Math.max(speedMps() + STOPPING_SLACK_MPS, SUDDEN_MPS);
    }

    /** Weighted least squares, through the waypoints and the present place. */
    private static @Nullable MadeGood alongTrail(Track track, int shortestMs, int fits) {
        Trail trail = track.trail;
        int first = trail == null ? 0 : trail.before((int) track.timeMs - LONGEST_MS) + 1;
        if (trail == null || first == trail.size() || (int) track.timeMs - trail.timeMs(first) < shortestMs) {
            return null;
        }
        var place = new Offset();
        double eastM = 0;
        double northM = 0;
        var line = new MadeGood(0, 0, 0);
        for (int fit = 0; fit < fits; fit++) {
            double weights = 1 / Math.max(square(track.errM), (square(eastM) + square(northM)) / 2);
            double times = 0;
            double timesSquared = 0;
            double easts = 0;
            double norths = 0;
            double timedEasts = 0;
            double timedNorths = 0;
            for (int point = first; point < trail.size(); point++) {
                double seconds = (trail.timeMs(point) - (int) track.timeMs) * 1e-3;
                place.between(track.latE7, track.lonE7, trail.latE7(point), trail.lonE7(point));
                double missM2 = fit == 0
                        ? 0
                        : square(place.east - eastM - line.eastMps * seconds)
                                + square(place.north - northM - line.northMps * seconds);
                double weight = 1 / Math.max(trail.variance(point), missM2 / 2);
                weights += weight;
                times += weight * seconds;
                timesSquared += weight * seconds * seconds;
                easts += weight * place.east;
                norths += weight * place.north;
                timedEasts += weight * seconds * place.east;
                timedNorths += weight * seconds * place.north;
            }
            double meanS = times / weights;
            double spread = timesSquared - times * meanS;
            line = new MadeGood(
                    (timedEasts - meanS * easts) / spread, (timedNorths - meanS * norths) / spread, 1 / spread);
            eastM = easts / weights - line.eastMps * meanS;
            northM = norths / weights - line.northMps * meanS;
        }
        return line.variance > 0 && Double.isFinite(line.variance) ? line : null;
    }
}
