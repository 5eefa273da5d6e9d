package harborwatch.feeds.asterix;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.model.Observations;

/** Follows a rotating antenna by its north markers and sector crossings, to tell which scan a plot belongs to. */
final class Antenna {
    private static final double MIN_PERIOD_MS = 500;
    private static final double MAX_PERIOD_MS = 30_000;
    /** A target that crosses north against the beam is seen twice in one turn, the second time just before north. */
    private static final double LAST_SURE_AZIMUTH_DEG = 358;

    private long markMs = NO_TIME;
    /** Whole turns are the scan number, and the fraction is the azimuth. */
    private double markTurns;

    private double periodMs = Double.NaN;
    private boolean periodIsStated;

    void statePeriod(double statedMs) {
        if (statedMs >= MIN_PERIOD_MS && statedMs <= MAX_PERIOD_MS) {
            periodMs = statedMs;
            periodIsStated = true;
        }
    }

    /** The beam crossed an azimuth. */
    void mark(long timeMs, double azimuthDeg) {
        double fraction = azimuthDeg / 360;
        if (markMs == NO_TIME || Math.abs(timeMs - markMs) > 2 * MAX_PERIOD_MS) {
            // No antenna turns faster than this counts, so scan numbers keep rising across a restart.
            markTurns = Math.floor(timeMs / MIN_PERIOD_MS) + fraction;
            markMs = timeMs;
        } else if (timeMs > markMs) {
            double advance = fraction - markTurns - Math.ceil(fraction - markTurns) + 1;
            double measuredMs = (timeMs - markMs) / advance;
            if (!Double.isNaN(periodMs) && (periodIsStated || measuredMs > periodMs)) {
                // Whole turns may have passed unheard.
                advance += Math.rint((timeMs - markMs) / periodMs - advance);
                measuredMs = (timeMs - markMs) / advance;
            }
            if (!periodIsStated && measuredMs >= MIN_PERIOD_MS && measuredMs <= MAX_PERIOD_MS) {
                periodMs = measuredMs;
            }
            markTurns += advance;
            markMs = timeMs;
        }
    }

    /** {@link Observations#NO_SCAN} unless the beam was at that azimuth at about that time. */
    long scanOf(long timeMs, double azimuthDeg) {
        if (markMs == NO_TIME || azimuthDeg > LAST_SURE_AZIMUTH_DEG) {
            return Observations.NO_SCAN;
        }
        double turnsSinceMark = (timeMs - markMs) / periodMs;
        double scan = markTurns + turnsSinceMark - azimuthDeg / 360;
        boolean sure = Math.abs(turnsSinceMark) < 2 && Math.abs(scan - Math.rint(scan)) < 0.35;
        return sure ? Math.round(scan) : Observations.NO_SCAN;
    }
}
