package harborwatch.control.balance;

import harborwatch.control.balance.Balancer.Move;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns hashed regions that have lasting traffic into a few ranges, cut so that the shards end up level. Nearly every
 * track moves, so this waits until the tracks have settled and the workers have time, and then goes a little at a time.
 */
final class Gathering {
    /** A region has 64 base cells. */
    private static final int LEVELS_ABOVE_BASE = 3;

    private static final double LEAST_RATE = 500;
    /** Lets a new coast's tracks settle, since moving young ones adds brief doubles. */
    private static final long LASTING_MS = 20_000;
    /** Fewer and larger ranges are worth leaving their shards this far above the mean. */
    private static final double FULLEST_OVER_MEAN = 1.1;

    private static final double MOST_OF_MEAN_A_ROUND = 0.04;
    /** What has not moved by then is planned afresh. */
    private static final long PLAN_LASTS_MS = 60_000;

    private final Map<Range, Long> busySinceMs = new HashMap<>();
    /** The shards are level only when all of these are made. */
    private final List<Move> planned = new ArrayList<>();

    private long plannedAtMs;

    boolean isUnderWay() {
        return !planned.isEmpty();
    }

    /** The plan is older than the shard's trouble, and would give back what it has been relieved of. */
    void spare(int shard) {
        planned.removeIf(move -> move.to() == shard);
    }

    /**
     * The moves to start in this round. A round that makes a new plan edits {@code layout}, and starts none.
     *
     * @param ready the shards that have time for a move
     */
    List<Move> advance(Layout layout, Set<Integer> ready, long nowMs) {
        if (isUnderWay()) {
            planned.removeIf(move ->
                    nowMs - plannedAtMs > PLAN_LASTS_MS || !layout.cells().belongsTo(move.cells(), move.from()));
            return next(layout, ready);
        }
        List<Range> regions = lastingRegions(layout, nowMs);
        if (!regions.isEmpty()) {
            deal(layout, regions);
            planned.addAll(layout.moves());
            plannedAtMs = nowMs;
        }
        return List.of();
    }

    /** Regions that began together come together, or the first would be cut into a sliver for each shard. */
    private List<Range> lastingRegions(Layout layout, long nowMs) {
        List<Range> busy =
                layout.profile.loadedCells(Math.max(0, layout.cells().baseLevel() - LEVELS_ABOVE_BASE)).stream()
                        .filter(region -> layout.profile.rate(region) >= LEAST_RATE
                                && !layout.cells().isAssigned(region))
                        .toList();
        busySinceMs.keySet().retainAll(Set.copyOf(busy));
        busy.forEach(region -> busySinceMs.putIfAbsent(region, nowMs));
        if (busySinceMs.values().stream().allMatch(sinceMs -> nowMs - sinceMs < LASTING_MS)) {
            return List.of();
        }
        return CellSet.of(busy.stream()
                        .filter(region -> nowMs - busySinceMs.getOrDefault(region, nowMs) >= LASTING_MS / 2)
                        .toList())
                .ranges();
    }

    /** The fullest shards give first, and each gives and takes about as much, so they stay nearly level on the way. */
    private List<Move> next(Layout layout, Set<Integer> ready) {
        planned.sort(Comparator.comparingDouble(move -> layout.costOf(move.to()) - layout.costOf(move.from())));
        var given = new HashMap<Integer, Double>();
        var taken = new HashMap<Integer, Double>();
        double most = MOST_OF_MEAN_A_ROUND * layout.meanCost();
        var moves = new ArrayList<Move>();
        for (Move move : planned) {
            if (ready.contains(move.from())
                    && ready.contains(move.to())
                    && given.getOrDefault(move.from(), 0.0) <= most
                    && taken.getOrDefault(move.to(), 0.0) <= most) {
                double cost = move.cells().ranges().stream()
                        .mapToDouble(layout.profile::cost)
                        .sum();
                given.merge(move.from(), cost, Double::sum);
                taken.merge(move.to(), cost, Double::sum);
                moves.add(move);
            }
        }
        planned.removeAll(Set.copyOf(moves));
        return moves;
    }

    private static void deal(Layout layout, List<Range> regions) {
        var kept = new HashMap<Integer, Double>();
        layout.coldestFirst().forEach(shard -> kept.put(shard, layout.costOf(shard)));
        for (Range region : regions) {
            for (Run run : layout.cells().runsIn(region)) {
                kept.merge(run.owner(), -layout.profile.cost(run.range()), Double::sum);
            }
        }
        double left = regions.stream().mapToDouble(layout.profile::cost).sum();
        var takers = new ArrayDeque<>(takers(kept, left, FULLEST_OVER_MEAN * layout.meanCost()));
        for (Range region : regions) {
            for (Range rest = region; rest.first() < rest.end(); ) {
                int shard = takers.getFirst();
                double level = (left + takers.stream().mapToDouble(kept::get).sum()) / takers.size();
                double room = level - kept.getOrDefault(shard, 0.0);
                Range part = takers.size() == 1 ? rest : layout.profile.head(rest, room);
                if (part.first() < part.end()) {
                    layout.give(part, shard);
                }
                double cost = layout.profile.cost(part);
                left -= cost;
                kept.merge(shard, cost, Double::sum);
                if (takers.size() > 1 && (part.end() < rest.end() || room - cost < (FULLEST_OVER_MEAN - 1) * level)) {
                    takers.removeFirst();
                }
                rest = new Range(part.end(), rest.end());
            }
        }
    }

    /** The fewest shards that have room. A node's shards are numbered together, so this order parts them on the curve. */
    private static List<Integer> takers(Map<Integer, Double> kept, double cost, double fullest) {
        List<Integer> emptiestFirst = kept.keySet().stream()
                .sorted(Comparator.<Integer>comparingDouble(kept::get).thenComparing(Comparator.naturalOrder()))
                .toList();
        int count = 0;
        double total = cost;
        boolean emptyOnesLeft = true;
        while (count < emptiestFirst.size() && (count == 0 || total > count * fullest || emptyOnesLeft)) {
            total += kept.getOrDefault(emptiestFirst.get(count++), 0.0);
            emptyOnesLeft = count < emptiestFirst.size()
                    && kept.getOrDefault(emptiestFirst.get(count), 0.0) < total / count / 2;
        }
        return emptiestFirst.subList(0, count).stream()
                .sorted(Comparator.<Integer>comparingInt(shard -> shard % 2).thenComparing(Comparator.naturalOrder()))
                .toList();
    }
}
