package harborwatch.control.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;

/**
 * Part of something too large for one message, or for one entry of the log. It changes nothing by itself.
 *
 * @param whole tells its pieces from those of anything else
 */
public record Piece(long whole, int totalBytes, int offset, ByteBuffer bytes) implements Change {
    static final int TAG = 6;
    public static final int BYTES = 512 << 10;

    public static Piece of(long whole, byte[] all, int offset) {
        return new Piece(
                whole, all.length, offset, ByteBuffer.wrap(all).slice(offset, Math.min(BYTES, all.length - offset)));
    }

    public int end() {
        return offset + bytes.remaining();
    }

    public boolean isLast() {
        return end() == totalBytes;
    }

    @Override
    public void write(ByteWriter out) {
        out.putByte(TAG).putLong(whole).putVarint(totalBytes).putVarint(offset);
        out.putVarint(bytes.remaining()).putBytes(bytes.duplicate());
    }

    static Piece read(ByteReader in) {
        return new Piece(in.getLong(), in.getVarintAsInt(), in.getVarintAsInt(), ByteBuffer.wrap(in.getBlob()));
    }
}
