package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.FrozenFixes;
import harborwatch.tracking.evidence.Relays;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.pairs.Steadiness;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Contest;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Dissent;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.update.Updater;

/**
 * Keeps one invariant: <b>a ship lies where her next fix has her lie, if she can have got there.</b> A fix that is off
 * its track usually waits for another to bear it out, since it may be wild, relayed or a second ship's. At a berth that
 * takes minutes. But a fix that comes in the place of the one that is due is seldom any of those.
 * See journal/next-fix.md.
 */
final class Arrivals {
    /** Where fixes come more often, the next can be waited for. */
    private static final long SELDOM_MS = 25_000;

    private static final double DUE_SHARE = 0.85;
    private static final double SIGMAS = 3;
    private static final double PACE_MARGIN = 1.5;
    private static final double SCANS_MISSED = 1.5;

    private final Relays relays;
    private final Changes changes;
    private final Updater updater;
    private final Contest contest = new Contest();

    Arrivals(Relays relays, Changes changes, Updater updater) {
        this.relays = relays;
        this.changes = changes;
        this.updater = updater;
    }

    /** True if a fix brings a ship to rest, or to another berth. */
    boolean berths(Track ship, Report fix) {
        Transponder own = ship.transponder;
        Course last = own.fix;
        long silentMs = fix.timeMs - Math.max(own.heardMs, own.spokeMs);
        if (last == null || silentMs < SELDOM_MS || !(statesRest(ship, fix) || FrozenFixes.repeats(ship, fix))) {
            return false;
        }
        Course now = Course.of(ship);
        boolean isNews = !statesRest(ship, fix)
                || Math.hypot(ship.eastMps - fix.velocity.east, ship.northMps - fix.velocity.north) > Tuning.AT_REST_MPS
                || now.distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7) > SIGMAS * fix.errorM;
        boolean isDue = silentMs > DUE_SHARE * 1_000 * (own.intervalS > 0 ? own.intervalS : Transponder.AT_REST_S);
        boolean wasFollowed = distanceM(now, fix) < Tuning.OFF_COURSE_SHARE * distanceM(last, fix);
        return isNews
                && (isDue || wasFollowed)
                && isHerOwnWord(ship, fix)
                && !mayBeRelayed(ship, fix)
                && (canHaveReached(now, fix) || (canHaveReached(last, fix) && !isSeen(ship, fix)))
                && !isUnderWay(ship, last, fix);
    }

    /** Call it for a fix that {@link #berths} a ship. */
    void apply(Track ship, Report fix) {
        boolean statesRest = statesRest(ship, fix);
        if (ship.isGhost() || (statesRest && isSeen(ship, fix))) {
            updater.apply(ship, fix, contest.unopposed(Score.IDENTITY_EVIDENCE));
        } else {
            changes.apply(ship, fix);
            // Her velocities at the two ends say nothing of the way between.
            ship.statedVelocity = null;
            ship.transponder.dissent = null;
            ship.transponder.relayedFix = null;
            ship.lastFixWasFarOff = false;
            ship.score = (float) Math.max(ship.score, Score.TO_SHOW);
            double share = statesRest ? 1 : 0;
            updater.overrule(
                    ship, fix, share * fix.velocity.east, share * fix.velocity.north, square(Tuning.AT_REST_MPS));
        }
        if (!ship.isGhost()) {
            Steadiness.noteFix(ship, fix);
        }
    }

    private static boolean statesRest(Track ship, Report fix) {
        return fix.hasVelocity() && fix.speedMps < Motion.ANCHORED_MPS && ship.believesVelocities();
    }

    /** True if nothing but its place speaks against a fix. */
    private static boolean isHerOwnWord(Track ship, Report fix) {
        return ship.nextWithIdentity == null
                && ship.wasEverLive
                && !ship.isWithheld()
                && !ship.isInDistress()
                && !ship.transponder.isShared
                && !ship.transponder.isParted
                && fix.kind != Kind.DRONE
                && !fix.isAirborne()
                && fix.timeMs >= ship.timeMs
                && !fix.signals()
                && !fix.cancels()
                && !fix.isCoarse();
    }

    /** A ferry repeats her old fixes too, so only those of a second receiver are suspect. */
    private boolean mayBeRelayed(Track ship, Report fix) {
        boolean isOneOfSeveral = (ship.transponder.receivers & ~fix.sensor.bit()) != 0 && !fix.sensor.isPrompt;
        return fix.sensor.isLateRelay()
                || (isOneOfSeveral
                        && (relays.isRepeat(ship, fix)
                                || relays.seemsOld(ship, fix)
                                || Relays.isFromAStranger(ship, fix)));
    }

    private static boolean isSeen(Track ship, Report fix) {
        return ship.isSeenAt(fix.timeMs) && fix.timeMs - ship.sight.timeMs < SCANS_MISSED * ship.sight.gapMs;
    }

    private static boolean canHaveReached(Course from, Report fix) {
        double seconds = (fix.timeMs - from.timeMs()) * 1e-3;
        double runM = PACE_MARGIN * from.speedMps() * seconds + SIGMAS * (fix.errorM + from.errM());
        return distanceM(from, fix) < Math.max(runM, Dissent.LEAST_PACE_MPS * seconds);
    }

    /** A ship that is further on at each fix is under way, whatever speed she states. */
    private static boolean isUnderWay(Track ship, Course last, Report fix) {
        Course before = ship.transponder.route.legAt(last.timeMs() - 1);
        return before != null
                && !ship.transponder.movesAsSaid
                && Math.max(before.speedMps(), last.speedMps()) < Motion.ANCHORED_MPS
                && distanceM(before, fix) > distanceM(last, fix) + SIGMAS * fix.errorM;
    }

    private static double distanceM(Course from, Report fix) {
        return from.distanceTo(from.timeMs(), fix.position.latE7, fix.position.lonE7);
    }
}
