package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.TrackTable;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What a shard's rules are told of the world, besides each step.
 *
 * @param cells who is said to own what
 * @param committed the shard's tracks as of its last commit
 * @param level the cluster's
 */
public record Beat(
        Supplier<Edition> editions, Supplier<CellMap> cells, Supplier<TrackTable> committed, IntSupplier level) {
    public static final Beat WITHOUT_RULES = new Beat(() -> Edition.BLANK, () -> new CellMap(0, 1), TrackTable::new);

    /** Outside a cluster. */
    public Beat(Supplier<Edition> editions, Supplier<CellMap> cells, Supplier<TrackTable> committed) {
        this(editions, cells, committed, () -> Levels.FOURTH);
    }
}
