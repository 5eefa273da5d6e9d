package harborwatch.model;

import java.util.Locale;

/** A vessel's navigational status, as it states it. The ordinals are stored, in four bits. */
public enum NavStatus {
    UNKNOWN,
    UNDER_WAY,
    AT_ANCHOR,
    NOT_UNDER_COMMAND,
    RESTRICTED_MANOEUVRABILITY,
    CONSTRAINED_BY_DRAUGHT,
    MOORED,
    AGROUND,
    FISHING,
    SAILING,
    TOWING,
    PUSHING,
    /** A distress beacon that is only being tested. */
    BEACON_TEST,
    /** The sender withdraws its distress. Only an observation says this; its track just loses its emergency. */
    DISTRESS_CANCELLED;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in the public interface. */
    public String label() {
        return label;
    }
}
