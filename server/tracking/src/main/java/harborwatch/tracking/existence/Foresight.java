package harborwatch.tracking.existence;

import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Track;

/**
 * Keeps one invariant: <b>a nameless flight earns nothing by plots that it did not foretell.</b> Its gate is hundreds of
 * metres wide, so one made of clutter finds plots too. Missed scans speak against it, but none is charged while scans are
 * skipped or lost. Where in the gate its plots fall needs no knowledge of scans.
 */
public final class Foresight {
    /** For a track that no plot has moved on since it was made, or read from a row. */
    public static final int UNTRIED = -1;

    private static final int TO_BE_LIVE = 4;
    private static final int PROVEN = 6;
    private static final int MOST = 12;
    private static final int PER_PLOT = 2;

    private static final double MARGIN_M = 30;
    private static final double ERRORS = 3;
    /** Two sensors that see one stray at once say nothing of a course. */
    private static final long SAME_MOMENT_MS = 1_000;
    /** An aircraft that turns is off its course, but clutter does not follow it through every scan of a sensor. */
    private static final int UNBROKEN_SCANS = 6;

    /** What a plot that was not foretold says of a flight that is in doubt, as log odds. */
    private static final double AGAINST = -3;

    private Foresight() {}

    /**
     * Call it before a plot moves a track on.
     *
     * @param missM how far the plot lies from where the track expected it
     * @param seenScans a bit for each of that sensor's last scans that saw the track
     * @return what the plot may add to the score, at most
     */
    public static double weigh(Track track, Report plot, double missM, int seenScans) {
        if (track.foresight == UNTRIED) {
            track.foresight = track.isPublishedLive() ? PROVEN : 0;
        }
        if (!applies(track)) {
            return Double.POSITIVE_INFINITY;
        }
        boolean isBorneOut = missM < MARGIN_M + ERRORS * Math.sqrt(plot.error.ee + plot.error.nn)
                || isUnbroken(track, plot, seenScans);
        if (plot.timeMs - track.timeMs >= SAME_MOMENT_MS || track.lastSensorKey == plot.sensor.key) {
            track.foresight = Math.clamp(track.foresight + (isBorneOut ? PER_PLOT : -PER_PLOT), 0, MOST);
        }
        return !isBorneOut && track.wasEverLive && track.foresight == 0 ? AGAINST : Double.POSITIVE_INFINITY;
    }

    /** A takeover forgets the scans before it. For a flight that was live, those since will do. */
    private static boolean isUnbroken(Track track, Report plot, int seenScans) {
        int run = Integer.numberOfTrailingZeros(~seenScans);
        int watchedMs = track.watchedFor((int) plot.timeMs);
        boolean isInherited = track.isPublishedLive() && watchedMs < track.spanMs();
        return run >= UNBROKEN_SCANS || (isInherited && watchedMs < (run + 1) * plot.sensor.rhythm.periodMs());
    }

    /** For a track whose course a run of reports has borne out. */
    public static void grant(Track track) {
        track.foresight = Math.max(track.foresight, PROVEN);
    }

    static boolean doubts(Track track) {
        return applies(track) && track.foresight != UNTRIED && track.foresight < TO_BE_LIVE;
    }

    private static boolean applies(Track track) {
        return track.isFlying() && !track.hasIdentity() && track.label == null && !track.isInDistress();
    }
}
