package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/** A growing buffer of JSON text, with fixed-point numbers: the caller supplies the structure. */
public final class JsonBytes {
    private static final int LONGEST_NUMBER = 32;
    private static final VarHandle EIGHT_BYTES =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long[] POWERS_OF_TEN = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    private byte[] bytes = new byte[1024];
    private int size;

    /** A piece of JSON, for {@link #put(byte[])}. */
    public static byte[] literal(String json) {
        return json.getBytes(UTF_8);
    }

    public JsonBytes put(byte[] json) {
        return put(json, 0, json.length);
    }

    public JsonBytes put(byte[] json, int from, int length) {
        makeRoom(length);
        System.arraycopy(json, from, bytes, size, length);
        size += length;
        return this;
    }

    public JsonBytes put(char ascii) {
        makeRoom(1);
        bytes[size++] = (byte) ascii;
        return this;
    }

    public JsonBytes putNumber(long value) {
        makeRoom(LONGEST_NUMBER);
        size = NumberOutput.outputLong(value, bytes, size);
        return this;
    }

    /** Writes {@code scaled / 10^decimals}, with 1 to 7 decimals. */
    public JsonBytes putFixed(long scaled, int decimals) {
        if (scaled < 0) {
            put('-');
        }
        long magnitude = Math.abs(scaled);
        // The digits are written whole and the last ones moved up, since a division by a variable is slow.
        if (magnitude < POWERS_OF_TEN[decimals]) {
            return put('0').put('.').putDigits((int) magnitude, decimals);
        }
        putNumber(magnitude);
        long fraction = (long) EIGHT_BYTES.get(bytes, size - decimals);
        bytes[size - decimals] = '.';
        EIGHT_BYTES.set(bytes, size - decimals + 1, fraction);
        size++;
        return this;
    }

    /** With leading zeros. */
    JsonBytes putDigits(int value, int digits) {
        makeRoom(digits);
        int rest = value;
        for (int at = size + digits - 1; at >= size; at--) {
            bytes[at] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        size += digits;
        return this;
    }

    /** A track id, quoted, as {@link TrackRows#idText} spells it. */
    public JsonBytes putId(long id) {
        put('"').makeRoom(Long.SIZE / 4);
        for (int shift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(id | 1)) & ~3; shift >= 0; shift -= 4) {
            int digit = (int) (id >>> shift) & 0xf;
            bytes[size++] = (byte) (digit < 10 ? '0' + digit : 'a' - 10 + digit);
        }
        return put('"');
    }

    public JsonBytes putString(String text) {
        put('"').makeRoom(text.length());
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

    public int size() {
        return size;
    }

    /** Returns what was written, and empties the buffer. */
    public byte[] take() {
        byte[] written = Arrays.copyOf(bytes, size);
        size = 0;
        return written;
    }

    private void makeRoom(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
        }
    }
}
