package harborwatch.api.zones;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Shape;
import harborwatch.history.Chunk;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds in trails when tracks were in a shape, or went through it, at a speed between two others. */
record Passages(Shape shape, double overMps, double underMps) {
    /** As far as playback joins two points. */
    private static final long LONGEST_LEG_MS = 200_000;

    /** All of one track's times there. {@code first} is its position then, or the one before if it only passed through. */
    record Passage(
            long track,
            Kind kind,
            Point first,
            long lastMs,
            double leastMps,
            @Nullable String identity) {
        Passage and(Passage later) {
            return new Passage(
                    track,
                    later.kind,
                    first,
                    later.lastMs,
                    Math.min(leastMps, later.leastMps),
                    later.identity == null ? identity : later.identity);
        }
    }

    /** A ship that reports each three minutes can pass through between two points that are this far out. */
    Bbox surroundings() {
        return shape.box(Math.min(3_000, underMps * LONGEST_LEG_MS / 1_000));
    }

    List<Passage> in(Playback past) {
        var span = new Period(past.coveredFrom(), past.coveredTo());
        Bbox box = shape.box(1);
        return past.tracks().stream()
                .flatMap(trail -> of(trail, past.shown().getOrDefault(trail.id(), List.of()), span, box).stream())
                .toList();
    }

    private Optional<Passage> of(Chunk trail, List<Period> shown, Period span, Bbox box) {
        Passage found = null;
        Point before = null;
        for (Point point : trail.points()) {
            if (span.contains(point.time())
                    && shape.beyondM(point.altM() == Point.NO_ALTITUDE ? Double.NaN : point.altM()) == 0) {
                boolean counts = isWanted(point.speedMps()) && isInside(point, box);
                if (counts
                        || (before != null
                                && passes(before, point, box)
                                && staysNear(shown, Math.max(span.from(), before.time()), point.time()))) {
                    Point first = counts || before == null ? point : before;
                    var next = new Passage(
                            trail.id(),
                            trail.last().kind(0),
                            first,
                            point.time(),
                            counts ? point.speedMps() : speedMps(first, point),
                            point.identity());
                    found = found == null ? next : found.and(next);
                }
            }
            before = point;
        }
        return Optional.ofNullable(found);
    }

    private boolean isWanted(double speedMps) {
        return speedMps > overMps && speedMps < underMps;
    }

    private boolean isInside(Point point, Bbox box) {
        return shape.hasArea()
                && box.contains(10 * point.latE6(), 10 * point.lonE6())
                && shape.depthM(placeOf(point)) >= 0;
    }

    /** From outside to outside. */
    private boolean passes(Point from, Point to, Bbox box) {
        int west = 10 * Math.min(from.lonE6(), to.lonE6());
        int east = 10 * Math.max(from.lonE6(), to.lonE6());
        boolean wraps = (long) east - west > Degrees.toE7(180);
        var leg = new Bbox(
                wraps ? east : west,
                10 * Math.min(from.latE6(), to.latE6()),
                wraps ? west : east,
                10 * Math.max(from.latE6(), to.latE6()));
        return to.time() - from.time() <= LONGEST_LEG_MS
                && leg.intersects(box)
                && isWanted(speedMps(from, to))
                && shape.liesBetween(placeOf(from), placeOf(to))
                && !isInside(from, box)
                && !isInside(to, box);
    }

    /** Else the track may have gone round. */
    private static boolean staysNear(List<Period> shown, long from, long to) {
        return shown.stream().anyMatch(period -> period.encloses(new Period(from, to)));
    }

    private static double speedMps(Point from, Point to) {
        return Globe.metres(placeOf(from), placeOf(to)) * 1_000 / (to.time() - from.time());
    }

    private static S2Point placeOf(Point point) {
        return Globe.atE7(10 * point.latE6(), 10 * point.lonE6());
    }
}
