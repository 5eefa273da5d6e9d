package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;

/**
 * Fixes in a row that agree with each other, and lie off the track that is shown for their transponder. It goes by the
 * fixes alone, and knows nothing of why the rules kept them from that track.
 *
 * @param origin where the track's last fix before them put it
 * @param last with the velocity that the fixes bear out
 * @param taker the track that the last of them went to
 */
public record Dissent(Course origin, Course first, Course last, Proof proof, Track taker) {
    private static final double SIGMAS = 6;
    private static final double OFF_COURSE_SHARE = 0.2;
    private static final double MISTIMING_S = 1;
    /** A boat that is at rest at two fixes may have moved this fast between them. */
    public static final double LEAST_PACE_MPS = 4;

    private static final double PACE_MARGIN = 1.5;
    private static final long LONGEST_INTERVAL_MS = 400_000;

    public enum Proof {
        ONE_FIX,
        /** Any two places lie on a line. */
        TWO_FIXES,
        /** Their positions are as their stated velocities say. */
        BY_VELOCITY,
        /** Their positions are evenly paced, whatever they state. */
        BY_POSITIONS
    }

    public static Dissent of(Course origin, Report fix, Track taker) {
        Course course = stated(fix);
        return new Dissent(origin, course, course, Proof.ONE_FIX, taker);
    }

    /** With one more fix. Those before it are dropped if no one object can have sent them all. */
    public Dissent with(Report fix, Track nextTaker, Course newestOrigin) {
        Course stated = stated(fix);
        if (fix.hasVelocity() && leadsTo(last, stated)) {
            return new Dissent(origin, first, stated, Proof.BY_VELOCITY, nextTaker);
        }
        Course made = madeGood(last, stated);
        if (made.speedMps() > Motion.fastestMps(fix.kind) + marginM(last, stated) / secondsBetween(last, stated)) {
            return of(newestOrigin, fix, nextTaker);
        }
        // The fix before a first one is a third place.
        if (leadsTo(proof == Proof.ONE_FIX ? madeGood(origin, first) : last, made)) {
            return new Dissent(origin, first, made, Proof.BY_POSITIONS, nextTaker);
        }
        return new Dissent(
                newestOrigin.timeMs() < last.timeMs() ? newestOrigin : origin, last, made, Proof.TWO_FIXES, nextTaker);
    }

    /** For a track that has just had a fix that lies on it. Fixes that went elsewhere may be a second transponder's. */
    public boolean isAnsweredBy(Track shown) {
        return taker == shown || shown.timeMs - last.timeMs() > LONGEST_INTERVAL_MS;
    }

    /** Of the velocity that the newest fix was given. */
    public double velocityVariance(Report fix) {
        return proof == Proof.BY_VELOCITY
                ? fix.velocity.ee
                : square(last.speedMps() / 10) + 4 * square(last.errM() / secondsBetween(first, last));
    }

    public boolean isProven() {
        return proof == Proof.BY_VELOCITY || proof == Proof.BY_POSITIONS;
    }

    /** False if the fixes began too far off for the track's own object to have sent them. */
    public boolean isWithinReach(double unaccountedS) {
        double paceMps = Math.max(LEAST_PACE_MPS, Math.max(origin.speedMps(), last.speedMps()));
        return new Offset()
                        .between(origin.latE7(), origin.lonE7(), first.latE7(), first.lonE7())
                        .length()
                < PACE_MARGIN * paceMps * (secondsBetween(origin, first) + unaccountedS) + marginM(origin, first);
    }

    /** True if an object on one course could have come to be on the other, by a smooth turn or change of speed. */
    public static boolean leadsTo(Course from, Course to) {
        double seconds = (to.timeMs() - from.timeMs()) * 1e-3;
        double speedMps = Math.max(from.speedMps(), to.speedMps());
        double changeMps = Math.hypot(to.eastMps() - from.eastMps(), to.northMps() - from.northMps());
        double turnedMps = Math.min(changeMps, Math.min(speedMps / 2, Motion.swerveM(speedMps, seconds) / seconds));
        return seconds > 0
                && Route.missM(from, to)
                        < marginM(from, to)
                                + MISTIMING_S * speedMps
                                + (OFF_COURSE_SHARE * speedMps + turnedMps / 2) * seconds;
    }

    private static Course stated(Report fix) {
        return new Course(
                fix.timeMs,
                fix.position.latE7,
                fix.position.lonE7,
                (float) fix.velocity.east,
                (float) fix.velocity.north,
                fix.errorM);
    }

    static Course madeGood(Course from, Course to) {
        Offset way = new Offset().between(from.latE7(), from.lonE7(), to.latE7(), to.lonE7());
        double seconds = secondsBetween(from, to);
        return new Course(
                to.timeMs(),
                to.latE7(),
                to.lonE7(),
                (float) (way.east / seconds),
                (float) (way.north / seconds),
                to.errM());
    }

    private static double marginM(Course one, Course other) {
        return SIGMAS * Math.max(one.errM(), other.errM());
    }

    private static double secondsBetween(Course from, Course to) {
        return Math.max(1, to.timeMs() - from.timeMs()) * 1e-3;
    }
}
