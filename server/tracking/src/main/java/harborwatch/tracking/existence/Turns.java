package harborwatch.tracking.existence;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Merges two tracks that take turns at one hull's plots. Most scans see both of two ships that lie well apart. Where
 * most see only one, and now this one and now that, there is one ship. This does not ask that the ship is known to be
 * long, nor anything of a newcomer's velocity, which a hull's ends throw off.
 */
final class Turns {
    /** Two nearer ships can give one plot. */
    private static final double SHORTEST_M = 50;

    private static final double LONGEST_M = 280;
    private static final int WINDOW_MS = 14_000;
    private static final int WINDOW_SCANS = 10;
    /** How many more scans must have seen one of the two than both. */
    private static final int LEAD = 5;
    /** Each must have had this share of the other's plots, and one lately, or it has merely lost its ship. */
    private static final double LEAST_SHARE = 0.15;

    private static final long LATELY_MS = 6_000;
    /** A track that no scan has seen with the other may be a lost one's neighbour, unless it has only just begun. */
    private static final long NEWBORN_MS = 12_000;
    /** Two older tracks must move alike, and have taken turns for longer and more plainly. */
    private static final long NEWCOMER_MS = 25_000;

    private static final double PARTING_MISFIT = 2;
    private static final int LONG_WINDOW_MS = 30_000;
    private static final int LONG_WINDOW_SCANS = 16;
    private static final double LONG_LEAD = 1.5;
    /** A third track this near could have taken the plots that one of the two went without. */
    private static final double CLEAR_M = 110;

    private static final int THIRDS_HITS = 4;
    private static final double DETOUR = 1.2;
    /** While ships are being found again, old and new tracks take turns at the plots of several. */
    private static final long AFTER_OUTAGE_MS = 40_000;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Parts parts;
    private final Room room;
    private final Pair pair;
    private final Offset offset = new Offset();

    Turns(Tracks tracks, Sensors sensors, Changes changes, Parts parts) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        this.parts = parts;
        room = new Room(tracks);
        pair = new Pair(tracks);
    }

    /** Makes one of a track on the screen and a live one that shares its hull, and then returns true. */
    boolean join(Track track, IntArrayList around) {
        if (!mayBeOnHull(track)
                || tracks.clock.downtimeSince(tracks.clock.awakeMs() - AFTER_OUTAGE_MS) > Lifecycle.OUTAGE_MS) {
            return false;
        }
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null && other != track && other.isLive() && mayBeOnHull(other)) {
                Track ship = track.hasIdentity() || (!other.hasIdentity() && track.outranks(other)) ? track : other;
                Track nameless = ship == track ? other : track;
                if (!nameless.hasIdentity() && shareAHull(ship, nameless)) {
                    merge(ship, nameless);
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean mayBeOnHull(Track track) {
        return Parts.mayJoin(track) && Room.mayBeLong(track) && Hull.mayBeShip(track) && track.part == null;
    }

    private boolean shareAHull(Track ship, Track other) {
        return Hull.mayReach(ship, ship, other, offset)
                && areBothFed(ship, other)
                && takeTurns(ship, other)
                && !Pair.areKnownApart(ship, other)
                && lieOnOneHull(ship, other)
                && isClearAround(ship, other)
                && isClearAround(other, ship);
    }

    private boolean areBothFed(Track ship, Track other) {
        long sinceMs = Math.max(ship.timeMs, other.timeMs) - LATELY_MS;
        return Math.min(plotsOf(ship), plotsOf(other)) >= LEAST_SHARE * Math.max(plotsOf(ship), plotsOf(other))
                && tracks.detections.hasSeenSince(ship, sinceMs)
                && tracks.detections.hasSeenSince(other, sinceMs);
    }

    private boolean takeTurns(Track ship, Track other) {
        Detections.Overlap overlap = tracks.detections.overlap(ship, other, sensors, WINDOW_MS, WINDOW_SCANS);
        if (overlap.alone() - overlap.both() < LEAD || (overlap.both() == 0 && other.spanMs() >= NEWBORN_MS)) {
            return false;
        }
        if (Math.min(ship.spanMs(), other.spanMs()) < NEWCOMER_MS) {
            return true;
        }
        Detections.Overlap longer = tracks.detections.overlap(ship, other, sensors, LONG_WINDOW_MS, LONG_WINDOW_SCANS);
        return !ship.hasIdentity()
                && longer.alone() > LONG_LEAD * longer.both()
                && pair.of(ship, other).partingMisfit() < PARTING_MISFIT;
    }

    private boolean lieOnOneHull(Track ship, Track other) {
        Measurement gap = pair.of(ship, other).gap;
        return gap.length() > SHORTEST_M
                && gap.length() < Math.min(LONGEST_M, Hull.longestM(ship))
                && (Hull.mayLieAlong(ship, gap) || (!ship.hasIdentity() && Hull.mayLieAlong(other, gap)));
    }

    private boolean isClearAround(Track track, Track sharer) {
        IntArrayList around = room.around(track, CLEAR_M);
        for (int i = 0; i < around.size(); i++) {
            Track third = tracks.at(around.getInt(i));
            if (third != null
                    && third != track
                    && third != sharer
                    && third.part == null
                    && third.hits >= THIRDS_HITS
                    && Course.of(third).distanceTo(track) < CLEAR_M
                    && !mayBeTheMiddle(third, track, sharer)) {
                return false;
            }
        }
        return true;
    }

    private static boolean mayBeTheMiddle(Track third, Track one, Track other) {
        Course course = Course.of(third);
        return !third.wasEverLive
                && course.distanceTo(one) + course.distanceTo(other)
                        < DETOUR * Course.of(one).distanceTo(other);
    }

    /** A named ship stays at its antenna, and a nameless one goes on where most of its plots fall. */
    private void merge(Track ship, Track other) {
        if (!parts.mergesAsEcho(ship, other)) {
            Track kept = ship.hasIdentity() || plotsOf(ship) >= plotsOf(other) ? ship : other;
            Track survivor = ship.outranks(other) ? ship : other;
            changes.mergeInto(survivor == ship ? other : ship, survivor, kept != survivor);
            Hull.noteLong(survivor);
        }
    }

    private double plotsOf(Track track) {
        return Pace.recentPlots(track, tracks.clock.awakeMs());
    }
}
