package harborwatch.picture.view;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** Some of a tile's slots. Unlike a {@code BitSet}, it can be read without a branch on what it holds. */
final class SlotSet {
    private long[] words = new long[1];
    /** The words from here on are zero. */
    private int used;

    /** 1 if it has the slot, else 0. */
    int bit(int slot) {
        return slot >>> 6 < words.length ? (int) (words[slot >>> 6] >>> slot) & 1 : 0;
    }

    boolean has(int slot) {
        return bit(slot) != 0;
    }

    void add(int slot) {
        used = Math.max(used, (slot >>> 6) + 1);
        if (used > words.length) {
            words = LongArrays.grow(words, used);
        }
        words[slot >>> 6] |= 1L << slot;
    }

    void set(int slot, boolean isIn) {
        if (isIn) {
            add(slot);
        } else if (has(slot)) {
            words[slot >>> 6] ^= 1L << slot;
        }
    }

    void clear() {
        while (used > 0) {
            words[--used] = 0;
        }
    }

    /** Lists those that the other has too, in an array with room for them, and returns how many they are. */
    int listAmong(SlotSet other, int[] slots) {
        int found = 0;
        for (int word = 0; word < Math.min(used, other.used); word++) {
            for (long left = words[word] & other.words[word]; left != 0; left &= left - 1) {
                slots[found++] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
            }
        }
        return found;
    }
}
