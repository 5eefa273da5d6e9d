package harborwatch.history.observations;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.LaneReader;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.segment.SegmentPart;
import harborwatch.stream.segment.Span;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A segment of observations in a backup. */
public record SegmentCopy(long startedAt, Span span, ByteBuffer[] lanes) {
    /** Followed by its size, which differs if its shard has lost records. Base 64 has no such sign. */
    private static final String WHOLE = "whole.";

    /** The extent says how much of it there was: for the open segment, the lengths of its lanes. */
    public record Listed(long number, long startedAt, String extent, Span span) {}

    public static List<Listed> list(ObservationStore store) {
        ObservationStore.View view = store.view();
        var lengths = new ByteWriter();
        Arrays.stream(view.openLengths()).forEach(lengths::putVarint);
        String open = Base64.getUrlEncoder().withoutPadding().encodeToString(lengths.toBytes());
        return view.segments().stream()
                .filter(segment -> !segment.span().isEmpty())
                .map(segment -> new Listed(
                        segment.number(),
                        segment.startedAt(),
                        segment.equals(view.open()) ? open : WHOLE + segment.bytes(),
                        segment.span()))
                .toList();
    }

    /** False for a segment that could still grow. Releases before 0.7.0 gave no size. */
    public static boolean isWhole(String extent) {
        return extent.startsWith(WHOLE) || extent.equals("whole");
    }

    /** As it was when it was listed, however it has grown since. Null if it has expired. */
    public static @Nullable SegmentCopy of(ObservationStore store, long number, String extent) {
        ObservationStore.View view = store.view();
        Segment segment = view.segments().stream()
                .filter(each -> each.number() == number)
                .findFirst()
                .orElse(null);
        if (segment == null && number < view.expired().below()) {
            return null;
        }
        if (segment == null || (extent.startsWith(WHOLE) && !extent.equals(WHOLE + segment.bytes()))) {
            throw new IllegalStateException("segment " + number + " is not as it was listed");
        }
        ByteReader lengths =
                isWhole(extent) ? null : new ByteReader(Base64.getUrlDecoder().decode(extent));
        ByteBuffer[] lanes = new ByteBuffer[Lanes.COUNT];
        for (int lane = 0; lane < Lanes.COUNT; lane++) {
            ByteBuffer bytes = view.lane(segment, lane);
            if (bytes == null) {
                return null;
            }
            lanes[lane] = lengths == null ? bytes : bytes.slice(0, lengths.getVarintAsInt());
        }
        return new SegmentCopy(segment.startedAt(), segment.span(), lanes);
    }

    /** Decodes it all, which throws if it is damaged, and gives it the span of what it holds. */
    public SegmentCopy checked() {
        Span found = Span.EMPTY;
        for (int lane = 0; lane < Lanes.COUNT; lane++) {
            if (lane < Lanes.DATA_LANES) {
                Observations rows = LaneReader.readAll(lanes[lane]).rows();
                found = found.union(Span.of(rows.time, rows.size()));
            } else {
                var _ = Lanes.lookUp(0, lanes[lane]);
            }
        }
        return new SegmentCopy(startedAt, found, lanes);
    }

    public SegmentCopy withTracksOnly() {
        var kept = new TrackedObservations();
        for (int lane = 0; lane < Lanes.DATA_LANES; lane++) {
            TrackedObservations all = LaneReader.readAll(lanes[lane]);
            for (int row = 0; row < all.size(); row++) {
                if (all.track(row) != TrackedObservations.NO_TRACK) {
                    kept.add(all, row);
                }
            }
        }
        ByteWriter[] written = Lanes.empty();
        SegmentPart.read(new SegmentEncoder().encode(kept, startedAt)).appendTo(written);
        return new SegmentCopy(
                startedAt, span, Arrays.stream(written).map(ByteWriter::view).toArray(ByteBuffer[]::new));
    }

    public void write(ByteWriter out) {
        span.write(out.putVarint(startedAt));
        for (ByteBuffer lane : lanes) {
            out.putVarint(lane.remaining()).putBytes(lane);
        }
    }

    public static SegmentCopy read(ByteReader in) {
        var copy = new SegmentCopy(in.getVarint(), Span.read(in), new ByteBuffer[Lanes.COUNT]);
        Arrays.setAll(copy.lanes, _ -> in.take(in.getCount()));
        return copy;
    }

    /** Lanes only grow, so an earlier copy of a segment is the start of a later one. */
    public boolean beginsWith(SegmentCopy earlier) {
        return IntStream.range(0, Lanes.COUNT).allMatch(lane -> {
            int differsAt = lanes[lane].mismatch(earlier.lanes[lane]);
            return differsAt < 0 || differsAt == earlier.lanes[lane].remaining();
        });
    }

    /** Never 0. */
    long digest() {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (ByteBuffer lane : lanes) {
            hasher.putInt(lane.remaining()).putBytes(lane.duplicate());
        }
        return hasher.hash().asLong() | 1;
    }

    long bytes() {
        return Arrays.stream(lanes).mapToLong(ByteBuffer::remaining).sum();
    }
}
