package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The tracks of one {@link Layer} in a square of about 0.05 degrees. A track keeps its slot while it stays. */
final class Tile {
    /** A tile is 2 to this power units of 1e-7 degrees wide. */
    static final int SIZE_BITS = 19;

    private static final int LAYER_BITS = 2;

    private record Departure(long id, long stamp) {}

    final long key;
    final Bbox bounds;
    /** By slot. */
    final TrackRows rows = new TrackRows(4);
    /** By slot; null where it is free. */
    final List<@Nullable Entry> entries = new ArrayList<>();

    /** The stamp of the last change or departure. */
    long changedAt;

    /**
     * By slot; 0 where it is free. Every frame looks at all of these, and at little else: the stamp of the last change,
     * and that of the last one that a short record cannot carry.
     */
    private final LongArrayList slotChangedAt = new LongArrayList();

    private final LongArrayList slotIntroducedAt = new LongArrayList();

    private final IntArrayList freeSlots = new IntArrayList();
    private final Deque<Departure> departures = new ArrayDeque<>();

    Tile(long key) {
        this.key = key;
        int size = 1 << SIZE_BITS;
        bounds = new Bbox(x() * size, y() * size, x() * size + size - 1, y() * size + size - 1);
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
            slotChangedAt.add(0);
            slotIntroducedAt.add(0);
            return rows.add(entry.id);
        }
        int slot = freeSlots.popInt();
        entries.set(slot, entry);
        return slot;
    }

    void dismiss(Entry entry, long stamp) {
        entries.set(entry.slot, null);
        slotChangedAt.set(entry.slot, 0);
        freeSlots.push(entry.slot);
        departures.addFirst(new Departure(entry.id, stamp));
        changedAt = stamp;
    }

    Entry entry(int slot) {
        return Objects.requireNonNull(entries.get(slot));
    }

    /** Reads a word of each cache line that a change of this slot needs. */
    long fetch(int slot) {
        return rows.id(slot) + rows.identity(slot) + slotChangedAt.elements()[slot];
    }

    void markChanged(int slot, long stamp) {
        slotChangedAt.elements()[slot] = stamp;
        changedAt = stamp;
    }

    void markIntroduced(int slot, long stamp) {
        slotIntroducedAt.elements()[slot] = stamp;
    }

    boolean isIntroduced(int slot, long afterStamp) {
        return slotIntroducedAt.elements()[slot] > afterStamp;
    }

    boolean hasChanged(int slot, long afterStamp) {
        return slotChangedAt.getLong(slot) > afterStamp;
    }

    /** Lists them in an array with room for all slots, and returns how many they are. */
    int slotsChangedAfter(long stamp, int[] slots) {
        long[] stamps = slotChangedAt.elements();
        int found = 0;
        for (int slot = 0; slot < slotChangedAt.size(); slot++) {
            slots[found] = slot;
            found += (int) ((stamp - stamps[slot]) >>> 63);
        }
        return found;
    }

    void forEachDeparture(long afterStamp, LongConsumer visitor) {
        for (Departure departure : departures) {
            if (departure.stamp() <= afterStamp) {
                return;
            }
            visitor.accept(departure.id());
        }
    }

    /** Returns true if nothing is left of the tile. */
    boolean forgetDepartures(long upToStamp) {
        while (!departures.isEmpty() && departures.getLast().stamp() <= upToStamp) {
            departures.removeLast();
        }
        return departures.isEmpty() && freeSlots.size() == entries.size();
    }
}
