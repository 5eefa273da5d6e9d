package harborwatch.model;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Times as RFC 3339 text, always with milliseconds. */
public final class TimeText {
    private static final DateTimeFormatter MILLISECONDS =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private TimeText() {}

    public static String of(long timeMs) {
        return MILLISECONDS.format(Instant.ofEpochMilli(timeMs));
    }
}
