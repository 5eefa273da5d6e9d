package harborwatch.tracking.state;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.tracking.sensor.Report;

/**
 * Keeps a track's alarm. Most calls are sent once, and not every sensor passes them on, so a report without one ends
 * nothing. An alarm ends by a cancellation, or a stated time after its last signal.
 */
final class Distress {
    /** An unanswered call is repeated about every four minutes. */
    private static final long HOLD_MS = 900_000;
    /** A plot cannot say that a transponder has stopped signalling. */
    private static final long HOLD_ON_PLOTS_MS = 1_800_000;

    /** A signal and its cancellation are often dated by different clocks. */
    private static final long CLOCKS_DIFFER_MS = 5_000;

    private Distress() {}

    /** Call it for every report that is listed on the track. Returns true if that concerns its alarm. */
    static boolean hear(Track track, Report report) {
        if (report.signals()) {
            raise(track, report.emergency(), report.timeMs);
            return true;
        }
        boolean speaksForIt = report.hasIdentity() || !track.hasIdentity();
        if (report.cancels() && speaksForIt) {
            cancel(track, report.timeMs);
            return true;
        }
        if (track.isInDistress()
                && !report.sensor.isSupervisor
                && report.timeMs - track.distressMs >= (speaksForIt ? HOLD_MS : HOLD_ON_PLOTS_MS)) {
            set(track, Emergency.NONE);
            return true;
        }
        return false;
    }

    /** Gives one track the alarm of another on its object, if that has one. */
    static void pass(Track from, Track to) {
        if (from.isInDistress()) {
            raise(to, Condition.emergency(from.condition), from.distressMs);
        }
    }

    static void cancel(Track track, long timeMs) {
        if (timeMs >= track.distressMs - CLOCKS_DIFFER_MS) {
            set(track, Emergency.NONE);
            track.distressMs = Math.max(timeMs, track.distressMs);
        }
    }

    private static void raise(Track track, Emergency emergency, long timeMs) {
        if (timeMs >= track.distressMs) {
            set(track, emergency);
            track.distressMs = timeMs;
        }
    }

    private static void set(Track track, Emergency emergency) {
        track.condition = Condition.with(track.condition, emergency);
    }
}
