package harborwatch.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Applies a node's {@link Retention} to all its shards. What was written first goes first, however it is dated. Thread-safe. */
final class Budget {
    private static final long ERA_MS = Keys.MINUTES_PER_ERA * Minute.LENGTH_MS;

    private final Retention retention;
    private final Collection<ShardHistory> shards;
    private final AtomicInteger horizon = new AtomicInteger();

    /**
     * What a shard must drop now.
     *
     * @param oldestEra all before it goes, trails and observations
     * @param erasAhead these lie in the future, as after a fast clock, and go too
     * @param observationsAgeMs so do the segments that are at least this old
     */
    record Cut(int oldestEra, List<Integer> erasAhead, long observationsAgeMs) {
        long oldestTime() {
            return oldestEra * ERA_MS;
        }

        /** What both take. */
        Cut within(Cut other) {
            return new Cut(
                    Math.min(oldestEra, other.oldestEra),
                    erasAhead.stream().filter(other::takes).toList(),
                    Math.max(observationsAgeMs, other.observationsAgeMs));
        }

        boolean takes(int era) {
            return era < oldestEra || erasAhead.contains(era);
        }
    }

    /** With an archive, only a full disk forces anything out. */
    record Cuts(Cut forced, Optional<Cut> onceArchived) {}

    /** {@code shards} is a live view. */
    Budget(Retention retention, Collection<ShardHistory> shards) {
        this.retention = retention;
        this.shards = shards;
    }

    long bytes() {
        return trailBytes() + observationBytes();
    }

    /** One horizon serves all of the node's shards, so that they reach equally far back. The current era stays. */
    Cut cutFor(Timeline timeline) {
        int current = Keys.eraOfMinute(Minute.of(timeline.logTime()) - 2);
        // A horizon that was set under a wrong clock must not outlive it.
        horizon.updateAndGet(era -> era > current + 1 ? 0 : era);
        long maxAgeMs = retention.maxAge().toMillis() + ERA_MS;
        var bytesByEra = new TreeMap<Integer, Long>();
        shards.forEach(history -> history.stored.addSizesTo(bytesByEra));
        var ahead = new ArrayList<Integer>();
        long room = roomForTrails();
        for (int era : newestFirst(bytesByEra.keySet(), timeline)) {
            room -= bytesByEra.getOrDefault(era, 0L);
            if (era <= current + 1 && room < 0) {
                horizon.accumulateAndGet(Math.min(current, era + 1), Math::max);
            } else if (era > current + 1 && (room < 0 || ageOf(era, timeline) > maxAgeMs)) {
                ahead.add(era);
            }
        }
        int byAge = Keys.eraOfMinute(Minute.of(timeline.before(retention.maxAge())));
        int oldest = Math.min(current, Math.max(byAge, horizon.get()));
        long trailsKept = bytesByEra.tailMap(oldest).entrySet().stream()
                .filter(era -> !ahead.contains(era.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return new Cut(oldest, ahead, Math.min(maxAgeMs, observationsFitBelowAge(trailsKept)));
    }

    private static List<Integer> newestFirst(Collection<Integer> eras, Timeline timeline) {
        return eras.stream()
                .sorted(Comparator.<Integer>comparingLong(era -> ageOf(era, timeline))
                        .thenComparing(Comparator.reverseOrder()))
                .toList();
    }

    private static long ageOf(int era, Timeline timeline) {
        return timeline.ageOf(era * ERA_MS, (era + 1) * ERA_MS - 1);
    }

    private long roomForTrails() {
        return retention.maxBytes()
                - Math.min(observationBytes(), (long) (Retention.OBSERVATIONS_LEAST_SHARE * retention.maxBytes()));
    }

    /** The segments that are younger than this fit into what the trails leave. */
    private long observationsFitBelowAge(long trailBytes) {
        var bytesByAge = new TreeMap<Long, Long>();
        shards.forEach(history -> history.observations.addSizesTo(bytesByAge));
        long room = retention.maxBytes() - Math.min(trailBytes, roomForTrails());
        for (Map.Entry<Long, Long> segments : bytesByAge.entrySet()) {
            room -= segments.getValue();
            if (room < 0) {
                return segments.getKey();
            }
        }
        return Long.MAX_VALUE;
    }

    private long trailBytes() {
        return shards.stream().mapToLong(history -> history.stored.bytes()).sum();
    }

    private long observationBytes() {
        return shards.stream()
                .mapToLong(history -> history.observations.bytes())
                .sum();
    }
}
