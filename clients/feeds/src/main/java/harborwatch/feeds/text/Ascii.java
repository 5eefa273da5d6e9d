package harborwatch.feeds.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Searches and numbers on a range of bytes, with no allocation for well-formed input. */
public final class Ascii {
    private static final int EXACT_DIGITS = 15;
    private static final double[] POWERS_OF_TEN = {
        1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
    };
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d{1,3})?");

    private Ascii() {}

    /** The first index of a character, or {@code to}. */
    public static int find(byte[] bytes, int from, int to, char wanted) {
        int at = from;
        while (at < to && bytes[at] != wanted) {
            at++;
        }
        return Math.min(at, to);
    }

    public static boolean startsWith(byte[] bytes, int from, int to, String prefix) {
        if (to - from < prefix.length()) {
            return false;
        }
        for (int i = 0; i < prefix.length(); i++) {
            if (bytes[from + i] != prefix.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** Text in a field of fixed length, up to its first zero byte. */
    public static String padded(byte[] bytes, int from, int length) {
        return new String(bytes, from, find(bytes, from, from + length, '\0') - from, UTF_8);
    }

    public static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    /** The value of one to seven hex digits, or -1. */
    public static int hex(byte[] bytes, int from, int to) {
        int value = from < to && to - from < 8 ? 0 : -1;
        for (int at = from; at < to && value >= 0; at++) {
            value = HexFormat.isHexDigit(bytes[at]) ? value << 4 | HexFormat.fromHexDigit(bytes[at]) : -1;
        }
        return value;
    }

    /** A number with a decimal point or a decimal comma, or NaN. */
    public static double decimal(byte[] bytes, int from, int to) {
        boolean negative = from < to && bytes[from] == '-';
        long mantissa = 0;
        int digits = 0;
        int point = -1;
        for (int at = negative ? from + 1 : from; at < to; at++) {
            if (isDigit(bytes[at]) && digits < EXACT_DIGITS) {
                mantissa = mantissa * 10 + (bytes[at] - '0');
                digits++;
            } else if ((bytes[at] == '.' || bytes[at] == ',') && point < 0) {
                point = digits;
            } else {
                return unusualDecimal(new String(bytes, from, to - from, UTF_8));
            }
        }
        if (digits == 0) {
            return Double.NaN;
        }
        return (negative ? -mantissa : mantissa) / POWERS_OF_TEN[point < 0 ? 0 : digits - point];
    }

    private static double unusualDecimal(String text) {
        String plain = text.replace(',', '.').replace('−', '-');
        return NUMBER.matcher(plain).matches() ? Double.parseDouble(plain) : Double.NaN;
    }
}
