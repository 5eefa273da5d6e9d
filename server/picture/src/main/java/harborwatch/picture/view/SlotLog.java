package harborwatch.picture.view;

import java.util.Arrays;

/**
 * When something last befell each of a tile's slots. It is kept in order of time, so that noting an event touches only its end, and
 * a frame reads only what is new.
 */
final class SlotLog {
    private static final int SLOT_BITS = 24;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
    private static final int ROOM_OVER_KEPT = 3;

    /** Each is a stamp, and below that a slot. */
    private long[] events = new long[4];

    private int size;
    private long newest;

    /** Stamps must not fall. */
    void add(int slot, long stamp) {
        if (size == events.length) {
            keepOnlyNewest();
        }
        newest = stamp;
        events[size++] = stamp << SLOT_BITS | slot;
    }

    /** Replaces what the set holds by the slots with a later stamp, and returns it. */
    SlotSet after(long stamp, SlotSet slots) {
        slots.clear();
        for (int at = newest > stamp ? size - 1 : -1; at >= 0 && events[at] >>> SLOT_BITS > stamp; at--) {
            slots.add((int) events[at] & SLOT_MASK);
        }
        return slots;
    }

    private void keepOnlyNewest() {
        var seen = new SlotSet();
        int first = size;
        for (int at = size - 1; at >= 0; at--) {
            int slot = (int) events[at] & SLOT_MASK;
            events[first - 1] = events[at];
            first -= 1 - seen.bit(slot);
            seen.add(slot);
        }
        size -= first;
        System.arraycopy(events, first, events, 0, size);
        if (2 * size > events.length) {
            events = Arrays.copyOf(events, ROOM_OVER_KEPT * size);
        }
    }
}
