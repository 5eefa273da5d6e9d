package harborwatch.picture.view;

import harborwatch.model.ById;
import harborwatch.model.RowBlock;
import harborwatch.model.RowPicker;
import harborwatch.model.TrackRows;
import harborwatch.picture.follow.Area;
import harborwatch.stream.commit.Commit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Picks from a commit the rows that a table of one area needs, and reads only the id and the position of the others. Besides the rows
 * in the area, it needs those that take a track out of it. A track that arrives from another shard may be doing so, as the sender's
 * last commits can still be to come.
 */
final class WatchedRows {
    private final RowPicker picker = new RowPicker();
    private final ById<?> held;
    private @Nullable LongSet arrivals;

    WatchedRows(ById<?> held) {
        this.held = held;
    }

    /** The consumer gets a table, and the numbers of the rows in it that mean anything. */
    void pick(Commit commit, Area.Lookup area, BiConsumer<TrackRows, IntArrayList> consumer) {
        arrivals = null;
        picker.clear();
        picker.add(commit.rows());
        picker.skim(commit.rows(), block -> picker.pick(block.first(), pick(block, commit, area)));
        for (int place = 0; place < picker.end(); place += RowBlock.ROWS) {
            if (picker.picked(place) != 0) {
                consumer.accept(picker.unpack(commit.rows(), 0), picker.pickedRows());
                return;
            }
        }
    }

    private long pick(RowBlock block, Commit commit, Area.Lookup area) {
        long[] lats = block.latsE7();
        long[] lons = block.lonsE7();
        long picked = 0;
        for (int i = 0; i < block.size(); i++) {
            picked |= (area.hasPlace((int) lats[i], (int) lons[i]) ? 1L : 0) << i;
        }
        long outside = ~picked & (-1L >>> (RowBlock.ROWS - block.size()));
        if (outside == 0) {
            return picked;
        }
        long[] ids = block.ids();
        LongSet arrived = arrivalsOf(commit);
        picked |= held.findAmong(ids, outside);
        for (long left = outside; left != 0; left &= left - 1) {
            long id = ids[Long.numberOfTrailingZeros(left)];
            picked |= area.hasTrack(id) || (!arrived.isEmpty() && arrived.contains(id)) ? Long.lowestOneBit(left) : 0;
        }
        return picked;
    }

    private LongSet arrivalsOf(Commit commit) {
        if (arrivals == null) {
            LongSet found = new LongOpenHashSet(Long.SIZE);
            commit.arrivals().forEach(arrival -> found.add(arrival.track()));
            arrivals = found;
        }
        return arrivals;
    }
}
