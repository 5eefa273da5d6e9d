package harborwatch.model;

import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Times as text, in observations and in queries. */
public final class Rfc3339 {
    private static final int LONGEST_IN_UTC = "2027-01-04T22:15:03.123456789Z".length();

    private Rfc3339() {}

    /**
     * Milliseconds since 1970.
     *
     * @throws DateTimeParseException if the text is not such a time
     * @throws ArithmeticException if the time does not fit
     */
    public static long toMillis(String text) {
        // The standard allows any number of decimals, and the JDK nine.
        String cut = text.length() > LONGEST_IN_UTC ? text.replaceFirst("(\\.\\d{9})\\d+", "$1") : text;
        return Instant.parse(cut).toEpochMilli();
    }
}
