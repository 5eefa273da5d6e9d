package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Leap;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.Track;

/** Two tracks, brought to one time. Reused, to save garbage. */
public final class Pair {
    public static final double MARGIN_M = 6;
    public static final double MARGIN_MPS = 2.3;
    static final double MARGIN_S = 0.6;
    static final int YOUNG_HITS = 12;

    private static final double RIGID_MPS = 0.7;
    private static final double RIGID_SQUARED = 3;
    /** The ends of a ship that turns differ in velocity by about this much for each metre between them. */
    private static final double TURN_RATE = 0.005;

    private static final double CLOSE_SQUARED = 9;
    /** Closer than this, sensors seldom tell two objects apart, and a spare track can live on its neighbours' plots. */
    static final double TOUCHING_M = 26;

    private static final double CROSSING_MPS = 5;
    private static final double CROSSING_SIGMAS = 3;
    private static final double TURN_MPS2 = 8;
    private static final long TOGETHER_MS = 20_000;

    /** From the first to the second. */
    public final Measurement gap = new Measurement();

    private final Tracks tracks;
    private final Gaussian first = new Gaussian();
    private final Gaussian second = new Gaussian();
    private final Offset offset = new Offset();

    public Pair(Tracks tracks) {
        this.tracks = tracks;
    }

    /** As of the newer one's time. */
    public Pair of(Track track, Track other) {
        return at(track, other, Math.max(track.timeMs, other.timeMs));
    }

    public Pair at(Track track, Track other, long timeMs) {
        tracks.locate(track, timeMs, first);
        tracks.locate(other, timeMs, second);
        offset.between(track.latE7, track.lonE7, other.latE7, other.lonE7);
        double margin = square(MARGIN_M);
        gap.at(offset.east + second.x - first.x, offset.north + second.y - first.y)
                .spread(first.xx + second.xx + margin, first.xy + second.xy, first.yy + second.yy + margin)
                .widenAlong(second.u, second.v, square(MARGIN_S));
        return this;
    }

    /** The first one's, from north. */
    double courseRad() {
        return Math.atan2(first.u, first.v);
    }

    /** The square of the difference of their velocities. */
    public double partingSquared() {
        return square(first.u - second.u) + square(first.v - second.v);
    }

    /** That, over what their errors account for. */
    public double partingMisfit() {
        return partingSquared() / (square(MARGIN_MPS) + (first.uu + first.vv + second.uu + second.vv) / 2);
    }

    /** True if they keep station as closely as two points of one hull do. */
    public boolean moveAsOne() {
        double variance = (first.uu + first.vv + second.uu + second.vv) / 2;
        return partingSquared() < square(RIGID_MPS + TURN_RATE * gap.length()) + RIGID_SQUARED * variance;
    }

    /** True if their places and velocities agree within their errors. */
    public boolean isClose() {
        return gap.distanceSquared() + partingMisfit() < CLOSE_SQUARED;
    }

    public boolean isTouching() {
        return square(gap.east) + square(gap.north) < square(TOUCHING_M);
    }

    /** True if something other than their places shows two tracks to be two objects. */
    public static boolean areKnownApart(Track track, Track other) {
        return Identities.areKnownApart(track, other)
                || (track.hasIdentity() && Identities.areTwoTransponders(track, other))
                || (track.isMoored() && other.isMoored())
                || (track.differsInNatureFrom(other) && !Identities.areAliases(track, other))
                || (track.identity != other.identity && (track.isBeacon() || other.isBeacon()))
                || Casualties.areApart(track, other)
                || (track.label != null && other.label != null && !track.label.equals(other.label))
                || Dormancy.holds(track)
                || Dormancy.holds(other)
                || track.isFarCoarserThan(other)
                || other.isFarCoarserThan(track)
                || wereTwoBeforeAnOutage(track, other)
                || Encounters.wereApart(track, other)
                || cross(track, other)
                || isAcrossAMask(track, other)
                || flyApart(track, other);
    }

    /** A shown track must not go on as a masked one, unless that moves as she did, or is new and moves as she can. */
    private static boolean isAcrossAMask(Track track, Track other) {
        Track masked = track.isMasked() ? track : other;
        Track shown = masked == track ? other : track;
        if (!masked.isMasked() || !shown.wasEverShown) {
            return false;
        }
        MadeGood hers = MadeGood.of(shown);
        MadeGood its = MadeGood.of(masked);
        return masked.birthMs < shown.timeMs - TOGETHER_MS
                ? hers.differsByMps(its) > CROSSING_MPS
                : !hers.mayBecome(its);
    }

    private static boolean wereTwoBeforeAnOutage(Track track, Track other) {
        return Math.max(track.timeMs, other.timeMs)
                        < Math.min(track.doubts.distinctUntilMs, other.doubts.distinctUntilMs)
                && !(track.hasIdentity() && track.identity == other.identity)
                && Course.of(track).distanceTo(other) > TOUCHING_M;
    }

    /** Two settled tracks that are both being fed, on courses that one object cannot be on. */
    public static boolean cross(Track track, Track other) {

        double doubtMps = CROSSING_MPS + CROSSING_SIGMAS * (track.errMps + other.errMps);
        return Gaps.partingMps(track, other) > doubtMps
                && Math.min(track.hits, other.hits) >= YOUNG_HITS
                && track.missesInARow + other.missesInARow == 0
                && track.leap == null
                && other.leap == null
                && Math.abs(track.timeMs - other.timeMs) < Math.min(track.overdueMs(), other.overdueMs()) + 2_000;
    }

    /** True if one surely flies, and neither errors nor a turn can give it the other's velocity. Their places say little. */
    static boolean flyApart(Track track, Track other) {
        if (!track.isFlying() && !other.isFlying()) {
            return false;
        }
        Course one = Leap.lastSureCourse(track);
        Course two = Leap.lastSureCourse(other);
        Track faster = one.speedMps() > two.speedMps() ? track : other;
        double fastestMps = Math.max(one.speedMps(), two.speedMps());
        double doubtMps = CROSSING_MPS + CROSSING_SIGMAS * Math.hypot(track.errMps, other.errMps);
        boolean flewTogether =
                Math.min(one.timeMs(), two.timeMs()) - Math.max(track.birthMs, other.birthMs) > TOGETHER_MS;
        double seconds = flewTogether
                ? 0
                : (Math.abs(one.timeMs() - two.timeMs()) + Math.max(track.usualGapMs, other.usualGapMs) / 2) * 1e-3;
        return fastestMps - faster.errMps > Motion.FASTEST_VESSEL_MPS
                && !(track.hasIdentity() && track.identity == other.identity)
                && (Math.min(one.speedMps(), two.speedMps()) < fastestMps / 3
                        || Gaps.partingMps(one, two) > doubtMps + TURN_MPS2 * seconds);
    }
}
