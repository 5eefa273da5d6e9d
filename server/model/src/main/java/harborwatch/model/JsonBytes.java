package harborwatch.model;

import static com.google.common.base.Preconditions.checkArgument;
import static harborwatch.model.ByteWriter.longAt;
import static harborwatch.model.ByteWriter.setLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.IntStream;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/** A growing buffer of JSON text, with fixed-point numbers: the caller supplies the structure. */
public final class JsonBytes {
    /** With room for the last word to overshoot. */
    private static final int LONGEST_NUMBER = 32;

    private static final long ONES = 0x0101010101010101L;
    private static final int EIGHT_DIGITS = 100_000_000;
    private static final int THOUSAND = 1_000;
    private static final int[] POWERS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    /** Each number's digits, with their count in the top byte. */
    private static final int[] UNDER_A_THOUSAND = IntStream.range(0, THOUSAND)
            .mapToObj(number -> Words.of(Integer.toString(number)))
            .mapToInt(digits -> (int) digits.first | digits.length << 24)
            .toArray();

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
        size = put(room(4 * Long.BYTES), size, json);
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
        size = putNumber(room(LONGEST_NUMBER), size, value);
        return this;
    }

    /** Writes {@code scaled / 10^decimals}, with 1 to 7 decimals. */
    public JsonBytes putFixed(long scaled, int decimals) {
        size = putFixed(room(LONGEST_NUMBER), size, scaled, decimals);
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

    /** A track id, quoted, as {@link TrackRows#idText} spells it. */
    public JsonBytes putId(long id) {
        size = putId(room(LONGEST_NUMBER), size, id);
        return this;
    }

    // The static forms are for a caller that has made room for many fields at once. Each returns where it has ended.

    static int put(byte[] out, int at, Words json) {
        setLong(out, at, json.first);
        if (json.length > Long.BYTES) {
            setLong(out, at + 8, json.second);
        }
        if (json.length > 2 * Long.BYTES) {
            setLong(out, at + 16, json.third);
            setLong(out, at + 24, json.fourth);
        }
        return at + json.length;
    }

    static int putNumber(byte[] out, int at, long value) {
        if (value < 0 || value >= THOUSAND) {
            return putLarge(out, at, value);
        }
        int digits = UNDER_A_THOUSAND[(int) value];
        setLong(out, at, digits);
        return at + (digits >>> 24);
    }

    static int putFixed(byte[] out, int from, long scaled, int decimals) {
        out[from] = '-';
        long magnitude = Math.abs(scaled);
        // A division by a variable is slow.
        long whole =
                decimals == 1 ? magnitude / 10 : decimals == 7 ? magnitude / 10_000_000 : magnitude / POWERS[decimals];
        int at = putNumber(out, from + (int) (scaled >>> 63), whole);
        return putFraction(out, at, magnitude - whole * POWERS[decimals], decimals);
    }

    private static int putFraction(byte[] out, int at, long fraction, int decimals) {
        long digits = decimals == 1 ? fraction : eightDigits(fraction) >>> (Long.SIZE - Byte.SIZE * decimals);
        setLong(out, at, (digits | '0' * ONES) << Byte.SIZE | '.');
        return at + 1 + decimals;
    }

    /** With leading zeros. */
    static int putNineDigits(byte[] out, int at, int value) {
        out[at] = (byte) ('0' + value / EIGHT_DIGITS);
        setLong(out, at + 1, eightDigits(value % EIGHT_DIGITS) | '0' * ONES);
        return at + 9;
    }

    static int putId(byte[] out, int at, long id) {
        int count = 16 - Long.numberOfLeadingZeros(id | 1) / 4;
        long leading = id << (64 - 4 * count);
        out[at] = '"';
        setLong(out, at + 1, hexOf(leading >>> 32));
        setLong(out, at + 9, hexOf(leading));
        out[at + 1 + count] = '"';
        return at + count + 2;
    }

    /** Of the low 32 bits, the highest in the first byte. */
    private static long hexOf(long bits) {
        long nibbles = Long.reverseBytes(Long.expand(bits, 0x0f * ONES));
        long letters = (nibbles + 6 * ONES) >>> 4 & ONES;
        return nibbles + '0' * ONES + letters * ('a' - '0' - 10);
    }

    /** As one word: the value is split into fours, then pairs, then digits, in all places at once. */
    private static long eightDigits(long value) {
        long high = (value * 109_951_163) >>> 40;
        long fours = high | (value - high * 10_000) << 32;
        long hundreds = (fours * 10_486) >>> 20 & 0x7f0000007fL;
        long pairs = hundreds | (fours - hundreds * 100) << 16;
        long tens = (pairs * 103) >>> 10 & 0x000f000f000f000fL;
        return tens | (pairs - tens * 10) << 8;
    }

    private static int putLarge(byte[] out, int from, long value) {
        long high = value / EIGHT_DIGITS;
        if (value < 0 || high >= EIGHT_DIGITS) {
            return NumberOutput.outputLong(value, out, from);
        }
        long leading = eightDigits(high == 0 ? value : high);
        int zeroBits = Long.numberOfTrailingZeros(leading) & -Byte.SIZE;
        setLong(out, from, leading >>> zeroBits | '0' * ONES);
        int at = from + Long.BYTES - (zeroBits >>> 3);
        if (high == 0) {
            return at;
        }
        setLong(out, at, eightDigits(value - high * EIGHT_DIGITS) | '0' * ONES);
        return at + Long.BYTES;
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

    /** Takes in what the static forms have written. */
    void extendTo(int end) {
        size = end;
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

    /** For the static forms, which go on from {@link #size}. */
    byte[] room(int more) {
        return bytes.length - size >= more ? bytes : grow(more);
    }

    private byte[] grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
        return bytes;
    }
}
