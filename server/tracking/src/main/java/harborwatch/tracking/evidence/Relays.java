package harborwatch.tracking.evidence;

import harborwatch.model.TrackRows;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Route;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.track.Wake;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Knows a fix that a relay has passed on late, stamped with the time at which it did. Taken at its word, it would draw
 * a second ship in the wake of the first.
 */
public final class Relays {
    /** A new fix takes the place of any other, so at 300 fixes a second half are remembered for ten minutes. */
    private static final int REMEMBERED = 1 << 18;

    static final double USUAL_DELAY_S = 200;
    private static final double LEAST_LAG_S = 1.5;
    private static final double OFF_SIGMAS = 3;
    private static final double DELAY_SPREAD_S = 8;
    /** No two craft with one identity follow each other sooner than this. */
    private static final double CLOSEST_SHIPS_S = 25;

    private static final double CLOSEST_FLIGHTS_S = 60;
    private static final double LONGEST_RELAY_GAP_S = 200;
    /** About 45 m of latitude. */
    private static final int BERTH_E7 = 4_000;

    /** The fourth decimal of a degree. */
    private static final int STEP_E7 = 1_000;

    private static final double ROUGH_SIGMAS = 4;
    private static final double GAINED_MPS = 3;
    private static final double WAKE_M = 50;
    private static final double WAKE_SPREAD = 0.15;
    /** A minute of latitude. */
    public static final double CALL_M = 1_852;

    /** A hash of a fix and its track's id, above 16 bits of its fingerprint. */
    private long[] fixes = {};

    public final NamelessRelays nameless = new NamelessRelays();
    private final Offset offset = new Offset();

    public void remember(Track track, Report fix) {
        if (fixes.length == 0) {
            fixes = new long[REMEMBERED];
        }
        remember(roughHash(fix), track, fix);
        if (!fix.statesVelocity) {
            remember(hash(fix, fix.position.latE7, fix.position.lonE7, false), track, fix);
        }
        Wake.note(track, fix);
        if (isAtRest(fix)) {
            long berth = berth(track, fix.position.latE7, fix.position.lonE7);
            fixes[(int) berth & (REMEMBERED - 1)] = berth;
        }
    }

    private void remember(long hash, Track track, Report fix) {
        fixes[(int) hash & (REMEMBERED - 1)] = entry(hash, track, fix);
    }

    /** True if a track that is being heard has taken this very fix before. */
    public boolean isRepeat(Track holder, Report fix) {
        // A transponder whose position has frozen repeats its own last fix.
        return (Identities.isBeingHeard(holder, fix.timeMs) || holder.mayHaveNamesake)
                && (isFromAStranger(holder, fix)
                        || (fix.fingerprint != holder.transponder.lastPrint && !isSharperAtRest(holder, fix)))
                && Identities.isUpToDate(holder, fix)
                && !Identities.isEcho(holder, fix)
                && wasTakenBy(holder, fix);
    }

    /** Call it for a fix that {@link #isRepeat}. Returns true if it shows its sensor to be late, since the ship has gone on. */
    public static boolean noteRepeat(Track holder, Report fix) {
        Transponder own = holder.transponder;
        own.relayedFix = Course.of(fix, holder);
        own.relayKey = fix.sensor.key;
        return own.fix != null
                && isFromAStranger(holder, fix)
                && own.fix.distanceTo(own.fix.timeMs(), fix.position.latE7, fix.position.lonE7) > WAKE_M;
    }

    /** True for a late relay's fix from where a ship that another sensor hears can have been. It need not be known again. */
    public static boolean isOutdatedBy(Track holder, Report fix) {
        if (!fix.sensor.isLateRelay() || fix.signals() || !holder.isOnScreen()) {
            return false;
        }
        double runM = (Math.max(holder.transponder.route.fastestMps(), fix.speedMps) + GAINED_MPS) * USUAL_DELAY_S;
        return (holder.transponder.receivers & ~fix.sensor.bit()) != 0
                && Identities.isBeingHeard(holder, fix.timeMs)
                && Gaps.metres(holder, fix.position.latE7, fix.position.lonE7) < runM;
    }

    /** The fixes of a ship at rest are all alike, and a rough one in between does not show that it has left. */
    private static boolean isSharperAtRest(Track holder, Report fix) {
        Course last = holder.transponder.fix;
        return last != null
                && isAtRest(fix)
                && Report.isFarRougher(last.errM(), fix.errorM)
                && last.distanceTo(last.timeMs(), fix.position.latE7, fix.position.lonE7) < ROUGH_SIGMAS * last.errM();
    }

