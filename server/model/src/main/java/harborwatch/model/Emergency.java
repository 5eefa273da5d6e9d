package harborwatch.model;

import java.util.Locale;

/** How an object signals distress. The ordinals are stored, in three bits. */
public enum Emergency {
    NONE,
    SART,
    MAN_OVERBOARD,
    EPIRB,
    SQUAWK_7500,
    SQUAWK_7600,
    SQUAWK_7700,
    /** Any other signal, such as an ADS-B emergency status. */
    DISTRESS;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** What an active beacon with this {@link Identity} key signals, by ITU-R M.585; {@link #NONE} for any other object. */
    public static Emergency ofBeacon(long identity) {
        return switch (Identity.mmsiOf(identity) / 1_000_000) {
            case 970 -> SART;
            case 972 -> MAN_OVERBOARD;
            case 974 -> EPIRB;
            default -> NONE;
        };
    }

    /** The code is the twelve bits of its four octal digits. */
    public static Emergency ofSquawk(int code) {
        return switch (code) {
            case 07500 -> SQUAWK_7500;
            case 07600 -> SQUAWK_7600;
            case 07700 -> SQUAWK_7700;
            default -> NONE;
        };
    }

    public boolean isSquawk() {
        return this == SQUAWK_7500 || this == SQUAWK_7600 || this == SQUAWK_7700;
    }

    /** The name in the public interface. */
    public String label() {
        return label;
    }
}
