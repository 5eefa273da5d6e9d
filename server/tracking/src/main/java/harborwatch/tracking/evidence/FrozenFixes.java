package harborwatch.tracking.evidence;

import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;

/**
 * A receiver that has lost its satellites may go on sending its last position as new. That looks the same as a ship that
 * has stopped and sends an old speed, so the fixes are believed unless scans see the ship go on.
 */
public final class FrozenFixes {
    /** A position that is converted twice may differ by this much. */
    private static final double SAME_PLACE_M = 1.5;

    private static final double SIGMAS = 4;
    /** Of the way that it should have made. */
    private static final double STANDING_SHARE = 0.2;

    private static final double HARDEST_BRAKING_MPS2 = 6;
    private static final double LOST_FIXES_S = 15;

    private FrozenFixes() {}

    /** True for a new fix that stands where the last did, though that one was under way. */
    public static boolean repeats(Track track, Report fix) {
        Transponder own = track.transponder;
        Course last = own.fix;
        if (last == null || fix.timeMs <= last.timeMs()) {
            return false;
        }
        double wayM = last.distanceTo(last.timeMs(), fix.position.latE7, fix.position.lonE7);
        if (stopsDead(track, last, fix) && wayM < last.speedMps() * LOST_FIXES_S) {
            return true;
        }
        if (own.stuckMs != 0) {
            return wayM < (fix.speedMps > Motion.ANCHORED_MPS ? SIGMAS * fix.errorM : SAME_PLACE_M);
        }
        double runM = Math.min(last.speedMps(), fix.speedMps) * (fix.timeMs - last.timeMs()) * 1e-3;
        return last.speedMps() > Motion.ANCHORED_MPS
                && fix.timeMs - last.timeMs() >= Transponder.ECHO_MS
                && (track.believesVelocities() || own.lastPrint != own.printBefore)
                && wayM < Math.max(SAME_PLACE_M, Math.min(SIGMAS * fix.errorM, STANDING_SHARE * runM));
    }

    /** The fix that a flight repeats may have been lost or rounded at first. But no flight comes to rest so fast. */
    private static boolean stopsDead(Track track, Course last, Report fix) {
        return last.speedMps() > Motion.FASTEST_VESSEL_MPS
                && fix.hasVelocity()
                && fix.speedMps < Motion.ANCHORED_MPS
                && track.believesVelocities()
                && (track.transponder.stuckMs != 0
                        || last.speedMps() > HARDEST_BRAKING_MPS2 * (fix.timeMs - last.timeMs()) * 1e-3)
                && (track.transponder.stuckMs != 0
                        || last.distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7) > SIGMAS * fix.errorM);
    }

    /** Notes a fix that {@link #repeats}, and returns true if it must not move its track. */
    public static boolean isBelied(Track track, Report fix) {
        Transponder own = track.transponder;
        boolean isFirst = own.stuckMs == 0;
        own.stuckMs = isFirst ? own.heardMs : own.stuckMs;
        double offM = Course.of(track).distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7);
        boolean isOff = offM > SIGMAS * Math.hypot(fix.errorM, track.errM);
        boolean goesOn =
                track.isFlying() || (track.isSeenAt(fix.timeMs) && (isOff || track.speedMps() > Motion.ANCHORED_MPS));
        boolean isBelied = (track.isOnScreen() && goesOn) || (own.isParted && isOff);
        if (isBelied) {
            track.leanOnScans();
            own.isParted = isOff && (own.isParted || (!isFirst && track.isSeenAt(fix.timeMs)));
            own.spokeMs = Math.max(own.spokeMs, fix.timeMs);
        }
        return isBelied;
    }
}
