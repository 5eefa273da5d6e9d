package harborwatch.control.plan;

import com.google.common.geometry.S2CellId;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.stream.shard.ShardReport;
import java.util.stream.LongStream;

/**
 * Corrects the cell map from what shards say they own. The shards hold the truth, so the controller need remember no
 * move: one that ends while it is down shows up in the next reports.
 */
public final class Claims {
    private Claims() {}

    /** The map with all of the reporting shard's cells given to it: the same object if they already are. */
    public static CellMap accept(CellMap hint, ShardReport report) {
        CellMap truth = report.ownership();
        long[] baseCells = LongStream.concat(
                        hint.moved().keySet().longStream(),
                        truth.moved().keySet().longStream())
                .map(cell -> Cells.parent(cell, truth.baseLevel()))
                .distinct()
                .toArray();
        for (long baseCell : baseCells) {
            hint = accept(hint, truth, report.shard(), new S2CellId(baseCell));
        }
        return hint;
    }

    private static CellMap accept(CellMap hint, CellMap truth, int shard, S2CellId cell) {
        int owner = truth.ownerOfWhole(cell.id());
        if (owner == CellMap.MIXED) {
            for (S2CellId child : cell.children()) {
                hint = accept(hint, truth, shard, child);
            }
            return hint;
        }
        return owner == shard && hint.ownerOfWhole(cell.id()) != shard ? hint.assign(cell.id(), shard) : hint;
    }
}
