package harborwatch.model;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds tracks by name, callsign, identity or id, in any case. */
public final class SearchText {
    /** The best first. */
    public enum Match {
        WHOLE,
        PREFIX,
        PART,
        NONE;

        Match or(Match other) {
            return compareTo(other) <= 0 ? this : other;
        }
    }

    /** The console labels a nameless track with this many of its id's last digits. */
    private static final int LABEL_DIGITS = 7;

    private final String wanted;

    public SearchText(String text) {
        wanted = text.strip();
    }

    public Match match(TrackRows rows, int row, @Nullable Name name) {
        // Most ids hold any few digits somewhere, which would bury the other matches.
        String id = TrackRows.idText(rows.id(row));
        Match best = match(id) == Match.PART && !(wanted.length() >= LABEL_DIGITS && id.endsWith(wanted))
                ? Match.NONE
                : match(id);
        String identity = Identity.text(rows.identity(row), rows.identityText(row));
        if (identity != null) {
            best = best.or(match(identity)).or(match(identity.substring(identity.indexOf(':') + 1)));
        }
        return name == null ? best : best.or(match(name));
    }

    public Match match(Name name) {
        return match(name.name()).or(match(name.callsign()));
    }

    /** The identities that the text could be, whole or without their scheme. */
    public List<String> asIdentities() {
        String lowerCase = wanted.toLowerCase(Locale.ROOT);
        Stream<String> spellings = wanted.contains(":")
                ? Stream.of(wanted, lowerCase)
                : Stream.of(wanted, "mmsi:" + wanted, "icao:" + lowerCase, "uas:" + wanted);
        return spellings.distinct().toList();
    }

    private Match match(@Nullable String text) {
        for (int at = 0; text != null && at + wanted.length() <= text.length(); at++) {
            if (text.regionMatches(true, at, wanted, 0, wanted.length())) {
                return at > 0 ? Match.PART : text.length() == wanted.length() ? Match.WHOLE : Match.PREFIX;
            }
        }
        return Match.NONE;
    }
}
