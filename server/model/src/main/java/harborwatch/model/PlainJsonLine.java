package harborwatch.model;

import static harborwatch.model.ByteWriter.longAt;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.ObservationField.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * Reads the lines that nearly all senders write, in one pass and eight bytes at a time: flat objects, strings without escapes, and
 * numbers without exponents. It expects the keys in the order of the line before. At anything else it gives up, and leaves the line to
 * {@link AnyJsonLine}. It never says that a line is wrong.
 */
final class PlainJsonLine {
    static final int NOT_PLAIN = -1;

    /** Reads reach this far past the line break. What they find there is ignored. */
    static final int PADDING = 3 * Long.BYTES;

    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;

    /** So many digits, and these powers of ten, are exact in a double. One division then rounds as a parser must. */
    private static final int EXACT_DIGITS = 15;

    private static final int LONGEST_NUMBER = 40;
    private static final int MOST_KEYS = 64;
    private static final long[] POWERS =
            LongStream.iterate(1, power -> 10 * power).limit(EXACT_DIGITS + 1).toArray();
    private static final Map<String, ObservationField> BY_LABEL =
            Arrays.stream(ObservationField.ALL).collect(Collectors.toMap(field -> field.label, field -> field));

    /** Bytes that may come again. */
    private static class Literal {
        final int length;
        private final long firstMask;
        private final long secondMask;
        private final long first;
        private final long second;
        private final byte @Nullable [] rest;

        Literal(byte[] bytes, int from, int to) {
            length = to - from;
            firstMask = maskOf(length);
            secondMask = maskOf(length - Long.BYTES);
            first = longAt(bytes, from) & firstMask;
            second = longAt(bytes, from + Long.BYTES) & secondMask;
            rest = length > 2 * Long.BYTES ? Arrays.copyOfRange(bytes, from + 2 * Long.BYTES, to) : null;
        }

        final boolean isAt(byte[] bytes, int at) {
            return (((longAt(bytes, at) & firstMask) ^ first)
                                    | ((longAt(bytes, at + Long.BYTES) & secondMask) ^ second))
                            == 0
                    && (rest == null || isRestAt(bytes, at));
        }

        private boolean isRestAt(byte[] bytes, int at) {
            int to = Math.min(at + length, bytes.length);
            return Arrays.equals(bytes, at + 2 * Long.BYTES, to, rest, 0, length - 2 * Long.BYTES);
        }

        private static long maskOf(int bytes) {
            return bytes <= 0 ? 0 : bytes >= Long.BYTES ? -1 : ~(-1L << (Byte.SIZE * bytes));
        }
    }

    /** All that comes between two values, or before the first, or after the last with the line break. */
    private static final class Key extends Literal {
        /** The brace or the comma. */
        final byte mark;
        /** Null if its value is passed over. */
        final @Nullable ObservationField field;

        final @Nullable Form form;
        final int place;
        final int bit;

        @Nullable
        Key follower;

        /** Its last text, in quotes. A run of one sensor thus shares one string, which later stages hash and compare once. */
        @Nullable
        Literal quoted;

        String text = "";
        long valueOfText;

        Key(byte[] bytes, int from, int to, byte mark, @Nullable ObservationField field) {
            super(bytes, from, to);
            this.mark = mark;
            this.field = field;
            form = field == null ? null : field.form;
            place = field == null ? 0 : field.ordinal();
            bit = field == null ? 0 : field.bit();
        }
    }

    private final LineValues line;
    private final UnknownKeys unknown;
    private final List<Key> keys = new ArrayList<>();
    private final Key start = new Key(new byte[PADDING], 0, 0, (byte) 0, null);

    PlainJsonLine(LineValues into, UnknownKeys unknown) {
        line = into;
        this.unknown = unknown;
    }

