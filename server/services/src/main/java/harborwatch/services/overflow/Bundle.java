package harborwatch.services.overflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import harborwatch.history.gaps.Period;
import harborwatch.model.FormatException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Some records in the {@link Overflow}. Its name says all this, so the name is all that a list or a backup needs.
 *
 * @param payer a hash of whose room it takes
 */
public record Bundle(Kind kind, String payer, Period span, int bytes, String hash) {
    public static final String PREFIX = "overflow-";

    /** The payer of what is nobody's in particular. */
    public static final String ALL = "all";

    private static final Pattern NAME = Pattern.compile(
            PREFIX + "(deeds|alerts|casualties)-(\\w{1,16})-(\\d{1,18})-(\\d{1,18})-(\\d{1,9})-(\\p{XDigit}{16})");

    public enum Kind {
        DEEDS,
        ALERTS,
        /** Only from level 4 on. */
        CASUALTIES
    }

    static Bundle of(Kind kind, String payer, Period span, byte[] content) {
        return new Bundle(kind, payer, span, content.length, hashOf(content));
    }

    public static Bundle named(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            throw new FormatException("that is no name of a file in the overflow");
        }
        return new Bundle(
                Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
                parts.group(2),
                new Period(Long.parseLong(parts.group(3)), Long.parseLong(parts.group(4))),
                Integer.parseInt(parts.group(5)),
                parts.group(6));
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    public static String payerNamed(String name) {
        return hashOf(name.getBytes(UTF_8));
    }

    public String name() {
        return PREFIX
                + Joiner.on('-').join(kind.name().toLowerCase(Locale.ROOT), payer, span.from(), span.to(), bytes, hash);
    }

    boolean isMadeOf(byte[] content) {
        return content.length == bytes && hashOf(content).equals(hash);
    }

    private static String hashOf(byte[] content) {
        return Hashing.sha256().hashBytes(content).toString().substring(0, 16);
    }
}
