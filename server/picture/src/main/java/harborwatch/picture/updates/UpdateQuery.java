package harborwatch.picture.updates;

import harborwatch.model.UpdateFrame;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber wants of the update stream.
 *
 * @param version of the binary form
 * @param shards if empty, those of the cursor, or all
 * @param after null for the updates from now on
 */
public record UpdateQuery(
        boolean binary,
        int version,
        boolean lineage,
        SortedSet<Integer> shards,
        @Nullable Cursor after) {
    public UpdateQuery(boolean binary, boolean lineage, SortedSet<Integer> shards, @Nullable Cursor after) {
        this(binary, UpdateFrame.COMPACT, lineage, shards, after);
    }
}
