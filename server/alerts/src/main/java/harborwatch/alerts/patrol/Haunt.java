package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Globe;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.algorithm.MinimumBoundingCircle;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;

/** The spots at which a track has been while it may be loitering, the one that it left longest ago first. */
final class Haunt {
    private static final GeometryFactory PLANE = new GeometryFactory();
    private static final int SPOTS_A_RADIUS = 5;
    /** Noise alone seldom puts two positions further apart. */
    private static final int ERRORS_APART = 5;

    private static final long NOT_LEFT = Long.MAX_VALUE;

    private record Spot(int latE7, int lonE7, long leftMs) {
        /** In metres east and north. */
        Coordinate from(Pose pose) {
            S2Point up = pose.position();
            S2Point apart = S2Point.sub(Globe.inSpace(Globe.atE7(latE7, lonE7)), Globe.inSpace(up));
            return new Coordinate(apart.dotProd(Globe.level(up, 1, 0)), apart.dotProd(Globe.level(up, 0, 1)));
        }

        boolean isWithin(double metres, Pose pose) {
            return !pose.isFurtherThan(metres, latE7, lonE7);
        }
    }

    private final List<Spot> spots = new ArrayList<>();

    /** Adds the track's place, unless it is still at its last spot. Returns true if it did. */
    boolean visit(Pose pose, double radiusM) {
        double spacingM = spacingM(pose, radiusM);
        if (!spots.isEmpty()) {
            Spot last = spots.getLast();
            if (last.isWithin(spacingM, pose)) {
                return false;
            }
            spots.set(spots.size() - 1, new Spot(last.latE7, last.lonE7, pose.timeMs));
            spots.removeIf(spot -> spot.isWithin(spacingM, pose));
        }
        spots.add(new Spot(pose.latE7, pose.lonE7, NOT_LEFT));
        return true;
    }

    /** Forgets spots until the rest fit in a circle. Returns when the track left the last of those, or 0 if all fit. */
    long fitInto(double radiusM, Pose pose) {
        long leftMs = 0;
        while (spots.size() > 1 && radiusM(pose) > radiusM) {
            leftMs = spots.removeFirst().leftMs;
        }
        return leftMs;
    }

    /** Whether it has come further than a distance since some time, and its way does not turn back. */
    boolean isPassage(long sinceMs, double distanceM, Pose pose) {
        Spot then =
                spots.stream().filter(spot -> spot.leftMs > sinceMs).findFirst().orElseThrow();
        if (then.isWithin(distanceM, pose)) {
            return false;
        }
        // A way that bends by up to a right angle stays in the circle that has its ends for a diameter.
        var ends = new LineSegment(spots.getFirst().from(pose), new Coordinate(0, 0));
        double reachM = ends.getLength() / 2 + ERRORS_APART * Math.max(1, pose.errM);
        return spots.stream().allMatch(spot -> spot.from(pose).distance(ends.midPoint()) <= reachM);
    }

    /**
     * Whether it has kept among its latest spots for longer than it takes to cross them at some speed.
     *
     * @param sinceMs when it came to the first spot
     * @param radiusM as for {@link #visit}
     */
    boolean hasStayed(double mps, long sinceMs, double radiusM, Pose pose) {
        var latest = new ArrayList<Coordinate>();
        double acrossM = 0;
        for (int spot = spots.size() - 1; spot >= 0; spot--) {
            Coordinate place = spots.get(spot).from(pose);
            acrossM = latest.stream().mapToDouble(place::distance).reduce(acrossM, Math::max);
            latest.add(place);
            long cameMs = spot == 0 ? sinceMs : spots.get(spot - 1).leftMs;
            if (acrossM + 2 * spacingM(pose, radiusM) + pose.sureM() < mps * (pose.timeMs - cameMs) / 1e3) {
                return true;
            }
        }
        return false;
    }

    void write(ByteWriter out) {
        out.putVarint(spots.size());
        spots.forEach(spot -> out.putInt(spot.latE7).putInt(spot.lonE7).putVarint(spot.leftMs));
    }

    static Haunt read(ByteReader in) {
        var haunt = new Haunt();
        for (int left = in.getCount(); left > 0; left--) {
            haunt.spots.add(new Spot(in.getInt(), in.getInt(), in.getVarint()));
        }
        return haunt;
    }

    private static double spacingM(Pose pose, double radiusM) {
        return Math.max(pose.errM, radiusM / SPOTS_A_RADIUS);
    }

    private double radiusM(Pose pose) {
        Coordinate[] all = spots.stream().map(spot -> spot.from(pose)).toArray(Coordinate[]::new);
        return new MinimumBoundingCircle(PLANE.createMultiPointFromCoords(all)).getRadius();
    }
}
