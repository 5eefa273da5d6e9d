package harborwatch.control.balance;

import harborwatch.model.CellSet.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Moves the ends of ranges from fuller shards to emptier ones, and joins small ranges to their neighbours. */
final class Levelling {
    private static final int MAX_STEPS_PER_SHARD = 16;
    // Keeping well below the gap means that the receiver cannot become the next one to be relieved.
    private static final double MOST_OF_GAP = 0.8;
    /** A step that makes a new edge must gain this much more than one that shifts an old one. */
    private static final double NEW_EDGE_PENALTY = 1.6;

    private static final double LEAST_GAIN_OF_MEAN = 0.04;
    private static final double SMALL_OF_MEAN = 0.2;
    private static final double JOIN_UP_TO_OVER_MEAN = 1.1;

    private record Step(Range range, int to, double gain) {}

    private Levelling() {}

    /**
     * Relieves one shard, for as long as it {@code gives}.
     *
     * @param fullest what no receiver is to go above
     */
    static void relieve(Layout layout, int from, IntPredicate gives, IntPredicate takes, double fullest) {
        for (int steps = 0; steps < MAX_STEPS_PER_SHARD && gives.test(from); steps++) {
            OptionalInt coldest = layout.coldestFirst().stream()
                    .mapToInt(Integer::intValue)
                    .filter(takes)
                    .findFirst();
            var options = new ArrayList<Step>();
            for (Range range : layout.rangesOf(from)) {
                for (boolean atStart : List.of(true, false)) {
                    OptionalInt neighbour = layout.neighbourOf(range, atStart);
                    IntStream.concat(neighbour.stream().filter(takes), coldest.stream())
                            .forEach(to -> step(layout, from, range, atStart, to, fullest)
                                    .ifPresent(options::add));
                }
            }
            Optional<Step> best = options.stream()
                    .filter(step -> step.gain() > LEAST_GAIN_OF_MEAN * layout.meanCost())
                    .max(Comparator.comparingDouble(Step::gain));
            if (best.isEmpty()) {
                return;
            }
            layout.give(best.get().range(), best.get().to());
        }
    }

    /**
     * Gives a shard's small ranges, and its idle parts of split base cells, to neighbours on the curve that have room. Idle
     * ranges stay as they are, or traffic that returned would all fall on one shard.
     */
    static void join(Layout layout, int from, IntPredicate takes) {
        double mean = layout.meanCost();
        for (Range range : layout.rangesOf(from)) {
            double cost = layout.profile.cost(range);
            boolean isSmall = cost > 0
                    && cost <= SMALL_OF_MEAN * mean
                    && cost < layout.costOf(from) / 2
                    && layout.cells().isAssigned(range);
            for (boolean atStart : List.of(true, false)) {
                Range part = isSmall ? range : layout.splitBaseCellAt(range, atStart);
                double partCost = layout.profile.cost(part);
                int to = layout.neighbourOf(range, atStart).orElse(from);
                boolean fits =
                        partCost == 0 || (isSmall && layout.costOf(to) + partCost <= JOIN_UP_TO_OVER_MEAN * mean);
                if (part.first() < part.end() && to != from && takes.test(to) && fits) {
                    layout.give(part, to);
                    break;
                }
            }
        }
    }

    private static Optional<Step> step(Layout layout, int from, Range range, boolean atStart, int to, double fullest) {
        double gap = layout.costOf(from) - layout.costOf(to);
        double wanted = Math.min(gap / 2, Math.min(fullest, layout.limitOf(to)) - layout.costOf(to));
        if (wanted <= 0) {
            return Optional.empty();
        }
        Range part = atStart ? layout.profile.head(range, wanted) : layout.profile.tail(range, wanted);
        double cost = layout.profile.cost(part);
        boolean addsEdge =
                !part.equals(range) && !layout.neighbourOf(range, atStart).equals(OptionalInt.of(to));
        double gain = (wanted - Math.abs(cost - wanted)) / (addsEdge ? NEW_EDGE_PENALTY : 1);
        return cost < MOST_OF_GAP * gap ? Optional.of(new Step(part, to, gain)) : Optional.empty();
    }
}
