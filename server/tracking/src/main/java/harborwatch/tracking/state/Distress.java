package harborwatch.tracking.state;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.TrackRows;
import harborwatch.tracking.sensor.Report;
import java.util.List;

/**
 * Keeps a track's alarm. Most calls are sent once, and not every sensor passes them on, so a report without one ends
 * nothing. An alarm ends by a cancellation, or a stated time after its last signal.
 *
 * <p>Calls and cancellations count in the order in which they were made, however late or often they are reported. Of two
 * that were made at one moment, the call counts.
 */
final class Distress {
    /** An unanswered call is repeated about every four minutes. */
    private static final long HOLD_MS = 900_000;
    /** A plot cannot say that a transponder has stopped signalling. */
    private static final long HOLD_ON_PLOTS_MS = 1_800_000;

    /** A signal and its cancellation are often dated by different clocks. One that states its age is taken at its word. */
    private static final long CLOCKS_DIFFER_MS = 5_000;

    private static final long TURN_MS = 60_000;
    private static final List<Emergency> GRAVEST_FIRST = List.of(
            Emergency.SQUAWK_7500,
            Emergency.MAN_OVERBOARD,
            Emergency.EPIRB,
            Emergency.SART,
            Emergency.SQUAWK_7700,
            Emergency.DISTRESS,
            Emergency.SQUAWK_7600);

    private Distress() {}

    /** Call it for every report that is listed on the track. Returns true if that concerns its alarm. */
    static boolean hear(Track track, Report report) {
        if (report.hasIdentity() && !report.cancels() && !track.isLabelled(report.identity)) {
            track.isOnlyCalled =
                    report.signals() && (!track.hasIdentity() || (track.isOnlyCalled && !report.hasVelocity()));
        }
        if (report.signals()) {
            raise(track, report.emergency(), report.saidMs, report.sensorTimeMs);
            return true;
        }
        boolean speaksForIt = report.hasIdentity() || !track.hasIdentity();
        if (report.cancels() && speaksForIt) {
            cancel(track, report);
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

    /** Gives one track the alarm of another on its object, or else what that one knows of a cancellation. */
    static void pass(Track from, Track to) {
        if (from.isInDistress()) {
            raise(to, Condition.emergency(from.condition), from.saidMs, from.distressMs);
        } else if (!to.isInDistress() && from.identity == to.identity) {
            note(to, from.saidMs, from.distressMs);
        }
    }

    static void cancel(Track track, Report cancellation) {
        boolean isLater = cancellation.statesSignalAge
                ? cancellation.saidMs > track.saidMs
                : cancellation.saidMs >= track.saidMs - CLOCKS_DIFFER_MS;
        if (isLater) {
            // Further reports of the call that it ends must stay behind it.
            long saidMs = Math.max(cancellation.saidMs, track.saidMs + (track.isInDistress() ? 1 : 0));
            note(track, saidMs, cancellation.sensorTimeMs);
            set(track, Emergency.NONE);
        }
    }

    static void cancel(Track track, long saidMs) {
        if (saidMs > track.saidMs) {
            note(track, saidMs, saidMs);
            set(track, Emergency.NONE);
        }
    }

    private static void raise(Track track, Emergency emergency, long saidMs, long timeMs) {
        boolean isNewest = saidMs >= track.saidMs;
        if (isNewest || track.isInDistress()) {
            note(track, saidMs, timeMs);
        }
        Emergency shown = Condition.emergency(track.condition);
        if (isNewest
                && (!takesTurns(track, emergency, timeMs)
                        || GRAVEST_FIRST.indexOf(emergency) < GRAVEST_FIRST.indexOf(shown))) {
            track.formerEmergency = emergency == shown ? track.formerEmergency : shown;
            track.emergencyMs = timeMs;
            set(track, emergency);
        }
    }

    private static void note(Track track, long saidMs, long timeMs) {
        track.saidMs = Math.max(track.saidMs, saidMs);
        track.distressMs = Math.max(track.distressMs, Math.max(track.saidMs, timeMs));
    }

    /** A new kind is shown at once. If the one before then comes again, both are being sent, and the graver stays. */
    private static boolean takesTurns(Track track, Emergency emergency, long timeMs) {
        return track.isInDistress() && emergency == track.formerEmergency && timeMs - track.emergencyMs < TURN_MS;
    }

    private static void set(Track track, Emergency emergency) {
        if (emergency != Emergency.NONE && !track.isInDistress()) {
            track.episode = (char) (track.episode % TrackRows.MOST_EPISODE + 1);
        }
        track.condition = Condition.with(track.condition, emergency);
        track.hasCompany &= emergency != Emergency.NONE;
    }
}
