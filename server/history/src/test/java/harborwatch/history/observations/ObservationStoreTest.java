package harborwatch.history.observations;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.MemoryStore;
import harborwatch.model.ByteWriter;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.segment.LaneReader;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.segment.SegmentPart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The lanes' arrays are filled again by later segments. */
class ObservationStoreTest {
    private static final long START = 1_800_000_000_000L;

    private final ObservationStore store = new ObservationStore(new MemoryStore());
    private final Random random = new Random(5);
    private SegmentEncoder encoder = new SegmentEncoder();
    private long commits;
    private long saved;

    private record Moment(ObservationStore.View view, long saved, Consumer<ByteWriter> capture, byte[] captured) {}

    @Test
    void aSlowReaderAndASlowCheckpointFindWhatWasThereWhenTheyBegan() {
        var moments = new ArrayList<Moment>();
        for (int step = 0; step < 120; step++) {
            // A new worker begins a segment, which may stay empty.
            encoder = random.nextInt(3) == 0 ? new SegmentEncoder() : encoder;
            commit(random.nextInt(2) * random.nextInt(40));
            if (random.nextInt(5) == 0) {
                moments.add(new Moment(store.view(), saved, store.capture(), ByteWriter.bytesOf(store.capture())));
            }
            assertThat(seqsIn(store.view())).isEqualTo(seqsBelow(saved));
        }
        assertThat(moments).hasSizeGreaterThan(10).allSatisfy(moment -> {
            assertThat(seqsIn(moment.view())).isEqualTo(seqsBelow(moment.saved()));
            assertThat(ByteWriter.bytesOf(moment.capture())).isEqualTo(moment.captured());
        });
    }

    private void commit(int rows) {
        var batch = new TrackedObservations();
        for (int row = 0; row < rows; row++) {
            batch.rows().add("radar", saved++, START + commits, random.nextInt(99_999), random.nextInt(99_999));
            batch.tracks().add(1 + random.nextInt(200));
        }
        var part = ByteBuffer.wrap(new ByteWriter()
                .putBytes(encoder.encode(batch, START + commits))
                .toBytes());
        var none = ByteBuffer.allocate(0);
        var commit = new Commit(
                0,
                commits++,
                new LogPosition(commits, commits),
                1,
                START + commits,
                ShardCounters.ZERO,
                PackedRows.of(new TrackRows()),
                new long[0],
                none,
                part,
                none,
                none,
                none,
                none,
                Commit.VERSION,
                none);
        if (part.hasRemaining()) {
            store.add(SegmentPart.read(part), commit);
        }
        store.carryOnWriting();
    }

    private static List<Long> seqsIn(ObservationStore.View view) {
        var seqs = new ArrayList<Long>();
        for (Segment segment : view.segments()) {
            for (int lane = 0; lane < Lanes.DATA_LANES; lane++) {
                TrackedObservations read = LaneReader.readAll(requireNonNull(view.lane(segment, lane)));
                Arrays.stream(read.rows().seq, 0, read.size()).forEach(seqs::add);
            }
        }
        return seqs.stream().sorted().toList();
    }

    private static List<Long> seqsBelow(long end) {
        return LongStream.range(0, end).boxed().toList();
    }
}
