package harborwatch.model;

import java.util.Locale;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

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

    @SuppressWarnings("ImmutableEnumChecker") // It only caches its own encoding.
    final SerializableString key = new SerializedString(label);
}
