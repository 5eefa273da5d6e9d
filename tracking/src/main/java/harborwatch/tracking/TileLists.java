package harborwatch.tracking;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** A list of numbers for each tile, newest first. Tiles can share a list, so a reader checks what it finds. */
final class TileLists {
    static final int END = 0;

    private int[] heads = new int[256];
    /** Pairs of (value, next entry). The first pair is unused, so that zero can end a list. */
    private int[] entries = new int[256];

    private int used = 2;

    void clear(int expectedEntries) {
        int wanted = HashCommon.nextPowerOfTwo(Math.max(256, 2 * expectedEntries));
        if (wanted > heads.length || wanted < heads.length / 4) {
            heads = new int[wanted];
        } else {
            Arrays.fill(heads, END);
        }
        used = 2;
    }

    int size() {
        return used / 2 - 1;
    }

    /** True once the lists are so long that they should be cleared and filled again. */
    boolean isCrowded() {
        return size() > 2 * heads.length;
    }

    void add(long tile, int value) {
        if (used == entries.length) {
            entries = Arrays.copyOf(entries, 2 * used);
        }
        int list = listOf(tile);
        entries[used] = value;
        entries[used + 1] = heads[list];
        heads[list] = used;
        used += 2;
    }

    int first(long tile) {
        return heads[listOf(tile)];
    }

    int next(int entry) {
        return entries[entry + 1];
    }

    int value(int entry) {
        return entries[entry];
    }

    /** Neighbours in a band get neighbouring lists, and so share a cache line. */
    private int listOf(long tile) {
        return (HashCommon.mix((int) (tile >> 32)) + (int) tile) & (heads.length - 1);
    }
}
