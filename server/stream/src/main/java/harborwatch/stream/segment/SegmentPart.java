package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What one record adds to the {@link Lanes} of a segment.
 *
 * @param begins true if the segment before ends, and this part is the first of the next
 * @param restored a part of a backup, which only history reads, or nothing. A record with one also begins a segment.
 */
public record SegmentPart(boolean begins, Span span, ByteBuffer[] lanes, ByteBuffer restored) {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    public void write(ByteWriter out) {
        span.write(out.putByte(begins ? 1 : 0));
        out.putVarint(restored.remaining()).putBytes(restored);
        for (int lane = 0; lane < lanes.length; lane++) {
            if (lanes[lane].hasRemaining()) {
                out.putByte(lane).putVarint(lanes[lane].remaining()).putBytes(lanes[lane]);
            }
        }
    }

    /** The lanes are views of {@code encoded}. */
    public static SegmentPart read(ByteBuffer encoded) {
        var in = new ByteReader(encoded);
        var part =
                new SegmentPart(in.getByte() != 0, Span.read(in), new ByteBuffer[Lanes.COUNT], in.take(in.getCount()));
        Arrays.fill(part.lanes, NOTHING);
        while (in.remaining() > 0) {
            part.lanes[in.getByte()] = in.take(in.getCount());
        }
        return part;
    }
}
