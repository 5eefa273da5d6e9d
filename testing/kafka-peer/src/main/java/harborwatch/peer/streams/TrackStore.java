package harborwatch.peer.streams;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.tracking.Step;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * A task's tracks, stored as a snapshot and the steps since. A key for each track would be the usual way, and would
 * cost a changelog record for nearly every observation.
 */
final class TrackStore {
    private static final long SNAPSHOT_EVERY_MS = 10_000;
    /** What the tracker has learnt about its sensors lies under a time that no step has. */
    private static final long SENSOR_MODELS = 0;

    private final KeyValueStore<Long, byte[]> stepsByTime;
    private final LongArrayList storedTimes = new LongArrayList();
    private final TrackTable tracks = new TrackTable();
    private final ByteWriter out = new ByteWriter();
    private long tracksBorn;

    TrackStore(KeyValueStore<Long, byte[]> stepsByTime) {
        this.stepsByTime = stepsByTime;
        try (var steps = stepsByTime.range(SENSOR_MODELS + 1, Long.MAX_VALUE)) {
            steps.forEachRemaining(step -> {
                var in = new ByteReader(step.value);
                tracksBorn = in.getVarint();
                TrackRows changes = PackedRows.read(in);
                long[] released = new long[in.getCount()];
                in.getLongs(released, released.length);
                apply(changes, LongArrayList.wrap(released));
                storedTimes.add((long) step.key);
            });
        }
    }

    TrackRows tracks() {
        return tracks.rows();
    }

    byte[] sensorModels() {
        return Objects.requireNonNullElse(stepsByTime.get(SENSOR_MODELS), new byte[0]);
    }

    long lastStepMs() {
        return storedTimes.isEmpty() ? 0 : storedTimes.getLong(storedTimes.size() - 1);
    }

    long nextTrackNumber() {
        return ++tracksBorn;
    }

    /** Each step's time is later than the last. */
    void save(Step step, long timeMs) {
        var released = new LongArrayList();
        step.handoffs().values().forEach(handoff -> {
            for (int row = 0; row < handoff.tracks().size(); row++) {
                released.add(handoff.tracks().id(row));
            }
        });
        apply(step.changes(), released);
        boolean snapshot = !storedTimes.isEmpty() && timeMs - storedTimes.getLong(0) >= SNAPSHOT_EVERY_MS;
        if (snapshot) {
            storedTimes.forEach(stepsByTime::delete);
            storedTimes.clear();
        }
        out.clear();
        PackedRows.write(out.putVarint(tracksBorn), snapshot ? tracks.rows() : step.changes());
        out.putVarint(released.size()).putLongs(released.elements(), released.size());
        stepsByTime.put(timeMs, out.toBytes());
        storedTimes.add(timeMs);
        if (step.sensorModels().length > 0) {
            stepsByTime.put(SENSOR_MODELS, step.sensorModels());
        }
    }

    private void apply(TrackRows changes, LongArrayList released) {
        tracks.apply(changes);
        released.forEach(tracks::remove);
    }
}
