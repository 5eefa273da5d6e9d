package harborwatch.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The tracker states and notes of {@link TrackRows}. Tracker states are replaced all the time, so they lie in one array, where they give the
 * collector no work. The room that one leaves is taken by the next of about its length. Notes are immutable and shared. A table that has neither pays nothing.
 */
final class TrackerStates {
    private static final int GRAIN = 8;
    private static final int MOST_GRAINS_REUSED = 255;
    private static final long[] NO_PLACES = {};
    private static final byte[] NO_BYTES = {};
    private static final byte[][] NO_NOTES = {};

    /** By row: where its tracker state starts, and below that its length. */
    private long[] places = NO_PLACES;

    private byte[] bytes = NO_BYTES;
    private int used;

    /** If so, the array is that of the record or checkpoint which was read, and is copied before any change. */
    private boolean isBorrowed;

    /** By the grains that it has: the start plus one of some free room, which begins with the same for the next. */
    private int @Nullable [] freeRoom;

    private byte[] @Nullable [] notes = NO_NOTES;

    boolean has(int row) {
        return length(row) > 0;
    }

    ByteReader reader(int row) {
        return new ByteReader(bytes, start(row), length(row));
    }

    byte @Nullable [] notes(int row) {
        return row < notes.length ? notes[row] : null;
    }

    void set(int row, byte[] source, int from, int length) {
        makePlace(row);
        if (isBorrowed) {
            compact(0);
        }
        int start = start(row);
        if (grains(length) != grains(length(row))) {
            free(row);
            start = claim(grains(length));
        }
        System.arraycopy(source, from, bytes, start, length);
        places[row] = TrackRows.pair(start, length);
    }

    void setNotes(int row, byte[] value) {
        if (row >= notes.length) {
            notes = Arrays.copyOf(notes, Math.max(16, 2 * row));
        }
        notes[row] = value;
    }

    /** Takes what the other row has, and keeps the rest. */
    void update(int row, TrackerStates source, int sourceRow) {
        if (source.has(sourceRow)) {
            set(row, source.bytes, source.start(sourceRow), source.length(sourceRow));
        }
        byte[] changed = source.notes(sourceRow);
        if (changed != null) {
            setNotes(row, changed);
        }
    }

    /** Takes from the other row only what this one lacks. */
    void complete(int row, TrackerStates source, int sourceRow) {
        if (!has(row) && source.has(sourceRow)) {
            set(row, source.bytes, source.start(sourceRow), source.length(sourceRow));
        }
        byte[] earlier = source.notes(sourceRow);
        if (earlier != null && notes(row) == null) {
            setNotes(row, earlier);
        }
    }

    void forget(int row) {
        if (row < places.length) {
            free(row);
        }
        if (notes(row) != null) {
            notes[row] = null;
        }
    }

    void clear(int rows) {
        Arrays.fill(places, 0, Math.min(rows, places.length), 0);
        Arrays.fill(notes, 0, Math.min(rows, notes.length), null);
        used = 0;
        bytes = isBorrowed ? NO_BYTES : bytes;
        isBorrowed = false;
        freeRoom = null;
    }

    TrackerStates copy(int rows) {
        var copy = new TrackerStates();
        copy.places = Arrays.copyOf(places, Math.min(rows, places.length));
        copy.bytes = isBorrowed ? bytes : Arrays.copyOf(bytes, used);
        copy.isBorrowed = isBorrowed;
        copy.used = used;
        copy.notes = Arrays.copyOf(notes, Math.min(rows, notes.length));
        return copy;
    }

    /** For each 64 rows, a mask of those that have a tracker state, and each tracker state with its length. */
    void writeTrackerStates(ByteWriter out, int rows) {
        for (int from = 0; from < rows && used > 0; from += Long.SIZE) {
            long mask = 0;
            for (int i = 0; i < Math.min(Long.SIZE, rows - from); i++) {
                mask |= (has(from + i) ? 1L : 0) << i;
            }
            out.putLong(mask);
            for (long left = mask; left != 0; left &= left - 1) {
                int row = from + Long.numberOfTrailingZeros(left);
                out.putVarint(length(row)).putBytes(bytes, start(row), length(row));
            }
        }
    }

