package harborwatch.tracking.track;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.tracking.sensor.Report;

/**
 * Keeps whether a track is a casualty, which association needs. A signal makes it one at once. The alerts decide which emergency it
 * shows, and when that is over: see {@code OwnFleet}.
 */
public final class Distress {
    private Distress() {}

    /** Call it for every report that is listed on the track. Returns true if that signals distress. */
    public static boolean hear(Track track, Report report) {
        if (report.hasIdentity() && !report.cancels() && !track.isLabelled(report.identity)) {
            track.isOnlyCalled =
                    report.signals() && (!track.hasIdentity() || (track.isOnlyCalled && !report.hasVelocity()));
        }
        if (report.signals()) {
            raise(track, report.emergency(), report.sensorTimeMs);
            track.companion().signalledMs = report.timeMs;
        }
        return report.signals();
    }

    public static void raise(Track track, Emergency emergency, long timeMs) {
        track.distressMs = Math.max(track.distressMs, timeMs);
        if (!track.isInDistress()) {
            set(track, emergency);
        }
    }

    public static void set(Track track, Emergency emergency) {
        track.condition = Condition.with(track.condition, emergency);
        track.doubts.isSecondPlace &= emergency != Emergency.NONE;
        track.doubts.isOneOfTwo &= emergency != Emergency.NONE;
        track.hasCompany &= emergency != Emergency.NONE;
    }
}
