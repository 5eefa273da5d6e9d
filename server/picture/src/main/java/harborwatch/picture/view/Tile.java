package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tracks of one {@link Layer} in a square of about 0.05 degrees. A track keeps its slot while it stays. */
final class Tile {
    /** A tile is 2 to this power units of 1e-7 degrees wide. */
    static final int SIZE_BITS = 19;

    static final float METRES_PER_LAT_E7 = (float) (Degrees.METRES_PER_DEGREE / 1e7);

    private static final int LAYER_BITS = 2;

    private record Departure(long id, long stamp) {}

    final long key;
    final Bbox bounds;
    final float metresPerLonE7;
    /** A stamp. */
    final long bornAt;
    /** By slot. */
    final TrackRows rows = new TrackRows(4);
    /** By slot; null where it is free. */
    final List<@Nullable Entry> entries = new ArrayList<>();

    /** The stamp of the last change or departure. */
    long changedAt;

    /** The table has dropped it, as it was empty. */
    boolean isRetired;

    final SlotSet occupied = new SlotSet();
    final SlotLog changes = new SlotLog();
    /** The changes that a coarse view gets. */
    final SlotLog news = new SlotLog();
    /** The changes that a short record cannot carry. */
    final SlotLog introductions = new SlotLog();

    private final IntArrayList freeSlots = new IntArrayList();
    private final Deque<Departure> departures = new ArrayDeque<>();
    private long departedAt;

    Tile(long key, long bornAt) {
        this.bornAt = bornAt;
        this.key = key;
        int size = 1 << SIZE_BITS;
        bounds = new Bbox(x() * size, y() * size, x() * size + size - 1, y() * size + size - 1);
        metresPerLonE7 = METRES_PER_LAT_E7 * (float) StrictMath.cos(Math.toRadians((y() + 0.5) * size / 1e7));
    }

    static long key(int y, int x, Layer layer) {
        return (long) y << 32 | Integer.toUnsignedLong(x << LAYER_BITS) | layer.ordinal();
    }

    static long keyOf(TrackRows rows, int row) {
        return key(rows.latE7(row) >> SIZE_BITS, rows.lonE7(row) >> SIZE_BITS, Layer.of(rows, row));
    }

    int y() {
        return (int) (key >> 32);
    }

    int x() {
        return (int) key >> LAYER_BITS;
    }

    Layer layer() {
        return Layer.of((int) key & ((1 << LAYER_BITS) - 1));
    }

    boolean liesWithin(Bbox box) {
        boolean spansGap =
                box.crossesAntimeridian() && bounds.westE7() <= box.eastE7() && bounds.eastE7() >= box.westE7();
        return !spansGap
                && box.contains(bounds.southE7(), bounds.westE7())
                && box.contains(bounds.northE7(), bounds.eastE7());
    }

    /** Returns the entry's slot. */
    int admit(Entry entry) {
        if (freeSlots.isEmpty()) {
            entries.add(entry);
            occupied.add(rows.size());
            return rows.add(entry.id);
        }
        int slot = freeSlots.popInt();
        entries.set(slot, entry);
        occupied.add(slot);
        return slot;
    }

    void dismiss(Entry entry, long stamp) {
        entries.set(entry.slot, null);
        occupied.set(entry.slot, false);
        freeSlots.push(entry.slot);
        departures.addFirst(new Departure(entry.id, stamp));
        departedAt = stamp;
        changedAt = stamp;
    }

    Entry entry(int slot) {
        return Objects.requireNonNull(entries.get(slot));
    }

    void markChanged(int slot, long stamp) {
        changes.add(slot, stamp);
        changedAt = stamp;
    }

    SlotLog changesFor(boolean isCoarse) {
        return isCoarse ? news : changes;
    }

    /** The ids of the tracks that have left since. */
    LongList departuresAfter(long stamp) {
        if (departedAt <= stamp) {
            return LongList.of();
        }
        var ids = new LongArrayList();
        for (Departure departure : departures) {
            if (departure.stamp() <= stamp) {
                break;
            }
            ids.add(departure.id());
        }
        return ids;
    }

    /** Returns true if nothing is left of the tile. */
    boolean forgetDepartures(long upToStamp) {
        while (!departures.isEmpty() && departures.getLast().stamp() <= upToStamp) {
            departures.removeLast();
        }
        isRetired = departures.isEmpty() && freeSlots.size() == entries.size();
        return isRetired;
    }
}
