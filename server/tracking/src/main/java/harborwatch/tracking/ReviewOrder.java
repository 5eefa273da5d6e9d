package harborwatch.tracking;

import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Predicate;

/**
 * Goes round all slots, a share at a time, to the tracks that are due. Neighbours on the map come one after another, since their reviews read the
 * same tracks and buckets, which are then still in the processor's cache.
 */
final class ReviewOrder {
    private static final int REVIEWS_AT_ONCE = 32;
    private static final int ROUNDS_PER_SORT = 16;
    /** The order runs along strips of latitude, about 730 m high. */
    private static final int STRIP_BITS = 16;

    private static final int SLOT_BITS = 24;

    private final Tracks tracks;
    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList due = new IntArrayList();
    private int next;
    private int rounds;
    private int sorted;
    private double visitsDue;

    ReviewOrder(Tracks tracks) {
        this.tracks = tracks;
    }

    /** The action gets the slots in batches. Once it returns false, the rest of the share is left for the next call. */
    void forNextShare(double share, Predicate<IntArrayList> action) {
        while (slots.size() < tracks.slots()) {
            slots.add(slots.size());
        }
        visitsDue = Math.min(visitsDue + share * slots.size(), slots.size());
        for (boolean goOn = true; goOn && visitsDue >= 1; goOn = action.test(due)) {
            findDue();
        }
    }

    private void findDue() {
        due.clear();
        // A batch ends with its round, or it could hold a slot twice.
        if (next == slots.size()) {
            beginRound();
        }
        for (; visitsDue >= 1 && next < slots.size() && due.size() < REVIEWS_AT_ONCE; visitsDue--) {
            int slot = slots.getInt(next++);
            if (tracks.alarms.isDue(slot)) {
                due.add(slot);
            }
        }
    }

    private void beginRound() {
        next = 0;
        if (++rounds % ROUNDS_PER_SORT != 0 && slots.size() < sorted + sorted / 4) {
            return;
        }
        sorted = slots.size();
        long[] keys = new long[sorted];
        for (int slot = 0; slot < sorted; slot++) {
            Track track = tracks.at(slot);
            long place = track == null ? 0 : ((long) (track.latE7 >> STRIP_BITS) << 20) + (track.lonE7 >> 12);
            keys[slot] = place << SLOT_BITS | slot;
        }
        LongArrays.radixSort(keys);
        for (int i = 0; i < sorted; i++) {
            slots.set(i, (int) keys[i] & ((1 << SLOT_BITS) - 1));
        }
    }
}
