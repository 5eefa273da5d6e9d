package harborwatch.picture.view;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLngRect;
import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.picture.view.ViewFormat.StaleArea;
import harborwatch.picture.view.ViewFormat.StrainedArea;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One moment of the table, which must not change while this is in use. It encodes a tile once for all viewers. */
final class Frame {
    private record Key(Tile tile, long since, boolean binary) {}

    final long stamp;
    /** By the wall clock. */
    final long now;

    private final TileTable table;
    private final CellMap cells;
    private final Map<StrainedArea, Bbox> strained;
    private final ViewFormat binary = new BinaryView();
    private final ViewFormat json = new JsonView();
    private final Map<Key, Section> sections = new HashMap<>();
    private final Map<Integer, Map<Long, Bbox>> cellsByShard = new HashMap<>();
    private int[] scratch = IntArrays.EMPTY_ARRAY;

    Frame(TileTable table, CellMap cells, Map<StrainedArea, Bbox> strained, long now) {
        this.strained = strained;
        this.table = table;
        this.cells = cells;
        this.now = now;
        stamp = table.cut();
    }

    Section section(Tile tile, long since, boolean isBinary) {
        return sections.computeIfAbsent(
                new Key(tile, since, isBinary),
                _ -> new Section(tile, since, isBinary ? binary : json, now, scratch(tile)));
    }

    /** Has room for a number for each of the tile's slots. The next {@link #section} may overwrite it. */
    int[] scratch(Tile tile) {
        scratch = IntArrays.grow(scratch, tile.entries.size(), 0);
        return scratch;
    }

    /** The cells in a box in which those shards have tracks. */
    List<StaleArea> areas(List<Integer> shards, Bbox box) {
        var areas = new ArrayList<StaleArea>();
        for (int shard : shards) {
            cellsByShard.computeIfAbsent(shard, this::occupiedCells).forEach((cell, bounds) -> {
                if (box.intersects(bounds)) {
                    areas.add(new StaleArea(shard, cell));
                }
            });
        }
        return areas;
    }

    List<StrainedArea> strainedAreas(Bbox box) {
        return strained.isEmpty()
                ? List.of()
                : strained.entrySet().stream()
                        .filter(area -> box.intersects(area.getValue()))
                        .map(Map.Entry::getKey)
                        .toList();
    }

    private Map<Long, Bbox> occupiedCells(int shard) {
        var occupied = new LinkedHashMap<Long, Bbox>();
        for (Entry entry : table.entries()) {
            if (entry.shard == shard) {
                long leaf = Cells.leafAt(entry.tile.rows.latE7(entry.slot), entry.tile.rows.lonE7(entry.slot));
                if (cells.ownerOf(leaf) == shard) {
                    occupied.computeIfAbsent(cells.cellAround(leaf), Frame::boundsOf);
                }
            }
        }
        return occupied;
    }

    static Bbox boundsOf(long cell) {
        S2LatLngRect bounds = new S2Cell(new S2CellId(cell)).getRectBound();
        return Bbox.ofDegrees(
                bounds.lngLo().degrees(),
                bounds.latLo().degrees(),
                bounds.lngHi().degrees(),
                bounds.latHi().degrees());
    }
}
