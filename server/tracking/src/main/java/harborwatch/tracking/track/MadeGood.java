package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Trail;
import harborwatch.tracking.geometry.Offset;
import org.jspecify.annotations.Nullable;

/**
 * The best guess at the velocity of a ship that holds her course, with the variance along each axis. A filter's allows for a turn that
 * has just begun, so the mean along her trail is two or three times as good. No trail outlives a takeover, so a nameless ship's row has it.
 */
public record MadeGood(double eastMps, double northMps, double variance) {
    private static final int LONGEST_MS = 40_000;
    private static final int SHORTEST_MS = 4_000;
    private static final int SHORTEST_KEPT_MS = 20_000;
    private static final double KEPT_S = 25;
    /** Of the error that a filter states, the share that a steady ship's has. */
    private static final double FILTERS_SHARE = 0.45;
    /** A filter that is this many such errors from the mean has seen a turn. */
    private static final double TURNED_ERRORS = 4;

    public static MadeGood of(Track track) {
        Doubts kept = track.doubts;
        MadeGood mean = alongTrail(track, SHORTEST_MS);
        if (kept.madeGoodEastMps != 0 && (mean == null || track.isIdInDoubt)) {
            mean = new MadeGood(kept.madeGoodEastMps, kept.madeGoodNorthMps, 2 * square(track.errM / KEPT_S));
        }
        var filters = new MadeGood(track.eastMps, track.northMps, square(FILTERS_SHARE * track.errMps));
        return mean != null
                        && mean.variance < filters.variance
                        && square(mean.eastMps - filters.eastMps) + square(mean.northMps - filters.northMps)
                                < square(TURNED_ERRORS) * filters.variance
                ? mean
                : filters;
    }

    public static void keep(Track track, Fields fields) {
        Doubts kept = track.doubts;
        boolean isWanted = fields.isReading() || (!track.hasIdentity() && track.speedSquared() > 1);
        MadeGood mean = isWanted && !fields.isReading() ? alongTrail(track, SHORTEST_KEPT_MS) : null;
        kept.madeGoodEastMps =
                fields.real(mean != null ? (float) mean.eastMps : isWanted ? kept.madeGoodEastMps : 0, 0);
        kept.madeGoodNorthMps =
                fields.real(mean != null ? (float) mean.northMps : isWanted ? kept.madeGoodNorthMps : 0, 0);
    }

    public double speedMps() {
        return Math.sqrt(square(eastMps) + square(northMps));
    }

    private static @Nullable MadeGood alongTrail(Track track, int shortestMs) {
        Trail trail = track.trail;
        MadeGood best = null;
        for (int point = 0; trail != null && point < trail.size(); point++) {
            int spanMs = (int) track.timeMs - trail.timeMs(point);
            double seconds = spanMs * 1e-3;
            double variance = FILTERS_SHARE * (trail.variance(point) + square(track.errM)) / square(seconds);
            if (spanMs >= shortestMs && spanMs <= LONGEST_MS && (best == null || variance < best.variance)) {
                Offset run = new Offset().between(trail.latE7(point), trail.lonE7(point), track.latE7, track.lonE7);
                best = new MadeGood(run.east / seconds, run.north / seconds, variance);
            }
        }
        return best;
    }
}
