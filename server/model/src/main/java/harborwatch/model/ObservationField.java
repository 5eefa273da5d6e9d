package harborwatch.model;

import java.util.Locale;

/** The keys of an observation's line of JSON. Those up to {@link #LON} are required. */
enum ObservationField {
    SENSOR,
    SEQ,
    TIME,
    LAT,
    LON,
    ERR_M,
    ERR_MINOR_M,
    ERR_AXIS_DEG,
    ALT_M,
    ERR_ALT_M,
    SPEED_MPS,
    COURSE_DEG,
    SCAN,
    KIND,
    IDENTITY,
    HEADING_DEG,
    NAV_STATUS,
    EMERGENCY,
    TO_BOW_M,
    TO_STERN_M,
    TO_PORT_M,
    TO_STARBOARD_M,
    SIGNAL_AGE_MS,
    BEARING_DEG,
    ERR_DEG;

    static final ObservationField[] ALL = values();

    final String label = name().toLowerCase(Locale.ROOT);

    /** With all that comes between the value before and its own. */
    @SuppressWarnings("ImmutableEnumChecker") // A record of numbers.
    final JsonBytes.Words key = JsonBytes.Words.of((ordinal() == 0 ? "{\"" : ",\"") + label + "\":");
}
