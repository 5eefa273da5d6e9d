package harborwatch.peer.streams;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.IdSet;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * Removes the reports that a sensor sent twice, which Kafka's exactly-once knows nothing about. Ids expire by the
 * input's own times, because a task can be any distance behind the clock.
 */
final class Repeats {
    private static final long KEPT_MS = Verdict.REPEAT_WINDOW_MS + Verdict.FUTURE_AFTER_MS;
    private static final long ANY_CELL = 1;

    private final KeyValueStore<Long, byte[]> idsByTime;
    private final LongArrayFIFOQueue storedTimes = new LongArrayFIFOQueue();
    private final IdSet seen = new IdSet();
    private IdSet unsaved = new IdSet();
    private long savedAtMs;
    private long newestMs;

    Repeats(KeyValueStore<Long, byte[]> idsByTime) {
        this.idsByTime = idsByTime;
        try (var steps = idsByTime.all()) {
            steps.forEachRemaining(step -> {
                seen.addAll(IdSet.read(new ByteReader(step.value)));
                savedAtMs = step.key;
                storedTimes.enqueue(savedAtMs);
            });
        }
    }

    void copyNew(Observations rows, Observations into) {
        for (int row = 0; row < rows.size(); row++) {
            // Cells never move here, so ids need no grouping by cell.
            var group = new IdSet.Group(ANY_CELL, IdSet.Group.sliceOf(rows.time[row]), rows.sensor[row]);
            long fingerprint = IdSet.fingerprint(rows, row);
            if (seen.find(group, rows.seq[row], fingerprint) != IdSet.Match.REPEAT) {
                seen.add(group, rows.seq[row], fingerprint);
                unsaved.add(group, rows.seq[row], fingerprint);
                into.add(rows, row);
                newestMs = Math.max(newestMs, rows.time[row]);
            }
        }
    }

    void save() {
        long timeMs = Math.max(newestMs, savedAtMs + 1);
        var out = new ByteWriter();
        unsaved.write(out);
        unsaved = new IdSet();
        idsByTime.put(timeMs, out.toBytes());
        storedTimes.enqueue(timeMs);
        while (storedTimes.firstLong() < timeMs - KEPT_MS) {
            idsByTime.delete(storedTimes.dequeueLong());
        }
        seen.expire(savedAtMs, timeMs);
        savedAtMs = timeMs;
    }
}
