package harborwatch.model;

import static com.google.common.base.Preconditions.checkArgument;
import static harborwatch.model.ByteWriter.longAt;
import static harborwatch.model.ByteWriter.setLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/** A growing buffer of JSON text, with fixed-point numbers: the caller supplies the structure. */
public final class JsonBytes {
    /** With room for the last word to overshoot. */
    private static final int LONGEST_NUMBER = 32;

    private static final long ONES = 0x0101010101010101L;
    private static final int EIGHT_DIGITS = 100_000_000;

    /** A constant piece of JSON of up to 32 ASCII bytes. Storing its words is quicker than a call to copy them. */
    record Words(long first, long second, long third, long fourth, int length) {
        static Words of(String json) {
            checkArgument(json.length() <= 4 * Long.BYTES, "too long for four words: %s", json);
            byte[] padded = Arrays.copyOf(literal(json), 4 * Long.BYTES);
            return new Words(
                    longAt(padded, 0), longAt(padded, 8), longAt(padded, 16), longAt(padded, 24), json.length());
        }
    }

    private byte[] bytes = new byte[1024];
    private int size;

    /** A piece of JSON, for {@link #put(byte[])}. */
    public static byte[] literal(String json) {
        return json.getBytes(UTF_8);
    }

    JsonBytes put(Words json) {
        byte[] out = room(4 * Long.BYTES);
        setLong(out, size, json.first);
        setLong(out, size + 8, json.second);
        if (json.length > 2 * Long.BYTES) {
            setLong(out, size + 16, json.third);
            setLong(out, size + 24, json.fourth);
        }
        size += json.length;
        return this;
    }

    public JsonBytes put(byte[] json) {
        return put(json, 0, json.length);
    }

    public JsonBytes put(byte[] json, int from, int length) {
        System.arraycopy(json, from, room(length), size, length);
        size += length;
        return this;
    }

    public JsonBytes put(char ascii) {
        room(1)[size++] = (byte) ascii;
        return this;
    }

    public JsonBytes putNumber(long value) {
        byte[] out = room(LONGEST_NUMBER);
        size = Long.compareUnsigned(value, EIGHT_DIGITS) < 0
                ? putShort(out, size, value, 1)
                : putLong(out, size, value);
        return this;
    }

    /** Writes {@code scaled / 10^decimals}, with 1 to 7 decimals. */
    public JsonBytes putFixed(long scaled, int decimals) {
        byte[] out = room(LONGEST_NUMBER);
        out[size] = '-';
        int at = size + (int) (scaled >>> 63);
        long magnitude = Math.abs(scaled);
        // The digits are written whole and the last ones moved up, since a division by a variable is slow.
        at = magnitude < EIGHT_DIGITS ? putShort(out, at, magnitude, decimals + 1) : putLong(out, at, magnitude);
        setLong(out, at - decimals, longAt(out, at - decimals) << 8 | '.');
        size = at + 1;
        return this;
    }

    /** The shortest decimal that reads back as the value, as {@link Float#toString} gives it. */
    JsonBytes putFloat(float value) {
        int hundredths = Math.round(value * 100);
        return hundredths != 0 && Math.abs(value) < 10_000 && hundredths / 100f == value
                ? putFixed(hundredths % 10 == 0 ? hundredths / 10 : hundredths, hundredths % 10 == 0 ? 1 : 2)
                : put(literal(Float.isFinite(value) ? Float.toString(value) : "\"" + value + '"'));
    }

    /** The same for an angle in 1e-7 degrees. */
    JsonBytes putDegrees(int e7) {
        return Math.abs(e7) >= 10_000 ? putFixed(e7, 7).trimZeros() : put(literal(Double.toString(Degrees.fromE7(e7))));
    }

    private JsonBytes trimZeros() {
        while (bytes[size - 1] == '0' && bytes[size - 2] != '.') {
            size--;
        }
        return this;
    }

    /** With leading zeros. */
    JsonBytes putNineDigits(int value) {
        byte[] out = room(LONGEST_NUMBER);
        out[size] = (byte) ('0' + value / EIGHT_DIGITS);
        size = putShort(out, size + 1, value % EIGHT_DIGITS, 8);
        return this;
    }

    /** A track id, quoted, as {@link TrackRows#idText} spells it. */
    public JsonBytes putId(long id) {
        byte[] out = room(LONGEST_NUMBER);
        int count = 16 - Long.numberOfLeadingZeros(id | 1) / 4;
        long leading = id << (64 - 4 * count);
        out[size] = '"';
        setLong(out, size + 1, hexOf(leading >>> 32));
        setLong(out, size + 9, hexOf(leading));
        out[size + 1 + count] = '"';
        size += count + 2;
        return this;
    }

    /** Of the low 32 bits, the highest in the first byte. */
    private static long hexOf(long bits) {
        long nibbles = Long.reverseBytes(Long.expand(bits, 0x0f * ONES));
        long letters = (nibbles + 6 * ONES) >>> 4 & ONES;
        return nibbles + '0' * ONES + letters * ('a' - '0' - 10);
    }

    /** Up to eight digits, as one word: the value is split into fours, then pairs, then digits, in all places at once. */
    private static int putShort(byte[] out, int at, long value, int leastDigits) {
        long high = value / 10_000;
        long fours = high | (value - high * 10_000) << 32;
        long hundreds = (fours * 10_486) >>> 20 & 0x7f0000007fL;
        long pairs = hundreds | (fours - hundreds * 100) << 16;
        long tens = (pairs * 103) >>> 10 & 0x000f000f000f000fL;
        long digits = tens | (pairs - tens * 10) << 8;
        int zeroBits = Long.numberOfTrailingZeros(digits | 1L << (64 - 8 * leastDigits)) & -8;
        setLong(out, at, digits >>> zeroBits | '0' * ONES);
        return at + 8 - zeroBits / 8;
    }

    private static int putLong(byte[] out, int at, long value) {
        long high = value / EIGHT_DIGITS;
        return high <= 0 || high >= EIGHT_DIGITS
                ? NumberOutput.outputLong(value, out, at)
                : putShort(out, putShort(out, at, high, 1), value - high * EIGHT_DIGITS, 8);
    }

    public JsonBytes putString(String text) {
        put('"').room(text.length());
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next < ' ' || next > '~' || next == '"' || next == '\\') {
                var escaped = new StringBuilder();
                JsonStringEncoder.getInstance().quoteAsString(text, escaped);
                return put(literal(escaped.toString())).put('"');
            }
            bytes[size + i] = (byte) next;
        }
        size += text.length();
        return put('"');
    }

    JsonBytes reserve(int more) {
        room(more);
        return this;
    }

    public int size() {
        return size;
    }

    /** Returns what was written, and empties the buffer. */
    public byte[] take() {
        byte[] written = Arrays.copyOf(bytes, size);
        size = 0;
        return written;
    }

    private byte[] room(int more) {
        return bytes.length - size >= more ? bytes : grow(more);
    }

    private byte[] grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
        return bytes;
    }
}
