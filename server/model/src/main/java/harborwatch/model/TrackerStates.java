package harborwatch.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The tracker states and notes of {@link TrackRows}. Tracker states are replaced all the time, so they lie in one array, where they give the
 * collector no work. Notes are immutable and shared. A table that has neither pays nothing.
 */
final class TrackerStates {
    private static final long[] NO_PLACES = {};
    private static final byte[] NO_BYTES = {};
    private static final byte[][] NO_NOTES = {};

    /** By row: where its tracker state starts, and below that its length. */
    private long[] places = NO_PLACES;

    private byte[] bytes = NO_BYTES;
    private int used;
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
        if (row >= places.length) {
            places = Arrays.copyOf(places, Math.max(16, 2 * row));
        }
        int start = start(row);
        if (length > length(row)) {
            places[row] = 0;
            start = claim(length);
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
            places[row] = 0;
        }
        if (notes(row) != null) {
            notes[row] = null;
        }
    }

    void clear(int rows) {
        Arrays.fill(places, 0, Math.min(rows, places.length), 0);
        Arrays.fill(notes, 0, Math.min(rows, notes.length), null);
        used = 0;
    }

    TrackerStates copy(int rows) {
        var copy = new TrackerStates();
        copy.places = Arrays.copyOf(places, Math.min(rows, places.length));
        copy.bytes = Arrays.copyOf(bytes, used);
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

    /** Reads those of the rows whose bits are set, from {@code firstWord} on. */
    void read(ByteReader trackerStates, ByteReader changedNotes, long[] wanted, int firstWord) {
        for (int word = 0; trackerStates.remaining() > 0; word++) {
            for (long left = trackerStates.getLong(); left != 0; left &= left - 1) {
                int length = trackerStates.getCount();
                int from = trackerStates.skip(length);
                if ((wanted[firstWord + word] & Long.lowestOneBit(left)) != 0) {
                    set(word * Long.SIZE + Long.numberOfTrailingZeros(left), trackerStates.array(), from, length);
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

    private int claim(int length) {
        if (bytes.length - used < length) {
            compact(length);
        }
        used += length;
        return used - length;
    }

    /** Into a new array, so that a tracker state can be copied from the old one meanwhile. */
    private void compact(int room) {
        long live = room;
        for (long place : places) {
            live += (int) place;
        }
        byte[] old = bytes;
        bytes = new byte[Math.toIntExact(live * 3 / 2 + places.length + 256)];
        used = 0;
        for (int row = 0; row < places.length; row++) {
            System.arraycopy(old, start(row), bytes, used, length(row));
            places[row] = has(row) ? TrackRows.pair(used, length(row)) : 0;
            used += length(row);
        }
    }
}
