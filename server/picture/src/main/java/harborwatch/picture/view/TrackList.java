package harborwatch.picture.view;

import harborwatch.model.JsonBytes;
import harborwatch.model.Name;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a read: a copy that belongs to the caller. The arrays go by row.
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

    public int size() {
        return rows.size();
    }

    /** Writes a row as an update, without the closing brace. */
    public void openObject(JsonBytes out, int row) {
        UpdateJson.openObject(out, rows, row, shards[row], epochs[row], names[row]);
    }
}
