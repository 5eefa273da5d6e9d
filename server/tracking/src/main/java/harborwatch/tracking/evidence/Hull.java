package harborwatch.tracking.evidence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Outline;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Ends;
import harborwatch.tracking.track.Keel;
import harborwatch.tracking.track.Looks;
import harborwatch.tracking.track.Track;

/** Where, around a ship's track, other echoes of that ship can lie. */
public final class Hull {
    /** How far the middle of the longest ships is from their antennas, and from the echoes of their ends. */
    public static final double HALF_LONGEST_M = 200;

    /** A hull of unknown size cannot lie where plots have more rivals than this; see {@code Contest}. */
    public static final double MOST_CROWDING = 0.6;

    /** For how long the ends that a scan has shown say how long a hull is, and that it is surely the same hull. */
    public static final long ENDS_HOLD_MS = 90_000;

    public static final long ENDS_PLAIN_MS = 25_000;

    private static final double MIDDLE_M = 20;
    private static final double MIDDLE_SHARE = 0.1;
    private static final int FIELD_BITS = 11;
    private static final double KEEL_M = 10;
    /** A shorter hull lies within the errors of its plots. */
    private static final int SHORTEST_M = 40;

    private static final double LARGEST_ERROR_M = 40;
    private static final double SLENDERNESS = 5;
    private static final double ERRORS = 2;
    // How far, in radians, a hull may point from its last stated heading, and from its course.
    private static final double HEADING_SLACK = 0.1;
    private static final double COURSE_SLACK = 0.15;
    /** A long hull lines up with a new course in about this time. */
    private static final double LINING_UP_MS = 60_000;
    /** Two echoes this far apart show a hull that is long enough to lag that much. */
    private static final double SLEWING_M = 100;

    private static final double STEERAGE_MPS = 1;
    private static final double FASTEST_SHIP_MPS = 30;

    private Hull() {}

    public static boolean mayBeShip(Track track) {
        return (track.kind == Kind.VESSEL || (track.kind == Kind.UNKNOWN && !track.isAboveTheSea()))
                && !track.isCoarse()
                && track.speedMps() < FASTEST_SHIP_MPS + 2 * track.errMps;
    }

    /** True if its transponder has said that it is long. */
    public static boolean isStatedLong(Track ship) {
        return Outline.lengthM(ship.outline) >= SHORTEST_M;
    }

    /** True if it has said so, or its reports have shown it. */
    public static boolean isKnownLong(Track ship) {
        return isStatedLong(ship) || ship.hasEcho() || ship.ends.arePlain();
    }

    /** True if a scan has shown a hull's ends since a time, and the hull reaches this far from its middle. */
    public static boolean isSeenToReach(Track ship, double distanceM, long sinceMs) {
        return ship.ends.timeMs() > sinceMs && distanceM < ship.ends.apartM();
    }

    /** Call it for each plot that a track wins. */
    public static void notePlot(Track ship, Report plot) {
        if (!plot.isFused) {
            Looks.note(ship, plot);
            if (ship.ends.wereSeen() && plot.fit.slot == ship.slot) {
                ship.ends = ship.ends.whole(plot.fit.east, plot.fit.north);
            }
        }
    }

    /** Call it before a fix is noted. A hull points off its course by no more than that has lately turned. */
    public static void noteTurn(Track ship, Report fix) {
        Course last = ship.transponder.fix;
        if (last == null || fix.timeMs <= last.timeMs() || ship.headingDeg() >= 0 || reachM(ship) == 0) {
            return;
        }
        Measurement velocity = fix.velocity;
        if (!fix.hasVelocity() || Math.min(last.speedMps(), velocity.length()) < STEERAGE_MPS) {
            ship.slewRad = Track.UNKNOWN_SLEW;
            return;
        }
        double kept = LINING_UP_MS / (LINING_UP_MS + fix.timeMs - last.timeMs());
        double turnRad = Math.atan2(
                last.northMps() * velocity.east - last.eastMps() * velocity.north,
                last.eastMps() * velocity.east + last.northMps() * velocity.north);
        ship.turnedRad = (float) (kept * ship.turnedRad + turnRad);
        ship.slewRad = (float) Math.max(kept * ship.slewRad, Math.abs(ship.turnedRad));
    }

    /** How far from the track its echoes can lie. */
    public static double reachM(Track ship) {
        if (Outline.lengthM(ship.outline) == 0) {
            return HALF_LONGEST_M;
        }
        return isStatedLong(ship) ? Outline.lengthM(ship.outline) : 0;
    }

    /** A quick test of whether a track may be on a ship's hull, going by the echo of a peer that is on it. */
    public static boolean mayReach(Track ship, Track peer, Track track) {
        Offset way = Gaps.wayAt(track.timeMs, peer, track);
        return square(way.east - peer.echoEastM) + square(way.north - peer.echoNorthM)
                < square(reachM(ship) + ERRORS * LARGEST_ERROR_M);
    }

    /** True if the direction of the keel is known. */
    public static boolean hasAxis(Track ship) {
        return ship.headingDeg() >= 0 || ship.speedMps() > STEERAGE_MPS + 2 * ship.errMps;
    }

    /** True if the hull can cover a place, which is given from the track with its errors. */
    public static boolean covers(Track ship, Measurement gap, double slack) {
        return covers(ship, gap, slack, false);
    }

    public static boolean covers(Track ship, Measurement gap, double slack, boolean maySlew) {
        double errorM = slack * ERRORS * Math.min(Math.sqrt((gap.ee + gap.nn) / 2), LARGEST_ERROR_M);
        if (reachM(ship) == 0 || gap.length() > reachM(ship) + errorM) {
            return false;
        }
        if (!hasAxis(ship)) {
            return true;
        }
        double bearing = bearingRad(ship, gap, maySlew);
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
        return liesAlong(ship, gap, bearingRad(ship, gap, false));
    }

