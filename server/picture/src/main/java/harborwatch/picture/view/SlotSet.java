package harborwatch.picture.view;

import java.util.Arrays;

/** Some of a tile's slots. Unlike a {@code BitSet}, it can be read without a branch. */
final class SlotSet {
    private long[] words = new long[0];

    SlotSet withRoomFor(Tile tile) {
        int needed = Math.ceilDiv(tile.entries.size(), Long.SIZE);
        if (needed > words.length) {
            words = Arrays.copyOf(words, needed);
        }
        return this;
    }

    /** 1 if it has the slot, else 0. */
    int bit(int slot) {
        return (int) (words[slot >>> 6] >>> slot) & 1;
    }

    void set(int slot, boolean isIn) {
        words[slot >>> 6] = (words[slot >>> 6] & ~(1L << slot)) | ((isIn ? 1L : 0L) << slot);
    }
}
