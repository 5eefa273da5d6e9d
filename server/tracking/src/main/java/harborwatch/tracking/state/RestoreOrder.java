package harborwatch.tracking.state;

import harborwatch.model.TrackRows;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The order in which a new tracker reads its rows. Many are read tile by tile, since each then finds the index's buckets
 * in the processor's cache, where the one before left them.
 */
public final class RestoreOrder {
    /** Fewer fit the cache anyway. */
    static final int MANY = 20_000;

    private static final Tiling TILING = new Tiling(16);
    private static final int COLUMN_BITS = 16;

    private RestoreOrder() {}

    public static int[] of(TrackRows rows) {
        int[] order = new int[rows.size()];
        if (order.length < MANY) {
            Arrays.setAll(order, row -> row);
            return order;
        }
        long[] keys = new long[order.length];
        for (int row = 0; row < keys.length; row++) {
            long tile = TILING.tileAt(rows.latE7(row), rows.lonE7(row));
            keys[row] = ((((tile >> Integer.SIZE) << COLUMN_BITS) + (int) tile) << Integer.SIZE) + row;
        }
        LongArrays.radixSort(keys);
        Arrays.setAll(order, place -> (int) keys[place]);
        return order;
    }
}
