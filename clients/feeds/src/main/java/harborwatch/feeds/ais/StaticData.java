package harborwatch.feeds.ais;

import com.google.common.base.Strings;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Decoding;
import harborwatch.model.Voyage;
import java.util.Locale;

/** The voyage in AIS message 5, and the aid to navigation in message 21. */
final class StaticData {
    /** Some transponders cut the destination short. */
    private static final int DESTINATION = 302;

    private static final int LEAST_IMO = 1_000_000;
    private static final int AID_BITS = 272;
    private static final int AID_NAME_CHARS = 20;

    private StaticData() {}

    static Voyage voyageIn(Bits bits) {
        if (bits.length() < DESTINATION) {
            return Voyage.UNKNOWN;
        }
        int imo = bits.unsigned(40, 30);
        String eta = String.format(
                Locale.ROOT,
                "%02d-%02d %02d:%02d",
                bits.unsigned(274, 4),
                bits.unsigned(278, 5),
                bits.unsigned(283, 5),
                bits.unsigned(288, 6));
        String day = eta.substring(0, eta.indexOf(' '));
        return new Voyage(
                        imo >= LEAST_IMO && imo <= Voyage.MAX_IMO ? imo : 0,
                        bits.unsigned(294, 8),
                        Voyage.isEta(eta) ? eta : Voyage.isDay(day) ? day : "",
                        bits.text(DESTINATION, 20).strip())
                .orBlank();
    }

    static void readAid(Bits bits, Decoding.Sensor sensor, long receivedMs, Decoding out) {
        if (bits.length() >= AID_BITS && bits.unsigned(8, 30) != 0) {
            String name = Strings.padEnd(bits.text(43, AID_NAME_CHARS), AID_NAME_CHARS, ' ') + bits.text(AID_BITS, 14);
            // That flag counts only beside a real second.
            boolean isOffPosition = bits.unsigned(259, 1) == 1 && bits.unsigned(253, 6) < 60;
            out.aid(
                    sensor,
                    receivedMs,
                    AisValues.identity(bits.unsigned(8, 30)),
                    bits.signed(192, 27) / AisMessages.UNITS_PER_DEGREE,
                    bits.signed(164, 28) / AisMessages.UNITS_PER_DEGREE,
                    name.strip()
                            + (bits.unsigned(269, 1) == 1 ? " (virtual)" : isOffPosition ? " (off position)" : ""));
        }
    }
}
