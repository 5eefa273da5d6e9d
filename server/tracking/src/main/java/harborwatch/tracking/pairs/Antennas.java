package harborwatch.tracking.pairs;

import harborwatch.model.Outline;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Keel;
import harborwatch.tracking.track.Track;
import java.util.List;

/**
 * A long ship's fixes come from its antenna, and its plots from the middle of its hull. Its track stays at the antenna,
 * and keeps the way from there to its <i>echo</i>, so that it takes both. Plots say where the echo is, and each fix how
 * far from that the antenna is.
 */
public final class Antennas {
    /** A shorter way lies within the errors of plots. */
    private static final double LEAST_M = 18;
    /** A ship that does not say that it is long must show it more plainly. */
    private static final double LEAST_UNSTATED_M = 35;

    private static final double OFF_MIDDLE_M = 12;
    private static final double OFF_MIDDLE_SHARE = 0.15;
    /** Plots that have drawn a track this far off its fixes, and not along its hull, are a boat's. */
    private static final double LED_OFF_M = 30;

    private static final double VACANT_M = 60;
    private static final double RIVAL_SHARE = 0.1;
    /** An antenna is often near one end, so the nearer of two tracks that lie ahead and astern is not surely its hull. */
    private static final double OPPOSITE_REACH = 1.5;
    /** Among so many craft within a hull's reach, one often lies on the line of its keel. */
    private static final int CROWD = 6;

    private static final long NEWCOMER_MS = 15_000;
    /** The end of a hull seldom gives this many plots so soon. */
    private static final int HITS_AT_THE_ANTENNA = 3;

    private final Tracks tracks;
    private final Room room;
    private final Measurement way = new Measurement();
    private final Measurement toOther = new Measurement();
    private final Position place = new Position();
    private final Offset offset = new Offset();

    public Antennas(Tracks tracks) {
        this.tracks = tracks;
        room = new Room(tracks);
    }

    /** True if plots have held a ship's track on its hull, at a place from which a fix lies off by a residual. */
    public boolean explain(Track ship, Report fix, Measurement residual) {
        if (ship.identity != fix.identity
                || ship.timeMs <= ship.transponder.heardMs
                || Hull.reachM(ship) == 0
                || !Identities.followsItsLastFix(ship, fix)
                || !tracks.detections.hasSeenSince(
                        ship, Math.max(ship.transponder.heardMs, fix.timeMs - Detections.WINDOW_MS))) {
            return false;
        }
        way.at(ship.echoEastM - residual.east, ship.echoNorthM - residual.north)
                .spread(residual.ee, residual.en, residual.nn);
        return mayLeadToEcho(ship, way) && isOnlyEcho(fix.position, fix.timeMs, way, ship, ship);
    }

    /** Call it before a fix is filtered. Returns true if it has moved the track, and left its echo where it was. */
    public boolean learn(Track ship, Report fix, Measurement residual) {
        Hull.noteTurn(ship, fix);
        if (explain(ship, fix, residual)) {
            ship.moveAntenna(residual.east, residual.north);
            return true;
        }
        if (ship.hasEcho() && fix.timeMs > ship.transponder.heardMs) {
            way.at(ship.echoEastM, ship.echoNorthM).spread(residual.ee, residual.en, residual.nn);
            boolean wasLedOff = ship.timeMs > ship.transponder.heardMs
                    && residual.length() > LED_OFF_M
                    && Identities.followsItsLastFix(ship, fix);
            boolean wasAnothers = wasLedOff || !isOnlyEcho(fix.position, fix.timeMs, way, ship, ship);
            if (wasAnothers || !mayLeadToEcho(ship, way)) {
                ship.setEcho(0, 0);
                // Its echo may soon have a track, which it must look for.
                ship.plots = 0;
                ship.isLean = true;
            }
            if (wasAnothers) {
                // Nothing is then known of which tracks scans saw it with, nor of which they saw without it.
                tracks.detections.clear(ship);
                ship.doubts.watchedSinceMs = (int) fix.timeMs;
                ship.transponder.gaveUpEchoMs = fix.timeMs;
            }
        }
        return false;
    }

    /** True if a ship's echo can lie this way from its antenna. */
    public static boolean mayLeadToEcho(Track ship, Measurement way) {
        return mayLeadToEcho(ship, way, Hull.isKnownLong(ship));
    }

    public static boolean mayLeadToEcho(Track ship, Measurement way, boolean maySlew) {
        boolean isStated = Hull.isStatedLong(ship);
        if (way.length() < (isStated || ship.hasEcho() ? LEAST_M : LEAST_UNSTATED_M)
                || !Hull.mayBeShip(ship)
                || ship.isMoored()
                || !Hull.covers(ship, way, 1, maySlew)
                || !Hull.mayHaveEchoAt(ship, way)) {
            return false;
        }
        Course fix = ship.transponder.fix;
        if (fix != null && Math.max(fix.speedMps(), ship.speedMps() - 2 * ship.errMps) > Motion.ANCHORED_MPS) {
            return isStated || Hull.liesOnKeel(ship, way, maySlew);
        }
        // Its next fix may be minutes away, and a boat that lay alongside would carry the track off meanwhile.
        return ship.hasEcho()
                || (Outline.placesAntenna(ship.outline)
                        && Hull.offMiddleM(ship, way) < OFF_MIDDLE_M + OFF_MIDDLE_SHARE * way.length());
    }

