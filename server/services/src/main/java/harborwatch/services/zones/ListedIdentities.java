package harborwatch.services.zones;

import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.Identity;
import harborwatch.model.ObservationRules;
import harborwatch.model.TypedIdentity;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The identities in watch lists and exceptions. One that could match no craft is refused, since nobody would notice. */
final class ListedIdentities {
    private static final String IMO = "imo:";

    /** No feed gives another kind. A program's own sensor may, so one that is in double quotes is taken. */
    private static final Pattern USUAL = Pattern.compile("(mmsi|imo|icao|uas|cot):");

    private static final Pattern QUOTED = Pattern.compile("\"(.+)\"");

    private ListedIdentities() {}

    static String ofEntry(String typed, Fields entry) {
        String identity = inForm(typed, entry, "identity");
        if (identity.startsWith(IMO)
                && !hasCheckDigit(identity.substring(IMO.length()))
                && !QUOTED.matcher(typed).matches()) {
            throw entry.wrong(
                    "identity",
                    "an IMO number with the right check digit, not %s; if a ship does state that, put it in double quotes"
                            .formatted(typed));
        }
        return identity;
    }

    /** Any ship can state any IMO number, and states it only minutes after its first position. */
    static String ofException(String typed, Fields rule) {
        String identity = inForm(typed, rule, "except");
        if (identity.startsWith(IMO)) {
            throw rule.wrong("except", "a ship's MMSI, not its IMO number " + identity);
        }
        return identity;
    }

    /** Earlier releases have stored identities as they were typed. */
    static long keyOf(String stored) {
        String identity = TypedIdentity.read(unquoted(stored)).orElse("");
        return identity.startsWith(IMO)
                ? Rulebook.keyOfImo(Integer.parseInt(identity.substring(IMO.length())))
                : Identity.keyOf(identity.isEmpty() ? stored : identity);
    }

    private static String inForm(String typed, Fields in, String key) {
        String identity = TypedIdentity.read(unquoted(typed))
                .filter(text -> text.contains(":"))
                .orElseThrow(() -> in.wrong(key, TypedIdentity.WANTED + ", not " + typed));
        ObservationRules.checkText(in.path() + "." + key, identity);
        if (!USUAL.matcher(identity).lookingAt() && !QUOTED.matcher(typed).matches()) {
            throw in.wrong(
                    key,
                    "%s, not %s, which no feed reports; if your own sensor does, put it in double quotes"
                            .formatted(TypedIdentity.WANTED, typed));
        }
        return identity;
    }

    private static boolean hasCheckDigit(String imo) {
        int sum = IntStream.range(0, 6)
                .map(at -> (7 - at) * (imo.charAt(at) - '0'))
                .sum();
        return sum % 10 == imo.charAt(6) - '0';
    }

    private static String unquoted(String typed) {
        Matcher quoted = QUOTED.matcher(typed);
        return quoted.matches() ? quoted.group(1) : typed;
    }
}
