package harborwatch.model;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** One piece of the binary update stream. On the wire it is a 32-bit length, and then that many bytes. */
public sealed interface UpdateFrame {
    int FORMAT_VERSION = 1;

    /** The updates of one commit. The lineage is empty unless it was asked for. */
    record Updates(int shard, long epoch, TrackRows tracks, Lineage lineage) implements UpdateFrame {
        private static final int TAG = 1;
    }

    /** Covers every update before it. */
    record Cursor(String text) implements UpdateFrame {
        private static final int TAG = 2;
    }

    /** The frame with its length. */
    default byte[] toBytes() {
        int rows = this instanceof Updates updates ? updates.tracks().size() : 0;
        var out = new ByteWriter(256 + rows * 96).putInt(0).putByte(FORMAT_VERSION);
        switch (this) {
            case Updates updates -> {
                out.putByte(Updates.TAG).putVarint(updates.shard()).putVarint(updates.epoch());
                updates.tracks().write(out);
                updates.lineage().write(out);
            }
            case Cursor cursor -> out.putByte(Cursor.TAG).putString(cursor.text());
        }
        out.view().putInt(0, Integer.reverseBytes(out.size() - Integer.BYTES));
        return out.toBytes();
    }

    /** Reads the bytes that follow a frame's length. */
    static UpdateFrame decode(ByteBuffer body) {
        var in = new ByteReader(body).expectVersion("an update frame", FORMAT_VERSION);
        int tag = in.getByte();
        return switch (tag) {
            case Updates.TAG -> new Updates(in.getVarintAsInt(), in.getVarint(), TrackRows.read(in), Lineage.read(in));
            case Cursor.TAG -> new Cursor(in.getString());
            default -> throw new FormatException("an update frame has the unknown type " + tag);
        };
    }

    /** Blocks for the next frame. The stream is endless, so any end throws {@link java.io.EOFException}. */
    static UpdateFrame read(InputStream stream) throws IOException {
        var in = new DataInputStream(stream);
        int length = Integer.reverseBytes(in.readInt());
        if (length < 0 || length > 1 << 26) {
            throw new FormatException("an update frame claims to be " + length + " bytes long");
        }
        byte[] body = new byte[length];
        in.readFully(body);
        return decode(ByteBuffer.wrap(body));
    }
}