    /**
     * False if another track may as well be the ship's echo: one whose hull scans have shown to reach the antenna, or for
     * a ship that states no size, one at the antenna, a named one at the echo, or one on the keel and as near to it as the echo is. For one that
     * does, one at a place that is about as likely for its middle.
     */
    public boolean isOnlyEcho(Position antenna, long timeMs, Measurement toEcho, Track ship, Track echo) {
        double echoM = toEcho.length();
        boolean isSeenToReach = Hull.isSeenToReach(echo, echoM, timeMs - Hull.ENDS_PLAIN_MS);
        if (isSeenToReach && Hull.isStatedLong(ship)) {
            return true;
        }
        // Its own echo needs this long to have a track.
        if (echo != ship && !Hull.isStatedLong(ship) && timeMs - ship.transponder.gaveUpEchoMs < NEWCOMER_MS / 2) {
            return false;
        }
        // A crowd's other tracks would tell, but they are starved too.
        if (tracks.clock.areScansMissing() && !room.allowsLong(ship)) {
            return false;
        }
        List<Track> near = tracks.vicinity.at(antenna, timeMs, Hull.HALF_LONGEST_M);
        int neighbours = 0;
        for (Track other : near) {
            if (other != ship && other != echo) {
                other.positionAt(timeMs, place);
                offset.between(antenna.latE7, antenna.lonE7, place.latE7, place.lonE7);
                toOther.at(offset.east, offset.north);
                // Ships in line can pass for a hull's ends, so nothing outweighs a track at the antenna itself.
                boolean isRival = isSeenToReach
                        ? isSteadilySeen(other) && toOther.length() < VACANT_M / 2
                        : reachesTheAntenna(other, ship, echo, timeMs)
                                || (Hull.isStatedLong(ship)
                                        ? isAboutAsLikely(other, ship, echo, toEcho)
                                        : isAsNear(other, ship, echo, toEcho, timeMs));
                neighbours += other.isOnScreen() && toOther.length() < Hull.HALF_LONGEST_M ? 1 : 0;
                if (isRival || (neighbours >= CROWD && !Hull.isStatedLong(ship))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Call it with the way to the other set. */
    private boolean reachesTheAntenna(Track other, Track ship, Track echo, long timeMs) {
        return isSteadilySeen(other)
                && !other.hasIdentity()
                && other.ends.timeMs() > echo.ends.timeMs()
                && Hull.isSeenToReach(other, toOther.length(), timeMs - Hull.ENDS_HOLD_MS)
                && Hull.mayLieAlong(ship, toOther);
    }

    /** Call it with the way to the other set. A stated length leaves room for a neighbour on either side of the antenna. */
    private boolean isAboutAsLikely(Track other, Track ship, Track echo, Measurement toEcho) {
        boolean hasAnObject = (other.isOnScreen() && !other.isLean)
                || (other.hits > 1 && isNewcomer(other, ship.timeMs, NEWCOMER_MS / 2));
        if (echo == ship || other.hasIdentity() || !hasAnObject || Pair.cross(ship, other)) {
            return false;
        }
        Keel keel = Keel.of(ship);
        return keel.ofMiddle(toOther.spread(toEcho.ee, toEcho.en, toEcho.nn), 1)
                > RIVAL_SHARE * keel.ofMiddle(toEcho, 1);
    }

    /** Call it with the way to the other set. A ship keeps the echo that it has more readily than it takes one. */
    private boolean isAsNear(Track other, Track ship, Track echo, Measurement toEcho, long timeMs) {
        boolean isNewEcho = echo != ship;
        boolean isAtTheAntenna = toOther.length() < (ship.hasEcho() ? VACANT_M / 2 : VACANT_M);
        boolean isOpposite = isNewEcho && toOther.east * toEcho.east + toOther.north * toEcho.north < 0;
        boolean isOnTheKeel = !other.hasIdentity()
                && toOther.length() < (isOpposite ? OPPOSITE_REACH : 1) * toEcho.length() + LEAST_M
                && Hull.liesOnKeel(ship, toOther, isNewEcho);
        if (other.isLive()
                && other.identity != ship.identity
                && Identities.isFresh(other, timeMs)
                && Math.hypot(toOther.east - toEcho.east, toOther.north - toEcho.north) < VACANT_M / 2) {
            return true;
        }
        if (isSteadilySeen(other)) {
            return isAtTheAntenna || isOnTheKeel;
        }
        boolean mayBeABoat = isNewEcho && echo.spanMs() > NEWCOMER_MS;
        return isNewcomer(other, timeMs, isNewEcho && other.isOnScreen() ? NEWCOMER_MS : NEWCOMER_MS / 2)
                && (mayBeABoat ? isAtTheAntenna || isOnTheKeel : isAtTheAntenna && other.hits >= HITS_AT_THE_ANTENNA);
    }

    private static boolean isSteadilySeen(Track track) {
        return track.isLive() && track.hits >= Tuning.CONVERGED_HITS && !track.isLean;
    }

    /** An echo that its ship has just lost is a newcomer, and a track that has long been there is more likely a boat. */
    private static boolean isNewcomer(Track track, long timeMs, long oldestMs) {
        return track.spanMs() < oldestMs && timeMs - track.timeMs < Detections.WINDOW_MS / 2;
    }
}
