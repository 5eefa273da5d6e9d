package harborwatch.tracking.existence;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * After a run of scans that split a long hull, each of its ends can have a track. Scans see those together, as they do
 * two ships. But the others give one plot halfway between them, and see neither, which two ships never cause.
 */
final class Ends {
    /** Two nearer ships can give one plot between them. */
    private static final double SHORTEST_M = 70;

    private static final double MIDDLE_SQUARED = 8;
    private static final double PARTING_MISFIT = 7;
    private static final int WINDOW_MS = 12_000;
    private static final int WINDOW_SCANS = 8;
    private static final int MOST_NEAR = 12;
    private static final int PLOTS_TO_PROVE = 3;
    /** What a scan that has missed a track takes from its score, at the least. */
    private static final double MISSED = 1.5;
    /** One of this many of its plots may have been clutter, in a scan that saw the ends. */
    private static final int PLOTS_PER_STRAY = 6;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Room room;
    private final Pair pair;
    private final Measurement gap = new Measurement();
    private final List<Track> unseen = new ArrayList<>();

    Ends(Tracks tracks, Sensors sensors, Changes changes) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        room = new Room(tracks);
        pair = new Pair(tracks);
    }

    /** Call it when a new track has had a plot. If it lies between a hull's ends, makes one of the three and returns true. */
    boolean join(Track middle) {
        if (middle.hits < PLOTS_TO_PROVE
                || (middle.hits > Pair.YOUNG_HITS && middle.part == null)
                || middle.hasIdentity()
                || !mayBeOnHull(middle)) {
            return false;
        }
        IntArrayList around = room.around(middle, Hull.HALF_LONGEST_M);
        unseen.clear();
        for (int i = 0; i < around.size() && around.size() <= MOST_NEAR; i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null
                    && other != middle
                    && other.isOnScreen()
                    && mayBeOnHull(other)
                    && isUnseenWith(other, middle)) {
                unseen.add(other);
            }
        }
        for (Track senior : unseen) {
            for (Track junior : unseen) {
                if (senior != junior && senior.outranks(junior) && lieAround(middle, senior, junior)) {
                    gather(senior, junior, middle);
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean mayBeOnHull(Track track) {
        return Parts.mayJoin(track) && Room.mayBeLong(track) && Hull.mayBeShip(track);
    }

    private boolean isUnseenWith(Track end, Track middle) {
        Detections.Overlap overlap = tracks.detections.overlap(middle, end, sensors, WINDOW_MS, WINDOW_SCANS);
        return end.score < Score.TOP - MISSED
                && PLOTS_PER_STRAY * overlap.both() <= Math.min(middle.hits, WINDOW_SCANS)
                && overlap.alone() >= PLOTS_TO_PROVE - 1;
    }

    private boolean lieAround(Track middle, Track one, Track other) {
        if ((one.hasIdentity() && other.hasIdentity()) || Pair.areKnownApart(one, other)) {
            return false;
        }
        Measurement span = pair.at(one, other, middle.timeMs).gap;
        double east = (span.east + one.echoEastM + other.echoEastM) / 2;
        double north = (span.north + one.echoNorthM + other.echoNorthM) / 2;
        if (span.length() < SHORTEST_M
                || span.length() > Math.min(Hull.longestM(one), Hull.longestM(other))
                || pair.partingMisfit() > PARTING_MISFIT
                || !(liesAlong(one, span) || liesAlong(other, span))) {
            return false;
        }
        double spanM = span.length();
        Measurement toMiddle = pair.at(one, middle, middle.timeMs).gap;
        gap.at(toMiddle.east - east, toMiddle.north - north).spread(toMiddle.ee, toMiddle.en, toMiddle.nn);
        return gap.distanceSquared() < MIDDLE_SQUARED && gap.length() < spanM / 4;
    }

    /** Any three things that lie still can be in line, and blink by turns, as echoes of the shore do. */
    private static boolean liesAlong(Track end, Measurement span) {
        return (Hull.hasAxis(end) || end.hasIdentity()) && Hull.liesAlong(end, span);
    }

    /** A named ship's track stays at its antenna. */
    private void gather(Track senior, Track junior, Track middle) {
        Track kept = junior.hasIdentity() ? junior : senior;
        double spanM = pair.at(senior, junior, middle.timeMs).gap.length();
        Measurement way = pair.at(kept, middle, middle.timeMs).gap;
        if (kept.hasIdentity()) {
            kept.setEcho(way.east, way.north);
        } else {
            kept.moveAntenna(way.east, way.north);
            kept.setEcho(0, 0);
        }
        tracks.detections.copy(middle, kept);
        kept.missesInARow = 0;
        changes.mergeInto(middle, kept, false);
        changes.mergeInto(junior, senior, kept == junior);
        Hull.knowEnds(senior, spanM);
    }
}
