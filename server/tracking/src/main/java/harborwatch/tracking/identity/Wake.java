package harborwatch.tracking.identity;

import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import java.util.ArrayDeque;
import java.util.Deque;

/** A casualty's own fixes, for as long as a relay may repeat them. A relay that rounds is known by these alone. */
public final class Wake {
    private static final long EVERY_MS = 5_000;
    private static final double ROUNDED_MPS = 1;
    private static final double SPEED_SHARE = 0.4;
    /** A fix that was missed lies no further on than its ship goes in this time. */
    private static final double MISSED_S = 5;

    private final Deque<Course> fixes = new ArrayDeque<>();
    private final long sinceMs;

    private Wake(long sinceMs) {
        this.sinceMs = sinceMs;
    }

    /** Call it for each fix that moves a track. */
    static void note(Track track, Report fix) {
        if (!track.isInDistress() || track.isBeacon()) {
            track.wake = null;
        } else if (fix.hasVelocity()) {
            Wake wake = track.wake == null ? new Wake(fix.timeMs) : track.wake;
            track.wake = wake;
            wake.add(Course.of(fix, track));
        }
    }

    private void add(Course fix) {
        if (fixes.isEmpty() || fix.timeMs() - fixes.getLast().timeMs() >= EVERY_MS) {
            fixes.addLast(fix);
            while (fix.timeMs() - fixes.getFirst().timeMs() > 1_000 * Relays.LONGEST_DELAY_S) {
                fixes.removeFirst();
            }
        }
    }

    /** True if the casualty has been at a fix's place, on its course and at its speed. */
    boolean holds(Report fix) {
        return fix.hasVelocity() && fixes.stream().anyMatch(own -> isLike(own, fix));
    }

    boolean beganBefore(Track track) {
        return sinceMs < track.birthMs;
    }

    private static boolean isLike(Course own, Report fix) {
        return Math.hypot(fix.velocity.east - own.eastMps(), fix.velocity.north - own.northMps())
                        < ROUNDED_MPS + SPEED_SHARE * own.speedMps()
                && own.distanceTo(own.timeMs(), fix.position.latE7, fix.position.lonE7)
                        < Relays.ROUNDED_M + MISSED_S * own.speedMps();
    }
}
