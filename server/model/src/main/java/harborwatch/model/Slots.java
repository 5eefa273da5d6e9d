package harborwatch.model;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Numbers ids from zero up, so that what is known of each can lie in flat arrays. A general map is twice as large, and
 * its look-ups wait for memory one after another, since a branch in each depends on what it finds.
 */
public final class Slots {
    public static final int ABSENT = -1;

    /** So few ids are not at their home that the processor predicts the branch. */
    private static final int PLACES_AN_ID = 3;

    /** Open addressing. Each place holds a slot plus one, or zero. */
    private int[] table = new int[16];

    private int shift = Long.numberOfLeadingZeros(table.length - 1);

    /** By slot plus one. */
    private long[] ids = new long[16];

    private int size;

    public int size() {
        return size;
    }

    public void clear() {
        Arrays.fill(table, 0);
        size = 0;
    }

    /** Or {@link #ABSENT}. */
    public int of(long id) {
        return table[placeOf(id)] - 1;
    }

    /** The same for the first {@code count} of many, in loops that let the cache misses overlap. */
    public void of(long[] wanted, int count, int[] slots) {
        for (int i = 0; i < count; i++) {
            slots[i] = table[home(wanted[i])];
        }
        // Marks those that are not at home, without a branch.
        for (int i = 0; i < count; i++) {
            long difference = ids[slots[i]] ^ wanted[i];
            slots[i] = (slots[i] - 1) | (int) ((difference | -difference) >> 63);
        }
        for (int i = 0; i < count; i++) {
            if (slots[i] < 0) {
                slots[i] = of(wanted[i]);
            }
        }
    }

    /** Returns the slot of an id, which for a new one is the next. */
    public int add(long id) {
        int place = placeOf(id);
        if (table[place] != 0) {
            return table[place] - 1;
        }
        table[place] = ++size;
        if (size == ids.length) {
            ids = LongArrays.grow(ids, size + 1);
        }
        ids[size] = id;
        if (size * PLACES_AN_ID > table.length) {
            table = new int[2 * table.length];
            shift--;
            for (int known = 1; known <= size; known++) {
                table[placeOf(ids[known])] = known;
            }
        }
        return size - 1;
    }

    /** Returns the id's slot, which the id of the last slot then has, or {@link #ABSENT}. */
    public int remove(long id) {
        int gap = placeOf(id);
        int removed = table[gap];
        if (removed == 0) {
            return ABSENT;
        }
        int mask = table.length - 1;
        for (int at = (gap + 1) & mask; table[at] != 0; at = (at + 1) & mask) {
            if (((at - home(ids[table[at]])) & mask) >= ((at - gap) & mask)) {
                table[gap] = table[at];
                gap = at;
            }
        }
        table[gap] = 0;
        if (removed != size) {
            table[placeOf(ids[size])] = removed;
            ids[removed] = ids[size];
        }
        size--;
        return removed - 1;
    }

    private int home(long id) {
        return (int) (((id ^ id >>> 12) * 0x9E3779B97F4A7C15L) >>> shift);
    }

    private int placeOf(long id) {
        int at = home(id);
        while (table[at] != 0 && ids[table[at]] != id) {
            at = (at + 1) & (table.length - 1);
        }
        return at;
    }
}
