package harborwatch.api.ingest;

import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the late positions that an unanswered attempt had already saved as observations. The shards have forgotten their ids by then. */
record SavedInTime(Function<ObservationQuery, CompletableFuture<ObservationPage>> history) {
    /** Within the time that a client waits for its answer. */
    private static final long PATIENCE_MS = 10_000;

    private record Key(String sensor, long seq, long time) {
        static Key of(Observations rows, int row) {
            return new Key(rows.sensor[row], rows.seq[row], rows.time[row]);
        }
    }

    /** Fails if history cannot be read now. */
    CompletableFuture<Set<Integer>> among(Observations rows) {
        if (rows.size() == 0) {
            return CompletableFuture.completedFuture(Set.of());
        }
        // The caller goes on to give the rows their late form.
        var copy = new Observations(rows.size());
        copy.addAll(rows);
        return CompletableFuture.supplyAsync(() -> find(copy), Thread::startVirtualThread)
                .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
    }

    private Set<Integer> find(Observations rows) {
        LongSummaryStatistics times = Arrays.stream(rows.time, 0, rows.size()).summaryStatistics();
        var query = new ObservationQuery(
                Cursor.before(times.getMin()),
                Cursor.before(times.getMax() + 1),
                LongSet.of(),
                new LongOpenHashSet(rows.identity, 0, rows.size()),
                "",
                Bbox.WORLD,
                ObservationQuery.MAX_LINES,
                false);
        Set<Key> unseen = IntStream.range(0, rows.size())
                .mapToObj(row -> Key.of(rows, row))
                .collect(Collectors.toCollection(HashSet::new));
        ObservationPage.forEach(
                query,
                part -> history.apply(part).join(),
                found -> IntStream.range(0, found.size()).forEach(row -> unseen.remove(Key.of(found.rows(), row))));
        return IntStream.range(0, rows.size())
                .filter(row -> !unseen.contains(Key.of(rows, row)))
                .boxed()
                .collect(Collectors.toSet());
    }
}
