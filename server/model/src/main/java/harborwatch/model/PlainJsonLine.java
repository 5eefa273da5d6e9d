package harborwatch.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * Reads the lines that nearly all senders write, eight bytes at a time: known keys, ASCII strings without escapes, and
 * numbers without exponents. At anything else it gives up, and leaves the line to {@link AnyJsonLine}. It never says that
 * a line is wrong.
 */
final class PlainJsonLine implements JsonLine {
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;

    /** Reads reach this far past the line's end. What they find there is ignored. */
    private static final int PADDING = 3 * Long.BYTES;

    /** So many digits, and these powers of ten, are exact in a double. One division then rounds as a parser must. */
    private static final int EXACT_DIGITS = 15;

    private static final int MOST_WHOLE_DIGITS = 18;
    private static final long[] POWERS = new long[EXACT_DIGITS + 1];

    /** For each field, its quoted key as two words, and then their masks. */
    private static final long[] KEYS = new long[4 * ObservationField.ALL.length];

    private static final int FIELDS = ObservationField.ALL.length;
    private static final int[] KEY_BYTES = new int[FIELDS];

    @SuppressWarnings(
            "StaticAssignmentOfThrowable") // It is only a signal, and a stack trace would cost more than the line.
    private static final FormatException NOT_PLAIN = new FormatException("the line is not plain");

    static {
        Arrays.setAll(POWERS, exponent -> Math.powExact(10L, exponent));
        for (int field = 0; field < FIELDS; field++) {
            byte[] key = ('"' + ObservationField.ALL[field].label + '"').getBytes(ISO_8859_1);
            KEY_BYTES[field] = key.length;
            setWords(KEYS, field, Arrays.copyOf(key, 2 * Long.BYTES), 0, key.length);
        }
    }

    /** By field, and last for a line's start: the field that came next the last time. */
    private final byte[] follower = new byte[FIELDS + 1];

    /** By field. A run of one sensor shares one string, which later stages hash and compare once. */
    private final String[] lastText = new String[FIELDS];

    /** The same in quotes, as in {@link #KEYS}. A longer text matches nothing. */
    private final long[] lastWords = new long[4 * FIELDS];

    private byte[] padded = {};
    private byte[] bytes = padded;
    private int at;
    private int closingBrace;
    private int field;
    private long digits;

    PlainJsonLine() {
        Arrays.fill(lastText, "");
        Arrays.setAll(lastWords, word -> word % 4 == 0 ? 1 : 0);
        for (int each = 0; each < FIELDS - 1; each++) {
            follower[each] = (byte) (each + 1);
        }
    }

    /** False if the line is not between braces. The closing one ends every loop here. */
    boolean start(byte[] line, int from, int to) {
        while (to > from && (line[to - 1] == '\r' || line[to - 1] == ' ')) {
            to--;
        }
        if (to - from < 2 || line[from] != '{' || line[to - 1] != '}') {
            return false;
        }
        bytes = line;
        at = from;
        if (to + PADDING > line.length) {
            padded = padded.length < to - from + PADDING ? new byte[to - from + PADDING] : padded;
            System.arraycopy(line, from, padded, 0, to - from);
            bytes = padded;
            at = 0;
        }
        closingBrace = at + to - from - 1;
        field = FIELDS;
        return true;
    }

    @Override
    public @Nullable ObservationField next() {
        return at == closingBrace ? null : isAsLastTime() ? ObservationField.ALL[field] : findNext();
    }

    /** Passes over the key that came next the last time, if it is there with no space or null. */
    private boolean isAsLastTime() {
        byte[] line = bytes;
        int expected = follower[field];
        int colon = at + 1 + KEY_BYTES[expected];
        if (line[at] != (field == FIELDS ? '{' : ',')
                || !matches(KEYS, expected, at + 1)
                || line[colon] != ':'
                || line[colon + 1] == ' '
                || line[colon + 1] == 'n') {
            return false;
        }
        at = colon + 1;
        field = expected;
        return true;
    }

    private @Nullable ObservationField findNext() {
        while (at != closingBrace) {
            passOver(field == FIELDS ? '{' : ',');
            readKey();
            passOver(':');
            if (bytes[at] != 'n') {
                return ObservationField.ALL[field];
            }
            require((int) ByteWriter.longAt(bytes, at) == ('n' | 'u' << 8 | 'l' << 16 | 'l' << 24));
            at += 4;
        }
        return null;
    }

    @Override
    public String text() {
        if (matches(lastWords, field, at)) {
            at += lastText[field].length() + 2;
            return lastText[field];
        }
        return newText();
    }

    private String newText() {
        require(bytes[at] == '"');
        int from = at + 1;
        int to = from;
        long stops;
        while ((stops = stopsInText(ByteWriter.longAt(bytes, to))) == 0 && to < closingBrace) {
            to += Long.BYTES;
        }
        to += Long.numberOfTrailingZeros(stops) >>> 3;
        require(to < closingBrace && bytes[to] == '"');
        at = to + 1;
        if (!holds(lastText[field], from, to)) {
            lastText[field] = new String(bytes, from, to - from, ISO_8859_1);
            setWords(lastWords, field, bytes, from - 1, at);
        }
        return lastText[field];
    }

