package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a casualty's own fixes have put it, as straight legs, for as long as a relay may repeat them. A relay that rounds is known
 * by these alone.
 */
public final class Wake {
    private static final int MOST_LEGS = 40;
    private static final double OFF_LEG_M = 50;
    private static final double ROUNDED_MPS = 1;
    private static final double SPEED_SHARE = 0.4;
    /** A fix that was missed lies no further on than its ship goes in this time. */
    private static final long MISSED_MS = 5_000;

    public static final double LONGEST_DELAY_S = 1_800;

    /** A tenth of a minute, as long-range AIS gives it, or three decimals of a degree. */
    public static final double ROUNDED_M = 200;

    /** Oldest first. Each holds until the next begins. */
    private final List<Course> legs = new ArrayList<>();

    private final long sinceMs;

    private Wake(long sinceMs) {
        this.sinceMs = sinceMs;
    }

    /** It changes only when the casualty turns. */
    public static final class Notes implements StatePiece {
        @Override
        public void write(Track track, ByteWriter out) {
            if (track.wake != null) {
                out.putVarint(track.wake.sinceMs);
                for (Course leg : track.wake.legs) {
                    out.putSignedVarint(leg.timeMs() - track.wake.sinceMs);
                    out.putInt(leg.latE7()).putInt(leg.lonE7());
                    out.putFloat(leg.eastMps()).putFloat(leg.northMps());
                }
            }
        }

        @Override
        public void read(Track track, ByteReader in) {
            Wake wake = in.remaining() == 0 ? null : new Wake(in.getVarint());
            while (wake != null && in.remaining() > 0) {
                long timeMs = wake.sinceMs + in.getSignedVarint();
                wake.legs.add(new Course(timeMs, in.getInt(), in.getInt(), in.getFloat(), in.getFloat(), 0));
            }
            track.wake = wake;
        }
    }

    /** Call it for each fix that moves a track. */
    public static void note(Track track, Report fix) {
        if (!track.isInDistress() || track.isBeacon()) {
            track.wake = null;
        } else if (fix.hasVelocity()) {
            Wake wake = track.wake == null ? new Wake(fix.timeMs) : track.wake;
            track.wake = wake;
            wake.add(fix, track);
        }
    }

    private void add(Report fix, Track track) {
        Course last = legs.isEmpty() ? null : legs.getLast();
        if (last != null && (fix.timeMs < last.timeMs() + MISSED_MS || continues(last, fix))) {
            return;
        }
        legs.add(Course.of(fix, track));
        while (legs.size() > MOST_LEGS
                || (legs.size() > 1 && fix.timeMs - legs.get(1).timeMs() > 1_000 * LONGEST_DELAY_S)) {
            legs.removeFirst();
        }
    }

    private static boolean continues(Course leg, Report fix) {
        return movesAlike(leg, fix) && leg.distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7) < OFF_LEG_M;
    }

    /** True if the casualty, which was last heard at that time, has been at a fix's place, on its course and at its speed. */
    public boolean holds(Report fix, long heardMs) {
        for (int i = 0; i < legs.size() && fix.hasVelocity(); i++) {
            Course leg = legs.get(i);
            long untilMs =
                    Math.max(leg.timeMs(), i + 1 < legs.size() ? legs.get(i + 1).timeMs() : heardMs);
            long passedMs = Math.clamp(nearestMs(leg, fix), leg.timeMs() - MISSED_MS, untilMs + MISSED_MS);
            if (movesAlike(leg, fix)
                    && leg.distanceTo(passedMs, fix.position.latE7, fix.position.lonE7) < ROUNDED_M + OFF_LEG_M) {
                return true;
            }
        }
        return false;
    }

    public boolean beganBefore(Track track) {
        return sinceMs < track.birthMs;
    }

    private static long nearestMs(Course leg, Report fix) {
        Offset way = new Offset().between(leg.latE7(), leg.lonE7(), fix.position.latE7, fix.position.lonE7);
        double speedMps = Math.max(leg.speedMps(), 0.01);
        double alongM = (way.east * leg.eastMps() + way.north * leg.northMps()) / speedMps;
        return leg.timeMs() + (long) (1_000 * alongM / speedMps);
    }

    private static boolean movesAlike(Course leg, Report fix) {
        return Math.hypot(fix.velocity.east - leg.eastMps(), fix.velocity.north - leg.northMps())
                < ROUNDED_MPS + SPEED_SHARE * leg.speedMps();
    }
}
