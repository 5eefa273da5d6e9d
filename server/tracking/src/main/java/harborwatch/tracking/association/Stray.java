package harborwatch.tracking.association;

import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/** A plot that no shown track has moved on with. */
final class Stray {
    /** What a run pays for each e-fold of the scans that it may have taken its next plot from. */
    private static final double PER_CHOICE = 1.3;

    private static final double RARITY = 2;
    private static final double NEW_PER_M2_MS = 2e-11;

    private static final int SLOW_HITS = 6;
    private static final double SHARP_M = 50;

    final Sensor sensor;
    final long timeMs;
    final boolean isSharp;
    final @Nullable Height height;
    /** The track that it began or moved, if any. */
    @Nullable
    Track track;
    /** The likeliest that ends with it. */
    @Nullable
    Run run;

    /** The last stray of the run that it has gone to prove. */
    @Nullable
    Stray spentOn;
    /** How many plots like it are to be expected by chance, in a scan. */
    double chancePerM2;
    /** The same, from the slow objects that earlier strays may be of. */
    double ifSlowPerM2;
    /** How often the sensors around it scan, taken together. */
    double scansPerMs;

    private final float ee;
    private final float en;
    private final float nn;
    private final float mistiming;

    Stray(Report plot) {
        sensor = plot.sensor;
        timeMs = plot.timeMs;
        isSharp = plot.errorM <= Report.ROUGH_M;
        Height measured = plot.height();
        height = measured == null ? null : measured.copy();
        ee = (float) plot.error.ee;
        en = (float) plot.error.en;
        nn = (float) plot.error.nn;
        mistiming = (float) plot.timeVariance;
    }

    Measurement error(Measurement into, double east, double north) {
        return into.at(east, north).spread(ee, en, nn);
    }

    /** Of both axes together. */
    double variance() {
        return ee + nn;
    }

    /** In s2. */
    double mistiming() {
        return mistiming;
    }

    double secondsAfter(Stray earlier) {
        return (timeMs - earlier.timeMs) * 1e-3;
    }

    /** The log odds that it is the first of a fast object. The thicker the clutter, the fewer of the strays are. */
    double oddsAlone() {
        return -Numbers.roughLog(RARITY + chancePerM2 / sensor.strayField.periodMs() / NEW_PER_M2_MS);
    }

    /** The log odds that it is an object's next plot after another, if that gives it a density of one. */
    double oddsAfter(Stray earlier) {
        double gapMs = (double) (timeMs - earlier.timeMs);
        // A sensor that has seen one object twice scans at least as often.
        boolean showsPeriod = earlier.sensor == sensor && !sensor.rhythm.isCurrent();
        double share = showsPeriod ? Math.min(1, gapMs / sensor.strayField.periodMs()) : 1;
        return -Numbers.roughLog(share * chancePerM2 + ifSlowPerM2)
                - PER_CHOICE * Numbers.roughLog(Math.max(1, gapMs * scansPerMs));
    }

    /** True once its track has found the next plots by itself, or it has gone to prove a run. */
    boolean isExplained(Report plot) {
        if (track == null || track.isShownUnproven()) {
            return isSpentFor(plot);
        }
        // A slow track can keep up with a flight for a while, if the plots are coarse.
        boolean isSlow = track.hits >= SLOW_HITS && track.errM < SHARP_M && !track.isFlying();
        return isSpentFor(plot) || ((track.wasEverLive || isSlow) && (run == null || track.timeMs != timeMs));
    }

    /** A second plot in the scan that has proven a run is a second object's, which has flown beside the first. */
    boolean isSpentFor(Report plot) {
        return spentOn != null
                && (spentOn.sensor != plot.sensor
                        || Math.abs(plot.timeMs - spentOn.timeMs) > 1000 * Runs.SHORTEST_SCAN_S);
    }
}
