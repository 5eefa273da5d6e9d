package harborwatch.model;

import com.google.common.base.CharMatcher;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts an identity that a person has typed or pasted into the form that reports have. */
public final class TypedIdentity {
    /** For a refusal. */
    public static final String WANTED =
            "one identity, such as mmsi: with nine digits, icao: with six hexadecimal ones, imo: with seven digits, or uas: with a serial number";

    /** Documents carry these unseen. */
    private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

    private static final Pattern NUMBERED =
            Pattern.compile("(?:mmsi:?)?(?<mmsi>\\d{9})|icao:?(?<icao>~?\\p{XDigit}{6})|imo:?(?<imo>[1-9]\\d{6})");
    private static final Pattern MALFORMED =
            Pattern.compile("(mmsi|icao|imo):.*|(mmsi|imo)?\\d*|uas:|.+(mmsi|icao|imo|uas):.*");

    private TypedIdentity() {}

    /** Empty for a number of the wrong length, or several identities. Text of an unknown kind is only trimmed. */
    public static Optional<String> read(String typed) {
        String text = CharMatcher.whitespace().trimFrom(INVISIBLE.matcher(typed).replaceAll(""));
        String plain = CharMatcher.whitespace().removeFrom(text).toLowerCase(Locale.ROOT);
        Matcher numbered = NUMBERED.matcher(plain);
        if (numbered.matches()) {
            return numbered.namedGroups().keySet().stream()
                    .filter(kind -> numbered.group(kind) != null)
                    .map(kind -> kind + ":" + numbered.group(kind))
                    .findAny();
        }
        // The id of a CoT event can be any text, even another identity.
        if (!plain.startsWith("cot:") && MALFORMED.matcher(plain).matches()) {
            return Optional.empty();
        }
        return Optional.of(
                plain.startsWith("uas:") || plain.startsWith("cot:")
                        ? plain.substring(0, 4)
                                + CharMatcher.whitespace().trimFrom(text.substring(text.indexOf(':') + 1))
                        : text);
    }
}
