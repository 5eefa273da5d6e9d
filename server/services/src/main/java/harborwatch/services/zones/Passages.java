package harborwatch.services.zones;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Shape;
import harborwatch.history.Chunk;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.Way;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Finds in trails when tracks were in a shape, or went through it, at a speed between two others. */
public record Passages(Shape shape, double overMps, double underMps) {

    /** A long leg is not quite the same line on the globe as on the map. */
    private static final double MARGIN_M = 100;

    /** All of one track's times there. {@code first} is when and where it came in, or its place as the span began. */
    public record Passage(
            long track,
            Kind kind,
            Point first,
            long lastMs,
            double leastMps,
            @Nullable String identity) {
        public Passage and(Passage later) {
            return new Passage(
                    track,
                    later.kind,
                    first,
                    later.lastMs,
                    Math.min(leastMps, later.leastMps),
                    later.identity == null ? identity : later.identity);
        }
    }

    /** A playback of this has every track that may have been there, and the legs by which it came and went. */
    public Bbox surroundings() {
        return shape.box(MARGIN_M);
    }

    public List<Passage> in(Playback past) {
        Bbox box = shape.box(1);
        return past.tracks().stream()
                .flatMap(trail -> past.wayOf(trail).legs().stream()
                        .flatMap(leg ->
                                on(trail.last().kind(0) == Kind.VESSEL ? afloat(leg) : leg, trail, box).stream())
                        .reduce(Passage::and)
                        .stream())
                .toList();
    }

    /** A vessel is at height 0, as it is for rules, whatever its sensors state. */
    private static Way.Leg afloat(Way.Leg leg) {
        return new Way.Leg(afloat(leg.start()), afloat(leg.end()), leg.during());
    }

    private static Point afloat(Point at) {
        return new Point(at.time(), at.latE6(), at.lonE6(), at.eastDmps(), at.northDmps(), 0, at.identity());
    }

    private Optional<Passage> on(Way.Leg leg, Chunk trail, Bbox box) {
        Period part = withinHeights(leg).intersection(leg.during());
        if (part.from() > part.to()) {
            return Optional.empty();
        }
        Point start = leg.at(part.from());
        // A leg ends just before the next begins, and a line can lie in between.
        Point end = leg.at(part.to() + 1);
        if (!touches(start, end, box)) {
            return Optional.empty();
        }
        double speedMps = speedOn(leg, box);
        if (speedMps <= overMps || speedMps >= underMps) {
            return Optional.empty();
        }
        long first = isOver(start, box) ? part.from() : firstTime(part, time -> touches(start, leg.at(time + 1), box));
        long last = isOver(end, box) ? part.to() : firstTime(part, time -> !touches(leg.at(time + 1), end, box));
        // A point outside the playback's box has no identity of its own.
        String identity = start.identity() == null ? trail.identity() : start.identity();
        return Optional.of(new Passage(
                trail.id(), trail.last().kind(0), leg.at(first), Math.max(first, last), speedMps, identity));
    }

    /** As it was reported in the shape, or else the leg's mean. */
    private double speedOn(Way.Leg leg, Bbox box) {
        if (leg.isWait() || isInside(leg.start(), box)) {
            return leg.start().speedMps();
        }
        return isInside(leg.end(), box)
                ? leg.end().speedMps()
                : leg.start().metresTo(leg.end())
                        * 1_000
                        / (leg.end().time() - leg.start().time());
    }

    /** From which a condition holds, or else the period's end. */
    private static long firstTime(Period period, LongPredicate holds) {
        long from = period.from();
        for (long to = period.to(); from < to; ) {
            long middle = (from + to) / 2;
            if (holds.test(middle)) {
                to = middle;
            } else {
                from = middle + 1;
            }
        }
        return from;
    }

    private boolean isInside(Point point, Bbox box) {
        return (point.altM() == Point.NO_ALTITUDE || shape.beyondM(point.altM()) == 0) && isOver(point, box);
    }

    private boolean isOver(Point point, Bbox box) {
        return shape.hasArea() && point.isIn(box) && shape.depthM(placeOf(point)) >= 0;
    }

    /** The part of a leg that is between the shape's altitudes, or all of it if its own is unknown. */
    private Period withinHeights(Way.Leg leg) {
        Point start = leg.start();
        Point end = leg.end();
        Period whole = leg.during();
        if (start.altM() == Point.NO_ALTITUDE || end.altM() == Point.NO_ALTITUDE) {
            return whole;
        }
        if (start.altM() == end.altM()) {
            return shape.beyondM(start.altM()) == 0 ? whole : Period.before(0);
        }
        double msPerM = (double) (end.time() - start.time()) / (end.altM() - start.altM());
        double atFloor = start.time() + (shape.minAltM() - start.altM()) * msPerM;
        double atCeiling = start.time() + (shape.maxAltM() - start.altM()) * msPerM;
        return whole.intersection(new Period((long) Math.min(atFloor, atCeiling), (long) Math.max(atFloor, atCeiling)));
    }

    private boolean touches(Point start, Point end, Bbox box) {
        return boxOf(start).spanning(boxOf(end)).intersects(box)
                && (isOver(start, box) || isOver(end, box) || shape.liesBetween(placeOf(start), placeOf(end)));
    }

    private static Bbox boxOf(Point point) {
        return new Bbox(10 * point.lonE6(), 10 * point.latE6(), 10 * point.lonE6(), 10 * point.latE6());
    }

    private static S2Point placeOf(Point point) {
        return Globe.atE7(10 * point.latE6(), 10 * point.lonE6());
    }
}
