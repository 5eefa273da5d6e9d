package harborwatch.picture.view;

import harborwatch.model.Bbox;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Which shards have the tracks in a box, or have been sent one, as of one moment of the table. Every open view asks when a cell has
 * moved, so each tile's tracks are looked at once for all of them.
 */
final class ShardsByTile {
    private final Map<Tile, BitSet> ofTiles = new HashMap<>();
    private final Map<Transit, BitSet> receivers = new HashMap<>();

    /** {@code tiles} are all that the box touches. */
    BitSet in(Bbox box, List<Tile> tiles, Tile overdue) {
        BitSet shards = of(overdue, entry -> entry.isIn(box));
        for (Tile tile : tiles) {
            if (tile.liesWithin(box)) {
                shards.or(of(tile));
            }
        }
        for (Tile tile : tiles) {
            if (of(tile).stream().anyMatch(shard -> !shards.get(shard))) {
                shards.or(of(tile, entry -> (entry.transit != null || !shards.get(entry.shard)) && entry.isIn(box)));
            }
        }
        return shards;
    }

    private BitSet of(Tile tile) {
        return ofTiles.computeIfAbsent(tile, _ -> of(tile, _ -> true));
    }

    private BitSet of(Tile tile, Predicate<Entry> counts) {
        var shards = new BitSet();
        for (Entry entry : tile.entries) {
            if (entry != null && counts.test(entry)) {
                shards.set(entry.shard);
                if (entry.transit != null) {
                    shards.or(receivers.computeIfAbsent(entry.transit, ShardsByTile::receiversOf));
                }
            }
        }
        return shards;
    }

    private static BitSet receiversOf(Transit transit) {
        var shards = new BitSet();
        transit.transfers().forEach(transfer -> shards.set(transfer.toShard()));
        return shards;
    }
}
