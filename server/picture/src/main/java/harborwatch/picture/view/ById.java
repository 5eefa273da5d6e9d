package harborwatch.picture.view;

import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A map from track ids that is too large for the processor's cache. */
final class ById<V> extends Long2ObjectOpenHashMap<V> {
    private static final long serialVersionUID = 1;

    /** Only keeps the compiler from dropping the reads that fill the cache. */
    long fetched;

    ById() {
        super(16, 0.5f);
    }

    /**
     * Looks up so many rows' ids. Short loops bring their buckets into the cache side by side, where look-ups would wait for each in
     * turn. So would a cast, for its value.
     */
    void find(TrackRows rows, int from, int count, @Nullable Object[] found) {
        for (int i = 0; i < count; i++) {
            int bucket = (int) HashCommon.mix(rows.id(from + i)) & mask;
            fetched += key[bucket];
            found[i] = value[bucket];
        }
        for (int i = 0; i < count; i++) {
            found[i] = get(rows.id(from + i));
        }
    }
}
