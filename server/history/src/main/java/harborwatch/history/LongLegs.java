package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A playback reads only 3 km around its box, and a fast craft or one that seldom reports can go further between two points. So a
 * chunk is also found at places along its way, and the far end of a leg is then asked for by the track's id.
 */
final class LongLegs {
    private static final double SPACING_M = 2_000;
    /** What is slower cannot get from the box to beyond what is read in one leg. */
    private static final double SLOWEST_MPS = 4;
    /** Of an aircraft's minute. A wrong speed or position must not fill an index. */
    private static final int MOST_PLACES_A_LEG = 20;

    /** Every place between those of such a grid is within 3 km of one. */
    private static final double GRID_M = 4_000;

    /** About what an airliner flies before its silence ends its track. */
    private static final double LONGEST_SILENT_M = 55_000;

    private static final long ASKED_TOGETHER_MS = 15 * Minute.LENGTH_MS;

    /** The last of some known points that follow each other, or the first. */
    record LooseEnd(Point point, boolean isLast) {
        long farTime() {
            return point.time() + (isLast ? Crossing.LONGEST_MS : -Crossing.LONGEST_MS);
        }
    }

    private record Sought(long track, LooseEnd end) {}

    private LongLegs() {}

    /** Places on its long legs, on its course to each end of its minute, and wherever a silence may take it. Most chunks have none. */
    static List<Point> placesOn(Chunk chunk, long minute) {
        List<Point> ahead = mayFallSilent(chunk) ? placesAhead(Point.of(chunk.last(), 0)) : List.of();
        List<Point> within = placesWithin(chunk.points(), minute);
        return ahead.isEmpty()
                ? within
                : Stream.concat(within.stream(), ahead.stream()).toList();
    }

    /** Where to look for the ways through a box in an index of points alone, as releases before 0.13.0 made. */
    static Bbox reaching(Bbox box) {
        return box.widened(LONGEST_SILENT_M / 110_000);
    }

    /** A minute with no point indexes nothing of the way, so the one before it must. */
    private static boolean mayFallSilent(Chunk chunk) {
        TrackRows last = chunk.last();
        return !last.status(0).isFinal()
                && !chunk.hasOnlyCounts()
                && (chunk.points().size() <= 1
                        || !last.isOnScreen(0)
                        || (last.flags(0) & TrackRows.FLAG_COASTING) != 0);
    }

    /** The half of its reach that lies ahead, since it may turn. */
    private static List<Point> placesAhead(Point from) {
        double reach = Math.min(LONGEST_SILENT_M, from.speedMps() * Crossing.LONGEST_MS / 1_000) / GRID_M;
        var places = new ArrayList<Point>();
        for (int along = 1; along <= Math.round(reach); along++) {
            long stepMs = Math.round(1_000 * GRID_M / from.speedMps());
            Point ahead = from.carriedTo(from.time() + along * stepMs);
            var turned = new Point(0, ahead.latE6(), ahead.lonE6(), from.northDmps(), -from.eastDmps(), from.altM());
            long most = Math.round(Math.sqrt(Math.max(0, reach * reach - along * along)));
            for (long across = -most; across <= most; across++) {
                places.add(turned.carriedTo(across * stepMs));
            }
        }
        return places;
    }

    private static List<Point> placesWithin(List<Point> points, long minute) {
        if (points.isEmpty()
                || Math.max(points.getFirst().speedMps(), points.getLast().speedMps()) < SLOWEST_MPS) {
            return List.of();
        }
        var places = new ArrayList<Point>();
        Period span = Minute.span(minute, minute);
        addCourse(points.getFirst(), Math.min(0, span.from() - points.getFirst().time()), places);
        for (int next = 1; next < points.size(); next++) {
            addLeg(points.get(next - 1), points.get(next), places);
        }
        addCourse(points.getLast(), Math.max(0, span.to() - points.getLast().time()), places);
        return List.copyOf(places);
    }

