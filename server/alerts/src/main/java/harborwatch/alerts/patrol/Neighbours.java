package harborwatch.alerts.patrol;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2Projections;
import harborwatch.alerts.rules.Globe;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Says which shards may have tracks within some distance of a place. It can name some that lie a few times as far. */
final class Neighbours {
    private static final int MOST_KEPT = 100_000;

    private final Long2ObjectMap<int[]> byCell = new Long2ObjectOpenHashMap<>();
    private final CellMap cells;

    Neighbours(CellMap cells) {
        this.cells = cells;
    }

    Neighbours on(CellMap newest) {
        return cells.equals(newest) && byCell.size() < MOST_KEPT ? this : new Neighbours(newest);
    }

    int[] within(Pose pose, double distanceM) {
        int level = S2Projections.PROJ.minWidth.getMaxLevel(distanceM / Globe.LEAST_RADIUS_M);
        return byCell.computeIfAbsent(
                Cells.parent(Cells.leafAt(pose.latE7, pose.lonE7), level), (long cell) -> around(new S2CellId(cell)));
    }

    private int[] around(S2CellId cell) {
        var block = new ArrayList<>(List.of(cell));
        cell.getAllNeighbors(cell.level(), block);
        return block.stream()
                .flatMap(each -> cells.runsIn(CellSet.Range.of(each.id())).stream())
                .mapToInt(CellMap.Run::owner)
                .distinct()
                .toArray();
    }
}