    void writeNotes(ByteWriter out, int rows) {
        for (int row = 0; row < Math.min(rows, notes.length); row++) {
            byte[] value = notes[row];
            if (value != null) {
                out.putVarint(row).putBlob(value);
            }
        }
    }

    /** Into an empty table, reads those of the rows whose bits are set, from {@code firstWord} on. Their bytes are not copied. */
    void read(ByteReader trackerStates, ByteReader changedNotes, long[] wanted, int firstWord) {
        bytes = trackerStates.array();
        used = trackerStates.remaining();
        isBorrowed = true;
        for (int word = 0; trackerStates.remaining() > 0; word++) {
            makePlace((word + 1) * Long.SIZE - 1);
            for (long left = trackerStates.getLong(); left != 0; left &= left - 1) {
                int length = trackerStates.getCount();
                int from = trackerStates.skip(length);
                if ((wanted[firstWord + word] & Long.lowestOneBit(left)) != 0) {
                    places[word * Long.SIZE + Long.numberOfTrailingZeros(left)] = TrackRows.pair(from, length);
                }
            }
        }
        while (changedNotes.remaining() > 0) {
            int row = changedNotes.getVarintAsInt();
            int length = changedNotes.getCount();
            int from = changedNotes.skip(length);
            setNotes(row, length == 0 ? NO_BYTES : Arrays.copyOfRange(changedNotes.array(), from, from + length));
        }
    }

    /** Sets the bits of the rows that have a tracker state. */
    static void markTrackerStates(ByteReader trackerStates, long[] bits, int firstWord) {
        for (int word = firstWord; trackerStates.remaining() > 0; word++) {
            long present = trackerStates.getLong();
            bits[word] |= present;
            for (int left = Long.bitCount(present); left > 0; left--) {
                trackerStates.skip(trackerStates.getCount());
            }
        }
    }

    static void markNotes(ByteReader notes, long[] bits, int firstWord) {
        while (notes.remaining() > 0) {
            int row = notes.getVarintAsInt();
            bits[firstWord + row / Long.SIZE] |= 1L << row;
            notes.skip(notes.getCount());
        }
    }

    private int start(int row) {
        return row < places.length ? (int) (places[row] >>> Integer.SIZE) : 0;
    }

    private int length(int row) {
        return row < places.length ? (int) places[row] : 0;
    }

    private void makePlace(int row) {
        if (row >= places.length) {
            places = Arrays.copyOf(places, Math.max(16, 2 * row));
        }
    }

    private static int grains(int length) {
        return (length + GRAIN - 1) / GRAIN;
    }

    private void free(int row) {
        int grains = grains(length(row));
        if (grains > 0 && grains <= MOST_GRAINS_REUSED && !isBorrowed) {
            freeRoom = freeRoom == null ? new int[MOST_GRAINS_REUSED + 1] : freeRoom;
            ByteWriter.putInt(bytes, start(row), freeRoom[grains]);
            freeRoom[grains] = start(row) + 1;
        }
        places[row] = 0;
    }

    private int claim(int grains) {
        if (freeRoom != null && grains <= MOST_GRAINS_REUSED && freeRoom[grains] != 0) {
            int start = freeRoom[grains] - 1;
            freeRoom[grains] = (int) ByteWriter.INTS.get(bytes, start);
            return start;
        }
        if (bytes.length - used < grains * GRAIN) {
            compact(grains * GRAIN);
        }
        used += grains * GRAIN;
        return used - grains * GRAIN;
    }

    /** Into a new array, so that a tracker state can be copied from the old one meanwhile. */
    private void compact(int room) {
        long live = room;
        for (long place : places) {
            live += (long) grains((int) place) * GRAIN;
        }
        byte[] old = bytes;
        bytes = new byte[Math.toIntExact(live * 3 / 2 + places.length + 256)];
        used = 0;
        isBorrowed = false;
        freeRoom = null;
        for (int row = 0; row < places.length; row++) {
            System.arraycopy(old, start(row), bytes, used, length(row));
            places[row] = has(row) ? TrackRows.pair(used, length(row)) : 0;
            used += grains(length(row)) * GRAIN;
        }
    }
}
