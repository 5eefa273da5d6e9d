package harborwatch.model;

import java.util.Arrays;

/**
 * One field of a block of up to 64 rows, packed into as few bits as its range there needs. No value depends on the one
 * before, so a processor packs or unpacks one in two or three cycles. The layout is in docs/formats.md.
 */
final class BitColumn {
    static final int ROWS = Long.SIZE;

    /** Floats are rounded to whole numbers of these parts of one. */
    private static final float UNITS = 128;

    /** Wider values would not fit one unaligned read of a word, and take 64 bits. */
    private static final int WIDEST_PACKED = 56;

    private static final int NONE_PRESENT = 127;
    private static final int HAS_MASK = 128;

    /** By row, for the caller to fill or read. A float is held as its bits. */
    final long[] values;

    /** The values that are not absent. */
    private final long[] present;

    private final Type type;

    // Of the column that was opened last.
    private byte[] bytes = {};
    private int from;
    private int width;
    private long valueMask;
    private long least;
    private long mask;
    private boolean isFull;
    private boolean isRounded;

    enum Type {
        REQUIRED(0),
        /** Zero stands for an absent value. */
        OPTIONAL(0),
        /** NaN does. */
        FLOAT(Float.floatToIntBits(Float.NaN));

        private final long absent;

        Type(long absent) {
            this.absent = absent;
        }
    }

    /** Columns may share their {@code scratch}, of a word for each row. */
    BitColumn(Type type, long[] scratch) {
        values = new long[scratch.length];
        present = scratch;
        this.type = type;
    }

    /** Floats that are not {@code rounded} keep their bits. It may change {@link #values}. */
    void write(ByteWriter out, int rows, boolean rounded) {
        int count = type == Type.REQUIRED ? rows : countPresent(rows);
        long mask = count == rows || count == 0 ? 0 : gatherPresent(rows);
        if (count == 0) {
            out.putByte(NONE_PRESENT);
            return;
        }
        long[] dense = count == rows ? values : present;
        for (int i = 0; rounded && type == Type.FLOAT && i < count; i++) {
            dense[i] = (long) Math.rint(Float.intBitsToFloat((int) dense[i]) * UNITS);
        }
        long least = dense[0];
        long greatest = least;
        for (int i = 1; i < count; i++) {
            least = Math.min(least, dense[i]);
            greatest = Math.max(greatest, dense[i]);
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
        width = width > WIDEST_PACKED ? Long.SIZE : width;
        if (count == rows) {
            out.putByte(width);
        } else {
            out.putByte(width | HAS_MASK).putLong(mask);
        }
        pack(out.putSignedVarint(least), dense, count, least, width);
    }

    /** Passes over the column, whose values can then be had all together or one by one. */
    @SuppressWarnings("ReferenceEquality")
    void open(ByteReader in, int rows, boolean rounded) {
        isRounded = rounded && type == Type.FLOAT;
        int head = in.getByte();
        width = head == NONE_PRESENT ? 0 : head & ~HAS_MASK;
        if (width > WIDEST_PACKED && width != Long.SIZE) {
            throw new FormatException("a column of rows claims to be " + width + " bits wide");
        }
        mask = head == NONE_PRESENT ? 0 : head == width ? all(rows) : in.getLong() & all(rows);
        isFull = mask == all(rows);
        least = head == NONE_PRESENT ? 0 : in.getSignedVarint();
        valueMask = width == Long.SIZE ? -1 : (1L << width) - 1;
        int length = (Long.bitCount(mask) * width + 7) >>> 3;
        from = in.skip(length);
        if (from + length + Long.BYTES > in.array().length) {
            bytes = Arrays.copyOfRange(in.array(), from, from + length + Long.BYTES);
            from = 0;
        } else if (bytes != in.array()) {
            // Storing a reference costs the collector's barrier.
            bytes = in.array();
        }
    }

    /** Fills {@link #values}, and returns them. */
    long[] unpack() {
        int count = Long.bitCount(mask);
        long[] dense = isFull ? values : present;
        for (int i = 0; i < count; i++) {
            dense[i] = presentAt(i);
        }
        for (int i = 0; isRounded && i < count; i++) {
            dense[i] = floatBits(dense[i]);
        }
        if (!isFull) {
            scatterPresent();
        }
        return values;
    }

    /** Fills only some rows of {@link #values}, given as bits. */
    void unpack(long rows) {
        for (long left = rows & ~mask; left != 0; left &= left - 1) {
            values[Long.numberOfTrailingZeros(left)] = type.absent;
        }
        for (long left = rows & mask; left != 0; left &= left - 1) {
            long value = presentAt(Long.bitCount(mask & ~left & (left - 1)));
            values[Long.numberOfTrailingZeros(left)] = isRounded ? floatBits(value) : value;
        }
    }

    /** False only if no value lies in the range, whose ends are included. */
    boolean mayHold(long from, long to) {
        return width == Long.SIZE || (least <= to && least + valueMask >= from);
    }

    /** One row's value. */
    long get(int row) {
        if (((mask >>> row) & 1) == 0) {
            return type.absent;
        }
        long value = presentAt(Long.bitCount(mask & ((1L << row) - 1)));
        return isRounded ? floatBits(value) : value;
    }

    private long presentAt(int index) {
        int bit = index * width;
        return least + ((ByteWriter.longAt(bytes, from + (bit >>> 3)) >>> (bit & 7)) & valueMask);
    }

    private static long floatBits(long units) {
        return Float.floatToRawIntBits(units / UNITS);
    }

    static long all(int rows) {
        return -1L >>> (ROWS - rows);
    }

    private int countPresent(int rows) {
        long absent = type.absent;
        long count = 0;
        for (int row = 0; row < rows; row++) {
            long difference = values[row] - absent;
            count += (difference | -difference) >>> 63;
        }
        return (int) count;
    }

    private long gatherPresent(int rows) {
        long absent = type.absent;
        long mask = 0;
        int count = 0;
        for (int row = 0; row < rows; row++) {
            long difference = values[row] - absent;
            long isPresent = (difference | -difference) >>> 63;
            present[count] = values[row];
            count += (int) isPresent;
            mask |= isPresent << row;
        }
        return mask;
    }

    private void scatterPresent() {
        Arrays.fill(values, type.absent);
        int next = 0;
        for (long left = mask; left != 0; left &= left - 1) {
            values[Long.numberOfTrailingZeros(left)] = present[next++];
        }
    }

    private static void pack(ByteWriter out, long[] dense, int count, long least, int width) {
        if (width == 0) {
            return;
        }
        byte[] bytes = out.room((count + 1) * Long.BYTES);
        int at = out.size();
        long word = 0;
        int bits = 0;
        int i = 0;
        // Each store waits for the one before, so narrow values go in twos.
        for (; width <= WIDEST_PACKED / 2 && i + 1 < count; i += 2) {
            word |= ((dense[i] - least) | (dense[i + 1] - least) << width) << bits;
            ByteWriter.setLong(bytes, at, word);
            bits += 2 * width;
            at += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
        for (; i < count; i++) {
            word |= (dense[i] - least) << bits;
            ByteWriter.setLong(bytes, at, word);
            bits += width;
            at += bits >>> 3;
            word = width == Long.SIZE ? 0 : word >>> (bits & ~7);
            bits &= 7;
        }
        out.extendTo(bits == 0 ? at : at + 1);
    }
}
