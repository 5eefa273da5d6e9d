package harborwatch.model;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts an identity into its one form, however a person has typed it or a sender has spelt it. */
public final class TypedIdentity {
    /** For a refusal. */
    public static final String WANTED =
            "one identity, such as mmsi: with nine digits, icao: with six hexadecimal ones, imo: with seven digits, or uas: with a serial number";

    private static final List<String> SCHEMES = List.of("mmsi:", "icao:", "imo:", "uas:", "cot:");

    /** Documents carry these unseen. */
    private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

    private static final Pattern NUMBERED =
            Pattern.compile("(?:mmsi:?)?(?<mmsi>\\d{9})|icao:?(?<icao>~?\\p{XDigit}{6})|imo:?(?<imo>[1-9]\\d{6})");
    private static final Pattern MALFORMED =
            Pattern.compile("(mmsi|icao|imo):.*|(mmsi|imo)?\\d*|uas:|.+(mmsi|icao|imo|uas):.*");

    private TypedIdentity() {}

    /** For every identity that enters. A sender's report is never refused for its identity, so one that is malformed stays as it is. */
    public static String inOneForm(String sent) {
        return isSurelyInForm(sent) ? sent : read(sent).orElse(sent);
    }

    /** The key of its one form, for an identity that a release up to 0.13.0 may have let in. A packed one has no text. */
    public static long keyInOneForm(long key, @Nullable String text) {
        String form = text == null ? null : inOneForm(text);
        return form == null || form.equals(text) ? key : Identity.keyOf(form);
    }

    /** The text that goes with {@link #keyInOneForm}. */
    public static @Nullable String textInOneForm(long keyInOneForm, @Nullable String text) {
        return text == null || !Identity.needsText(keyInOneForm) ? null : inOneForm(text);
    }

    /** Its one form, and the spellings under which releases up to 0.13.0 are likely to have stored it. */
    public static List<String> spellings(String typed) {
        String form = inOneForm(typed);
        int colon = form.indexOf(':') + 1;
        String scheme = form.substring(0, colon);
        String rest = form.substring(colon);
        Stream<String> schemes = SCHEMES.contains(scheme)
                ? Stream.of(
                        scheme, Ascii.toUpperCase(scheme), Ascii.toUpperCase(scheme.charAt(0)) + scheme.substring(1))
                : Stream.of();
        Stream<String> others = switch (scheme) {
            case "icao:" -> schemes.flatMap(one -> Stream.of(one + rest, one + Ascii.toUpperCase(rest)));
            case "mmsi:" -> Stream.concat(schemes.map(one -> one + rest), Stream.of(rest));
            default -> schemes.map(one -> one + rest);
        };
        return Stream.concat(
                        Stream.of(form, typed),
                        others.filter(one -> inOneForm(one).equals(form)))
                .distinct()
                .toList();
    }

    /** Spares the reports of drones, and most others with an identity of their own kind, the patterns. */
    private static boolean isSurelyInForm(String text) {
        int first = text.startsWith("uas:") || text.startsWith("cot:") ? "uas:".length() : 0;
        return text.length() > first
                && isPlain(text.charAt(first))
                && isPlain(text.charAt(text.length() - 1))
                && (first > 0 || "0123456789cCiImMuU".indexOf(text.charAt(0)) < 0);
    }

    private static boolean isPlain(char letter) {
        return letter > ' ' && letter <= '~';
    }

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
