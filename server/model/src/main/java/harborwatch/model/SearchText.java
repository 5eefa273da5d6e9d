package harborwatch.model;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds tracks by name, callsign, identity or id, whatever the case, accents and spacing. */
public final class SearchText {
    /** The best first. */
    public enum Match {
        WHOLE,
        PREFIX,
        PART,
        NONE;

        public Match or(Match other) {
            return compareTo(other) <= 0 ? this : other;
        }
    }

    /** The console labels a nameless track with this many of its id's last digits. */
    private static final int LABEL_DIGITS = 7;

    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
    private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
    private static final Pattern SCHEME = Pattern.compile("(?i)^(mmsi|icao)(?: ?: ?| |(?=\\d))(?=[\\p{XDigit} ]+$)");

    private final String typed;
    private final String wanted;
    /** The text as an identity is written: "MMSI 240 000 327" is "mmsi:240000327". */
    private final String code;

    /** The IMO number that it could be, or 0. */
    private final int imo;

    // Most texts cannot be part of any id, or of any packed identity, which then need not be spelled.
    private final boolean mayBeInId;
    private final boolean mayBeInPackedIdentity;

    public SearchText(String text) {
        typed = text.strip();
        wanted = plain(text).strip();
        String joined = SCHEME.matcher(wanted).replaceFirst("$1:");
        code = joined.matches("(?i)((mmsi|icao):[\\p{XDigit} ]+|[\\d ]+)")
                ? joined.replace(" ", "").toLowerCase(Locale.ROOT)
                : wanted;
        imo = typed.matches("(?i)(imo[ :.]*(no[ :.]*)?)?\\d{7}")
                ? Integer.parseInt(typed.substring(typed.length() - 7))
                : 0;
        mayBeInId = wanted.matches("\\p{XDigit}+");
        mayBeInPackedIdentity = code.matches("(?iu)[\\p{XDigit}msio:]+");
    }

    public Match match(TrackRows rows, int row, @Nullable Name name) {
        long key = rows.identity(row);
        Match best = match(
                rows.id(row),
                mayBeInPackedIdentity || Identity.needsText(key) ? Identity.text(key, rows.identityText(row)) : null);
        return name == null ? best : best.or(match(name));
    }

    public Match match(long track, @Nullable String identity) {
        Match best = mayBeInId ? matchId(TrackRows.idText(track)) : Match.NONE;
        if (identity != null) {
            String whole = plain(identity);
            best = best.or(match(whole, code)).or(match(whole.substring(whole.indexOf(':') + 1), code));
        }
        return best;
    }

    public Match match(Name name) {
        Match match = match(name.name()).or(match(name.callsign()));
        return imo > 0 && imo == name.voyage().imo() ? Match.WHOLE : match;
    }

    /** The identities that the text could be, whole or without their scheme. */
    public List<String> asIdentities() {
        String lowerCase = code.toLowerCase(Locale.ROOT);
        Stream<String> spellings = code.contains(":")
                ? Stream.of(typed, lowerCase)
                : Stream.of(typed, "mmsi:" + code, "icao:" + lowerCase, "uas:" + typed);
        return spellings.distinct().toList();
    }

    /** The track that the text could name in full. */
    public OptionalLong asTrackId() {
        return wanted.matches("\\p{XDigit}{1,16}") ? OptionalLong.of(TrackRows.parseId(wanted)) : OptionalLong.empty();
    }

    /** Most ids hold any few digits somewhere, which would bury the other matches. */
    private Match matchId(String id) {
        Match match = match(id, wanted);
        return match == Match.PART && !(wanted.length() >= LABEL_DIGITS && id.endsWith(wanted)) ? Match.NONE : match;
    }

    private Match match(@Nullable String text) {
        return text == null ? Match.NONE : match(plain(text), wanted);
    }

    /** Without accents, and with single spaces. Nearly all names are so already, and each search looks at them all. */
    private static String plain(String text) {
        for (int at = 0; at < text.length(); at++) {
            char each = text.charAt(at);
            if (each < ' ' || each > '~' || text.startsWith("  ", at)) {
                String bare = ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFD))
                        .replaceAll("");
                return SPACES.matcher(bare).replaceAll(" ");
            }
        }
        return text;
    }

    private static Match match(String text, String wanted) {
        for (int at = 0; !wanted.isEmpty() && at + wanted.length() <= text.length(); at++) {
            if (text.regionMatches(true, at, wanted, 0, wanted.length())) {
                return at > 0 ? Match.PART : text.length() == wanted.length() ? Match.WHOLE : Match.PREFIX;
            }
        }
        return Match.NONE;
    }
}
