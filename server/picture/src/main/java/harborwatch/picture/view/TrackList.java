package harborwatch.picture.view;

import com.google.common.collect.Comparators;
import harborwatch.model.JsonBytes;
import harborwatch.model.Name;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateJson;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a read: a copy, which like reads share and so must not change. The arrays go by row.
 *
 * @param logTime that of the stalest shard that was read
 * @param missingShards shards that could not be shown to be current, whose tracks are left out
 */
public record TrackList(
        TrackRows rows,
        int[] shards,
        long[] epochs,
        @Nullable Name[] names,
        long logTime,
        List<Integer> missingShards) {

    /** With its shard, its epoch and its references. */
    private static final long BYTES_PER_ROW = 128;

    /** About how much memory it takes. */
    public long bytes() {
        return BYTES_PER_ROW * size();
    }

    public int size() {
        return rows.size();
    }

    /** The tracks whose name, callsign, identity or id matches, the best first. It looks at every row. */
    public TrackList search(SearchText text, int limit) {
        record Hit(Match match, int row) {}
        int[] best = IntStream.range(0, size())
                .mapToObj(row -> new Hit(text.match(rows, row, names[row]), row))
                .filter(hit -> hit.match() != Match.NONE)
                .collect(Comparators.least(
                        limit, Comparator.comparing(Hit::match).thenComparingLong(hit -> rows.id(hit.row()))))
                .stream()
                .mapToInt(Hit::row)
                .toArray();
        int size = best.length;
        var found = new TrackList(
                new TrackRows(size), new int[size], new long[size], new Name[size], logTime, missingShards);
        for (int from : best) {
            int to = found.rows.add(rows, from);
            found.shards[to] = shards[from];
            found.epochs[to] = epochs[from];
            found.names[to] = names[from];
        }
        return found;
    }

    /** Writes a row as an update, without the closing brace. */
    public void openObject(JsonBytes out, int row) {
        UpdateJson.openObject(out, rows, row, shards[row], epochs[row], names[row]);
    }
}
