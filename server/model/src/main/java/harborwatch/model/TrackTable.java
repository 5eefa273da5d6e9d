package harborwatch.model;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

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
        // Looking all up first lets the processor wait for many cache misses at once.
        int[] known = new int[changes.size()];
        for (int row = 0; row < known.length; row++) {
            known[row] = rowById.get(changes.id(row));
        }
        int finished = 0;
        for (int row = 0; row < known.length; row++) {
            if (changes.status(row).isFinal()) {
                known[finished++] = row;
            } else if (known[row] == ABSENT) {
                put(changes, row);
            } else {
                rows.update(known[row], changes, row);
            }
        }
        for (int i = 0; i < finished; i++) {
            remove(changes.id(known[i]));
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
