package harborwatch.control.balance;

import harborwatch.control.balance.Balancer.Move;
import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.model.Cells;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;

/** A cell map that is being edited, and how a {@link Profile} falls on the shards under it. */
final class Layout {
    final Profile profile;

    private final CellMap original;
    private final Set<Integer> shards;
    private final Map<Integer, Double> costs = new HashMap<>();
    private final Map<Integer, List<Range>> originalRanges = new HashMap<>();
    private final Map<Integer, Double> limits = new HashMap<>();
    private final List<Range> edited = new ArrayList<>();
    private CellMap cells;

    /** {@code shards} are those that have a worker. */
    Layout(Profile profile, CellMap cells, Set<Integer> shards) {
        this.profile = profile;
        this.cells = cells;
        this.shards = shards;
        original = cells;
        CellSet inUse = CellSet.of(Stream.concat(
                        cells.assigned().stream().map(Run::range), profile.loadedCells(cells.baseLevel()).stream())
                .toList());
        inUse.ranges().stream().flatMap(range -> cells.runsIn(range).stream()).forEach(run -> {
            costs.merge(run.owner(), profile.cost(run.range()), Double::sum);
            originalRanges.computeIfAbsent(run.owner(), _ -> new ArrayList<>()).add(run.range());
        });
    }

    CellMap cells() {
        return cells;
    }

    double costOf(int shard) {
        return costs.getOrDefault(shard, 0.0);
    }

    /** Lets a shard be given only so much more than it has. */
    void ration(int shard, double cost) {
        limits.put(shard, costOf(shard) + cost);
    }

    double limitOf(int shard) {
        return limits.getOrDefault(shard, Double.MAX_VALUE);
    }

    double rateOf(int shard) {
        return rangesOf(shard).stream().mapToDouble(profile::rate).sum();
    }

    double meanCost() {
        return shards.stream().mapToDouble(this::costOf).average().orElse(0);
    }

    List<Integer> coldestFirst() {
        return shards.stream().sorted(Comparator.comparingDouble(this::costOf)).toList();
    }

    /** What a shard had at the start, and still has. */
    List<Range> rangesOf(int shard) {
        return originalRanges.getOrDefault(shard, List.of()).stream()
                .flatMap(range -> cells.runsIn(range).stream())
                .filter(run -> run.owner() == shard)
                .map(Run::range)
                .toList();
    }

    /** The shard with a worker that has the next place before or after a range, unless that is another hashed base cell. */
    OptionalInt neighbourOf(Range range, boolean atStart) {
        long edge = atStart ? range.first() : range.end();
        long place = atStart ? edge - 1 : edge;
        if (place < 0 || place >= CellSet.END) {
            return OptionalInt.empty();
        }
        boolean cutsBaseCell = baseCellAt(edge).first() != edge;
        int owner = cells.ownerOf(CellSet.leafAt(place));
        return shards.contains(owner) && (cutsBaseCell || cells.isAssigned(new Range(place, place + 1)))
                ? OptionalInt.of(owner)
                : OptionalInt.empty();
    }

    /** The part of a range that shares a base cell with what comes before or after it. It may be empty. */
    Range splitBaseCellAt(Range range, boolean atStart) {
        return atStart
                ? new Range(
                        range.first(),
                        range.first() == 0
                                ? 0
                                : Math.min(
                                        range.end(),
                                        baseCellAt(range.first() - 1).end()))
                : new Range(Math.max(range.first(), baseCellAt(range.end()).first()), range.end());
    }

    void give(Range range, int shard) {
        cells.runsIn(range).forEach(run -> costs.merge(run.owner(), -profile.cost(run.range()), Double::sum));
        costs.merge(shard, profile.cost(range), Double::sum);
        cells = cells.assign(CellSet.of(List.of(range)), shard);
        edited.add(range);
    }

    /** One for each pair of shards. */
    List<Move> moves() {
        var byPair = new LinkedHashMap<List<Integer>, List<Range>>();
        CellSet.of(edited).ranges().stream()
                .flatMap(range -> cells.runsIn(range).stream())
                .forEach(to -> original.runsIn(to.range())
                        .forEach(from -> byPair.computeIfAbsent(
                                        List.of(from.owner(), to.owner()), _ -> new ArrayList<>())
                                .add(from.range())));
        return byPair.entrySet().stream()
                .map(pair -> new Move(
                        CellSet.of(pair.getValue()),
                        pair.getKey().getFirst(),
                        pair.getKey().getLast()))
                .toList();
    }

    private Range baseCellAt(long place) {
        return Range.of(Cells.parent(CellSet.leafAt(place), cells.baseLevel()));
    }
}
