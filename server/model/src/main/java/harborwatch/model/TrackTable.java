package harborwatch.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The newest row of each track, by id. */
public final class TrackTable {
    public static final int ABSENT = -1;

    private final TrackRows rows = new TrackRows();
    private final Long2IntOpenHashMap rowById = new Long2IntOpenHashMap(16, 0.5f);

    public TrackTable() {
        rowById.defaultReturnValue(ABSENT);
    }

    /** The table itself, not a copy. A removal moves rows. */
    public TrackRows rows() {
        return rows;
    }

    public int rowOf(long id) {
        return rowById.get(id);
    }

    public void put(TrackRows source, int sourceRow) {
        long id = source.id(sourceRow);
        int row = rowById.get(id);
        if (row == ABSENT) {
            rowById.put(id, rows.add(source, sourceRow));
        } else {
            rows.update(row, source, sourceRow);
        }
    }

    /** Takes in changed rows. A track that has ended or merged leaves the table. */
    public void apply(TrackRows changes) {
        apply(changes, IntArrayList.wrap(IntStream.range(0, changes.size()).toArray()), _ -> {});
    }

    /** The same for some of the rows. It also tells the ids of those that leave. */
    public void apply(TrackRows changes, IntArrayList changedRows, LongConsumer finished) {
        int[] changed = changedRows.elements();
        // Looking all up first lets the processor wait for many cache misses at once.
        int[] known = new int[changedRows.size()];
        for (int i = 0; i < known.length; i++) {
            known[i] = rowById.get(changes.id(changed[i]));
        }
        int leaving = 0;
        for (int i = 0; i < known.length; i++) {
            if (changes.status(changed[i]).isFinal()) {
                known[leaving++] = changed[i];
            } else if (known[i] == ABSENT) {
                put(changes, changed[i]);
            } else {
                rows.update(known[i], changes, changed[i]);
            }
        }
        for (int i = 0; i < leaving; i++) {
            remove(changes.id(known[i]));
            finished.accept(changes.id(known[i]));
        }
    }

    public void remove(long id) {
        int row = rowById.remove(id);
        if (row != ABSENT) {
            rows.removeBySwap(row);
            if (row < rows.size()) {
                rowById.put(rows.id(row), row);
            }
        }
    }
}
