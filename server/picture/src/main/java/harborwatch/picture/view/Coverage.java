package harborwatch.picture.view;

import com.google.common.geometry.S1Angle;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2RegionCoverer;
import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which shards can have tracks in a box. */
final class Coverage {
    /** With so few, reading all costs little. */
    static final int FEW_SHARDS = 16;
    /** A shard keeps a track until it is well past the edge: about 10 km allows for that. */
    private static final S1Angle MARGIN = S1Angle.degrees(0.09);
    /** Base cells are hashed, so this many for each shard leave none out. */
    private static final int MANY_CELLS_PER_SHARD = 8;

    private Coverage() {}

    /**
     * @param cells this node's map, which may not know of the last moves
     * @param ownMaps a shard's own map, if that is at hand. It says to whom the shard has given a cell.
     */
    static List<Integer> shardsFor(Bbox box, CellMap cells, int shardCount, IntFunction<@Nullable CellMap> ownMaps) {
        var region = new S2LatLngRect(
                        S2LatLng.fromE7(box.southE7(), box.westE7()), S2LatLng.fromE7(box.northE7(), box.eastE7()))
                .expandedByDistance(MARGIN);
        if (shardCount <= FEW_SHARDS
                || region.area() / S2Cell.averageArea(cells.baseLevel()) > shardCount * MANY_CELLS_PER_SHARD) {
            return IntStream.range(0, shardCount).boxed().toList();
        }
        var baseCells = new ArrayList<S2CellId>();
        S2RegionCoverer.getSimpleCovering(region, region.getCenter().toPoint(), cells.baseLevel(), baseCells);
        var search = new Search(region, ownMaps, new TreeSet<>(), new HashSet<>());
        baseCells.forEach(cell -> search.addOwners(cell, cells));
        return List.copyOf(search.owners);
    }

    /** @param passed the shards through which the cell in hand has been followed */
    private record Search(
            S2LatLngRect region, IntFunction<@Nullable CellMap> ownMaps, Set<Integer> owners, Set<Integer> passed) {
        void addOwners(S2CellId cell, CellMap cells) {
            int owner = cells.ownerOfWhole(cell.id());
            if (owner == CellMap.MIXED) {
                for (S2CellId child : cell.children()) {
                    if (region.mayIntersect(new S2Cell(child))) {
                        addOwners(child, cells);
                    }
                }
                return;
            }
            owners.add(owner);
            CellMap own = ownMaps.apply(owner);
            if (own != null && passed.add(owner)) {
                addOwners(cell, own);
                passed.remove(owner);
            }
        }
    }
}
