package harborwatch.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What an object calls itself, as a 64-bit key. {@code mmsi:} with nine digits and {@code icao:} with six
 * lower-case hex digits pack into the key. Any other text is hashed, and travels beside its key.
 */
public final class Identity {
    public static final long NONE = 0;

    private static final long MMSI = 1L << 32;
    private static final long ICAO = 2L << 32;
    private static final int PREFIX_LENGTH = "mmsi:".length();
    private static final int MMSI_DIGITS = 9;
    private static final int ICAO_DIGITS = 6;

    private Identity() {}

    /** The key of a number from 0 to 999,999,999. */
    public static long mmsi(int number) {
        return MMSI | number;
    }

    /** The key of a 24-bit address. */
    public static long icao(int address) {
        return ICAO | address;
    }

    /** The number that {@link #mmsi} packed, or 0 for any other key. */
    public static int mmsiOf(long key) {
        return key >= MMSI && key < ICAO ? (int) key : 0;
    }

    public static long keyOf(String text) {
        long packed = packedKeyOf(text);
        return packed != NONE
                ? packed
                : Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong() | Long.MIN_VALUE;
    }

    /** {@link #NONE} for a text that does not pack into its key. */
    static long packedKeyOf(String text) {
        if (text.length() == PREFIX_LENGTH + MMSI_DIGITS && text.startsWith("mmsi:")) {
            return pack(text, MMSI, 10);
        }
        return text.length() == PREFIX_LENGTH + ICAO_DIGITS && text.startsWith("icao:") ? pack(text, ICAO, 16) : NONE;
    }

    public static boolean isMmsi(long key) {
        return key >= MMSI && key < ICAO;
    }

    public static boolean isIcao(long key) {
        return key >= ICAO;
    }

    /** True if the key alone does not give the text back. */
    public static boolean needsText(long key) {
        return key < 0;
    }

    /** True for {@link #NONE} and for the keys that {@link #mmsi} and {@link #icao} can return. */
    public static boolean isPacked(long key) {
        return key == NONE || (key >= MMSI && key < MMSI + 1_000_000_000) || (key >= ICAO && key < ICAO + (1 << 24));
    }

    /** The identity as it was sent, given its key and the text that travelled beside it. */
    public static @Nullable String text(long key, @Nullable String unpackedText) {
        if (key == NONE || needsText(key)) {
            return unpackedText;
        }
        if (key >= ICAO) {
            return "icao:" + HexFormat.of().toHexDigits(key, ICAO_DIGITS);
        }
        String digits = Integer.toString((int) key);
        return "mmsi:" + "0".repeat(MMSI_DIGITS - digits.length()) + digits;
    }

    private static long pack(String text, long scheme, int radix) {
        long number = 0;
        for (int i = PREFIX_LENGTH; i < text.length(); i++) {
            char digit = text.charAt(i);
            int value = digit <= '9' ? digit - '0' : digit >= 'a' ? digit - 'a' + 10 : -1;
            if (value < 0 || value >= radix) {
                return NONE;
            }
            number = number * radix + value;
        }
        return scheme | number;
    }
}
