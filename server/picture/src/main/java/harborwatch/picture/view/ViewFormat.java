package harborwatch.picture.view;

import harborwatch.picture.view.Tombstones.Tombstone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spells a view into a buffer of its own. {@link Viewer} decides what goes into it. */
interface ViewFormat {
    /** The ordinals are sent. */
    enum State {
        WAITING,
        WHOLE,
        CHANGES
    }

    record StaleShard(int shard, long logTime) {}

    /** An S2 cell of a stale shard. */
    record StaleArea(int shard, long cell) {}

    /** An S2 cell that overload has closed, or else thinned. */
    record OverloadedArea(long cell, boolean isClosed) {}

    /** What a frame says besides its tracks. */
    record Header(State state, long logTime, long now, List<StaleShard> staleShards, List<StaleArea> staleAreas) {}

    /** A track's record. It is full if the client cannot know the track from before. */
    void track(Tile tile, int slot, boolean full, long now);

    /** The records of one tile come between these two. */
    void openTile(Tile tile);

    void closeTile();

    void gone(long id, @Nullable Tombstone tombstone);

    /** Replaces the client's list of these areas. It comes last in a frame. */
    void overload(List<OverloadedArea> areas);

    /** Adds what was spelled before. */
    void copy(byte[] spelled, int from, int to);

    int size();

    /** Returns what was spelled, and empties the buffer. */
    byte[] take();

    /** Makes the pieces, and what is in the buffer, a whole frame. */
    void enclose(List<byte[]> pieces, Header header);
}