    /** Returns where the next line begins, or {@link #NOT_PLAIN}. A line break must come, with the {@link #PADDING} after it. */
    int read(byte[] bytes, int from) {
        int given = 0;
        int at = from;
        for (Key last = start; at != NOT_PLAIN; ) {
            Key key = last.follower;
            if (key == null || !key.isAt(bytes, at)) {
                key = findKey(last, bytes, at);
            }
            if (key == null || (given & key.bit) != 0) {
                break;
            }
            at += key.length;
            if (key.mark == '}') {
                line.given = given;
                return at;
            }
            at = skipSpaces(bytes, at);
            byte first = bytes[at];
            if (first == '"') {
                at = readText(key, bytes, at);
            } else if (first <= '9') {
                at = readNumber(key, bytes, at);
            } else {
                at = passWord(key, bytes, at);
                given ^= key.bit;
            }
            given ^= key.bit;
            last = key;
        }
        return NOT_PLAIN;
    }

    private int readNumber(Key key, byte[] bytes, int from) {
        boolean isNegative = bytes[from] == '-';
        int at = isNegative ? from + 1 : from;
        long word = longAt(bytes, at) ^ ('0' * ONES);
        int count = digitsIn(word);
        if (count == 0 || ((byte) word == 0 && count > 1)) {
            return NOT_PLAIN;
        }
        long digits = valueOf(word, count);
        if (count == Long.BYTES) {
            // Any digits after these sixteen match no key.
            word = longAt(bytes, at + Long.BYTES) ^ ('0' * ONES);
            int more = digitsIn(word);
            digits = digits * POWERS[more] + valueOf(word, more);
            count += more;
        }
        at += count;
        int decimals = 0;
        if (bytes[at] == '.') {
            int more;
            do {
                word = longAt(bytes, at + 1 + decimals) ^ ('0' * ONES);
                more = digitsIn(word);
                digits = digits * POWERS[more] + valueOf(word, more);
                decimals += more;
            } while (more == Long.BYTES);
            at += 1 + decimals;
            if (decimals == 0) {
                return NOT_PLAIN;
            }
        }
        boolean isExact = count + decimals <= EXACT_DIGITS && (digits != 0 || !isNegative);
        if (key.form == Form.NUMBER && isExact) {
            line.values[key.place] =
                    Double.doubleToRawLongBits((double) (isNegative ? -digits : digits) / POWERS[decimals]);
        } else if (decimals == 0 && !isNegative && (key.form == Form.WHOLE || (key.form == Form.TIME && isExact))) {
            line.values[key.place] = digits;
        } else {
            return at - from < LONGEST_NUMBER ? keepUnusual(key, bytes, from, at, decimals) : NOT_PLAIN;
        }
        return at;
    }

    private int keepUnusual(Key key, byte[] bytes, int from, int to, int decimals) {
        if (key.form == null) {
            return to;
        }
        if (decimals == 0 || (key.form != Form.NUMBER && key.form != Form.TIME)) {
            return NOT_PLAIN;
        }
        double number = NumberInput.parseDouble(new String(bytes, from, to - from, ISO_8859_1), true);
        line.values[key.place] = key.form == Form.TIME ? Math.round(number) : Double.doubleToRawLongBits(number);
        return to;
    }

    @SuppressWarnings("ReferenceEquality") // Storing a reference costs the collector's barrier.
    private int readText(Key key, byte[] bytes, int from) {
        Literal quoted = key.quoted;
        int to = quoted != null && quoted.isAt(bytes, from) ? from + quoted.length : readNewText(key, bytes, from);
        if (key.form != null) {
            line.values[key.place] = key.valueOfText;
            if (line.texts[key.place] != key.text) {
                line.texts[key.place] = key.text;
            }
        }
        return to;
    }

    private static int readNewText(Key key, byte[] bytes, int from) {
        int to = endOfText(bytes, from);
        String text = to == NOT_PLAIN ? null : decode(bytes, from, to);
        long value = text == null || key.field == null ? 0 : key.field.valueOfText(text);
        if (text == null || value == ObservationField.NO_VALUE) {
            return NOT_PLAIN;
        }
        // The next line has another identity.
        key.quoted = key.field == ObservationField.IDENTITY ? null : new Literal(bytes, from, to);
        key.text = text;
        key.valueOfText = value;
        return to;
    }

