package harborwatch.picture.view;

import harborwatch.model.Bbox;
import org.jspecify.annotations.Nullable;

/** What the {@link TileTable} knows of a track besides its row, which is {@code tile.rows} at {@code slot}. */
final class Entry extends Reckoning {
    final long id;
    Tile tile;
    int slot;
    int shard;
    long epoch;
    /** Set from when its shard sends it to another, until that one publishes it. */
    @Nullable
    Transit transit;

    short sweepsInTransit;

    /** The name has changed since the last version, so open views lack it. */
    boolean isNameUntold;

    Entry(long id, Tile tile) {
        this.id = id;
        this.tile = tile;
    }

    long version() {
        return tile.rows.version(slot);
    }

    /** The shard that it has been sent to, or else its own. */
    int receiver() {
        return transit == null ? shard : transit.receiverOf(id);
    }

    boolean isIn(Bbox box) {
        return box.contains(tile.rows.latE7(slot), tile.rows.lonE7(slot));
    }
}
