package harborwatch.stream.shard;

import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.tracking.Territory;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's view of who owns what: its own map decides what is its own, and the cluster's hint names the rest. */
public final class ShardTerritory implements Territory {
    /** Looking at more cells would cost more than looking at the whole Earth again. */
    private static final int MOST_MOVED_CELLS = 200;

    private final int shard;
    private final IntPredicate reachable;
    private final Supplier<Edition> rules;
    private CellMap ownership;
    private CellMap hint;
    private long revision;
    // As they were at the last call of takeMoved.
    private CellMap takenOwnership;
    private CellMap takenHint;

    public ShardTerritory(int shard, CellMap ownership, IntPredicate reachable, Supplier<Edition> rules) {
        this.rules = rules;
        this.shard = shard;
        this.ownership = ownership;
        this.reachable = reachable;
        takenOwnership = takenHint = hint = ownership;
    }

    /** The cells that are a shard's by its own map, with the other shard that the hint names for each. */
    public static List<Run> contested(int shard, CellMap ownership, CellMap hint) {
        return Stream.concat(ownership.assigned().stream(), hint.assigned().stream())
                .flatMap(run -> ownership.runsIn(run.range()).stream())
                .filter(run -> run.owner() == shard)
                .map(Run::range)
                .collect(Collectors.collectingAndThen(Collectors.toList(), CellSet::of))
                .ranges()
                .stream()
                .flatMap(range -> hint.runsIn(range).stream())
                .filter(run -> run.owner() != shard)
                .toList();
    }

    /** Following its pointers from shard to shard always ends at a cell's owner. */
    public CellMap ownership() {
        return ownership;
    }

    public void assign(CellSet cells, int owner) {
        replace(ownership.assign(cells, owner));
    }

    public void replace(CellMap corrected) {
        ownership = corrected;
        revision++;
    }

    public void useHint(CellMap newest) {
        if (!hint.equals(newest)) {
            hint = newest;
            revision++;
        }
    }

    @Override
    public int self() {
        return shard;
    }

    @Override
    public int ownerAt(int latE7, int lonE7) {
        long leaf = Cells.leafAt(latE7, lonE7);
        int lastKnown = ownership.ownerOf(leaf);
        if (lastKnown == shard) {
            return shard;
        }
        int hinted = hint.ownerOf(leaf);
        return hinted == shard ? lastKnown : hinted;
    }

    @Override
    public IntStream others() {
        return hint.owners().filter(other -> other != shard);
    }

    @Override
    public boolean isReachable(int neighbour) {
        return reachable.test(neighbour);
    }

    @Override
    public boolean isMasked(@Nullable String sensor, int latE7, int lonE7, float altM, long timeMs) {
        return rules.get().book().isMasked(sensor, latE7, lonE7, altM, timeMs);
    }

    @Override
    public boolean hasMaskWithin(int latE7, int lonE7, double distanceM) {
        return rules.get().book().hasMaskWithin(latE7, lonE7, distanceM);
    }

    @Override
    public long revision() {
        return revision;
    }

    @Override
    public List<Bbox> takeMoved() {
        List<Long> cells = Stream.concat(ownership.changesFrom(takenOwnership), hint.changesFrom(takenHint))
                .flatMap(range -> Arrays.stream(range.cells()).boxed())
                .distinct()
                .limit(MOST_MOVED_CELLS)
                .toList();
        takenOwnership = ownership;
        takenHint = hint;
        return cells.size() == MOST_MOVED_CELLS
                ? List.of(Bbox.WORLD)
                : cells.stream().map(Cells::boundsOf).toList();
    }
}
