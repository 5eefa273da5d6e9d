package harborwatch.tracking.evidence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Trail;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;

/**
 * Keeps one invariant: <b>a ship's id that has long gone unseen carries on by place alone only within one reach.</b> That
 * lies within the one in which {@code Tracing} rules out rivals. It binds plots, other ships' fixes and merges alike. Beyond it, the
 * ship gets a new id, unless its own transponder says where it is.
 */
public final class Blindness {
    /** A backlog can still bridge a shorter gap. */
    private static final long UNSEEN_MS = 32_000;
    /** A fix that is older than this when it comes does not say where its ship is now. */
    private static final long STALE_MS = 5_000;

    /** In this time a ship can turn away, and a neighbour take its place. */
    public static final long DOUBTFUL_MS = 10_000;

    /** More than a turn of the slowest radar. */
    private static final double STRAY_MS = 15_000;

    public static final int UNSEEN_GAPS = 3;
    private static final double ERRORS = 3;
    private static final double NAMED_REACH_M = 30;

    private Blindness() {}

    /** True if, at a time, a neighbour could be where a ship's track is expected without our having seen it come. */
    public static boolean holds(Track track, long timeMs) {
        long unseenMs = timeMs - track.timeMs;
        return unseenMs > (track.hadOnlyStaleFixes ? STALE_MS : UNSEEN_MS)
                && !track.isFlying()
                && (track.hasIdentity() || unseenMs >= UNSEEN_GAPS * track.usualGapMs);
    }

    /** True if a nameless track's next plot may have begun another, so that its object has never gone unseen. */
    public static boolean wasWatchedOnBy(Track silent, Track heir) {
        long gapMs = heir.birthMs - silent.timeMs;
        return !silent.hasIdentity() && gapMs > 0 && gapMs < Math.min(silent.overdueMs(), STALE_MS);
    }

    /** True if a plot ends so long a silence of a ship's track that, unless it lies on its course, it may be a neighbour's. */
    public static boolean isLongUnseen(Track track, Report report) {
        return report.timeMs - track.timeMs > Math.max((double) DOUBTFUL_MS, 2 * track.usualGapMs)
                && track.wasEverLive
                && !report.hasIdentity()
                && !track.isFlying()
                && !track.isCoarse();
    }

    public static boolean isOffCourse(Track lost, double missM) {
        return missM > Math.max(2 * NAMED_REACH_M, ERRORS * lost.errM);
    }

    /** True if what is found so far off a lost track's course may as well be the neighbour whose course leads so far from it. */
    public static boolean fitsANeighbour(Track lost, double missM, double neighboursMissM) {
        return isOffCourse(lost, missM) && neighboursMissM < 2 * missM;
    }

    /** A takeover loses a ship's trail, but keeps the way that her fixes have drawn. True if that rules out an echo from before the trail. */
    public static boolean wasElsewhere(Track ship, long timeMs, Position echo, double scatterM) {
        return ship.hasIdentity()
                && !ship.isFlying()
                && timeMs < ship.transponder.heardMs
                && (ship.trail == null || ship.trail.before((int) timeMs) == Trail.NONE)
                && ship.transponder.route.rulesOut(timeMs, echo, ship.echoM() + scatterM);
    }

    /** True for a ship that scans have long missed, and whose transponder is silent too. It takes only its own fixes. */
    public static boolean isOnlyAName(Track track, long timeMs) {
        return Score.isHopeless(track)
                && track.wasEverLive
                && track.hasIdentity()
                && (track.transponder.intervalS > 0 || !track.mayHaveNamesake)
                && !track.isFlying()
                && !track.isSuppressed()
                && !Identities.isFresh(track, timeMs);
    }

    /** True for a track that only waits for {@code Reacquisition} to find its ship. No search lists it. */
    public static boolean isSought(Track track) {
        return track.isIdInDoubt && Score.isHopeless(track);
    }

    /** Call it before a report moves a track on. */
    public static void note(Track track, Report report, long nowMs) {
        track.hadOnlyStaleFixes = report.hasIdentity() && nowMs - report.timeMs > STALE_MS && holds(track, nowMs);
        track.mayHaveDrifted &= track.hadOnlyStaleFixes;
        // A stray's gate grows until any plot fits. What it follows from then on is a newcomer, and may be a lost ship.
        if (!track.wasEverShown
                && !track.wasEverLive
                && !track.hasIdentity()
                && !report.isCoarse()
                && report.timeMs - track.timeMs > Math.max(STRAY_MS, UNSEEN_GAPS * report.sensor.rhythm.periodMs())) {
            track.birthMs = report.timeMs;
        }
    }

    /** How far from where its course leads a track may be found again. A named one can wait for its fix. */
    public static double reachM(Track track, long timeMs) {
        double seconds = track.speedMps() < Tuning.AT_REST_MPS ? 0 : (timeMs - track.timeMs) * 1e-3;
        double reachM = ERRORS * track.errM + (track.errMps + Tuning.OFF_COURSE_SHARE * track.speedMps()) * seconds;
        return track.hasIdentity() ? Math.min(reachM, NAMED_REACH_M) : reachM;
    }
}
