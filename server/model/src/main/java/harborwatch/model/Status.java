package harborwatch.model;

import java.util.Locale;

/** Where a track is in its life. The ordinals are stored. */
public enum Status {
    /** A plot, not shown as an object. */
    TENTATIVE,
    LIVE,
    MERGED,
    ENDED;

    private static final Status[] BY_CODE = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    public static Status of(int code) {
        return BY_CODE[code];
    }

    /** True if no update of the track can follow. */
    public boolean isFinal() {
        return this == MERGED || this == ENDED;
    }

    /** The name in the public interface. */
    public String label() {
        return label;
    }
}
