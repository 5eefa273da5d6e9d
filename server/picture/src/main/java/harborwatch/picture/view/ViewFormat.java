package harborwatch.picture.view;

import harborwatch.picture.view.Tombstones.Tombstone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a view is spelled. {@link Viewer} decides what goes into it. */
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

    /** What a frame says besides its tracks. */
    record Header(State state, long logTime, long now, List<StaleShard> staleShards, List<StaleArea> staleAreas) {}

    /** A track's record. It is full if the client cannot know the track from before. */
    byte[] track(Entry entry, boolean full, long now);

    /** Joins records of one tile. */
    byte[] tile(Tile tile, List<byte[]> records);

    byte[] gone(long id, @Nullable Tombstone tombstone);

    /** Makes the pieces a whole frame. */
    void enclose(List<byte[]> pieces, Header header);
}
