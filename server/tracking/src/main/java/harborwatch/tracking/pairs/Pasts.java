package harborwatch.tracking.pairs;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Leap;
import harborwatch.tracking.track.Track;

/**
 * Keeps one invariant: <b>a merge leaves a trail that one ship can have sailed.</b> A track that has long gone unseen is so
 * vague that it fits any neighbour now. But it was once sharp, and the neighbour has a past too.
 */
public final class Pasts {
    private static final long SHORTEST_GAP_MS = 5_000;
    /** For two echoes of one hull. */
    private static final double MARGIN_M = 120;

    private static final double ERRORS = 3;
    private static final double PACE_MARGIN = 1.3;
    private static final double GAINED_MPS = 3;

    private static final long TRAIL_MS = 28_000;
    private static final double BESIDE_M = 20;

    private final Tracks tracks;
    private final Room room;
    private final Gaussian then = new Gaussian();
    private final Offset gap = new Offset();

    public Pasts(Tracks tracks) {
        this.tracks = tracks;
        room = new Room(tracks);
    }

    /** True if one ship was lost where the other was not, or further from it than it can have come since. */
    public boolean areTwo(Track one, Track other) {
        Track lost = one.timeMs < other.timeMs ? one : other;
        Track later = lost == one ? other : one;
        if (lost.isFlight() || later.isFlight() || (lost.hasIdentity() && lost.identity == later.identity)) {
            return false;
        }
        if (tracks.clock.areScansMissing() && mayBeNeighbours(lost, later)) {
            return true;
        }
        if (later.timeMs - lost.timeMs < SHORTEST_GAP_MS || lost.hits < Tuning.CONVERGED_HITS) {
            return false;
        }
        Course last = Leap.lastSureCourse(lost);
        double marginM = MARGIN_M + lost.echoM() + later.echoM() + ERRORS * (last.errM() + later.errM);
        double fastestMps =
                PACE_MARGIN * Math.max(last.speedMps(), Math.min(later.speedMps(), 2 * last.speedMps())) + GAINED_MPS;
        gap.between(later.latE7, later.lonE7, last.latE7(), last.lonE7());
        if (gap.length() > marginM + fastestMps * (later.timeMs - last.timeMs()) * 1e-3) {
            return true;
        }
        if (later.birthMs > last.timeMs()) {
            return lost.downtimeBy(tracks.clock) > Blindness.DOUBTFUL_MS && fitsAnotherLostShip(later, lost);
        }
        boolean isOnItsTrail = tracks.trails.locate(later, last.timeMs(), 0, then);
        if (!isOnItsTrail) {
            var _ = tracks.locate(later, last.timeMs(), then);
        }
        double runM = isOnItsTrail ? 0 : later.speedMps() * (later.timeMs - last.timeMs()) * 1e-3;
        return Math.hypot(gap.east - then.x, gap.north - then.y) > marginM + Tuning.OFF_COURSE_SHARE * runM;
    }

    private boolean fitsAnotherLostShip(Track later, Track lost) {
        double missM = Course.of(lost).distanceTo(later);
        return Blindness.isOffCourse(lost, missM)
                && tracks.vicinity.of(later, 2 * missM).stream()
                        .anyMatch(other -> other != lost
                                && other.wasEverLive
                                && other.timeMs < later.birthMs
                                && Blindness.fitsANeighbour(
                                        lost, missM, Course.of(other).distanceTo(later)));
    }

    /**
     * Scans that come in part leave one of two neighbours silent, and do not show that both are there. So in a crowd, or
     * where both have long been shown, only their places can make two tracks one.
     */
    private boolean mayBeNeighbours(Track lost, Track later) {
        if (Hull.isKnownLong(lost) || Hull.isKnownLong(later)) {
            return false;
        }
        Course last = Leap.lastSureCourse(lost);
        gap.between(later.latE7, later.lonE7, last.latE7(), last.lonE7());
        double apartM = later.birthMs <= last.timeMs() && tracks.trails.locate(later, last.timeMs(), 0, then)
                ? Math.hypot(gap.east - then.x, gap.north - then.y)
                : last.distanceTo(later);
        boolean wereBothShown = later.wasEverLive
                && lost.wasEverLive
                && lost.timeMs - Math.max(later.birthMs, lost.birthMs) > SHORTEST_GAP_MS;
        return apartM > lost.echoM() + later.echoM() + Math.max(BESIDE_M, ERRORS * Math.hypot(last.errM(), later.errM))
                && (wereBothShown || !room.allowsLong(later));
    }

    /** True for a nameless track that had an object elsewhere when a ship was last heard, and is not where that fix leads. */
    public boolean isBystander(Track boat, Track ship) {
        Course fix = ship.transponder.fix;
        if (fix == null
                || !boat.wasEverLive
                || boat.birthMs > fix.timeMs()
                || boat.timeMs < fix.timeMs()
                || ship.transponder.isParted
                || !Identities.hasSharpFixes(ship)
                || !Identities.isFresh(ship, ship.timeMs)
                || !ship.believesVelocities()
                || Identities.liesWhereFixLeads(boat, ship)) {
            return false;
        }
        long thenMs = Math.max(fix.timeMs(), boat.timeMs - TRAIL_MS);
        if (!tracks.trails.locate(boat, thenMs, 0, then)) {
            return false;
        }
        gap.between(boat.latE7, boat.lonE7, ship.latE7, ship.lonE7);
        gap.east -= then.x;
        gap.north -= then.y;
        double hullM = Hull.isKnownLong(ship) ? Hull.reachM(ship) : ship.echoM();
        return tracks.trails.locate(ship, thenMs, 0, then)
                ? Math.hypot(gap.east + then.x, gap.north + then.y) > BESIDE_M + hullM + ERRORS * boat.errM
                : thenMs >= ship.timeMs && gap.length() > BESIDE_M + hullM + ERRORS * boat.errM;
    }
}
