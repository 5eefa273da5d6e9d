package harborwatch.tracking.track;

import harborwatch.model.Identity;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the tracks that go by an identity. An identity is evidence, never a key: several tracks can hold one. */
public final class Holders {
    /** Further holders of one identity are found by position only. */
    private static final int MOST_LISTED = 8;

    private final Long2ObjectOpenHashMap<Track> firstHolders = new Long2ObjectOpenHashMap<>();

    private final LongConsumer beforeLookUp;

    public Holders(LongConsumer beforeLookUp) {
        this.beforeLookUp = beforeLookUp;
    }

    public void reserve(int identities) {
        firstHolders.ensureCapacity(identities);
    }

    /** The rest follow by {@link Track#nextWithIdentity}. */
    public @Nullable Track first(long identity) {
        beforeLookUp.accept(identity);
        return firstHolders.get(identity);
    }

    /** Another track with this one's identity, a live one if there is any, and of those the last heard. */
    public @Nullable Track namesake(Track track) {
        Track found = null;
        for (Track holder = track.mayHaveNamesake ? first(track.identity) : null;
                holder != null;
                holder = holder.nextWithIdentity) {
            if (holder != track
                    && (found == null
                            || (holder.isLive()
                                    && (!found.isLive() || holder.transponder.heardMs > found.transponder.heardMs)))) {
                found = holder;
            }
        }
        track.mayHaveNamesake = found != null;
        return found;
    }

    public void bind(Track track, long identity, @Nullable String text) {
        if (track.identity == identity) {
            return;
        }
        unbind(track);
        track.identity = identity;
        track.identityText = text;
        if (identity == Identity.NONE) {
            return;
        }
        beforeLookUp.accept(identity);
        track.nextWithIdentity = firstHolders.put(identity, track);
        if (track.nextWithIdentity != null) {
            // Any further holders know already.
            track.mayHaveNamesake = track.nextWithIdentity.mayHaveNamesake = true;
        }
        trim(track);
    }

    /** Drops the oldest of those that matter least. Wild fixes leave many hidden tracks, and ghosts come from every shard. */
    private static void trim(Track first) {
        int listed = 1;
        Track beforeSpare = first;
        Track spare = null;
        for (Track before = first; before.nextWithIdentity != null; before = before.nextWithIdentity) {
            listed++;
            if (spare == null || worth(before.nextWithIdentity) <= worth(spare)) {
                beforeSpare = before;
                spare = before.nextWithIdentity;
            }
        }
        if (spare != null && listed > MOST_LISTED) {
            beforeSpare.nextWithIdentity = spare.nextWithIdentity;
            spare.nextWithIdentity = null;
        }
    }

    private static int worth(Track holder) {
        return holder.isLoneFix() && !holder.isOnScreen() ? 0 : holder.isGhost() ? 1 : 2;
    }

    public void unbind(Track track) {
        Track before = null;
        Track holder = track.hasIdentity() ? first(track.identity) : null;
        while (holder != null && holder != track) {
            before = holder;
            holder = holder.nextWithIdentity;
        }
        if (holder != null && before != null) {
            before.nextWithIdentity = track.nextWithIdentity;
        } else if (holder != null && track.nextWithIdentity != null) {
            firstHolders.put(track.identity, track.nextWithIdentity);
        } else if (holder != null) {
            firstHolders.remove(track.identity);
        }
        track.nextWithIdentity = null;
        track.mayHaveNamesake = false;
        track.identity = Identity.NONE;
        track.identityText = null;
    }
}
