package harborwatch.history;

import harborwatch.model.TrailSpacing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Joins chunks, from any minutes and shards, into one for each track. Of the points in a span it keeps one a step, and
 * of those on either side the nearest.
 */
final class Paths {
    private static final Comparator<Point> BY_PLACE =
            Comparator.comparingInt(Point::latE6).thenComparingInt(Point::lonE6).thenComparingInt(Point::eastDmps);

    private final long from;
    private final long to;
    private final long stepMs;
    private final Long2ObjectMap<Chunk> byTrack = new Long2ObjectLinkedOpenHashMap<>();
    private int points;

    /** Keeps every point. */
    Paths() {
        this(Long.MIN_VALUE, Long.MAX_VALUE, 1);
    }

    Paths(long from, long to, long stepMs) {
        this.from = from;
        this.to = to;
        this.stepMs = stepMs;
    }

    /**
     * For points of which those that come too soon are yet to be left out. One of those must not take the place of the next
     * in a step, and after that a short step has one point at most anyway.
     */
    static Paths toBeSpaced(long from, long to, long stepMs) {
        return new Paths(from, to, stepMs <= TrailSpacing.SHORTEST_GAP_MS ? 1 : stepMs);
    }

    void add(Chunk chunk) {
        Chunk known = byTrack.get(chunk.id());
        if (known == null) {
            known = chunk.with(new ArrayList<>(), new ArrayList<>());
            byTrack.put(chunk.id(), known);
        } else if (supersedes(chunk, known) || chunk.firmUntil() > known.firmUntil()) {
            Chunk newest = supersedes(chunk, known) ? chunk.with(known.points(), known.sensors()) : known;
            byTrack.put(chunk.id(), newest.firmUntil(Math.max(chunk.firmUntil(), known.firmUntil())));
        }
        known.sensors().addAll(chunk.sensors());
        points -= known.points().size();
        append(known.points(), chunk.points());
        points += known.points().size();
    }

    void clear() {
        byTrack.clear();
        points = 0;
    }

    boolean has(long id) {
        return byTrack.containsKey(id);
    }

    int tracks() {
        return byTrack.size();
    }

    int points() {
        return points;
    }

    List<Chunk> joined() {
        return byTrack.values().stream()
                .map(chunk -> {
                    var path = new ArrayList<Point>();
                    append(
                            path,
                            chunk.points().stream()
                                    .sorted(Comparator.comparingLong(Point::time))
                                    .toList());
                    return chunk.with(
                            path, chunk.sensors().isEmpty() ? List.of() : Contribution.total(chunk.sensors().stream()));
                })
                .toList();
    }

    /** An update from after the span stands only for a track that has no other. */
    private boolean supersedes(Chunk chunk, Chunk known) {
        boolean isAfter = chunk.last().time(0) > to;
        boolean knownIsAfter = known.last().time(0) > to;
        return isAfter == knownIsAfter ? chunk.version() > known.version() : knownIsAfter;
    }

    private void append(List<Point> path, List<Point> more) {
        for (Point point : more) {
            if (path.isEmpty() || stepOf(path.getLast()) != stepOf(point)) {
                path.add(point);
            } else if (point.time() == path.getLast().time()) {
                // Two shards can each have a point for the moment of a handoff. Which one stands must not depend on
                // their order.
                path.set(path.size() - 1, Collections.min(List.of(path.getLast(), point), BY_PLACE));
            } else if (point.time() < from
                    ? point.time() > path.getLast().time()
                    : point.time() < path.getLast().time()) {
                path.set(path.size() - 1, point);
            }
        }
    }

    private long stepOf(Point point) {
        if (point.time() < from) {
            return Long.MIN_VALUE;
        }
        return point.time() > to ? Long.MAX_VALUE : point.time() / stepMs;
    }
}
