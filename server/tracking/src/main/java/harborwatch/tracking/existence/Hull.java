package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Outline;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.state.Track;

/** Where, around a ship's track, other echoes of that ship can lie. */
public final class Hull {
    /** How far the middle of the longest ships is from their antennas, and from the echoes of their ends. */
    public static final double HALF_LONGEST_M = 200;

    /** A hull of unknown size cannot lie where plots have more rivals than this; see {@code Contest}. */
    static final double MOST_CROWDING = 0.6;

    private static final double KEEL_M = 10;
    /** A shorter hull lies within the errors of its plots. */
    private static final int SHORTEST_M = 40;

    private static final double LARGEST_ERROR_M = 40;
    private static final double SLENDERNESS = 5;
    private static final double ERRORS = 2;
    // How far, in radians, a hull may point from its last stated heading, and from its course.
    private static final double HEADING_SLACK = 0.1;
    private static final double COURSE_SLACK = 0.15;
    private static final double STEERAGE_MPS = 1;
    private static final double FASTEST_SHIP_MPS = 30;

    private Hull() {}

    public static boolean mayBeShip(Track track) {
        return (track.kind == Kind.VESSEL || track.kind == Kind.UNKNOWN)
                && !track.isCoarse()
                && track.speedMps() < FASTEST_SHIP_MPS + 2 * track.errMps;
    }

    /** True if its transponder has said that it is long. */
    static boolean isStatedLong(Track ship) {
        return Outline.lengthM(ship.outline) >= SHORTEST_M;
    }

    /** How far from the track its echoes can lie. */
    static double reachM(Track ship) {
        if (Outline.lengthM(ship.outline) == 0) {
            return HALF_LONGEST_M;
        }
        return isStatedLong(ship) ? Outline.lengthM(ship.outline) : 0;
    }

    /** A quick test of whether a track may be on a ship's hull, going by a peer that is on it. */
    static boolean mayReach(Track ship, Track peer, Track track, Offset scratch) {
        double seconds = (track.timeMs - peer.timeMs) * 1e-3;
        scratch.between(peer.latE7, peer.lonE7, track.latE7, track.lonE7);
        double reachM = reachM(ship) + ERRORS * LARGEST_ERROR_M;
        return square(scratch.east - seconds * peer.eastMps) + square(scratch.north - seconds * peer.northMps)
                < square(reachM);
    }

    /** True if the direction of the keel is known. */
    static boolean hasAxis(Track ship) {
        return ship.headingDeg() >= 0 || ship.speedMps() > STEERAGE_MPS + 2 * ship.errMps;
    }

    /** True if the hull can cover a place, which is given from the track with its errors. */
    static boolean covers(Track ship, Measurement gap, double slack) {
        double errorM = slack * ERRORS * Math.min(Math.sqrt((gap.ee + gap.nn) / 2), LARGEST_ERROR_M);
        if (reachM(ship) == 0 || gap.length() > reachM(ship) + errorM) {
            return false;
        }
        if (!hasAxis(ship)) {
            return true;
        }
        double bearing = bearingRad(ship);
        double sine = Math.sin(bearing);
        double cosine = Math.cos(bearing);
        double aheadM = gap.east * sine + gap.north * cosine;
        double abeamM = Math.abs(gap.east * cosine - gap.north * sine);
        double abeamErrorM = Math.sqrt(gap.ee * cosine * cosine - 2 * gap.en * sine * cosine + gap.nn * sine * sine);
        boolean hasHeading = ship.headingDeg() >= 0;
        double turn = hasHeading ? HEADING_SLACK : COURSE_SLACK + ship.errMps / ship.speedMps();
        // The track lies somewhere from the antenna to the middle, and echoes come from near the keel.
        double keelM = isStatedLong(ship) ? Outline.beamM(ship.outline) / 4.0 : KEEL_M;
        double halfM = Outline.lengthM(ship.outline) / 2.0;
        return abeamM < keelM + slack * (ERRORS * Math.min(abeamErrorM, LARGEST_ERROR_M) + turn * Math.abs(aheadM))
                && (!Outline.placesAntenna(ship.outline)
                        || (aheadM < Math.max(Outline.toBowM(ship.outline), halfM) + errorM
                                && -aheadM < Math.max(Outline.toSternM(ship.outline), halfM) + errorM));
    }

    /** True if two echoes lie more along the keel than across it, as two of one hull do and two hulls abreast do not. */
    public static boolean liesAlong(Track ship, Measurement gap) {
        double bearing = bearingRad(ship);
        return !hasAxis(ship)
                || Math.abs(gap.east * Math.sin(bearing) + gap.north * Math.cos(bearing)) > 0.9 * gap.length();
    }

    /** How unlikely a place is for the hull's main echo. A metre abeam counts for several along the keel. */
    static double offCentreM(Track ship, Measurement gap) {
        if (!hasAxis(ship)) {
            return gap.length();
        }
        double bearing = bearingRad(ship);
        double aheadM = gap.east * Math.sin(bearing) + gap.north * Math.cos(bearing);
        double abeamM = gap.east * Math.cos(bearing) - gap.north * Math.sin(bearing);
        return Math.hypot(aheadM - Outline.centreAheadM(ship.outline), SLENDERNESS * abeamM);
    }

    private static double bearingRad(Track ship) {
        int headingDeg = ship.headingDeg();
        return headingDeg >= 0 ? Math.toRadians(headingDeg) : Math.atan2(ship.eastMps, ship.northMps);
    }
}
