package harborwatch.feeds.ais;

import harborwatch.model.Emergency;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** AIS codes that tables spell out in words. */
final class CsvCodes {
    /** The first word that the text contains decides. */
    private static final List<Map.Entry<String, Integer>> STATUSES = List.of(
            // The standard's words for the default mention a SART under test.
            Map.entry("defined", AisValues.UNDEFINED_STATUS),
            Map.entry("default", AisValues.UNDEFINED_STATUS),
            Map.entry("test", AisValues.UNDEFINED_STATUS),
            Map.entry("sart", AisValues.BEACON_ACTIVE),
            Map.entry("[14]", AisValues.BEACON_ACTIVE),
            Map.entry("engine", 0),
            Map.entry("anchor", 1),
            Map.entry("command", 2),
            Map.entry("restricted", 3),
            Map.entry("constrained", 4),
            Map.entry("moored", 5),
            Map.entry("aground", 6),
            Map.entry("fishing", 7),
            Map.entry("sailing", 8),
            Map.entry("pushing", 12),
            Map.entry("towing", 11),
            Map.entry("under way", 0),
            Map.entry("underway", 0),
            Map.entry("unknown value", AisValues.UNDEFINED_STATUS));

    private static final List<Map.Entry<String, Integer>> SHIP_TYPES = List.of(
            Map.entry("cargo", 70),
            Map.entry("tanker", 80),
            Map.entry("passenger", 60),
            Map.entry("fishing", 30),
            Map.entry("towing", 31),
            Map.entry("dredg", 33),
            Map.entry("diving", 34),
            Map.entry("military", 35),
            Map.entry("sailing", 36),
            Map.entry("pleasure", 37),
            Map.entry("hsc", 40),
            Map.entry("pilot", 50),
            Map.entry("sar", 51),
            Map.entry("tug", 52),
            Map.entry("tender", 53),
            Map.entry("law", 55),
            Map.entry("other", 90));

    private CsvCodes() {}

    /** By the Danish export's type of mobile. */
    static Emergency beacon(String stationType) {
        return switch (stationType) {
            case "Search and Rescue Transponder" -> Emergency.SART;
            case "Man Overboard Device" -> Emergency.MAN_OVERBOARD;
            case "Emergency PIRB" -> Emergency.EPIRB;
            default -> Emergency.NONE;
        };
    }

    static int status(String text) {
        return code(text, STATUSES, AisValues.NO_STATUS);
    }

    static int shipType(String text) {
        return code(text, SHIP_TYPES, 0);
    }

    private static int code(String text, List<Map.Entry<String, Integer>> words, int unknown) {
        String lower = text.toLowerCase(Locale.ROOT);
        for (Map.Entry<String, Integer> word : words) {
            if (lower.contains(word.getKey())) {
                return word.getValue();
            }
        }
        return unknown;
    }
}
