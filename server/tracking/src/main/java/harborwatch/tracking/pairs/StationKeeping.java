package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Route;
import harborwatch.tracking.track.Track;
import java.util.Arrays;

/**
 * Compares a ship with an echo by the places of her fixes alone. Her track will not do: between fixes it follows the
 * velocity that she states, which may be an old one. Reused, to save garbage. See journal/next-fix.md.
 */
public final class StationKeeping {
    /** A little more than the usual longest time between the fixes of a ship under way. */
    private static final long LONGEST_MS = 33_000;

    private static final long TRAIL_MS = 24_000;
    /** Before its trail begins, an echo strayed from its course by about this share of its way. */
    private static final double UNCHARTED_SHARE = 0.12;

    /** Fixes can seem to bear out a course that is this far off. */
    private static final double UNNOTICED_RAD = 0.5;

    private static final double FITTING_SQUARED = 12;
    private static final double MISTIMING_S = 0.6;
    /** In radians a second. */
    private static final double TURN_RATE = 0.008;
    /** How far a hull may point off its course, in radians. */
    private static final double OFF_COURSE = 0.3;

    private final Tracks tracks;
    private final Gaussian place = new Gaussian();
    private final Offset offset = new Offset();
    /** From the antenna to the echo, at her last fix and at an earlier one. */
    private final Measurement way = new Measurement();

    private final Measurement before = new Measurement();
    private final Measurement change = new Measurement();

    private Course first = Course.NOWHERE;

    public StationKeeping(Tracks tracks) {
        this.tracks = tracks;
    }

    /** True if her last fix lay within her hull's reach of an echo, and her fixes have not drawn past it. */
    public boolean holds(Track ship, Track echo) {
        Course last = ship.transponder.fix;
        if (last == null) {
            return false;
        }
        long sinceMs = last.timeMs() - Math.max(LONGEST_MS, (long) (1_100 * ship.transponder.intervalS));
        first = Arrays.stream(ship.transponder.route.legs)
                .filter(leg -> leg.timeMs() >= sinceMs)
                .findFirst()
                .orElse(last);
        // A leg begins on each fix that belies the one before. With none, only a recent turn can have gone unnoticed.
        Course leg = ship.transponder.route.legAt(last.timeMs());
        boolean isBorneOut = leg != null && leg.timeMs() < sinceMs;

        if (isBorneOut && Gaps.partingMps(Course.of(echo), last) > UNNOTICED_RAD * last.speedMps()) {
            return false;
        }
        measure(first, echo, before);
        measure(last, echo, way);
        double swingRad = TURN_RATE * (last.timeMs() - first.timeMs()) * 1e-3;
        change.from(before, way).widenAlong(way.north, -way.east, square(swingRad));
        return (way.length() < Hull.reachM(ship) || way.distanceSquared() < 2 * FITTING_SQUARED)
                && change.distanceSquared() < FITTING_SQUARED;
    }

    /** Call it after {@link #holds}. True if that fix lay ahead or astern of the echo, as an antenna does. */
    public boolean liesInLine(Track echo) {
        double east = echo.eastMps / echo.speedMps();
        double north = echo.northMps / echo.speedMps();
        return square(way.east * north - way.north * east)
                < FITTING_SQUARED * way.varianceAlong(north, -east) + square(OFF_COURSE * way.length());
    }

    /** True if a ship's fixes have gone the way of an echo that is seen in her place, and plainly not the way that they state. */
    public boolean beliesVelocity(Track ship, Track echo) {
        Course last = ship.transponder.fix;
        if (last == null
                || !ship.believesVelocities()
                || echo.hits < Tuning.CONVERGED_HITS
                || echo.speedMps() < Motion.ANCHORED_MPS
                || !tracks.detections.isSeenInPlaceOf(echo, ship)
                || !holds(ship, echo)) {
            return false;
        }
        double runM = echo.speedMps() * (last.timeMs() - first.timeMs()) * 1e-3;
        double allowedM = Math.sqrt(2 * FITTING_SQUARED) * last.errM() + UNCHARTED_SHARE * runM;
        return Route.missM(first, last) > Math.max(allowedM, 2 * change.length()) && liesInLine(echo);
    }

    private void measure(Course fix, Track echo, Measurement into) {
        tracks.locate(echo, fix.timeMs(), place);
        offset.between(fix.latE7(), fix.lonE7(), echo.latE7, echo.lonE7);
        double unchartedS = Math.max(0, echo.timeMs - fix.timeMs() - TRAIL_MS) * 1e-3;
        double variance = square(fix.errM()) + square(UNCHARTED_SHARE * echo.speedMps() * unchartedS);
        into.at(offset.east + place.x, offset.north + place.y)
                .spread(place.xx + variance, place.xy, place.yy + variance)
                .widenAlong(echo.eastMps, echo.northMps, square(MISTIMING_S));
    }
}
