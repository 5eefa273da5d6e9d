package harborwatch.history;

import harborwatch.model.Revisions;
import harborwatch.model.TrailSpacing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Puts the points that late reports have corrected in the place of those near them. */
final class RevisedTrail {
    private RevisedTrail() {}

    /** The trail is in order of time, and the revisions newest first. Of two for one moment, the newer stands. */
    static List<Point> of(List<Point> trail, List<Point> revised) {
        revised.sort(Comparator.comparingLong(Point::time));
        var whole = new ArrayList<Point>(trail.size() + revised.size());
        var replaced = new ArrayList<Point>();
        int next = 0;
        for (Point revision : revised) {
            for (; next < trail.size() && trail.get(next).time() <= revision.time() - Revisions.REACH_MS; next++) {
                whole.add(trail.get(next));
            }
            if (hasRoomAt(revision.time(), whole)) {
                whole.add(revision);
            }
            for (; next < trail.size() && trail.get(next).time() <= revision.time() + Revisions.REACH_MS; next++) {
                long time = trail.get(next).time();
                if (hasRoomAt(time, whole)) {
                    whole.add(revision.carriedTo(time));
                } else {
                    replaced.add(revision.at(time));
                }
            }
        }
        whole.addAll(trail.subList(next, trail.size()));
        closeGaps(whole, replaced);
        return whole;
    }

    /** Reads leave out a point that comes too soon, so such a one must not take the place of another. */
    private static boolean hasRoomAt(long time, List<Point> whole) {
        return whole.isEmpty() || time - whole.getLast().time() >= TrailSpacing.SHORTEST_GAP_MS;
    }

    /** Points are that far apart only if the track hardly moves, so the corrected place holds for both moments. */
    private static void closeGaps(List<Point> whole, List<Point> replaced) {
        int after = 0;
        for (Point point : replaced) {
            while (after < whole.size() && whole.get(after).time() <= point.time()) {
                after++;
            }
            if (after > 0 && after < whole.size()) {
                long beforeMs = whole.get(after - 1).time();
                if (beforeMs < point.time() && whole.get(after).time() - beforeMs > TrailSpacing.LONGEST_GAP_MS) {
                    whole.add(after, point);
                }
            }
        }
    }
}
