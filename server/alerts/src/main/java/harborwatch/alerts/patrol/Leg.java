package harborwatch.alerts.patrol;

import com.google.common.geometry.S2EdgeUtil;
import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import java.util.Optional;

/** A part of the straight way between two updates. {@code leavesByHeight} if it ends at a ceiling or floor. */
record Leg(S2Point from, S2Point to, boolean leavesByHeight) {
    /** The part that lies within a zone's heights and hours, if any does. */
    static Optional<Leg> within(Shape shape, Schedule hours, Pose before, Pose now) {
        long passedMs = Math.max(0, now.timeMs - before.timeMs);
        Schedule.Spell open = hours.spellWithin(now.timeMs - passedMs, now.timeMs);
        double firstM = Float.isNaN(before.altM) ? now.altM : before.altM;
        if (open == null || shape.beyondM(firstM) * shape.beyondM(now.altM) > 0) {
            return Optional.empty();
        }
        double start = passedMs == 0 ? 0 : (double) (open.fromMs() - before.timeMs) / passedMs;
        double end = passedMs == 0 ? 1 : (double) (open.toMs() - before.timeMs) / passedMs;
        double closing = end;
        double climbM = now.altM - firstM;
        if (Math.abs(climbM) > 0) {
            start = Math.max(start, -shape.beyondM(firstM) / climbM);
            end = Math.min(end, 1 - shape.beyondM(now.altM) / climbM);
        }
        return start > end
                ? Optional.empty()
                : Optional.of(new Leg(at(start, before, now), at(end, before, now), end < closing));
    }

    boolean endsInside(Shape shape) {
        return !leavesByHeight && shape.depthM(to) >= 0;
    }

    boolean touches(Shape shape) {
        return shape.depthM(from) >= 0 || shape.depthM(to) >= 0 || shape.liesBetween(from, to);
    }

    private static S2Point at(double share, Pose before, Pose now) {
        return S2EdgeUtil.interpolate(share, before.position(), now.position());
    }
}