    /** A null is as good as no value. Only an unknown key may be true or false. */
    private static int passWord(Key key, byte[] bytes, int at) {
        long word = longAt(bytes, at);
        if ((int) word == ('n' | 'u' << 8 | 'l' << 16 | 'l' << 24)
                || (key.form == null && (int) word == ('t' | 'r' << 8 | 'u' << 16 | 'e' << 24))) {
            return at + 4;
        }
        boolean isFalse = (int) word == ('f' | 'a' << 8 | 'l' << 16 | 's' << 24) && bytes[at + 4] == 'e';
        return key.form == null && isFalse ? at + 5 : NOT_PLAIN;
    }

    /** Null if no key may come there. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable Key findKey(Key last, byte[] bytes, int at) {
        Key found = null;
        for (int i = 0; i < keys.size() && found == null; i++) {
            found = keys.get(i).isAt(bytes, at) ? keys.get(i) : null;
        }
        found = found == null ? learnKey(bytes, at) : found;
        last.follower = found != null && (found.mark == '{') == (last == start) ? found : null;
        return last.follower;
    }

    private @Nullable Key learnKey(byte[] bytes, int from) {
        if (keys.size() == MOST_KEYS) {
            keys.clear();
            start.follower = null;
            return null;
        }
        int at = skipSpaces(bytes, from);
        byte mark = bytes[at];
        if (mark != '{' && mark != ',' && mark != '}') {
            return null;
        }
        at = skipSpaces(bytes, at + 1);
        ObservationField field = null;
        if (mark == '}') {
            at += bytes[at] == '\r' ? 1 : 0;
        } else {
            int to = bytes[at] == '"' ? endOfText(bytes, at) : NOT_PLAIN;
            String name = to == NOT_PLAIN ? null : decode(bytes, at, to);
            if (name == null) {
                return null;
            }
            field = BY_LABEL.get(name);
            if (field == null) {
                unknown.add(name);
            }
            at = skipSpaces(bytes, to);
        }
        if (bytes[at] != (mark == '}' ? '\n' : ':')) {
            return null;
        }
        keys.add(new Key(bytes, from, at + 1, mark, field));
        return keys.getLast();
    }

    /** From an opening quote to just after the closing one. */
    private static int endOfText(byte[] bytes, int from) {
        int at = from + 1;
        long stops;
        while ((stops = stopsInText(longAt(bytes, at))) == 0) {
            at += Long.BYTES;
        }
        at += Long.numberOfTrailingZeros(stops) >>> 3;
        return bytes[at] == '"' && at - from < ObservationLines.MAX_LINE_BYTES ? at + 1 : NOT_PLAIN;
    }

    /** What lies between the quotes, or null if that may not be UTF-8. */
    private static @Nullable String decode(byte[] bytes, int from, int to) {
        String text = new String(bytes, from + 1, to - from - 2, UTF_8);
        return text.indexOf('\uFFFD') < 0 ? text : null;
    }

    private static int skipSpaces(byte[] bytes, int from) {
        int at = from;
        while (bytes[at] == ' ') {
            at++;
        }
        return at;
    }

    /** Its lowest bit is in the first byte that is a quote, a backslash or a control. */
    private static long stopsInText(long word) {
        return ((word - ' ' * ONES) | ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES))
                & ~word
                & HIGH_BITS;
    }

    /** How many of its low bytes are below ten. */
    private static int digitsIn(long word) {
        return Long.numberOfTrailingZeros((word | (word + 0x76 * ONES)) & HIGH_BITS) >>> 3;
    }

    /** Of up to eight digits, the first in the lowest byte: pairs are joined, then fours, then all. */
    private static long valueOf(long digits, int count) {
        long word = digits << (32 - 4 * count) << (32 - 4 * count);
        word = (word * (10 << 8 | 1)) >>> 8 & 0x00ff00ff00ff00ffL;
        word = (word * (100 << 16 | 1)) >>> 16 & 0x0000ffff0000ffffL;
        return (word * (10_000L << 32 | 1)) >>> 32;
    }
}