    /** Adds to each presence the far ends of the legs that may touch the box in the span. It blocks. */
    static void complete(
            Map<Long, Presence> presences, List<Chunk> paths, Bbox box, Period span, long now, Past shards) {
        Bbox read = AreaScan.widened(box);
        Map<Long, List<Sought>> byTime = paths.stream()
                .flatMap(path -> presences.getOrDefault(path.id(), new Presence()).looseEnds(path.points()).stream()
                        .filter(end -> mayLeadFar(end, box, read, span, now))
                        .map(end -> new Sought(path.id(), end)))
                .collect(Collectors.groupingBy(sought -> sought.end.point.time() / ASKED_TOGETHER_MS));
        for (List<Sought> some : byTime.values()) {
            LongSummaryStatistics times = some.stream()
                    .flatMapToLong(sought -> LongStream.of(sought.end.point.time(), sought.end.farTime()))
                    .summaryStatistics();
            var question = new Question.Tracks(
                    some.stream().mapToLong(Sought::track).distinct().toArray(),
                    times.getMin(),
                    times.getMax(),
                    Question.Tracks.ALL_OWN);
            Map<Long, List<Point>> trails = NewestUpdates.join(shards.ask(question)).stream()
                    .collect(Collectors.toMap(Chunk::id, Chunk::points));
            for (Sought sought : some) {
                beyond(sought.end, trails.getOrDefault(sought.track, List.of()))
                        .filter(far -> !far.isIn(box))
                        .ifPresent(Objects.requireNonNull(presences.get(sought.track))::addOutside);
            }
        }
    }

    /** By its course, it goes further than was read: from within the box, or toward it. */
    private static boolean mayLeadFar(LooseEnd end, Bbox box, Bbox read, Period span, long now) {
        Point near = end.point;
        long farTime = Math.min(end.farTime(), Math.max(now, near.time()));
        if (near.speedMps() < SLOWEST_MPS
                || !span.overlaps(new Period(Math.min(near.time(), farTime), Math.max(near.time(), farTime)))) {
            return false;
        }
        Point next = near.carriedTo(near.time() + (end.isLast ? 1_000 : -1_000));
        return !near.carriedTo(farTime).isIn(read)
                && (near.isIn(box)
                        || metresTo(box, next) < metresTo(box, near)
                        || metresTo(box, near) < near.speedMps());
    }

    private static double metresTo(Bbox box, Point point) {
        int latE7 = Math.clamp(10L * point.latE6(), box.southE7(), box.northE7());
        return IntStream.of(box.westE7(), box.eastE7(), 10 * point.lonE6())
                .filter(lonE7 -> box.contains(latE7, lonE7))
                .mapToDouble(lonE7 -> Degrees.metresBetween(10 * point.latE6(), 10 * point.lonE6(), latE7, lonE7))
                .min()
                .orElseThrow();
    }

    private static Optional<Point> beyond(LooseEnd end, List<Point> trail) {
        long time = end.point.time();
        return (end.isLast ? trail : trail.reversed())
                .stream()
                        .filter(point -> end.isLast ? point.time() > time : point.time() < time)
                        .findFirst();
    }

    private static void addCourse(Point from, long forMs, List<Point> places) {
        int count = (int) Math.min(MOST_PLACES_A_LEG, from.speedMps() * Math.abs(forMs) / 1_000 / SPACING_M);
        for (int place = 1; place <= count; place++) {
            places.add(from.carriedTo(from.time() + forMs * place / count));
        }
    }

    private static void addLeg(Point start, Point end, List<Point> places) {
        long forMs = end.time() - start.time();
        int count = (int)
                Math.min(MOST_PLACES_A_LEG, Math.max(start.speedMps(), end.speedMps()) * forMs / 1_000 / SPACING_M);
        for (int place = 1; place <= count; place++) {
            places.add(start.onWayTo(end, start.time() + forMs * place / (count + 1)));
        }
    }
}
