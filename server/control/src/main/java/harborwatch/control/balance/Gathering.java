package harborwatch.control.balance;

import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns hashed regions that have lasting traffic into a few ranges, cut so that the shards end up level. */
final class Gathering {
    /** A region has 64 base cells. */
    private static final int LEVELS_ABOVE_BASE = 3;

    private static final double LEAST_RATE = 500;
    /** The sooner new traffic is gathered, the fewer tracks and ids there are to move. */
    private static final long LASTING_MS = 1_000;
    /** Fewer and larger ranges are worth leaving their shards this far above the mean. */
    private static final double FULLEST_OVER_MEAN = 1.1;

    private final Map<Range, Long> busySinceMs = new HashMap<>();

    /** Leaves alone the regions in which a shard that is not {@code free} has anything. */
    void plan(Layout layout, Set<Integer> free, long nowMs) {
        List<Range> busy =
                layout.profile.loadedCells(Math.max(0, layout.cells().baseLevel() - LEVELS_ABOVE_BASE)).stream()
                        .filter(region -> layout.profile.rate(region) >= LEAST_RATE
                                && !layout.cells().isAssigned(region))
                        .toList();
        busySinceMs.keySet().retainAll(Set.copyOf(busy));
        busy.forEach(region -> busySinceMs.putIfAbsent(region, nowMs));
        List<Range> still = busy.stream()
                .filter(region -> layout.cells().runsIn(region).stream().allMatch(run -> free.contains(run.owner())))
                .toList();
        if (still.stream().anyMatch(region -> nowMs - busySinceMs.getOrDefault(region, nowMs) >= LASTING_MS)) {
            deal(layout, CellSet.of(still).ranges());
        }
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
