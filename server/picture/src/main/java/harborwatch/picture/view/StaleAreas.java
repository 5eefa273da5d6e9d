package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.view.ViewFormat.StaleArea;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The cells in which stale shards have tracks. Finding them takes a look at every track, so they are kept for a second. */
final class StaleAreas {
    private static final long KEPT_MS = 1_000;

    private final TileTable table;
    private final Loop loop;
    private final Map<Integer, Map<Long, Bbox>> byShard = new HashMap<>();
    private long foundAtMs;

    StaleAreas(TileTable table, Loop loop) {
        this.table = table;
        this.loop = loop;
    }

    List<StaleArea> of(List<Integer> shards, Bbox box) {
        if (shards.isEmpty()) {
            return List.of();
        }
        if (loop.awakeMs() - foundAtMs >= KEPT_MS) {
            foundAtMs = loop.awakeMs();
            byShard.clear();
        }
        if (!byShard.keySet().containsAll(shards)) {
            find(shards);
        }
        var areas = new ArrayList<StaleArea>();
        for (int shard : shards) {
            byShard.getOrDefault(shard, Map.of()).forEach((cell, bounds) -> {
                if (box.intersects(bounds)) {
                    areas.add(new StaleArea(shard, cell));
                }
            });
        }
        return List.copyOf(areas);
    }

    private void find(List<Integer> shards) {
        CellMap cells = loop.context().directory().cells();
        var found = new Int2ObjectOpenHashMap<Map<Long, Bbox>>();
        for (int shard : shards) {
            if (!byShard.containsKey(shard)) {
                found.put(shard, new LinkedHashMap<>());
            }
        }
        for (Entry entry : table.entries()) {
            Map<Long, Bbox> occupied = found.get(entry.shard);
            if (occupied != null) {
                long leaf = Cells.leafAt(entry.tile.rows.latE7(entry.slot), entry.tile.rows.lonE7(entry.slot));
                if (cells.ownerOf(leaf) == entry.shard) {
                    occupied.computeIfAbsent(cells.cellAround(leaf), Cells::boundsOf);
                }
            }
        }
        byShard.putAll(found);
    }
}
