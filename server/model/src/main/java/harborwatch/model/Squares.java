package harborwatch.model;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;

/** Squares of latitude and longitude, about 3 km high. History is indexed by their keys. */
public final class Squares {
    private static final int SHIFT = 18;
    private static final int MOST = 1_024;

    private Squares() {}

    public static long at(int latE7, int lonE7) {
        return key(latE7 >> SHIFT, lonE7 >> SHIFT);
    }

    /** Empty for a box that has too many to look up. */
    public static Optional<LongSet> of(Bbox box) {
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
