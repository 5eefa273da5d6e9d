package harborwatch.picture.view;

import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds tracks by name, callsign, identity or id, in any case: whole matches first, then prefixes, then parts. */
final class Search {
    private enum Match {
        WHOLE,
        PREFIX,
        PART,
        NONE;

        Match or(Match other) {
            return compareTo(other) <= 0 ? this : other;
        }
    }

    private record Hit(Match match, Entry entry) {}

    private final TileTable table;
    private final String wanted;

    Search(TileTable table, String text) {
        this.table = table;
        wanted = text.strip().toLowerCase(Locale.ROOT);
    }

    List<Entry> best(List<Entry> candidates, int limit) {
        var hits = new ArrayList<Hit>();
        for (Entry entry : candidates) {
            Match match = match(entry);
            if (match != Match.NONE) {
                hits.add(new Hit(match, entry));
            }
        }
        hits.sort(Comparator.comparing(Hit::match).thenComparingLong(hit -> hit.entry().id));
        return hits.stream().limit(limit).map(Hit::entry).toList();
    }

    private Match match(Entry entry) {
        // Most ids hold any few digits somewhere, which would bury the other matches.
        Match byId = match(TrackRows.idText(entry.id));
        Match best = byId == Match.PART ? Match.NONE : byId;
        TrackRows rows = entry.tile.rows;
        String identity = Identity.text(rows.identity(entry.slot), rows.identityText(entry.slot));
        if (identity != null) {
            best = best.or(match(identity)).or(match(identity.substring(identity.indexOf(':') + 1)));
        }
        Name name = table.nameOf(rows, entry.slot);
        return name == null ? best : best.or(match(name.name())).or(match(name.callsign()));
    }

    private Match match(@Nullable String text) {
        int at = text == null ? -1 : text.toLowerCase(Locale.ROOT).indexOf(wanted);
        if (text == null || at < 0) {
            return Match.NONE;
        }
        if (at > 0) {
            return Match.PART;
        }
        return text.length() == wanted.length() ? Match.WHOLE : Match.PREFIX;
    }
}
