package harborwatch.tracking.evidence;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;

/**
 * Keeps one invariant: <b>an alarm stays at its casualty.</b> A track in distress is never hidden or ended, so it would
 * wait for any boat that passes. Where a report or a track may be another object's, the two are kept apart, even if the
 * casualty is then shown twice.
 */
public final class Casualties {
    /** Scans miss a ship three times in a row now and then. */
    private static final int GAPS_TO_LOSE = 3;

    private static final long SOONEST_LOST_MS = 10_000;
    private static final long LATEST_LOST_MS = 30_000;
    /** A track whose error is below this has more to go by than a rough call. */
    private static final double PLACED_M = 20;

    private static final double NAMESAKE_M = 600;
    private static final double ERRORS = 3;

    /** With the tide. */
    private static final double FASTEST_SWIMMER_MPS = 3;

    private Casualties() {}

    /** True for a track in distress that has gone unseen for too long to be known again by its place. */
    public static boolean isLost(Track track, long timeMs) {
        if (!track.isInDistress()) {
            return false;
        }
        long patienceMs = track.overdueMs() + (long) (GAPS_TO_LOSE * track.usualGapMs);
        boolean isExcused = track.doubts.wasAloneInOutage;
        long unseenMs = timeMs - track.timeMs - (isExcused ? track.downtimeMs : 0);
        // Her rivals' tracks end after so long a gap, so that nothing more is known of who can have come.
        return (isExcused && track.missesInARow <= GAPS_TO_LOSE + 1)
                ? unseenMs > Tuning.QUIET_TO_END_MS
                : (track.doubts.isSecondPlace || unseenMs > Math.clamp(patienceMs, SOONEST_LOST_MS, LATEST_LOST_MS));
    }

    /**
     * True for a casualty that scans have long seen with no boat beside it. A boat comes from somewhere, so a second plot that no
     * track accounts for is its own other end.
     */
    public static boolean isAlone(Track track) {
        return track.isInDistress() && !track.hasCompany && track.spanMs() > LATEST_LOST_MS;
    }

    /**
     * True for a new track that lives on what is taken for one end of a casualty. It may be a lifeboat, so it is shown, but it is neither
     * live nor company until it draws off, or its first plots prove it a boat.
     */
    public static boolean mayBeItsEnd(Track track, Track casualty) {
        return isAlone(casualty)
                && !track.wasEverLive
                && !track.hasIdentity()
                && isSplit(casualty, track.timeMs)
                && Course.of(casualty).distanceTo(track) < casualty.ends.apartM() + ERRORS * track.errM;
    }

    /** True if scans have lately given it two plots. */
    public static boolean isSplit(Track casualty, long timeMs) {
        return timeMs - casualty.ends.timeMs() < Math.max(SOONEST_LOST_MS, casualty.overdueMs());
    }

    /** True if the report, however well it fits, could put an alarm on the wrong object. */
    public static boolean excludes(Track track, Report report) {
        if (!(track.isInDistress() || report.signals())
                || (report.hasIdentity() && report.identity == track.identity)) {
            return false;
        }
        boolean isOfAPerson = !report.hasIdentity() && report.emergency() == Emergency.MAN_OVERBOARD;
        if (isOfAPerson
                ? isAShip(track)
                : (isOverboard(track)
                        && !track.hasIdentity()
                        && report.hasIdentity()
                        && Emergency.ofBeacon(report.identity) == Emergency.NONE)) {
            return true;
        }
        if (!report.signals()) {
            return !report.cancels() && (isLost(track, report.timeMs) || isRoughBeside(track, report.errorM));
        }
        boolean isOfAFlight = report.isAirborne() || report.emergency().isSquawk();
        if (isOfAFlight && track.kind == Kind.VESSEL) {
            return true;
        }
        // Flights keep further apart than a rough position is off, and ships do not.
        boolean isScanned = report.scan != Observations.NO_SCAN || report.sensor.rhythm.isRegular();
        boolean isItsFlight = isOfAFlight ? isAloft(track) : track.isFlying() && isScanned && !report.hasIdentity();
        return report.isFarRougherThan(track.lastErrorM) && !track.isInDistress() && !isItsFlight;
    }

