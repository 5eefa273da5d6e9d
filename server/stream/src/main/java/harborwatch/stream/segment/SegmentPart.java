package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;

/**
 * What one record adds to the {@link Lanes} of a segment.
 *
 * @param begins true if the segment before ends, and this part is the first of the next
 * @param restored a part of a backup, which only history reads, or nothing. A record with one also begins a segment.
 * @param additions for each lane that grows: its number, a length, and that many bytes
 */
public record SegmentPart(boolean begins, Span span, ByteBuffer restored, ByteBuffer additions) {
    /** Moves what the lanes hold into a part. */
    static void write(ByteWriter out, boolean begins, Span span, byte[] restored, ByteWriter[] lanes) {
        span.write(out.putByte(begins ? 1 : 0));
        out.putBlob(restored);
        for (int lane = 0; lane < lanes.length; lane++) {
            if (lanes[lane].size() > 0) {
                out.putByte(lane).putVarint(lanes[lane].size()).putBytes(lanes[lane].view());
                lanes[lane].clear();
            }
        }
    }

    public static SegmentPart read(ByteBuffer encoded) {
        var in = new ByteReader(encoded);
        return new SegmentPart(in.getByte() != 0, Span.read(in), in.take(in.getCount()), in.take(in.remaining()));
    }

    /** Returns the number of bytes added. */
    public int appendTo(ByteWriter[] lanes) {
        int bytes = 0;
        for (var in = new ByteReader(additions); in.remaining() > 0; ) {
            ByteWriter lane = lanes[in.getByte()];
            int count = in.getCount();
            in.copyTo(lane, count);
            bytes += count;
        }
        return bytes;
    }
}
