package harborwatch.model;

import java.util.Locale;

/** What an object is. The ordinals are stored, so new kinds go at the end. */
public enum Kind {
    UNKNOWN,
    VESSEL,
    AIRCRAFT,
    DRONE;

    private static final Kind[] BY_CODE = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    public static Kind of(int code) {
        return BY_CODE[code];
    }

    public byte code() {
        return (byte) ordinal();
    }

    /** The name in the public interface. */
    public String label() {
        return label;
    }
}
