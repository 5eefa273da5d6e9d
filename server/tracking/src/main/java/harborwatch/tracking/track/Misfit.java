package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Report;

/**
 * Notices a track that lies still while its objects move. In the path of a convoy it gets a plot on every scan, but
 * fits them badly, and different sensors put them on the same side of it.
 */
public final class Misfit {
    private static final float USUAL = 2;
    private static final double LARGEST_SQUARED = 12;
    private static final double GAIN = 0.25;
    private static final double NOTABLE = 3.2;
    private static final double LIMIT = 4.6;
    /** In an anchorage a neighbour's plot is the likelier cause of a bad fit. */
    private static final double ANCHORAGE_ALLOWANCE = 4;

    private static final double AGREEMENT_GAIN = 0.12;
    private static final double AGREEMENT_LIMIT = 1.1;

    /** The recent mean of its plots' squared distances, which is 2 if the filter is right. */
    private float mean = USUAL;

    /** The last residual, in standard deviations, and how well those of different sensors have agreed. */
    private float pullEast;

    private float pullNorth;
    private float pullAgreement;

    public float mean() {
        return mean;
    }

    public void keep(Fields fields) {
        mean = fields.real(mean, USUAL);
    }

    /** Takes in a report's residual. Returns true, and starts afresh, once the fit has been too bad for chance. */
    public boolean isTooLarge(Track track, Report report, Measurement residual, double distanceSquared) {
        double squared = Numbers.clamp(distanceSquared, 0, LARGEST_SQUARED);
        double scale = Math.sqrt(squared / (1e-3 + square(residual.east) + square(residual.north)));
        float east = (float) (residual.east * scale);
        float north = (float) (residual.north * scale);
        mean += (float) (GAIN * (squared - mean));
        if (track.lastSensorKey != report.sensor.key) {
            double product = east * pullEast + north * pullNorth;
            pullAgreement += (float) (AGREEMENT_GAIN * (product - pullAgreement));
        }
        pullEast = east;
        pullNorth = north;
        if (mean <= LIMIT + ANCHORAGE_ALLOWANCE * track.anchorage && pullAgreement <= AGREEMENT_LIMIT) {
            return false;
        }
        mean = USUAL;
        pullAgreement = 0;
        return true;
    }

    /** True even after one report, if that lay over two and a half standard deviations off. */
    public boolean isNotable() {
        return mean > NOTABLE;
    }
}
