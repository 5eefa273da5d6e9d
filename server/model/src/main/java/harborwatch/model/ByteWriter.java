package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing little-endian buffer. {@link ByteReader} reads what it writes. */
public final class ByteWriter {
    private ByteBuffer buffer;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    public ByteWriter putByte(int value) {
        room(1).put((byte) value);
        return this;
    }

    public ByteWriter putInt(int value) {
        room(Integer.BYTES).putInt(value);
        return this;
    }

    public ByteWriter putLong(long value) {
        room(Long.BYTES).putLong(value);
        return this;
    }

    public ByteWriter putFloat(float value) {
        room(Float.BYTES).putFloat(value);
        return this;
    }

    /** Unsigned LEB128: short for small values, ten bytes for negative ones. */
    public ByteWriter putVarint(long value) {
        ByteBuffer out = room(10);
        if (value >>> 56 == 0) {
            // Without a loop, whose end the processor could not predict: spread the groups of 7 bits, and mark them.
            int lastByte = (63 - Long.numberOfLeadingZeros(value | 1)) / 7;
            long word = (value & 0xfffffffL) | (value & 0xfffffff0000000L) << 4;
            word = (word & 0x00003fff00003fffL) | (word & 0x0fffc0000fffc000L) << 2;
            word = (word & 0x007f007f007f007fL) | (word & 0x3f803f803f803f80L) << 1;
            int at = out.position();
            out.putLong(at, word | (0x8080808080808080L & ((1L << (8 * lastByte)) - 1)));
            out.position(at + lastByte + 1);
            return this;
        }
        while ((value & ~0x7fL) != 0) {
            out.put((byte) (value | 0x80));
            value >>>= 7;
        }
        out.put((byte) value);
        return this;
    }

    /** Zigzag LEB128: short for values near zero. */
    public ByteWriter putSignedVarint(long value) {
        return putVarint(zigzag(value));
    }

    public static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    public ByteWriter putString(String value) {
        return putBlob(value.getBytes(UTF_8));
    }

    /** The length, then the bytes. */
    public ByteWriter putBlob(byte[] value) {
        return putVarint(value.length).putBytes(value, value.length);
    }

    /** A blob that ends a message, and is left out if it is empty. A reader that knows nothing of it stops before it. */
    public ByteWriter putLastBlob(byte[] value) {
        return value.length == 0 ? this : putBlob(value);
    }

    public ByteWriter putBytes(byte[] values, int count) {
        room(count).put(values, 0, count);
        return this;
    }

    /** The remaining bytes of {@code values}, whose position is left alone. */
    public ByteWriter putBytes(ByteBuffer values) {
        room(values.remaining()).put(values.duplicate());
        return this;
    }

    public ByteWriter putChars(char[] values, int count) {
        claim(count * Character.BYTES).asCharBuffer().put(values, 0, count);
        return this;
    }

    public ByteWriter putInts(int[] values, int count) {
        claim(count * Integer.BYTES).asIntBuffer().put(values, 0, count);
        return this;
    }

    public ByteWriter putLongs(long[] values, int count) {
        claim(count * Long.BYTES).asLongBuffer().put(values, 0, count);
        return this;
    }

    public ByteWriter putFloats(float[] values, int count) {
        claim(count * Float.BYTES).asFloatBuffer().put(values, 0, count);
        return this;
    }

    public int size() {
        return buffer.position();
    }

    public void clear() {
        buffer.clear();
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** What was written so far, without a copy; valid until the next write. */
    public ByteBuffer view() {
        return buffer.slice(0, buffer.position());
    }

    private ByteBuffer claim(int bytes) {
        int start = room(bytes).position();
        buffer.position(start + bytes);
        return buffer.slice(start, bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            int capacity = Math.max(buffer.capacity() * 2, buffer.position() + bytes);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
        return buffer;
    }
}
