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
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Which shards can have tracks in a box. */
final class Coverage {
    /** With so few, reading all costs little, and does not rest on the cell map being current. */
    private static final int FEW_SHARDS = 16;
    /** A shard keeps a track until it is well past the edge: about 10 km allows for that. */
    private static final S1Angle MARGIN = S1Angle.degrees(0.09);
    /** Base cells are hashed, so this many for each shard leave none out. */
    private static final int MANY_CELLS_PER_SHARD = 8;

    private Coverage() {}

    static List<Integer> shardsFor(Bbox box, CellMap cells, int shardCount) {
        var region = new S2LatLngRect(
                        S2LatLng.fromE7(box.southE7(), box.westE7()), S2LatLng.fromE7(box.northE7(), box.eastE7()))
                .expandedByDistance(MARGIN);
        if (shardCount <= FEW_SHARDS
                || region.area() / S2Cell.averageArea(cells.baseLevel()) > shardCount * MANY_CELLS_PER_SHARD) {
            return IntStream.range(0, shardCount).boxed().toList();
        }
        var baseCells = new ArrayList<S2CellId>();
        S2RegionCoverer.getSimpleCovering(region, region.getCenter().toPoint(), cells.baseLevel(), baseCells);
        var owners = new TreeSet<Integer>();
        baseCells.forEach(cell -> addOwners(cell, region, cells, owners));
        return List.copyOf(owners);
    }

    private static void addOwners(S2CellId cell, S2LatLngRect region, CellMap cells, Set<Integer> owners) {
        int owner = cells.ownerOfWhole(cell.id());
        if (owner != CellMap.MIXED) {
            owners.add(owner);
            return;
        }
        for (S2CellId child : cell.children()) {
            if (region.mayIntersect(new S2Cell(child))) {
                addOwners(child, region, cells, owners);
            }
        }
    }
}
