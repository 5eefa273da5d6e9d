package harborwatch.model;

import java.util.Arrays;

/**
 * One field of a block of up to 64 rows, packed into as few bits as its range there needs. No value depends on the one
 * before, so a processor packs or unpacks one in two or three cycles. The layout is in docs/picture.md.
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
    final long[] values = new long[ROWS];

    private final long[] present = new long[ROWS];
    private final Type type;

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

    BitColumn(Type type) {
        this.type = type;
    }

    void write(ByteWriter out, int rows) {
        long mask = type == Type.REQUIRED ? all(rows) : gatherPresent(rows);
        if (mask == 0) {
            out.putByte(NONE_PRESENT);
            return;
        }
        long[] dense = type == Type.REQUIRED ? values : present;
        int count = Long.bitCount(mask);
        for (int i = 0; type == Type.FLOAT && i < count; i++) {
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

    void read(ByteReader in, int rows) {
        int head = in.getByte();
        if (head == NONE_PRESENT) {
            Arrays.fill(values, type.absent);
            return;
        }
        int width = head & ~HAS_MASK;
        if (width > WIDEST_PACKED && width != Long.SIZE) {
            throw new FormatException("a column of rows claims to be " + width + " bits wide");
        }
        long mask = head == width ? all(rows) : in.getLong();
        int count = Long.bitCount(mask);
        long[] dense = head == width ? values : present;
        unpack(in, dense, count, in.getSignedVarint(), width);
        for (int i = 0; type == Type.FLOAT && i < count; i++) {
            dense[i] = Float.floatToRawIntBits(dense[i] / UNITS);
        }
        if (head != width) {
            scatterPresent(mask);
        }
    }

    private static long all(int rows) {
        return -1L >>> (ROWS - rows);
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

    private void scatterPresent(long mask) {
        Arrays.fill(values, type.absent);
        int next = 0;
        for (long left = mask; left != 0; left &= left - 1) {
            values[Long.numberOfTrailingZeros(left)] = present[next++];
        }
    }

    private static void pack(ByteWriter out, long[] dense, int count, long least, int width) {
        byte[] bytes = out.room((count + 1) * Long.BYTES);
        int at = out.size();
        long word = 0;
        int bits = 0;
        for (int i = 0; width > 0 && i < count; i++) {
            word |= (dense[i] - least) << bits;
            ByteWriter.setLong(bytes, at, word);
            bits += width;
            at += bits >>> 3;
            word = width == Long.SIZE ? 0 : word >>> (bits & ~7);
            bits &= 7;
        }
        out.extendTo(bits == 0 ? at : at + 1);
    }

    private static void unpack(ByteReader in, long[] dense, int count, long least, int width) {
        int length = (count * width + 7) >>> 3;
        int from = in.skip(length);
        byte[] bytes = in.array();
        if (from + length + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, from, from + length + Long.BYTES);
            from = 0;
        }
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            dense[i] = least + ((ByteWriter.longAt(bytes, from + (bit >>> 3)) >>> (bit & 7)) & mask);
        }
    }
}
