package harborwatch.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@link TrackRows} in about 20 bytes a row and about 33 for a tracker state, as records and transfers hold them. They need nothing from
 * earlier batches, so a reader can start at any. Velocity, error and altitude are rounded to 1/128; packing again
 * changes nothing more. Immutable.
 *
 * <pre>
 * u32 length, published   a count, a {@link RowBlock} for each 64 rows, and the texts. The update stream sends this as it is.
 * u32 length, details     see {@link RowDetails}
 * </pre>
 */
public final class PackedRows {
    /** A block takes at least a byte for each of its columns. */
    private static final int MOST_ROWS_A_BYTE = 8;

    private final ByteBuffer published;
    private final RowDetails details;
    private final int size;
    private final boolean isRounded;
    private volatile @Nullable TrackRows unpacked;

    private PackedRows(ByteReader in, boolean isRounded) {
        this.isRounded = isRounded;
        published = in.take(in.getInt());
        details = RowDetails.take(in);
        size = new ByteReader(published).getVarintAsInt();
    }

    public static PackedRows of(TrackRows rows) {
        return of(rows, true);
    }

    /** For the rows of a release before 0.5.0, which must come out as that release published and stored them. */
    public static PackedRows unrounded(TrackRows rows) {
        return of(rows, false);
    }

    private static PackedRows of(TrackRows rows, boolean rounded) {
        var out = new ByteWriter(256 + 32 * rows.size());
        write(out, rows, rounded);
        return new PackedRows(new ByteReader(out.view()), rounded);
    }

    /** Takes what {@link #write} wrote, without a copy and without unpacking it. */
    public static PackedRows take(ByteReader in) {
        return new PackedRows(in, true);
    }

    public static PackedRows take(ByteReader in, boolean isRounded) {
        return new PackedRows(in, isRounded);
    }

    /** With tracker states and notes. */
    public static TrackRows read(ByteReader in) {
        return take(in).unpackWithTrackerStates();
    }

    public static void write(ByteWriter out, TrackRows rows) {
        write(out, rows, true);
    }

    private static void write(ByteWriter out, TrackRows rows, boolean rounded) {
        int section = out.beginSection();
        out.putVarint(rows.size());
        var block = new RowBlock(rows.size());
        for (int from = 0; from < rows.size(); from += RowBlock.ROWS) {
            block.write(out, rows, from, Math.min(RowBlock.ROWS, rows.size() - from), rounded);
        }
        rows.writeTexts(out);
        out.endSection(section);
        RowDetails.write(out, rows, false);
    }

    /** Writes the bytes as they are, for {@link #take}. */
    public void write(ByteWriter out) {
        details.write(out.putInt(published.remaining()).putBytes(published));
    }

    /** The same, without the tracker's states and notes. */
    public void writeForReaders(ByteWriter out) {
        details.writeWithoutTrackerStates(out.putInt(published.remaining()).putBytes(published));
    }

    public int size() {
        return size;
    }

    public TrackRows unpackWithTrackerStates() {
        return unpackWithTrackerStates(new TrackRows(0));
    }

    /** Replaces a table's rows by these, and returns it. */
    public TrackRows unpackWithTrackerStates(TrackRows rows) {
        details.readTrackerStates(unpackInto(rows), everyRow(size), 0);
        return rows;
    }

    /** Unpacks the rows without their tracker states on the first call, and keeps them. The caller must not change them. */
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
        unpackInto(rows, new RowBlock(size), everyRow(size), 0);
        return rows;
    }

    /** {@code wanted} has a word of bits for each block, from {@code firstWord} on. */
    void unpackInto(TrackRows rows, RowBlock block, long[] wanted, int firstWord) {
        var in = new ByteReader(published);
        readBlocks(in, in.getVarintAsInt(), isRounded, rows, block, wanted, firstWord);
        details.readColumns(rows);
    }

    void skim(RowBlock block, Consumer<RowBlock> visitor) {
        var in = new ByteReader(published);
        block.prefetch(in);
        in.getVarint();
        for (int from = 0; from < size; from += RowBlock.ROWS) {
            block.open(in, from, Math.min(RowBlock.ROWS, size - from), isRounded);
            visitor.accept(block);
        }
    }

    RowDetails details() {
        return details;
    }

    /** What clients are told of the rows. */
    ByteBuffer published() {
        return isRounded ? published : of(unpacked()).published;
    }

    /** Reads what {@link #published} gave. */
    public static TrackRows readPublished(ByteReader in) {
        int size = in.getVarintAsInt();
        if (size < 0 || size / MOST_ROWS_A_BYTE > in.remaining()) {
            throw new FormatException("the data is too short for " + size + " rows");
        }
        var rows = new TrackRows(size);
        readBlocks(in, size, true, rows, new RowBlock(size), everyRow(size), 0);
        return rows;
    }

    private static void readBlocks(
            ByteReader in, int size, boolean rounded, TrackRows rows, RowBlock block, long[] wanted, int firstWord) {
        rows.overwrite(size);
        for (int from = 0; from < size; from += RowBlock.ROWS) {
            block.open(in, from, Math.min(RowBlock.ROWS, size - from), rounded);
            block.unpackInto(rows, wanted[firstWord + from / RowBlock.ROWS]);
        }
        rows.readTexts(in);
    }

    static long[] everyRow(int size) {
        long[] bits = new long[Math.ceilDiv(size, RowBlock.ROWS)];
        Arrays.fill(bits, -1);
        return bits;
    }
}
