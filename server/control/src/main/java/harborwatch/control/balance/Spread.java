package harborwatch.control.balance;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleRBTreeMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** How some {@link Heat} falls on the shards under one cell map. */
final class Spread {
    // Each level finer makes more edge, so a finer cell must fit this much better to be chosen.
    private static final double GAIN_KEPT_PER_LEVEL = 0.85;
    // A move that gains less than this share of the best conceivable is not worth its stall.
    private static final double LEAST_GAIN = 0.02;

    private final CellMap cells;
    private final Map<Integer, Long2DoubleMap> ratesByShard = new HashMap<>();
    private final Map<Integer, Double> totals = new HashMap<>();

    Spread(Heat heat, CellMap cells) {
        this.cells = cells;
        for (Long2DoubleMap.Entry cell : heat.rateByCell().long2DoubleEntrySet()) {
            // Setting the lowest bit turns a cell's id into that of the leaf at its centre.
            int owner = cells.ownerOf(cell.getLongKey() | 1);
            ratesByShard
                    .computeIfAbsent(owner, _ -> new Long2DoubleRBTreeMap())
                    .put(cell.getLongKey(), cell.getDoubleValue());
            totals.merge(owner, cell.getDoubleValue(), Double::sum);
        }
    }

    double rateOf(int shard) {
        return totals.getOrDefault(shard, 0.0);
    }

    double rateIn(int shard, long cell) {
        return ratesOf(shard).long2DoubleEntrySet().stream()
                .filter(finest -> Cells.contains(cell, finest.getLongKey() | 1))
                .mapToDouble(Long2DoubleMap.Entry::getDoubleValue)
                .sum();
    }

    /** The shard's cell whose rate is nearest {@code wanted}, among those below {@code limit}. */
    OptionalLong cellToGive(int shard, double wanted, double limit, int finestLevel) {
        OptionalLong best = OptionalLong.empty();
        double bestGain = LEAST_GAIN;
        double worth = 1;
        for (int level = cells.baseLevel(); level <= finestLevel; level++) {
            for (Long2DoubleMap.Entry cell : ratesAt(shard, level).long2DoubleEntrySet()) {
                double rate = cell.getDoubleValue();
                double gain = worth * (1 - Math.abs(rate - wanted) / wanted);
                if (gain > bestGain && rate < limit && cells.ownerOfWhole(cell.getLongKey()) == shard) {
                    bestGain = gain;
                    best = OptionalLong.of(cell.getLongKey());
                }
            }
            worth *= GAIN_KEPT_PER_LEVEL;
        }
        return best;
    }

    private Long2DoubleMap ratesAt(int shard, int level) {
        var rates = new Long2DoubleRBTreeMap();
        for (Long2DoubleMap.Entry finest : ratesOf(shard).long2DoubleEntrySet()) {
            rates.addTo(Cells.parent(finest.getLongKey(), level), finest.getDoubleValue());
        }
        return rates;
    }

    private Long2DoubleMap ratesOf(int shard) {
        return ratesByShard.getOrDefault(shard, new Long2DoubleRBTreeMap());
    }
}
