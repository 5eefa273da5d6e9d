package harborwatch.picture.updates;

import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber wants of the update stream.
 *
 * @param shards if empty, those of the cursor, or all
 * @param after null for the updates from now on
 */
public record UpdateQuery(
        boolean binary,
        boolean lineage,
        SortedSet<Integer> shards,
        @Nullable Cursor after) {}
