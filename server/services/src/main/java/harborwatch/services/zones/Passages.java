package harborwatch.services.zones;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Shape;
import harborwatch.history.Chunk;
import harborwatch.history.Crossing;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds in trails when tracks were in a shape, or went through it, at a speed between two others. */
public record Passages(Shape shape, double overMps, double underMps) {

    /** A long leg is not quite the same line on the globe as on the map. */
    private static final double MARGIN_M = 100;

    /** All of one track's times there. {@code first} is its position then, or where its leg began in the span if it only passed through. */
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
        var span = new Period(past.coveredFrom(), past.coveredTo());
        Bbox box = shape.box(1);
        var passages = new ArrayList<Passage>();
        for (Chunk trail : past.tracks()) {
            var search = new Search(trail, past.shown().getOrDefault(trail.id(), List.of()), span, box);
            past.ways().getOrDefault(trail.id(), List.of()).stream()
                    .flatMap(way -> IntStream.range(0, way.size())
                            .mapToObj(at -> from(way.get(at), at + 1 < way.size() ? way.get(at + 1) : null, search)))
                    .flatMap(Optional::stream)
                    .reduce(Passage::and)
                    .ifPresent(passages::add);
        }
        return passages;
    }

    private record Search(Chunk trail, List<Period> shown, Period span, Bbox box) {
        Passage passage(Point first, long lastMs, double speedMps) {
            // A point outside the playback's box has no identity of its own.
            return new Passage(
                    trail.id(),
                    trail.last().kind(0),
                    first,
                    lastMs,
                    speedMps,
                    first.identity() == null ? trail.identity() : first.identity());
        }
    }

    /** As in a playback, a track was on its way to its next position, or with none soon, at its last for as long as that was shown. */
    private Optional<Passage> from(Point point, @Nullable Point next, Search search) {
        Period span = search.span;
        if (point.time() > span.to() || (next != null && next.time() <= span.from())) {
            return Optional.empty();
        }
        boolean isShown =
                span.contains(point.time()) || search.shown.stream().anyMatch(period -> period.contains(span.from()));
        long time = Math.max(span.from(), point.time());
        Point then = next == null || time == point.time() || next.time() - point.time() > Crossing.LONGEST_MS
                ? point.at(time)
                : point.onWayTo(next, time);
        if (isShown && isInside(point, search.box) && isInside(then, search.box)) {
            return Optional.of(search.passage(then, time, point.speedMps())).filter(this::isWanted);
        }
        if (next == null
                || next.time() - point.time() > Crossing.LONGEST_MS
                || (span.contains(next.time()) && isInside(next, search.box))) {
            return Optional.empty();
        }
        Period part = withinHeights(point, next).intersection(span);
        if (part.from() > part.to()) {
            return Optional.empty();
        }
        Point start = point.onWayTo(next, part.from());
        return Optional.of(
                        search.passage(start, part.to(), point.metresTo(next) * 1_000 / (next.time() - point.time())))
                .filter(passage -> isWanted(passage) && touches(start, point.onWayTo(next, part.to()), search.box));
    }

    private boolean isWanted(Passage passage) {
        return passage.leastMps > overMps && passage.leastMps < underMps;
    }

    private boolean isInside(Point point, Bbox box) {
        return (point.altM() == Point.NO_ALTITUDE || shape.beyondM(point.altM()) == 0) && isOver(point, box);
    }

    private boolean isOver(Point point, Bbox box) {
        return shape.hasArea() && point.isIn(box) && shape.depthM(placeOf(point)) >= 0;
    }

    /** The part of a leg that is between the shape's altitudes, or all of it if its own is unknown. */
    private Period withinHeights(Point start, Point end) {
        var whole = new Period(start.time(), end.time());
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
