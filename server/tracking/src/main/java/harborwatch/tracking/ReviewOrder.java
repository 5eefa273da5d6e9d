package harborwatch.tracking;

import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Predicate;

/**
 * Goes round all slots, a share at a time. Neighbours on the map come one after another, since their reviews read the
 * same tracks and buckets, which are then still in the processor's cache.
 */
final class ReviewOrder {
    private static final int VISITS_AT_ONCE = 32;
    private static final int ROUNDS_PER_SORT = 16;
    /** The order runs along strips of latitude, about 730 m high. */
    private static final int STRIP_BITS = 16;

    private static final int SLOT_BITS = 24;

    private final Tracks tracks;
    private final IntArrayList slots = new IntArrayList();
    private int next;
    private int rounds;
    private int sorted;
    private double visitsDue;

    ReviewOrder(Tracks tracks) {
        this.tracks = tracks;
    }

    /** The action may remove tracks. Once it returns false, the rest of the share is left for the next call. */
    void forNextShare(double share, Predicate<Track> action) {
        while (slots.size() < tracks.slots()) {
            slots.add(slots.size());
        }
        boolean goOn = true;
        for (visitsDue = Math.min(visitsDue + share * slots.size(), slots.size());
                visitsDue >= 1 && goOn;
                visitsDue--) {
            if (next == slots.size()) {
                beginRound();
            }
            if (next % VISITS_AT_ONCE == 0) {
                tracks.prefetch.forReview(slots, next, Math.min(next + VISITS_AT_ONCE, slots.size()));
            }
            int slot = slots.getInt(next++);
            Track track = tracks.takeTurn(slot) ? tracks.at(slot) : null;
            goOn = track == null || action.test(track);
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
