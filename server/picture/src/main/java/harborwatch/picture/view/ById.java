package harborwatch.picture.view;

import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** A map from track ids that is too large for the processor's cache. */
final class ById<V> extends Long2ObjectOpenHashMap<V> {
    private static final long serialVersionUID = 1;

    ById() {
        super(16, 0.5f);
    }

    /** Brings these rows' buckets into the cache side by side, where look-ups would wait for each in turn. */
    long fetch(TrackRows rows, int from, int to) {
        long checksum = 0;
        for (int row = from; row < to; row++) {
            int bucket = (int) HashCommon.mix(rows.id(row)) & mask;
            checksum += key[bucket] + (value[bucket] == null ? 0 : 1);
        }
        return checksum;
    }
}
