package harborwatch.tracking.association;

import java.util.Arrays;

/**
 * A map from the hashes of plots to the ids of their tracks. Nearly every plot is new, and is never looked for again. So the entries
 * are only appended, and all that lies scattered in memory is an index of four bytes a slot.
 */
final class Receptions {
    static final int ABSENT = -1;

    private static final int FIRST_ROOM = 512;

    /** Zero, or an entry's number plus one, below more bits of its hash. At most half are in use. */
    private int[] slots = new int[2 * FIRST_ROOM];

    private long[] hashes = new long[FIRST_ROOM];
    private long[] ids = new long[FIRST_ROOM];
    private int size;

    int size() {
        return size;
    }

    void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    long hash(int entry) {
        return hashes[entry];
    }

    long id(int entry) {
        return ids[entry];
    }

    void setId(int entry, long id) {
        ids[entry] = id;
    }

    /** Reads the memory that {@link #find} will need. */
    int fetch(long[] wanted, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots[(int) wanted[i] & (slots.length - 1)];
        }
        return sum;
    }

    int find(long hash) {
        int mask = slots.length - 1;
        for (int at = (int) hash & mask; slots[at] != 0; at = (at + 1) & mask) {
            int entry = (slots[at] & mask) - 1;
            if ((slots[at] & ~mask) == tag(hash) && hashes[entry] == hash) {
                return entry;
            }
        }
        return ABSENT;
    }

    /** For a hash that is absent. */
    void add(long hash, long id) {
        if (size == hashes.length) {
            grow();
        }
        hashes[size] = hash;
        ids[size] = id;
        index(size++);
    }

    private void index(int entry) {
        int mask = slots.length - 1;
        int at = (int) hashes[entry] & mask;
        while (slots[at] != 0) {
            at = (at + 1) & mask;
        }
        slots[at] = tag(hashes[entry]) | (entry + 1);
    }

    private int tag(long hash) {
        return (int) (hash >>> Integer.SIZE) & -slots.length;
    }

    private void grow() {
        hashes = Arrays.copyOf(hashes, 2 * size);
        ids = Arrays.copyOf(ids, 2 * size);
        slots = new int[4 * size];
        for (int entry = 0; entry < size; entry++) {
            index(entry);
        }
    }
}
