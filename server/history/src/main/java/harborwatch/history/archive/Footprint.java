package harborwatch.history.archive;

import harborwatch.model.Bbox;
import harborwatch.model.Squares;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.IntSummaryStatistics;

/** Where a block's positions lie. */
public final class Footprint {
    final LongSet squares = new LongOpenHashSet();

    private final IntSummaryStatistics lat = new IntSummaryStatistics();
    private final IntSummaryStatistics lon = new IntSummaryStatistics();

    public void add(int latE7, int lonE7) {
        lat.accept(latE7);
        lon.accept(lonE7);
        squares.add(Squares.at(latE7, lonE7));
    }

    Bbox box() {
        return new Bbox(lon.getMin(), lat.getMin(), lon.getMax(), lat.getMax());
    }
}
