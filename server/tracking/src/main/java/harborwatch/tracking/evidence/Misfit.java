package harborwatch.tracking.evidence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;

/**
 * Notices a track that lies still while its objects move. In the path of a convoy it gets a plot on every scan, but
 * fits them badly, and different sensors put them on the same side of it.
 */
public final class Misfit {
    private static final double LARGEST_SQUARED = 12;
    private static final double GAIN = 0.25;
    private static final double NOTABLE = 3.2;
    private static final double LIMIT = 4.6;
    /** In an anchorage a neighbour's plot is the likelier cause of a bad fit. */
    private static final double ANCHORAGE_ALLOWANCE = 4;

    private static final double AGREEMENT_GAIN = 0.12;
    private static final double AGREEMENT_LIMIT = 1.1;

    private Misfit() {}

    /** Takes in a report's residual. Returns true, and starts afresh, once the fit has been too bad for chance. */
    public static boolean isTooLarge(Track track, Report report, Measurement residual, double distanceSquared) {
        double squared = Numbers.clamp(distanceSquared, 0, LARGEST_SQUARED);
        double scale = Math.sqrt(squared / (1e-3 + square(residual.east) + square(residual.north)));
        float east = (float) (residual.east * scale);
        float north = (float) (residual.north * scale);
        track.misfit += (float) (GAIN * (squared - track.misfit));
        if (track.lastSensorKey != report.sensor.key) {
            double product = east * track.pullEast + north * track.pullNorth;
            track.pullAgreement += (float) (AGREEMENT_GAIN * (product - track.pullAgreement));
        }
        track.pullEast = east;
        track.pullNorth = north;
        if (track.misfit <= LIMIT + ANCHORAGE_ALLOWANCE * track.anchorage && track.pullAgreement <= AGREEMENT_LIMIT) {
            return false;
        }
        track.misfit = 2;
        track.pullAgreement = 0;
        return true;
    }

    /** True even after one report, if that lay over two and a half standard deviations off. */
    public static boolean isNotable(Track track) {
        return track.misfit > NOTABLE;
    }
}
