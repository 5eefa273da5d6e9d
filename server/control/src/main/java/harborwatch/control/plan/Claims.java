package harborwatch.control.plan;

import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.stream.shard.ShardReport;
import java.util.List;
import java.util.stream.Stream;

/**
 * Corrects the cell map from what shards say they own. The shards hold the truth, so the controller need remember no
 * move: one that ends while it is down shows up in the next reports.
 */
public final class Claims {
    private Claims() {}

    /** The map with all of the reporting shard's cells given to it: the same object if they already are. */
    public static CellMap accept(CellMap hint, ShardReport report) {
        CellMap truth = report.ownership();
        CellSet assignedInEither = CellSet.of(Stream.concat(hint.assigned().stream(), truth.assigned().stream())
                .map(Run::range)
                .toList());
        List<Run> news = assignedInEither.ranges().stream()
                .flatMap(range -> truth.runsIn(range).stream())
                .filter(run -> run.owner() == report.shard()
                        && !hint.runsIn(run.range()).equals(List.of(run)))
                .toList();
        return news.isEmpty() ? hint : hint.assign(news);
    }
}
