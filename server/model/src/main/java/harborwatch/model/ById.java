package harborwatch.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A map from track ids that is too large for the processor's cache. */
public final class ById<V> extends Long2ObjectOpenHashMap<V> {
    private static final long serialVersionUID = 1;

    /** Only keeps the compiler from dropping the reads that fill the cache. */
    public long fetched;

    public ById() {
        super(16, 0.5f);
    }

    /** Which of some ids are keys. Both sets are bits. */
    public long findAmong(long[] ids, long some) {
        for (long left = some; left != 0; left &= left - 1) {
            fetched += key[(int) HashCommon.mix(ids[Long.numberOfTrailingZeros(left)]) & mask];
        }
        long found = 0;
        for (long left = some; left != 0; left &= left - 1) {
            found |= containsKey(ids[Long.numberOfTrailingZeros(left)]) ? Long.lowestOneBit(left) : 0;
        }
        return found;
    }

    /**
     * Looks up so many rows' ids. Short loops bring their buckets into the cache side by side, where look-ups would wait for each in
     * turn. So would a cast, for its value.
     */
    public void find(TrackRows rows, int[] numbers, int from, int count, @Nullable Object[] found) {
        for (int i = 0; i < count; i++) {
            int bucket = (int) HashCommon.mix(rows.id(numbers[from + i])) & mask;
            fetched += key[bucket];
            found[i] = value[bucket];
        }
        for (int i = 0; i < count; i++) {
            found[i] = get(rows.id(numbers[from + i]));
        }
    }
}
