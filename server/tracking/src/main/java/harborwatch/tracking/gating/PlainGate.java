package harborwatch.tracking.gating;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Fit;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;

/**
 * The cost of a plain plot on an ordinary track that has lately been seen. None of the {@link Gate}'s rules is for such a pair, so only the
 * distance counts. It goes by the summary that the track has of its filter, and so reads two cache lines for the gate's seven.
 */
public final class PlainGate {
    /** How strongly a settled filter's errors of position and velocity go together, twice over. */
    private static final float TWICE_CORRELATION = 1.3f;

    /** What manoeuvres add to the variance of its velocity in a second, as a share. */
    private static final float GROWTH_PER_S = 0.15f;

    private PlainGate() {}

    /** For a track that was ordinary in a snapshot. */
    public static boolean serves(Track track, Report plot) {
        return track.isLive() && plot.timeMs - track.timeMs <= Gate.BLIND_DRIFT_MS && !track.isInDistress();
    }

    /** For a plot of about the track's own time. */
    public static void compare(Track track, Report plot, Fit into) {
        float seconds = (int) (plot.timeMs - track.timeMs) * 1e-3f;
        float driftM = track.errMps * seconds;
        float variance = track.errM * (track.errM + TWICE_CORRELATION * driftM)
                + driftM * driftM * (1 + GROWTH_PER_S * Math.abs(seconds));
        into.east = (plot.position.lonE7 - track.lonE7) * plot.eastScale - track.eastMps * seconds - track.echoEastM;
        into.north =
                (plot.position.latE7 - track.latE7) * plot.northScale - track.northMps * seconds - track.echoNorthM;
        into.xx = variance * (1 + track.errSkew);
        into.xy = variance * track.errCross;
        into.yy = variance * (1 - track.errSkew);
        weigh(track, plot, into);
    }

    /** For a plot that lies some way from where the track was then expected, with a variance along each axis. */
    public static void compare(Track track, Report plot, float eastM, float northM, float variance, Fit into) {
        into.east = eastM;
        into.north = northM;
        into.xx = into.yy = variance;
        into.xy = 0;
        weigh(track, plot, into);
    }

    private static void weigh(Track track, Report plot, Fit fit) {
        float lag = (float) plot.timeVariance;
        float ee = (float) plot.error.ee + fit.xx + lag * track.eastMps * track.eastMps;
        float en = (float) plot.error.en + fit.xy + lag * track.eastMps * track.northMps;
        float nn = (float) plot.error.nn + fit.yy + lag * track.northMps * track.northMps;
        float determinant = ee * nn - en * en;
        fit.slot = track.slot;
        fit.distanceSquared =
                (fit.east * (fit.east * nn - 2 * fit.north * en) + fit.north * fit.north * ee) / determinant;
        fit.cost = fit.distanceSquared < Tuning.GATE_SQUARED
                ? Measurement.cost(fit.distanceSquared, determinant)
                : Gate.NO_FIT;
    }
}
