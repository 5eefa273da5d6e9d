package harborwatch.history;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Puts one track's trail together from all the shards that it, or any track merged into it, has been on. */
final class TrailSearch {
    private static final long USUAL_SPAN_MS = Duration.ofHours(1).toMillis();
    private static final long LONGEST_SPAN_MS = Duration.ofHours(24).toMillis();
    /** Two minutes are open at a time, so a track's newest update on a shard is in one of its last two chunks. */
    private static final int CHUNKS_FOR_NEWEST = 2;

    private static final int MAX_MERGED = 100;
    /** A merged track's point is used only this far from the trail so far, or the trail would zigzag between them. */
    private static final long GAP_MS = 30_000;

    private final Shards shards;
    private final long id;

    TrailSearch(Shards shards, long id) {
        this.shards = shards;
        this.id = id;
    }

    Optional<Trail> find(OptionalLong from, OptionalLong to) {
        // Most tracks that are asked for are live, and are found without the disk.
        return newest(Long.MAX_VALUE).or(() -> newest(0)).map(newest -> {
            long end = Math.min(to.orElse(Long.MAX_VALUE), newest.last().time(0));
            long start = Math.max(from.orElse(end - USUAL_SPAN_MS), end - LONGEST_SPAN_MS);
            return trail(newest, start, end);
        });
    }

    private Optional<Chunk> newest(long archivedSince) {
        return join(shards.ask(new Question.Tracks(new long[] {id}, archivedSince, Long.MAX_VALUE, CHUNKS_FOR_NEWEST)))
                .stream()
                .findFirst();
    }

    private Trail trail(Chunk newest, long from, long to) {
        var points = new TreeMap<Long, Point>();
        var sensors = new TreeMap<String, Contribution>();
        LongSet asked = new LongLinkedOpenHashSet();
        long[] ids = {id};
        while (ids.length > 0) {
            asked.addAll(LongSet.of(ids));
            List<Answer> answers = shards.ask(new Question.Tracks(ids, from, to, Integer.MAX_VALUE));
            join(answers).forEach(chunk -> fillGaps(points, chunk.points()));
            answers.stream()
                    .flatMap(answer -> answer.sensors().stream())
                    .forEach(each -> sensors.merge(each.sensor(), each, Contribution::plus));
            ids = answers.stream()
                    .flatMapToLong(answer -> answer.merged().longStream())
                    .filter(other -> !asked.contains(other))
                    .distinct()
                    .limit(MAX_MERGED + 1 - asked.size())
                    .toArray();
        }
        asked.remove(id);
        return new Trail(
                newest.withPoints(List.copyOf(points.values())),
                List.copyOf(asked),
                sensors.values().stream()
                        .sorted(Comparator.comparingInt(Contribution::reports).reversed())
                        .toList());
    }

    private static void fillGaps(NavigableMap<Long, Point> trail, List<Point> more) {
        trail.putAll(more.stream()
                .filter(point -> trail.lowerKey(point.time() + 1) == null
                        || trail.subMap(point.time() - GAP_MS, point.time() + GAP_MS)
                                .isEmpty())
                .collect(Collectors.toMap(Point::time, point -> point)));
    }

    private static List<Chunk> join(List<Answer> answers) {
        var paths = new Paths(1);
        answers.forEach(answer -> answer.chunks().forEach(chunk -> paths.add(chunk, chunk.points())));
        return paths.joined();
    }
}
