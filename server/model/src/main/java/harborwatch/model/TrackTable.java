package harborwatch.model;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** The newest row of each track, by id. */
public final class TrackTable {
    public static final int ABSENT = Slots.ABSENT;

    private final TrackRows rows;
    private final Slots rowById = new Slots();

    public TrackTable() {
        this(new TrackRows());
    }

    /** Takes over the rows of another table. */
    public TrackTable(TrackRows rows) {
        this.rows = rows;
        for (int row = 0; row < rows.size(); row++) {
            rowById.add(rows.id(row));
        }
    }

    /** The table itself, not a copy. A removal moves rows. */
    public TrackRows rows() {
        return rows;
    }

    public int rowOf(long id) {
        return rowById.of(id);
    }

    /** The same for the first {@code count} of many. */
    public void rowsOf(long[] ids, int count, int[] found) {
        rowById.of(ids, count, found);
    }

    public void put(TrackRows source, int sourceRow) {
        int row = rowById.add(source.id(sourceRow));
        if (row == rows.size()) {
            rows.add(source, sourceRow);
        } else {
            rows.update(row, source, sourceRow);
        }
    }

    /** Takes in changed rows. A track that has ended or merged leaves the table. */
    public void apply(TrackRows changes) {
        apply(changes, _ -> {});
    }

    /** The same, which also tells the ids of those that leave. */
    public void apply(TrackRows changes, LongConsumer finished) {
        long[] ids = new long[changes.size()];
        Arrays.setAll(ids, changes::id);
        int[] known = new int[ids.length];
        rowsOf(ids, ids.length, known);
        int leaving = 0;
        for (int i = 0; i < known.length; i++) {
            if (changes.status(i).isFinal()) {
                known[leaving++] = i;
            } else if (known[i] == ABSENT) {
                put(changes, i);
            } else {
                rows.update(known[i], changes, i);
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
        }
    }
}