    /** True if one of the two is in distress, and the other may be a boat that has come by. */
    public static boolean areApart(Track track, Track other) {
        if (track.doubts.isSecondPlace
                || other.doubts.isSecondPlace
                || (track.doubts.isOneOfTwo && other.doubts.isOneOfTwo)
                || (isOverboard(track) && !track.hasIdentity() && isAShip(other))
                || (isOverboard(other) && !other.hasIdentity() && isAShip(track))) {
            return true;
        }
        if (track.isInDistress() == other.isInDistress()) {
            return false;
        }
        Track casualty = track.isInDistress() ? track : other;
        Track boat = casualty == track ? other : track;
        if (casualty.hasIdentity() && casualty.identity == boat.identity) {
            // An identity may be shared, and the other ship sails on.
            return boat.timeMs - casualty.timeMs > casualty.overdueMs() && wasOutOfReach(boat, casualty);
        }
        boolean hasOutlivedIt = boat.birthMs < casualty.timeMs - SOONEST_LOST_MS
                && boat.timeMs - casualty.timeMs > casualty.overdueMs();
        return hasOutlivedIt
                || casualty.hasCompany
                || isOffItsCourse(boat, casualty)
                || isLost(casualty, boat.timeMs)
                || isRoughBeside(casualty, boat.lastErrorM);
    }

    /** False for a calm fix from further off than a casualty with its identity could have gone. */
    public static boolean mayHaveSent(Track holder, Report fix) {
        return !holder.isInDistress()
                || fix.signals()
                || Gaps.metres(holder, fix.position.latE7, fix.position.lonE7)
                        < reachM(holder, fix.speedMps, fix.timeMs) + fix.reachM();
    }

    /** True if a plot that a casualty has won is rather that of a neighbour, which the scan would else have missed. */
    public static boolean yieldsPlot(Track track, Report plot, Track neighbour) {
        boolean isEstablished = neighbour.isOnScreen() && neighbour.wasEverLive && neighbour.spanMs() > SOONEST_LOST_MS;
        return track.isInDistress()
                && !plot.signals()
                && !neighbour.isInDistress()
                && (isEstablished || (track.hasCompany && neighbour.id == track.companion().id));
    }

    /** A person in the water is not the ship beside him, however close. A ship that calls for one has her own identity. */
    private static boolean isOverboard(Track track) {
        return Condition.emergency(track.condition) == Emergency.MAN_OVERBOARD
                && (!track.hasIdentity() || Emergency.ofBeacon(track.identity) != Emergency.NONE);
    }

    /** Any other track may be the person's own, since a sensor can follow him for a while before it flags him. */
    private static boolean isAShip(Track track) {
        return track.hasIdentity()
                ? Emergency.ofBeacon(track.identity) == Emergency.NONE
                : track.wasEverLive && !isOverboard(track) && track.speedMps() > FASTEST_SWIMMER_MPS;
    }

    /** Any other track is taken to have swerved. */
    private static boolean isOffItsCourse(Track boat, Track casualty) {
        double runM = casualty.speedMps() * Math.abs(boat.timeMs - casualty.timeMs) * 1e-3;
        return Course.of(casualty).distanceTo(boat)
                > Hull.HALF_LONGEST_M + ERRORS * (casualty.errM + boat.errM) + Tuning.OFF_COURSE_SHARE * runM;
    }

    /** True if the casualty could not have got to where a namesake was, when the one was lost or the other began. */
    private static boolean wasOutOfReach(Track namesake, Track casualty) {
        long thenMs = Math.max(namesake.birthMs, casualty.timeMs);
        return Course.of(namesake).distanceTo(thenMs, casualty.latE7, casualty.lonE7)
                > reachM(casualty, namesake.speedMps(), thenMs) + ERRORS * namesake.errM;
    }

    private static double reachM(Track casualty, double laterMps, long timeMs) {
        double fastestMps = 1.5 * Math.max(casualty.speedMps(), laterMps) + 1;
        return NAMESAKE_M + ERRORS * casualty.errM + fastestMps * Math.abs(timeMs - casualty.timeMs) * 1e-3;
    }

    private static boolean isRoughBeside(Track casualty, float errorM) {
        return casualty.errM > PLACED_M && Report.isFarRougher(casualty.lastErrorM, errorM) && !isAloft(casualty);
    }

    private static boolean isAloft(Track track) {
        return track.isFlying()
                || track.kind == Kind.AIRCRAFT
                || track.kind == Kind.DRONE
                || (track.kind == Kind.UNKNOWN && track.isAboveTheSea());
    }
}
