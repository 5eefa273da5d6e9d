package harborwatch.model;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;

/** Times as text, in observations and in queries. */
public final class Rfc3339 {
    private static final int LONGEST_IN_UTC = "2027-01-04T22:15:03.123456789Z".length();

    private static final String SECONDS = "0000-00-00T00:00:00";
    private static final String OFFSET = "+00:00";

    private Rfc3339() {}

    /**
     * Milliseconds since 1970.
     *
     * @throws DateTimeParseException if the text is not such a time
     * @throws ArithmeticException if the time does not fit
     */
    public static long toMillis(String text) {
        // The library's parser takes several times as long as all else in a line, so the usual form is only cut up for
        // it.
        int zone = SECONDS.length();
        if (text.startsWith(".", zone)) {
            do {
                zone++;
            } while (zone < text.length() && isDigit(text.charAt(zone)));
        }
        boolean isUtc = text.length() == zone + 1 && text.charAt(zone) == 'Z';
        boolean hasOffset = text.length() == zone + OFFSET.length() && has(OFFSET, text, zone);
        if (!(isUtc || hasOffset) || zone == SECONDS.length() + 1 || !has(SECONDS, text, 0)) {
            return parseAny(text);
        }
        int millis = 0;
        for (int at = SECONDS.length() + 1; at <= SECONDS.length() + 3; at++) {
            millis = 10 * millis + (at < zone ? text.charAt(at) - '0' : 0);
        }
        try {
            int sign = text.charAt(zone) == '-' ? -1 : 1;
            ZoneOffset offset = isUtc
                    ? ZoneOffset.UTC
                    : ZoneOffset.ofHoursMinutes(sign * twoDigits(text, zone + 1), sign * twoDigits(text, zone + 4));
            var local = LocalDateTime.of(
                    100 * twoDigits(text, 0) + twoDigits(text, 2),
                    twoDigits(text, 5),
                    twoDigits(text, 8),
                    twoDigits(text, 11),
                    twoDigits(text, 14),
                    twoDigits(text, 17));
            return 1_000 * local.toEpochSecond(offset) + millis;
        } catch (DateTimeException leapSecondOrWrong) {
            return parseAny(text);
        }
    }

    static long parseAny(String text) {
        // The standard allows any number of decimals, and the JDK nine.
        String cut = text.length() > LONGEST_IN_UTC ? text.replaceFirst("(\\.\\d{9})\\d+", "$1") : text;
        return Instant.parse(cut).toEpochMilli();
    }

    private static boolean has(String form, String text, int from) {
        for (int i = 0; i < form.length(); i++) {
            char wanted = form.charAt(i);
            char found = text.charAt(from + i);
            if (wanted == '0' ? !isDigit(found) : found != wanted && !(wanted == '+' && found == '-')) {
                return false;
            }
        }
        return true;
    }

    private static boolean isDigit(char letter) {
        return letter >= '0' && letter <= '9';
    }

    private static int twoDigits(String text, int at) {
        return 10 * (text.charAt(at) - '0') + text.charAt(at + 1) - '0';
    }
}
