package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * What changed in one tile after some stamp, encoded once for all the viewers that were at that stamp. Beside the records
 * it has what a viewer selects them by, in one flat array.
 */
final class Section {
    private static final int SLOT = 0;
    private static final int LAT = 1;
    private static final int LON = 2;
    private static final int START = 3;
    private static final int FIELDS = 4;

    /** All the records, for a viewer whose box holds the whole tile. */
    byte[] bytes = ByteArrays.EMPTY_ARRAY;
    /** The tracks whose records are full, as a viewer may not have had them in their slots before. */
    final LongArrayList introduced = new LongArrayList();

    final LongList departed;

    private final Tile tile;
    private final int[] fields;
    private final int size;
    private int @Nullable [] shards;

    Section(Tile tile, long since, int size) {
        this.tile = tile;
        this.size = size;
        fields = new int[(size + 1) * FIELDS];
        departed = since == 0 ? LongList.of() : tile.departuresAfter(since);
    }

    /** Call it once, with the slots that changed and those that need a full record. */
    void encode(int[] slots, SlotSet full, ViewFormat format, long now) {
        // A short loop first, so that its cache misses overlap. What it puts in START is only there to be read.
        TrackRows rows = tile.rows;
        for (int change = 0; change < size; change++) {
            int slot = slots[change];
            fields[change * FIELDS + SLOT] = slot ^ -full.bit(slot);
            fields[change * FIELDS + LAT] = rows.latE7(slot);
            fields[change * FIELDS + LON] = rows.lonE7(slot);
            fields[change * FIELDS + START] = rows.flags(slot) + Float.floatToRawIntBits(rows.altM(slot));
        }
        format.openTile(tile);
        for (int change = 0; change < size; change++) {
            fields[change * FIELDS + START] = format.size();
            format.track(tile, slots[change], isIntroduced(change), now);
            if (isIntroduced(change)) {
                introduced.add(tile.rows.id(slots[change]));
            }
        }
        fields[size * FIELDS + START] = format.size();
        format.closeTile();
        bytes = format.take();
    }

    int size() {
        return size;
    }

    /** Those that have one of its tracks, or have been sent one. */
    int[] shards() {
        if (shards == null) {
            var found = new IntArraySet();
            for (int change = 0; change < size; change++) {
                Entry entry = tile.entry(slot(change));
                found.add(entry.shard);
                found.add(entry.receiver());
            }
            shards = found.toIntArray();
        }
        return shards;
    }

    boolean isIntroduced(int change) {
        return fields[change * FIELDS + SLOT] < 0;
    }

    int slot(int change) {
        int slot = fields[change * FIELDS + SLOT];
        return slot < 0 ? ~slot : slot;
    }

    /**
     * Lists the changes that are in the box, were shown or are introduced, and returns how many they are. It has no
     * branch, since the processor could not predict which those are.
     */
    int select(Bbox box, SlotSet shown, int[] changes) {
        // Differences that wrap around also serve a box that crosses the antimeridian.
        long height = Integer.toUnsignedLong(box.northE7() - box.southE7());
        long width = Integer.toUnsignedLong(box.eastE7() - box.westE7());
        int found = 0;
        for (int change = 0; change < size; change++) {
            long up = Integer.toUnsignedLong(fields[change * FIELDS + LAT] - box.southE7());
            long across = Integer.toUnsignedLong(fields[change * FIELDS + LON] - box.westE7());
            int inside = (int) (~((height - up) | (width - across)) >>> 63);
            int slot = fields[change * FIELDS + SLOT];
            changes[found] = change;
            found += inside | (slot >>> 31) | shown.bit(slot ^ (slot >> 31));
        }
        return found;
    }

    boolean isIn(int change, Bbox box) {
        return box.contains(fields[change * FIELDS + LAT], fields[change * FIELDS + LON]);
    }

    void copy(int change, ViewFormat into) {
        into.copy(bytes, fields[change * FIELDS + START], fields[(change + 1) * FIELDS + START]);
    }
}