    /** True if a fix that does not follow a track's last seems to be an old one, whose first reception was missed or is forgotten. */
    public boolean seemsOld(Track holder, Report fix) {
        return Identities.isBeingHeard(holder, fix.timeMs)
                && Identities.isUpToDate(holder, fix)
                && (followsARepeat(holder, fix)
                        || (!fix.sensor.isPrompt
                                && fix.hasVelocity()
                                && ((isFromAStranger(holder, fix) && liesInTheWakeOf(holder, fix))
                                        || liesAtABerthOf(holder, fix))));
    }

    /**
     * True for a fix that lies back along the route of a transponder that is still heard on time, if no second craft with
     * its identity would follow so closely, or if a relay is known to be that late.
     */
    public static boolean lags(Track holder, Report fix) {
        Transponder own = holder.transponder;
        Course last = own.fix;
        if (last == null
                || !own.movesAsSaid
                || fix.signals()
                || !holder.isOnScreen()
                || !Identities.isUpToDate(holder, fix)
                || !Identities.isFresh(holder, fix.timeMs)) {
            return false;
        }
        double missM = last.distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7);
        if (missM < OFF_SIGMAS * fix.errorM + LEAST_LAG_S * last.speedMps()) {
            return false;
        }
        double closestS = holder.isFlying() ? CLOSEST_FLIGHTS_S : CLOSEST_SHIPS_S;
        double lagS = own.route.lagS(fix, holder.believesVelocities(), closestS);
        boolean isBehindItsLastFix = lagS > (fix.timeMs - last.timeMs()) * 1e-3 + LEAST_LAG_S;
        boolean holdsItsSpeed = fix.hasVelocity()
                && holder.believesVelocities()
                && (holder.isFlying()
                        || Route.missM(last, Course.of(fix, holder))
                                > last.speedMps() * lagS / 2 + OFF_SIGMAS * fix.errorM);
        boolean isKnown = own.delayS > 0 && Math.abs(lagS - own.delayS) < DELAY_SPREAD_S;
        boolean lags = lagS > LEAST_LAG_S
                && (isBehindItsLastFix || holdsItsSpeed)
                && (isKnown
                        || lagS < closestS
                        || (isFromAStranger(holder, fix)
                                && !fix.sensor.isPrompt
                                && !own.isShared
                                && lagS < Wake.LONGEST_DELAY_S));
        if (lags) {
            own.delayS = (float) lagS;
        }
        if (lags && isFromAStranger(holder, fix)) {
            own.relayedFix = Course.of(fix, holder);
            own.relayKey = fix.sensor.key;
        }
        return lags;
    }

    /** True if a ship that is under way has lain at rest where a fix has it at rest. */
    private boolean liesAtABerthOf(Track track, Report fix) {
        if (fixes.length == 0
                || !isAtRest(fix)
                || track.lastSensorKey == fix.sensor.key
                || !track.believesVelocities()
                || track.transponder.fix == null
                || track.transponder.fix.speedMps() < Motion.ANCHORED_MPS) {
            return false;
        }
        for (int tile = 0; tile < 9; tile++) {
            long berth = berth(
                    track,
                    fix.position.latE7 + (tile / 3 - 1) * BERTH_E7,
                    fix.position.lonE7 + (tile % 3 - 1) * BERTH_E7);
            if (fixes[(int) berth & (REMEMBERED - 1)] == berth) {
                return true;
            }
        }
        return false;
    }

    private static boolean isAtRest(Report fix) {
        return fix.hasVelocity() && fix.speedMps < Motion.ANCHORED_MPS;
    }

    private static long berth(Track track, int latE7, int lonE7) {
        return HashCommon.murmurHash3(HashCommon.mix(track.id)
                + Report.fingerprint(Math.floorDiv(latE7, BERTH_E7), Math.floorDiv(lonE7, BERTH_E7)));
    }

    private static boolean followsARepeat(Track track, Report fix) {
        Course repeat = track.transponder.relayedFix;
        if (repeat == null || fix.sensor.key != track.transponder.relayKey) {
            return false;
        }
        double seconds = Math.abs(fix.timeMs - repeat.timeMs()) * 1e-3;
        double missM = repeat.distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7);
        return seconds < LONGEST_RELAY_GAP_S
                && missM < WAKE_M + seconds * Math.max(repeat.speedMps(), fix.velocity.length());
    }

    public static boolean isFromAStranger(Track track, Report fix) {
        return track.transponder.receivers != 0 && (track.transponder.receivers & fix.sensor.bit()) == 0;
    }

    /** A position that a feed has rounded to halfway between two of our steps may have come from below. */
    private boolean wasTakenBy(Track track, Report fix) {
        int latE7 = fix.position.latE7;
        int lonE7 = fix.position.lonE7;
        int lowLatE7 = Math.floorMod(latE7, STEP_E7) == STEP_E7 / 2 ? latE7 - 1 : latE7;
        int lowLonE7 = Math.floorMod(lonE7, STEP_E7) == STEP_E7 / 2 ? lonE7 - 1 : lonE7;
        // With no velocity to tell messages apart, a ship that comes back to a place would seem to repeat one.
        boolean isRough = fix.statesVelocity || (isFromAStranger(track, fix) && !fix.sensor.isPrompt);
        return isRemembered(hash(fix, latE7, lonE7, isRough), track, fix)
                || (lowLatE7 != latE7 && isRemembered(hash(fix, lowLatE7, lonE7, isRough), track, fix))
                || (lowLonE7 != lonE7 && isRemembered(hash(fix, latE7, lowLonE7, isRough), track, fix))
                || (lowLatE7 != latE7
                        && lowLonE7 != lonE7
                        && isRemembered(hash(fix, lowLatE7, lowLonE7, isRough), track, fix));
    }

    private boolean isRemembered(long hash, Track track, Report fix) {
        // A ship that shares its identity may follow it along a lane.
        int ignoredBits = (track.flags & TrackRows.FLAG_IDENTITY_CONFLICT) == 0 ? Short.SIZE : 0;
        return fixes.length > 0
                && (fixes[(int) hash & (REMEMBERED - 1)] ^ entry(hash, track, fix)) >>> ignoredBits == 0;
    }

    /** True for a call that gives a place where the track's ship has been, or one that is rounded or typed in. */
    public boolean mayBeCallOf(Track holder, Report call) {
        offset.between(holder.latE7, holder.lonE7, call.position.latE7, call.position.lonE7);
        // A fix with a velocity may be a second ship's, which needs an alarm unless the one that it follows has one.
        boolean fits = call.hasVelocity()
                ? holder.isInDistress()
                        && ((offset.length() < Wake.ROUNDED_M && !holder.isBeacon()) || liesInTheWakeOf(holder, call))
                : offset.length() < CALL_M + call.reachM() || liesInTheWakeOf(holder, call);
        return (fits || wasTakenBy(holder, call) || retraces(holder, call))
                && holder.isOnScreen()
                && Identities.isBeingHeard(holder, call.timeMs);
    }

    private static boolean retraces(Track casualty, Report call) {
        return casualty.isInDistress()
                && casualty.wake != null
                && casualty.wake.holds(call, casualty.transponder.heardMs);
    }

    /**
     * True if a track that one sensor alone feeds has come to follow a casualty over its very places. A relay starts such a
     * track if the casualty's earlier places are not known, as after a takeover.
     */
    public static boolean trails(Track track, Report call, Track casualty) {
        return casualty.wake != null
                && casualty.wake.beganBefore(track)
                && track.transponder.receivers == call.sensor.bit()
                && (casualty.transponder.receivers & ~call.sensor.bit()) != 0
                && Identities.hadAFixLast(track)
                && track.label == null
                && Identities.isBeingHeard(casualty, call.timeMs)
                && retraces(casualty, call);
    }

    private boolean liesInTheWakeOf(Track track, Report fix) {
        double speedMps = track.speedMps();
        if (speedMps < 2 * track.errMps) {
            return false;
        }
        offset.between(track.latE7, track.lonE7, fix.position.latE7, fix.position.lonE7);
        double asternM = -(offset.east * track.eastMps + offset.north * track.northMps) / speedMps;
        double abeamM = Math.abs(offset.east * track.northMps - offset.north * track.eastMps) / speedMps;
        return asternM > WAKE_M
                && asternM < Wake.LONGEST_DELAY_S * speedMps
                && abeamM < WAKE_M + WAKE_SPREAD * asternM
                && (!fix.hasVelocity()
                        || Math.hypot(fix.velocity.east - track.eastMps, fix.velocity.north - track.northMps)
                                < speedMps / 2);
    }

    /** Feeds round a position differently, so four decimals must do. */
    static long roughHash(Report fix) {
        return hash(fix, fix.statedLatE7, fix.statedLonE7, true);
    }

    private static long hash(Report fix, int latE7, int lonE7, boolean isRough) {
        long message = isRough
                ? (long) Report.fingerprint(
                                        Math.floorDiv(latE7 + STEP_E7 / 2, STEP_E7),
                                        Math.floorDiv(lonE7 + STEP_E7 / 2, STEP_E7))
                                << Integer.SIZE
                        ^ fix.velocityPrint
                : fix.fingerprint;
        return HashCommon.murmurHash3(HashCommon.mix(fix.identity) + message);
    }

    private static long entry(long hash, Track track, Report fix) {
        return ((hash ^ HashCommon.murmurHash3(track.id)) & ~0xffffL) | (fix.fingerprint & 0xffff);
    }
}
