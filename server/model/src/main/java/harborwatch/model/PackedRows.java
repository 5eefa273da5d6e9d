package harborwatch.model;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * {@link TrackRows} in about 20 bytes a row and 32 for a memo, as records and transfers hold them. They need nothing from
 * earlier batches, so a reader can start at any. Velocity, error and altitude are rounded to 1/128; packing again
 * changes nothing more. Immutable.
 *
 * <pre>
 * u32 length, published   a count, a {@link RowBlock} for each 64 rows, and the texts. The update stream sends this as it is.
 * u32 length, memos       for each 64 rows, a mask of those that have one, and their words
 * </pre>
 */
public final class PackedRows {
    /** A block takes at least a byte for each of its columns. */
    private static final int MOST_ROWS_A_BYTE = 8;

    private final ByteBuffer published;
    private final ByteBuffer memos;
    private final int size;
    private volatile @Nullable TrackRows unpacked;

    private PackedRows(ByteBuffer published, ByteBuffer memos) {
        this.published = published;
        this.memos = memos;
        size = new ByteReader(published).getVarintAsInt();
    }

    public static PackedRows of(TrackRows rows) {
        var out = new ByteWriter(256 + 32 * rows.size());
        write(out, rows);
        return take(new ByteReader(out.view()));
    }

    /** Takes what {@link #write} wrote, without a copy and without unpacking it. */
    public static PackedRows take(ByteReader in) {
        return new PackedRows(in.take(in.getInt()), in.take(in.getInt()));
    }

    public static TrackRows read(ByteReader in) {
        return take(in).unpacked();
    }

    public static void write(ByteWriter out, TrackRows rows) {
        int section = out.beginSection();
        out.putVarint(rows.size());
        var block = new RowBlock();
        for (int from = 0; from < rows.size(); from += BitColumn.ROWS) {
            block.write(out, rows, from, Math.min(BitColumn.ROWS, rows.size() - from));
        }
        rows.writeTexts(out);
        out.endSection(section);
        section = out.beginSection();
        for (int from = 0; from < rows.size(); from += BitColumn.ROWS) {
            writeMemos(out, rows, from, Math.min(BitColumn.ROWS, rows.size() - from));
        }
        out.endSection(section);
    }

    public int size() {
        return size;
    }

    /** Unpacks the rows on the first call, and keeps them. The caller must not change them. */
    public TrackRows unpacked() {
        TrackRows rows = unpacked;
        if (rows == null) {
            rows = unpackInto(new TrackRows(0));
            unpacked = rows;
        }
        return rows;
    }

    /** Replaces a table's rows by these, and returns it. A table that is used again and again stays in the cache. */
    public TrackRows unpackInto(TrackRows rows) {
        long[] words = readPublished(new ByteReader(published), rows).words();
        var in = new ByteReader(memos);
        for (int from = 0; from < size; from += BitColumn.ROWS) {
            for (long left = in.getLong(); left != 0; left &= left - 1) {
                int memo = (from + Long.numberOfTrailingZeros(left)) * TrackRows.WORDS + TrackRows.MEMO;
                int at = in.skip(TrackRows.MEMO_WORDS * Long.BYTES);
                for (int word = 0; word < TrackRows.MEMO_WORDS; word++) {
                    words[memo + word] = ByteWriter.longAt(in.array(), at + word * Long.BYTES);
                }
            }
        }
        return rows;
    }

    /** The rows without their memos. */
    ByteBuffer published() {
        return published;
    }

    /** Reads what {@link #published} gave into a table, and returns it. */
    static TrackRows readPublished(ByteReader in, TrackRows rows) {
        int size = in.getVarintAsInt();
        if (size < 0 || size / MOST_ROWS_A_BYTE > in.remaining()) {
            throw new FormatException("the data is too short for " + size + " rows");
        }
        rows.overwrite(size);
        var block = new RowBlock();
        for (int from = 0; from < size; from += BitColumn.ROWS) {
            block.read(in, rows.words(), from, Math.min(BitColumn.ROWS, size - from));
        }
        rows.readTexts(in);
        return rows;
    }

    private static void writeMemos(ByteWriter out, TrackRows rows, int from, int count) {
        long mask = 0;
        for (int i = 0; i < count; i++) {
            mask |= (rows.hasMemo(from + i) ? 1L : 0) << i;
        }
        out.putLong(mask);
        for (long left = mask; left != 0; left &= left - 1) {
            for (int word = 0; word < TrackRows.MEMO_WORDS; word++) {
                out.putLong(rows.memo(from + Long.numberOfTrailingZeros(left), word));
            }
        }
    }
}
