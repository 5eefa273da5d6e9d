package harborwatch.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Joins chunks, from any minutes and shards, into one for each track, with at most one point a step. */
final class Paths {
    private final long stepMs;
    private final Long2ObjectMap<Chunk> byTrack = new Long2ObjectLinkedOpenHashMap<>();
    private int points;

    Paths(long stepMs) {
        this.stepMs = stepMs;
    }

    /** Takes the chunk's update, and those of its points that are given. */
    void add(Chunk chunk, List<Point> chosen) {
        Chunk known = byTrack.get(chunk.id());
        List<Point> path = known == null ? new ArrayList<>() : known.points();
        if (known == null || chunk.version() > known.version()) {
            byTrack.put(chunk.id(), chunk.withPoints(path));
        }
        points -= path.size();
        append(path, chosen);
        points += path.size();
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
                    return chunk.withPoints(path);
                })
                .toList();
    }

    private void append(List<Point> path, List<Point> more) {
        for (Point point : more) {
            if (path.isEmpty() || path.getLast().time() / stepMs != point.time() / stepMs) {
                path.add(point);
            }
        }
    }
}