    /** The same, for echoes that are otherwise known to be of a long hull. */
    public static boolean mayLieAlong(Track ship, Measurement gap) {
        return liesAlong(ship, gap, bearingRad(ship, gap, true));
    }

    private static boolean liesAlong(Track ship, Measurement gap, double bearing) {
        return !hasAxis(ship)
                || Math.abs(gap.east * Math.sin(bearing) + gap.north * Math.cos(bearing)) > 0.9 * gap.length();
    }

    /** How unlikely a place is for the hull's main echo. A metre abeam counts for several along the keel. */
    public static double offCentreM(Track ship, Measurement gap) {
        if (!hasAxis(ship)) {
            return gap.length();
        }
        double bearing = bearingRad(ship, gap, isKnownLong(ship));
        double aheadM = gap.east * Math.sin(bearing) + gap.north * Math.cos(bearing);
        double abeamM = gap.east * Math.cos(bearing) - gap.north * Math.sin(bearing);
        return Math.hypot(aheadM - Outline.centreAheadM(ship.outline), SLENDERNESS * abeamM);
    }

    /** True for a place close to the line of the keel, by the heading or else the course of the ship's last fix. */
    public static boolean liesOnKeel(Track ship, Measurement gap, boolean maySlew) {
        Course fix = ship.transponder.fix;
        double bearing = ship.headingDeg() >= 0 || fix == null
                ? bearingRad(ship, gap, maySlew)
                : slewed(ship, Math.atan2(fix.eastMps(), fix.northMps()), gap, maySlew);
        double abeamM = Math.abs(gap.east * Math.cos(bearing) - gap.north * Math.sin(bearing));
        return abeamM < KEEL_M + COURSE_SLACK * gap.length();
    }

    /** False for a place that is too far from the stated middle of the hull to be its main echo. */
    public static boolean mayHaveEchoAt(Track ship, Measurement gap) {
        return !Outline.placesAntenna(ship.outline)
                || offMiddleM(ship, gap) < MIDDLE_M + MIDDLE_SHARE * Outline.lengthM(ship.outline);
    }

    /** How far a place is from the stated middle of the hull, or with no heading from where that may be. */
    public static double offMiddleM(Track ship, Measurement gap) {
        double aheadM = Outline.centreAheadM(ship.outline);
        if (!hasAxis(ship)) {
            return Math.abs(gap.length() - Math.abs(aheadM));
        }
        double bearing = bearingRad(ship, gap, true);
        return Math.hypot(gap.east - aheadM * Math.sin(bearing), gap.north - aheadM * Math.cos(bearing));
    }

    /** Call it once the survivor has the state that it keeps, and before it gets the other's name. */
    public static void merge(Track merged, Track survivor, boolean tookOver) {
        Track named = merged.hasEcho() && (tookOver || !survivor.hasEcho()) ? merged : survivor;
        float eastM = named.echoEastM;
        float northM = named.echoNorthM;
        if (named.hasEcho() && !(tookOver ? merged : survivor).hasIdentity()) {
            survivor.moveAntenna(-eastM, -northM);
        }
        survivor.setEcho(eastM, northM);
        if (merged.hasIdentity() && !survivor.hasIdentity()) {
            survivor.turnedRad = merged.turnedRad;
            survivor.slewRad = merged.slewRad;
        }
        if (merged.ends.proof() > survivor.ends.proof()) {
            survivor.ends = merged.ends;
        }
        Looks.merge(merged, survivor);
    }

    /** All that is known of a hull: its outline, and above that in whole metres the way to its echo and its ends' gap. */
    public static long pack(Track ship) {
        float apartM = ship.ends.arePlain() ? (float) ship.ends.apartM() : 0;
        return ship.outline | inField(ship.echoEastM, 0) | inField(ship.echoNorthM, 1) | inField(apartM, 2);
    }

    public static void unpack(Track ship, long packed) {
        ship.outline = (int) packed & ((1 << Outline.BITS) - 1);
        ship.setEcho(field(packed, 0), field(packed, 1));
        ship.ends = field(packed, 2) > 0 ? Ends.along(Keel.of(ship), field(packed, 2), ship.timeMs) : Ends.UNSEEN;
    }

    private static long inField(float metres, int place) {
        return (Math.round(metres) & ((1L << FIELD_BITS) - 1)) << (Outline.BITS + FIELD_BITS * place);
    }

    private static int field(long packed, int place) {
        return (int) (packed << (Long.SIZE - Outline.BITS - FIELD_BITS * (place + 1)) >> (Long.SIZE - FIELD_BITS));
    }

    /** The stated heading. Without one, the direction near the course that best suits a way along the hull. */
    private static double bearingRad(Track ship, Measurement way, boolean maySlew) {
        int headingDeg = ship.headingDeg();
        return headingDeg >= 0
                ? Math.toRadians(headingDeg)
                : slewed(ship, Math.atan2(ship.eastMps, ship.northMps), way, maySlew);
    }

    private static double slewed(Track ship, double courseRad, Measurement way, boolean maySlew) {
        if (!maySlew) {
            return courseRad;
        }
        double mostRad = Math.min(Math.PI / 2, ship.slewRad) * Math.min(1, way.length() / SLEWING_M);
        double offRad = Math.IEEEremainder(Math.atan2(way.east, way.north) - courseRad, Math.PI);
        return courseRad + Math.clamp(offRad, -mostRad, mostRad);
    }
}
