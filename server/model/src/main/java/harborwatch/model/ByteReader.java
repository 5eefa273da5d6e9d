package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} wrote. Input that ends early throws {@link FormatException}. */
public final class ByteReader {
    /** Half a surrogate pair, which no UTF-8 gives, and which no rule for text lets pass. */
    static final char NOT_UTF_8 = '\uDFFF';

    private final byte[] bytes;
    private final int start;
    private final int end;
    private int at;

    public ByteReader(byte[] bytes) {
        this(ByteBuffer.wrap(bytes));
    }

    ByteReader(byte[] bytes, int from, int length) {
        this.bytes = bytes;
        start = from;
        at = from;
        end = from + length;
    }

    /** Reads the remaining bytes of {@code buffer}, and leaves its position alone. One without an array is copied. */
    public ByteReader(ByteBuffer buffer) {
        if (buffer.hasArray()) {
            bytes = buffer.array();
            start = buffer.arrayOffset() + buffer.position();
        } else {
            bytes = new byte[buffer.remaining()];
            buffer.get(buffer.position(), bytes);
            start = 0;
        }
        at = start;
        end = start + buffer.remaining();
    }

    /** Reads a format version, and refuses any but the expected one. */
    public ByteReader expectVersion(String format, int expected) {
        int found = getByte();
        if (found != expected) {
            throw refusal(format, found, "version " + expected, expected);
        }
        return this;
    }

    /** The version byte of a format whose every version, from 1 to {@code newest}, can be read. */
    public int getVersion(String format, int newest) {
        int found = getByte();
        if (found < 1 || found > newest) {
            throw refusal(format, found, "versions 1 to " + newest, newest);
        }
        return found;
    }

    private static FormatException refusal(String format, int found, String known, int newest) {
        String message = "%s has format version %d; this program reads %s".formatted(format, found, known);
        return found > newest ? new UnknownFormatException(message) : new FormatException(message);
    }

    /** An unsigned byte. */
    public int getByte() {
        return bytes[skip(1)] & 0xff;
    }

    public int getInt() {
        return (int) ByteWriter.INTS.get(bytes, skip(Integer.BYTES));
    }

    public long getLong() {
        return ByteWriter.longAt(bytes, skip(Long.BYTES));
    }

    public double getDouble() {
        return Double.longBitsToDouble(getLong());
    }

    public float getFloat() {
        return Float.intBitsToFloat(getInt());
    }

    public long getVarint() {
        long word = remaining() >= Long.BYTES ? ByteWriter.longAt(bytes, at) : -1;
        long ends = ~word & 0x8080808080808080L;
        if (ends == 0) {
            return getVarintByBytes();
        }
        at += (Long.numberOfTrailingZeros(ends) >>> 3) + 1;
        return gatherSevens(word & (ends ^ (ends - 1)));
    }

    /** Passes over the second. Where both lie in one word, the next read waits for only one load. */
    long getFirstOfTwoVarints() {
        long word = remaining() >= Long.BYTES ? ByteWriter.longAt(bytes, at) : -1;
        long ends = ~word & 0x8080808080808080L;
        if ((ends & (ends - 1)) == 0) {
            long first = getVarint();
            getVarint();
            return first;
        }
        at += (Long.numberOfTrailingZeros(ends & (ends - 1)) >>> 3) + 1;
        return gatherSevens(word & (ends ^ (ends - 1)));
    }

    private static long gatherSevens(long word) {
        word = (word & 0x007f007f007f007fL) | (word & 0x7f007f007f007f00L) >>> 1;
        word = (word & 0x00003fff00003fffL) | (word & 0x3fff00003fff0000L) >>> 2;
        return (word & 0xfffffffL) | (word & 0x0fffffff00000000L) >>> 4;
    }

    private long getVarintByBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int part = getByte();
            value |= (long) (part & 0x7f) << shift;
            if (part < 0x80) {
                return value;
            }
        }
        throw new FormatException("a varint is longer than ten bytes");
    }

    public int getVarintAsInt() {
        long value = getVarint();
        if (value != (int) value) {
            throw new FormatException(value + " does not fit in 32 bits");
        }
        return (int) value;
    }

    public long getSignedVarint() {
        return unzigzag(getVarint());
    }

    public static long unzigzag(long zigzag) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** The number of items that follow. Each takes a byte or more, so a false count cannot exhaust memory. */
    public int getCount() {
        long count = getVarint();
        need(count);
        return (int) count;
    }

    /** Reads what {@link ByteWriter#putList} wrote. */
    public <T> List<T> getList(Function<ByteReader, T> item) {
        var items = new ArrayList<T>();
        for (int left = getCount(); left > 0; left--) {
            items.add(item.apply(this));
        }
        return List.copyOf(items);
    }

    public long[] getLongArray() {
        long[] values = new long[getCount()];
        getLongs(values, values.length);
        return values;
    }

    /** Bytes that are not UTF-8 become {@link #NOT_UTF_8}. */
    public String getString() {
        int length = getCount();
        int from = skip(length);
        String text = new String(bytes, from, length, UTF_8);
        boolean isBad = text.indexOf('\uFFFD') >= 0 && !Utf8.isWellFormed(bytes, from, length);
        return isBad ? text.replace('\uFFFD', NOT_UTF_8) : text;
    }

    public byte[] getBlob() {
        byte[] value = new byte[getCount()];
        getBytes(value, value.length);
        return value;
    }

    /** Another reader of what is left. */
    public ByteReader fork() {
        return new ByteReader(bytes, at, remaining());
    }

    /** A copy of all that is left. */
    public byte[] getRest() {
        byte[] value = new byte[remaining()];
        getBytes(value, value.length);
        return value;
    }

    /** Empty if the message has ended. */
    public byte[] getLastBlob() {
        return remaining() > 0 ? getBlob() : new byte[0];
    }

    public void getBytes(byte[] into, int count) {
        System.arraycopy(bytes, skip(count), into, 0, count);
    }

    public void getChars(char[] into, int count) {
        take((long) count * Character.BYTES).asCharBuffer().get(into, 0, count);
    }

    public void getInts(int[] into, int count) {
        take((long) count * Integer.BYTES).asIntBuffer().get(into, 0, count);
    }

    public void getLongs(long[] into, int count) {
        take((long) count * Long.BYTES).asLongBuffer().get(into, 0, count);
    }

    public void getFloats(float[] into, int count) {
        take((long) count * Float.BYTES).asFloatBuffer().get(into, 0, count);
    }

    /** The next bytes, without a copy. */
    public ByteBuffer take(long count) {
        return ByteBuffer.wrap(bytes).slice(skip(count), (int) count).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Moves the next bytes to a writer. */
    public void copyTo(ByteWriter out, int count) {
        out.putBytes(bytes, skip(count), count);
    }

    public int remaining() {
        return end - at;
    }

    byte[] array() {
        return bytes;
    }

    /** Returns where the skipped bytes start in {@link #array}. */
    int skip(long count) {
        need(count);
        at += (int) count;
        return at - (int) count;
    }

    private void need(long count) {
        if (count < 0 || remaining() < count) {
            throw endsEarly(count);
        }
    }

    private FormatException endsEarly(long count) {
        return new FormatException("the data ends early: %d bytes are needed at offset %d, and %d are left"
                .formatted(count, at - start, remaining()));
    }
}
