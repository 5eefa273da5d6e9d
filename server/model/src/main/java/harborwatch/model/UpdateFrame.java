package harborwatch.model;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** One piece of the binary update stream. On the wire it is a 32-bit length, and then that many bytes. */
public sealed interface UpdateFrame {
    /** Rows of 88 bytes, and cursors without a time. */
    int FIXED_ROWS = 1;
    /**
     * Rows of under 30 bytes, which a node need not unpack. It is not the default only because released clients that
     * name no version expect the other; every new client should ask for it or the next. See journal/update-stream.md.
     */
    int COMPACT = 2;

    /** The same, and after the lineage each row's {@link Sources}. */
    int WITH_SOURCES = 3;

    /**
     * The updates of one commit. The lineage is empty unless it was asked for.
     *
     * @param epoch never goes down for a shard in a stream
     * @param committedEpoch that of the commit. It is lower for rows that were held back while their shard got a new worker.
     */
    record Updates(int shard, long epoch, TrackRows tracks, Lineage lineage, long committedEpoch)
            implements UpdateFrame {
        private static final int TAG = 1;

        public Updates(int shard, long epoch, TrackRows tracks, Lineage lineage) {
            this(shard, epoch, tracks, lineage, epoch);
        }

        /** The same as {@link #toBytes}, for rows and a lineage as a record has them. */
        public static byte[] toBytes(int version, int shard, long epoch, PackedRows rows, ByteBuffer lineage) {
            if (version == FIXED_ROWS) {
                return withFixedRows(shard, epoch, rows.unpackInto(new TrackRows(0)), lineage);
            }
            ByteBuffer published = rows.published();
            ByteBuffer sources =
                    version == COMPACT ? ByteBuffer.allocate(0) : rows.details().sources();
            int bytes = published.remaining() + lineage.remaining() + sources.remaining();
            return end(begin(version, TAG, bytes)
                    .putVarint(shard)
                    .putVarint(epoch)
                    .putBytes(published)
                    .putBytes(lineage)
                    .putBytes(sources));
        }

        private byte[] compact(int version) {
            ByteWriter out =
                    begin(version, TAG, 32 * tracks.size()).putVarint(shard).putVarint(epoch);
            lineage.write(out.putBytes(PackedRows.of(tracks).published()));
            if (version == WITH_SOURCES) {
                Sources.write(out, tracks, tracks.size());
            }
            return end(committedEpoch == epoch ? out : out.putVarint(committedEpoch));
        }

        private static byte[] withFixedRows(int shard, long epoch, TrackRows tracks, ByteBuffer lineage) {
            ByteWriter out = begin(FIXED_ROWS, TAG, 96 * tracks.size() + lineage.remaining());
            FixedRows.write(out.putVarint(shard).putVarint(epoch), tracks);
            return end(out.putBytes(lineage));
        }
    }

    /** Covers every update before it, the last of which was committed at about {@code logTime}, or 0 if unknown. */
    record Cursor(String text, long logTime) implements UpdateFrame {
        private static final int TAG = 2;
    }

    /** The frame with its length. */
    default byte[] toBytes(int version) {
        return switch (this) {
            case Updates updates ->
                version >= COMPACT
                        ? updates.compact(version)
                        : Updates.withFixedRows(updates.shard, updates.epoch, updates.tracks, updates.lineage.encode());
            case Cursor(String text, long logTime) -> {
                ByteWriter out = begin(version, Cursor.TAG, text.length()).putString(text);
                yield end(version >= COMPACT ? out.putVarint(logTime) : out);
            }
        };
    }

    private static ByteWriter begin(int version, int tag, int expectedBytes) {
        return new ByteWriter(64 + expectedBytes).putInt(0).putByte(version).putByte(tag);
    }

    private static byte[] end(ByteWriter out) {
        out.endSection(Integer.BYTES);
        return out.toBytes();
    }

    /** Reads the bytes that follow a frame's length. */
    static UpdateFrame decode(ByteBuffer body) {
        var in = new ByteReader(body);
        int version = in.getVersion("an update frame", WITH_SOURCES);
        boolean isCompact = version >= COMPACT;
        int tag = in.getByte();
        return switch (tag) {
            case Updates.TAG -> {
                int shard = in.getVarintAsInt();
                long epoch = in.getVarint();
                TrackRows tracks = isCompact ? PackedRows.readPublished(in) : FixedRows.read(in);
                Lineage lineage = Lineage.read(in);
                if (version == WITH_SOURCES) {
                    Sources.read(in, tracks);
                }
                yield new Updates(shard, epoch, tracks, lineage, in.remaining() > 0 ? in.getVarint() : epoch);
            }
            case Cursor.TAG -> new Cursor(in.getString(), isCompact ? in.getVarint() : 0);
            default -> throw new FormatException("an update frame has the unknown type " + tag);
        };
    }

    /** Blocks for the next frame. The stream is endless, so any end throws {@link java.io.EOFException}. */
    static UpdateFrame read(InputStream stream) throws IOException {
        return decode(readBody(stream));
    }

    /** The bytes that follow the next length. A view's frames are sent in the same way. */
    static ByteBuffer readBody(InputStream stream) throws IOException {
        var in = new DataInputStream(stream);
        int length = Integer.reverseBytes(in.readInt());
        if (length < 0 || length > 1 << 26) {
            throw new FormatException("an update frame claims to be " + length + " bytes long");
        }
        byte[] body = new byte[length];
        in.readFully(body);
        return ByteBuffer.wrap(body);
    }
}
