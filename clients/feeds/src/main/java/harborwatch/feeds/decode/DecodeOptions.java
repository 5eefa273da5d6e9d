package harborwatch.feeds.decode;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the user knows and the input may not say. Null means that it was not given.
 *
 * @param sensor replaces the first part of each sensor's name, which is otherwise the format's
 * @param date the UTC day on which a recording without dates begins
 * @param zone of times that name none
 * @param sites by "SAC/SIC", or under {@link #ANY_RADAR}
 */
public record DecodeOptions(
        @Nullable String sensor,
        @Nullable LocalDate date,
        @Nullable ZoneId zone,
        @Nullable DateOrder dateOrder,
        Map<String, Site> sites) {
    public static final String ANY_RADAR = "";
    public static final DecodeOptions NONE = new DecodeOptions(null, null, null, null, Map.of());

    /** How to read a date such as 01/02/2024. */
    public enum DateOrder {
        DMY,
        MDY
    }
}