    @Override
    public double number() {
        // Most are positive, with under eight digits on each side of the point.
        long whole = ByteWriter.longAt(bytes, at) ^ ('0' * ONES);
        int count = digitsIn(whole);
        if (count == 0 || count == Long.BYTES || bytes[at + count] != '.' || (count > 1 && (byte) whole == 0)) {
            return anyNumber();
        }
        long fraction = ByteWriter.longAt(bytes, at + count + 1) ^ ('0' * ONES);
        int decimals = digitsIn(fraction);
        if (decimals == 0 || decimals == Long.BYTES) {
            return anyNumber();
        }
        at += count + 1 + decimals;
        return (double) (valueOf(whole, count) * POWERS[decimals] + valueOf(fraction, decimals)) / POWERS[decimals];
    }

    private double anyNumber() {
        int from = at;
        int sign = bytes[from] == '-' ? 1 : 0;
        at += sign;
        int count = readWholePart();
        int decimals = 0;
        if (bytes[at] == '.') {
            at++;
            decimals = readDigits();
            require(decimals > 0);
        }
        if (count + decimals > EXACT_DIGITS || (sign == 1 && digits == 0)) {
            return unusualNumber(from, decimals);
        }
        return (double) (digits * (1 - 2 * sign)) / POWERS[decimals];
    }

    @Override
    public long wholeNumber() {
        require(readWholePart() <= MOST_WHOLE_DIGITS);
        return digits;
    }

    @Override
    public boolean isNumber() {
        return bytes[at] != '"';
    }

    @Override
    public FormatException mustBe(String expected) {
        return NOT_PLAIN;
    }

    private double unusualNumber(int from, int decimals) {
        require(decimals > 0 && at - from < 40);
        return NumberInput.parseDouble(new String(bytes, from, at - from, ISO_8859_1), true);
    }

    /** And over a space after it. */
    private void passOver(char mark) {
        require(bytes[at] == mark);
        at += bytes[at + 1] == ' ' ? 2 : 1;
    }

    private void readKey() {
        int found = follower[field];
        for (int tried = 0; !matches(KEYS, found, at); tried++) {
            require(tried < FIELDS);
            found = tried;
        }
        follower[field] = (byte) found;
        field = found;
        at += KEY_BYTES[found];
    }

    private boolean matches(long[] words, int ofField, int from) {
        int first = 4 * ofField;
        return (((ByteWriter.longAt(bytes, from) & words[first + 2]) ^ words[first])
                        | ((ByteWriter.longAt(bytes, from + Long.BYTES) & words[first + 3]) ^ words[first + 1]))
                == 0;
    }

    private static void setWords(long[] words, int field, byte[] text, int from, int to) {
        for (int word = 0; word < 2; word++) {
            int count = Math.clamp(to - from - (long) word * Long.BYTES, 0, Long.BYTES);
            long mask = ~(-1L << (4 * count) << (4 * count));
            words[4 * field + word] = ByteWriter.longAt(text, from + word * Long.BYTES) & mask;
            words[4 * field + word + 2] = to - from > 2 * Long.BYTES ? 0 : mask;
        }
    }

    /** Its lowest bit is in the first byte that is a quote, a backslash, a control or not ASCII. */
    private static long stopsInText(long word) {
        return (word | (word - ' ' * ONES) | ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES))
                & HIGH_BITS;
    }

    private boolean holds(String text, int from, int to) {
        if (text.length() != to - from) {
            return false;
        }
        for (int i = to - from - 1; i >= 0; i--) {
            if (text.charAt(i) != bytes[from + i]) {
                return false;
            }
        }
        return true;
    }

    private int readWholePart() {
        digits = 0;
        boolean startsWithZero = bytes[at] == '0';
        int count = readDigits();
        require(count == 1 || (count > 1 && !startsWithZero));
        return count;
    }

    /** Appends them to {@link #digits}, which may overflow, and returns how many there were. */
    private int readDigits() {
        int from = at;
        int count;
        do {
            long word = ByteWriter.longAt(bytes, at) ^ ('0' * ONES);
            count = digitsIn(word);
            digits = digits * POWERS[count] + valueOf(word, count);
            at += count;
        } while (count == Long.BYTES);
        return at - from;
    }

    /** How many of its low bytes are below ten. */
    private static int digitsIn(long word) {
        return Long.numberOfTrailingZeros((word | (word + 0x76 * ONES)) & HIGH_BITS) >>> 3;
    }

    /** Of up to eight digits, the first in the lowest byte: pairs are joined, then fours, then all. */
    private static long valueOf(long digits, int count) {
        long word = digits << (32 - 4 * count) << (32 - 4 * count);
        word = (word * 10 + (word >>> 8)) & 0x00ff00ff00ff00ffL;
        word = (word * 100 + (word >>> 16)) & 0x0000ffff0000ffffL;
        return (word * 10_000 + (word >>> 32)) & 0xffffffffL;
    }

    private static void require(boolean isPlain) {
        if (!isPlain) {
            throw NOT_PLAIN;
        }
    }
}
