package harborwatch.history;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Puts one track's trail together from all the shards that it, or any track merged into it, has been on. */
final class TrailSearch {
    /** Shards give the points from so long before a span, so that which are too close does not depend on its start. */
    static final long LEAD_MS = 10_000;

    private static final long USUAL_SPAN_MS = Duration.ofHours(1).toMillis();
    private static final long LONGEST_SPAN_MS = Duration.ofHours(24).toMillis();

    private static final int MAX_MERGED = 100;
    /** A merged track's point is used only this far from the trail so far, or the trail would zigzag between them. */
    private static final long GAP_MS = 30_000;

    private final Past shards;
    private final long id;

    TrailSearch(Past shards, long id) {
        this.shards = shards;
        this.id = id;
    }

    Optional<Trail> find(OptionalLong from, OptionalLong to) {
        return new NewestUpdates(shards).of(id).map(newest -> {
            long end = Math.min(to.orElse(Long.MAX_VALUE), newest.last().time(0));
            long start = Math.max(from.orElse(end - USUAL_SPAN_MS), end - LONGEST_SPAN_MS);
            // A silent track can be given reports, or another track, that are later than its own time.
            long countedTo =
                    Math.min(to.orElse(Long.MAX_VALUE), end + Presence.SILENT_MINUTES_IN_DISTRESS * Minute.LENGTH_MS);
            return trail(newest, start, end, countedTo);
        });
    }

    private Trail trail(Chunk newest, long from, long to, long countedTo) {
        boolean hasMore = false;
        var points = new TreeMap<Long, Point>();
        var sensors = new ArrayList<Contribution>();
        LongSet asked = new LongLinkedOpenHashSet();
        long[] ids = {id};
        long firmUntil = 0;
        while (ids.length > 0) {
            asked.addAll(LongSet.of(ids));
            List<Answer> answers = shards.ask(new Question.Tracks(ids, from, countedTo, Integer.MAX_VALUE));
            for (Chunk chunk : NewestUpdates.join(answers)) {
                fillGaps(
                        points,
                        chunk.points().stream()
                                .filter(point -> point.time() <= to)
                                .toList());
                firmUntil = Math.max(firmUntil, chunk.firmUntil());
                sensors.addAll(chunk.sensors());
            }
            ids = answers.stream()
                    .flatMapToLong(answer -> answer.merged().longStream())
                    .filter(other -> !asked.contains(other))
                    .distinct()
                    .toArray();
            int room = MAX_MERGED + 1 - asked.size();
            hasMore |= ids.length > room;
            ids = Arrays.copyOf(ids, Math.min(ids.length, room));
        }
        asked.remove(id);
        List<Point> spaced =
                newest.with(List.copyOf(points.values()), List.of()).firmUntil(firmUntil).spaced().points().stream()
                        .filter(point -> point.time() >= from)
                        .toList();
        return new Trail(newest.with(spaced, Contribution.total(sensors.stream())), List.copyOf(asked), from, hasMore);
    }

    private static void fillGaps(NavigableMap<Long, Point> trail, List<Point> more) {
        trail.putAll(more.stream()
                .filter(point -> trail.lowerKey(point.time() + 1) == null
                        || trail.subMap(point.time() - GAP_MS, point.time() + GAP_MS)
                                .isEmpty())
                .collect(Collectors.toMap(Point::time, point -> point)));
    }
}
