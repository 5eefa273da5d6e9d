package harborwatch.services.names;

import com.google.common.base.Strings;
import harborwatch.model.UnknownFormatException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A name or a callsign as the registry keeps it: a format digit, in base 36 nine digits of its time and three of the minutes by
 * which its hold is older, the holder and the text. Format 2 has eight decimal digits of one minute for both times. Format 1
 * has five for the day, and no holder.
 *
 * @param heardMs when it was last written
 * @param heldMinute when its holder last wrote it, since 1970
 * @param holder the start of the id of the token that set it, or empty
 */
record StoredName(long heardMs, long heldMinute, String holder, String text) {
    static final int HOLDER_LENGTH = 6;

    private static final int RADIX = 36;
    private static final int DAY_END = 6;
    private static final int MINUTE_END = 9;
    private static final int TIME_END = 10;
    private static final int AGE_END = 13;

    StoredName(long heardMs, String holder, String text) {
        this(heardMs, minuteOf(heardMs), holder, text);
    }

    /** Null if the value is no name. One in a later release's format is an error, or the name would seem lost and be overwritten. */
    static @Nullable StoredName decode(@Nullable String value) {
        if (value == null || value.isEmpty() || !Character.isDigit(value.charAt(0))) {
            return null;
        }
        if (value.startsWith("1")) {
            long day = Long.parseLong(value, 1, DAY_END, 10);
            return new StoredName(Duration.ofDays(day).toMillis(), "", value.substring(DAY_END));
        }
        if (value.startsWith("2")) {
            long minute = Long.parseLong(value, 1, MINUTE_END, 10);
            return withHolder(Duration.ofMinutes(minute).toMillis(), minute, value.substring(MINUTE_END));
        }
        if (value.startsWith("3")) {
            long heardMs = Long.parseLong(value, 1, TIME_END, RADIX);
            long heldMinute = minuteOf(heardMs) - Long.parseLong(value, TIME_END, AGE_END, RADIX);
            return withHolder(heardMs, heldMinute, value.substring(AGE_END));
        }
        throw new UnknownFormatException("a stored name is in a format that only a later release reads");
    }

    /** Its hold is not renewed, and must not have run out. */
    StoredName heardAgainAt(long time) {
        return new StoredName(time, Math.min(heldMinute, minuteOf(time)), holder, text);
    }

    /** An identity's {@link PastName}s, which have times of their own. */
    static StoredName ofPast(long time, String all) {
        return new StoredName(Duration.ofMinutes(minuteOf(time)).toMillis(), "-".repeat(HOLDER_LENGTH), all);
    }

    /** In format 2 where that says all. */
    String encode() {
        if (heardMs == Duration.ofMinutes(heldMinute).toMillis()) {
            return String.format(Locale.ROOT, "2%08d%s%s", heldMinute, holder, text);
        }
        return "3" + digits(heardMs, TIME_END - 1) + digits(minuteOf(heardMs) - heldMinute, AGE_END - TIME_END) + holder
                + text;
    }

    static long minuteOf(long time) {
        return Duration.ofMillis(time).toMinutes();
    }

    /** In base 36. */
    static String digits(long number, int length) {
        return Strings.padStart(Long.toString(number, RADIX), length, '0');
    }

    private static StoredName withHolder(long heardMs, long heldMinute, String rest) {
        return new StoredName(heardMs, heldMinute, rest.substring(0, HOLDER_LENGTH), rest.substring(HOLDER_LENGTH));
    }
}
