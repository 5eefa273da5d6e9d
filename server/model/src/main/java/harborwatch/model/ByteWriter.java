package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A growing little-endian buffer. {@link ByteReader} reads what it writes. */
public final class ByteWriter {
    public static final int MAX_VARINT_BYTES = 10;

    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public static byte[] bytesOf(Consumer<ByteWriter> content) {
        var out = new ByteWriter();
        content.accept(out);
        return out.toBytes();
    }

    public ByteWriter putByte(int value) {
        room(1)[size++] = (byte) value;
        return this;
    }

    public ByteWriter putInt(int value) {
        size = putInt(room(Integer.BYTES), size, value);
        return this;
    }

    /** Returns where the next value goes. */
    public static int putInt(byte[] into, int at, int value) {
        INTS.set(into, at, value);
        return at + Integer.BYTES;
    }

    public ByteWriter putLong(long value) {
        LONGS.set(room(Long.BYTES), size, value);
        size += Long.BYTES;
        return this;
    }

    public ByteWriter putDouble(double value) {
        return putLong(Double.doubleToRawLongBits(value));
    }

    public ByteWriter putFloat(float value) {
        return putInt(Float.floatToRawIntBits(value));
    }

    /** Unsigned LEB128: short for small values, ten bytes for negative ones. */
    public ByteWriter putVarint(long value) {
        size = putVarint(room(MAX_VARINT_BYTES), size, value);
        return this;
    }

    /** Returns where the next value goes. Whatever the value, it needs room for {@link #MAX_VARINT_BYTES}. */
    public static int putVarint(byte[] into, int at, long value) {
        if (value >>> 56 != 0) {
            return putLongVarint(into, at, value);
        }
        // Without a loop, whose end the processor could not predict: spread the groups of 7 bits, and mark them.
        int lastByte = ((63 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8;
        LONGS.set(into, at, spreadSevens(value) | (0x8080808080808080L & ((1L << (8 * lastByte)) - 1)));
        return at + lastByte + 1;
    }

    private static int putLongVarint(byte[] into, int at, long value) {
        LONGS.set(into, at, spreadSevens(value) | 0x8080808080808080L);
        into[at + 8] = (byte) (value >>> 56);
        into[at + 9] = 1;
        return at + (value < 0 ? 10 : 9);
    }

    private static long spreadSevens(long value) {
        long word = (value & 0xfffffffL) | (value & 0xfffffff0000000L) << 4;
        word = (word & 0x00003fff00003fffL) | (word & 0x0fffc0000fffc000L) << 2;
        return (word & 0x007f007f007f007fL) | (word & 0x3f803f803f803f80L) << 1;
    }

    /** Zigzag LEB128: short for values near zero. */
    public ByteWriter putSignedVarint(long value) {
        return putVarint(zigzag(value));
    }

    public static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    /** The count, then the items. */
    public <T> ByteWriter putList(Collection<T> items, BiConsumer<T, ByteWriter> item) {
        putVarint(items.size());
        items.forEach(each -> item.accept(each, this));
        return this;
    }

    /** The count, then the values. */
    public ByteWriter putLongArray(long[] values) {
        return putVarint(values.length).putLongs(values, values.length);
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
        return putBytes(values, 0, count);
    }

    public ByteWriter putBytes(byte[] values, int from, int count) {
        System.arraycopy(values, from, room(count), size, count);
        size += count;
        return this;
    }

    /** The remaining bytes of {@code values}, whose position is left alone. */
    public ByteWriter putBytes(ByteBuffer values) {
        int count = values.remaining();
        values.get(values.position(), room(count), size, count);
        size += count;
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

    /** Leaves room for a 32-bit length, and returns what {@link #endSection} needs to fill it in. */
    public int beginSection() {
        return putInt(0).size;
    }

    public void endSection(int begun) {
        INTS.set(bytes, begun - Integer.BYTES, size - begun);
    }

    /** One of {@link Sections}. It is left out if its body is empty. */
    public ByteWriter putSection(int tag, Consumer<ByteWriter> body) {
        int begun = beginSection(tag);
        body.accept(this);
        return endTaggedSection(begun);
    }

    public ByteWriter putSection(int tag, ByteBuffer body) {
        return body.hasRemaining() ? putByte(tag).putVarint(body.remaining()).putBytes(body) : this;
    }

    public ByteWriter putSection(int tag, byte[] body) {
        return body.length > 0 ? putByte(tag).putBlob(body) : this;
    }

    /** With {@link #endTaggedSection}, the same as {@link #putSection}, for a hot path. */
    public int beginSection(int tag) {
        return putByte(tag).putByte(0).size;
    }

    public ByteWriter endTaggedSection(int begun) {
        int length = size - begun;
        if (length < 0x80) {
            bytes[begun - 1] = (byte) length;
            size -= length == 0 ? 2 : 0;
            return this;
        }
        int longer = (31 - Integer.numberOfLeadingZeros(length)) / 7;
        System.arraycopy(room(longer), begun, bytes, begun + longer, length);
        for (int i = 0; i <= longer; i++) {
            bytes[begun - 1 + i] = (byte) (((length >>> (7 * i)) & 0x7f) | (i < longer ? 0x80 : 0));
        }
        size += longer;
        return this;
    }

    /** Whether exactly these bytes were written. */
    public boolean holds(byte[] value) {
        return Arrays.equals(bytes, 0, size, value, 0, value.length);
    }

    public int size() {
        return size;
    }

    /** For one that is used again and again: whether it would pay to begin a new one. */
    public boolean isMostlyUnused() {
        return bytes.length > 4L * size + 4_096;
    }

    public void clear() {
        size = 0;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** What was written so far, without a copy; valid until the next write. */
    public ByteBuffer view() {
        return ByteBuffer.wrap(bytes).slice(0, size);
    }

    private ByteBuffer claim(int count) {
        ByteBuffer claimed = ByteBuffer.wrap(room(count), size, count).order(ByteOrder.LITTLE_ENDIAN);
        size += count;
        return claimed;
    }

    /** The array, with room for so many more bytes. A caller that writes there from {@link #size} on then calls {@link #extendTo}. */
    public byte[] room(int count) {
        if (bytes.length - size < count) {
            grow(count);
        }
        return bytes;
    }

    public void extendTo(int end) {
        size = end;
    }

    public static long longAt(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    static void setLong(byte[] bytes, int at, long value) {
        LONGS.set(bytes, at, value);
    }

    private void grow(int count) {
        bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + count));
    }
}
