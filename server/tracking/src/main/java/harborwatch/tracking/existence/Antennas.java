package harborwatch.tracking.existence;

import harborwatch.model.Outline;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.identity.Identities;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;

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
                || ship.timeMs <= ship.identityTimeMs
                || Hull.reachM(ship) == 0
                || !Identities.followsItsLastFix(ship, fix)
                || !tracks.detections.hasSeenSince(
                        ship, Math.max(ship.identityTimeMs, fix.timeMs - Sightings.WINDOW_MS))) {
            return false;
        }
        way.at(ship.echoEastM - residual.east, ship.echoNorthM - residual.north)
                .spread(residual.ee, residual.en, residual.nn);
        return mayLeadToEcho(ship, way) && isOnlyEcho(fix.position, fix.timeMs, way.length(), ship, ship);
    }

    /** Call it before a fix is filtered. Returns true if it has moved the track, and left its echo where it was. */
    public boolean learn(Track ship, Report fix, Measurement residual) {
        if (explain(ship, fix, residual)) {
            ship.moveAntenna(residual.east, residual.north);
            return true;
        }
        if (ship.hasEcho() && fix.timeMs > ship.identityTimeMs) {
            way.at(ship.echoEastM, ship.echoNorthM).spread(residual.ee, residual.en, residual.nn);
            boolean wasLedOff = ship.timeMs > ship.identityTimeMs
                    && residual.length() > LED_OFF_M
                    && Identities.followsItsLastFix(ship, fix);
            if (wasLedOff
                    || !mayLeadToEcho(ship, way)
                    || !isOnlyEcho(fix.position, fix.timeMs, way.length(), ship, ship)) {
                ship.setEcho(0, 0);
            }
            if (wasLedOff) {
                tracks.detections.clear(ship);
            }
        }
        return false;
    }

    /** True if a ship's echo can lie this way from its antenna. */
    static boolean mayLeadToEcho(Track ship, Measurement way) {
        boolean isStated = Hull.isStatedLong(ship);
        if (way.length() < (isStated || ship.hasEcho() ? LEAST_M : LEAST_UNSTATED_M)
                || !Hull.mayBeShip(ship)
                || ship.isMoored()
                || !Hull.covers(ship, way, 1)
                || !Hull.mayHaveEchoAt(ship, way)) {
            return false;
        }
        Course fix = ship.fixCourse;
        if (fix != null && Math.max(fix.speedMps(), ship.speedMps() - 2 * ship.errMps) > Motion.ANCHORED_MPS) {
            return isStated || Hull.liesOnKeel(ship, way);
        }
        // Its next fix may be minutes away, and a boat that lay alongside would carry the track off meanwhile.
        return ship.hasEcho()
                || (Outline.placesAntenna(ship.outline)
                        && Hull.offMiddleM(ship, way) < OFF_MIDDLE_M + OFF_MIDDLE_SHARE * way.length());
    }

    /** False if scans steadily see another track at the antenna, or on the keel and as near to it as the echo is. */
    boolean isOnlyEcho(Position antenna, long timeMs, double echoM, Track ship, Track echo) {
        if (Hull.isStatedLong(ship)) {
            return true;
        }
        double vacantM = ship.hasEcho() ? VACANT_M / 2 : VACANT_M;
        IntArrayList slots = room.around(antenna, timeMs, Math.max(echoM, vacantM));
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other == null
                    || other == ship
                    || other == echo
                    || !other.isLive()
                    || other.hits < Tuning.CONVERGED_HITS
                    || other.isLean) {
                continue;
            }
            other.positionAt(timeMs, place);
            offset.between(antenna.latE7, antenna.lonE7, place.latE7, place.lonE7);
            toOther.at(offset.east, offset.north);
            if (offset.length() < vacantM
                    || (!other.hasIdentity() && offset.length() < echoM + LEAST_M && Hull.liesOnKeel(ship, toOther))) {
                return false;
            }
        }
        return true;
    }
}
