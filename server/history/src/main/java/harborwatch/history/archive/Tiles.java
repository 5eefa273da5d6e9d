package harborwatch.history.archive;

import harborwatch.model.Bbox;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;

/** The keys of {@link Index#TILE}: squares of latitude and longitude, about 3 km high. */
final class Tiles {
    private static final int SHIFT = 18;
    private static final int MOST = 1_024;

    private Tiles() {}

    static long at(int latE7, int lonE7) {
        return key(latE7 >> SHIFT, lonE7 >> SHIFT);
    }

    /** Empty for a box so large that the blocks' own boxes do as well. */
    static Optional<LongSet> of(Bbox box) {
        long count = ((box.northE7() >> SHIFT) - (box.southE7() >> SHIFT) + 1L)
                * ((box.eastE7() >> SHIFT) - (box.westE7() >> SHIFT) + 1);
        if (box.crossesAntimeridian() || count > MOST) {
            return Optional.empty();
        }
        var keys = new LongOpenHashSet();
        for (int y = box.southE7() >> SHIFT; y <= box.northE7() >> SHIFT; y++) {
            for (int x = box.westE7() >> SHIFT; x <= box.eastE7() >> SHIFT; x++) {
                keys.add(key(y, x));
            }
        }
        return Optional.of(keys);
    }

    private static long key(int y, int x) {
        return (y & 0xffffL) << 16 | (x & 0xffff);
    }
}
