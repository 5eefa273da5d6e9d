package harborwatch.api.standards;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A name or a callsign as the registry keeps it: a format digit, eight digits for the minute, the holder and the text.
 * Format 1 has five digits for the day, and no holder.
 *
 * @param heardMinute since 1970
 * @param holder the start of the id of the token that set it, or empty
 */
record StoredName(long heardMinute, String holder, String text) {
    static final int HOLDER_LENGTH = 6;

    private static final int DAY_END = 6;
    private static final int MINUTE_END = 9;
    private static final int HOLDER_END = MINUTE_END + HOLDER_LENGTH;

    /** Null if there is no value, or it is in a later release's format. */
    static @Nullable StoredName decode(@Nullable String value) {
        if (value != null && value.startsWith("1")) {
            long day = Long.parseLong(value, 1, DAY_END, 10);
            return new StoredName(Duration.ofDays(day).toMinutes(), "", value.substring(DAY_END));
        }
        if (value != null && value.startsWith("2")) {
            long minute = Long.parseLong(value, 1, MINUTE_END, 10);
            return new StoredName(minute, value.substring(MINUTE_END, HOLDER_END), value.substring(HOLDER_END));
        }
        return null;
    }

    String encode() {
        return String.format(Locale.ROOT, "2%08d%s%s", heardMinute, holder, text);
    }
}
