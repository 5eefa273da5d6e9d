package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.observations.ObservationStore;
import harborwatch.history.observations.OldCheckpoint;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.Span;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OldCheckpointTest {
    private static final long START_MS = 1_800_000_000_000L;

    @Test
    void anOutageBeforeTheUpgradeAgesNoObservations() {
        long resumedMs = START_MS + Duration.ofDays(8).toMillis();
        var timeline = new Timeline(START_MS);
        timeline.advanceTo(START_MS + 10_000);
        timeline.advanceTo(resumedMs);
        timeline.advanceTo(resumedMs + 20_000);
        var store = new MemoryStore();
        store.series()
                .put(
                        key(1, -1),
                        header(new ByteWriter().putByte(1), 1, START_MS + 4_000).toBytes());
        store.series().put(key(1, Lanes.COUNT - 1), new byte[1]);
        ByteWriter checkpoint = header(new ByteWriter().putVarint(1), 3, resumedMs + 20_000);
        for (int lane = 0; lane < Lanes.COUNT; lane++) {
            checkpoint.putVarint(0);
        }
        var old = new OldCheckpoint(new ByteReader(checkpoint.putVarint(0).toBytes()), 4, timeline.logTime());

        var observations = new ObservationStore(store);
        observations.restore(observations.migrate(old, timeline), timeline);

        var bytesByAge = new TreeMap<Long, Long>();
        observations.addSizesTo(bytesByAge);
        assertThat(bytesByAge).containsOnlyKeys(0L, 26_000L);
    }

    private static ByteWriter header(ByteWriter out, long number, long timeMs) {
        new Span(timeMs, timeMs).write(out.putVarint(number).putVarint(timeMs).putVarint(0));
        return out.putVarint(100);
    }

    private static byte[] key(long segment, int lane) {
        return ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(segment)
                .put((byte) (lane + 1))
                .array();
    }
}
