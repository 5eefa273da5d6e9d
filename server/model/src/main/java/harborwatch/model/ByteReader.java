package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what {@link ByteWriter} wrote. Input that ends early throws {@link FormatException}. */
public final class ByteReader {
    private final ByteBuffer buffer;

    public ByteReader(byte[] bytes) {
        this(ByteBuffer.wrap(bytes));
    }

    /** Reads the remaining bytes of {@code bytes}, and leaves its position alone. */
    public ByteReader(ByteBuffer bytes) {
        buffer = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads a format version, and refuses any but the expected one. */
    public ByteReader expectVersion(String format, int expected) {
        int found = getByte();
        if (found != expected) {
            throw new FormatException(
                    "%s has format version %d; this program reads version %d".formatted(format, found, expected));
        }
        return this;
    }

    /** The version byte of a format whose every version, from 1 to {@code newest}, can be read. */
    public int getVersion(String format, int newest) {
        int found = getByte();
        if (found < 1 || found > newest) {
            throw new FormatException(
                    "%s has format version %d; this program reads versions 1 to %d".formatted(format, found, newest));
        }
        return found;
    }

    /** An unsigned byte. */
    public int getByte() {
        return need(1).get() & 0xff;
    }

    public int getInt() {
        return need(Integer.BYTES).getInt();
    }

    public long getLong() {
        return need(Long.BYTES).getLong();
    }

    public float getFloat() {
        return need(Float.BYTES).getFloat();
    }

    public long getVarint() {
        int at = buffer.position();
        long word = buffer.remaining() >= Long.BYTES ? buffer.getLong(at) : -1;
        long ends = ~word & 0x8080808080808080L;
        if (ends == 0) {
            return getVarintByBytes();
        }
        buffer.position(at + Long.numberOfTrailingZeros(ends) / 8 + 1);
        word &= ends ^ (ends - 1);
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

    public String getString() {
        return new String(getBlob(), UTF_8);
    }

    public byte[] getBlob() {
        byte[] value = new byte[getCount()];
        buffer.get(value);
        return value;
    }

    /** Empty if the message has ended. */
    public byte[] getLastBlob() {
        return buffer.hasRemaining() ? getBlob() : new byte[0];
    }

    public void getBytes(byte[] into, int count) {
        need(count).get(into, 0, count);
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
    public ByteBuffer take(long bytes) {
        int start = need(bytes).position();
        buffer.position(start + (int) bytes);
        return buffer.slice(start, (int) bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    public int remaining() {
        return buffer.remaining();
    }

    private ByteBuffer need(long bytes) {
        if (bytes < 0 || buffer.remaining() < bytes) {
            throw new FormatException("the data ends early: %d bytes are needed at offset %d, and %d are left"
                    .formatted(bytes, buffer.position(), buffer.remaining()));
        }
        return buffer;
    }
}
