package harborwatch.control.balance;

import com.google.common.geometry.S2CellId;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.stream.shard.ShardReport;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Decides which cells to move. A worker that is short of time is relieved within seconds, down to small cells.
 * Lasting unevenness is levelled slowly and only in large cells, since a storm's bursts must not move anything.
 * Fragments that have gone cold are joined again. Every move narrows a gap between two shards, so none is undone
 * while the load stays as it is.
 */
public final class Balancer {
    /** Giving away a cell smaller than a base cell is a split. */
    public record Move(long cell, int from, int to) {}

    private static final double STRAINED_BUSY_FRACTION = 0.6;
    private static final int STRAINED_ROUNDS = 3;
    private static final double STRAINED_OVER_MEAN = 1.2;
    private static final double UNEVEN_OVER_MEAN = 1.35;
    private static final double LEAST_RATE_TO_LEVEL = 2_000;
    // Keeping well below the gap means that the receiver cannot become the next one to be relieved.
    private static final double MOST_OF_GAP = 0.8;
    private static final double COLD_SHARE_OF_MEAN = 0.005;
    private static final long JOIN_AFTER_MS = 60_000;

    private final Heat recent = new Heat(3_000, 500);
    private final Heat lasting = new Heat(60_000, 2_000);
    private final Map<Integer, Integer> strainedRounds = new HashMap<>();
    private final Map<Long, Long> fragmentSinceMs = new HashMap<>();

    /**
     * To be called about once a second. Each shard is in at most one move at a time.
     *
     * @param reports the newest from each worker that is alive; other shards are left alone
     * @param cells the map without the moves that are {@code underWay}
     */
    public List<Move> plan(long nowMs, List<ShardReport> reports, CellMap cells, List<Move> underWay) {
        recent.add(nowMs, reports, cells);
        lasting.add(nowMs, reports, cells);
        SortedSet<Integer> workers = new TreeSet<>();
        for (ShardReport report : reports) {
            ShardReport.Load load = report.load();
            if (load != null) {
                workers.add(report.shard());
                int before = strainedRounds.getOrDefault(report.shard(), 0);
                strainedRounds.put(report.shard(), load.busyFraction() > STRAINED_BUSY_FRACTION ? before + 1 : 0);
            }
        }
        SortedSet<Integer> free = new TreeSet<>(workers);
        CellMap expected = cells;
        for (Move move : underWay) {
            expected = expected.assign(move.cell(), move.to());
            free.removeAll(List.of(move.from(), move.to()));
        }

        var moves = new ArrayList<Move>();
        if (workers.stream().anyMatch(this::isStrained)) {
            var spread = new Spread(recent, expected);
            double mean = mean(spread, workers);
            IntPredicate gives = shard -> isStrained(shard) && spread.rateOf(shard) > STRAINED_OVER_MEAN * mean;
            // When every worker is short of time, a move only adds work.
            free.removeIf(shard -> isStrained(shard) && !gives.test(shard));
            level(spread, mean, gives, Heat.finestLevel(cells), free, moves);
        } else if (lasting.isWarm()) {
            var spread = new Spread(lasting, expected);
            var spreadNow = new Spread(recent, expected);
            double mean = mean(spread, workers);
            double uneven = Math.max(LEAST_RATE_TO_LEVEL, UNEVEN_OVER_MEAN * mean);
            double meanNow = mean(spreadNow, workers);
            IntPredicate gives = shard -> spread.rateOf(shard) > uneven && spreadNow.rateOf(shard) > meanNow;
            level(spread, mean, gives, Math.min(cells.baseLevel() + 1, Heat.finestLevel(cells)), free, moves);
            joinColdFragments(nowMs, spread, COLD_SHARE_OF_MEAN * mean, expected, free, moves);
        }
        return moves;
    }

    private boolean isStrained(int shard) {
        return strainedRounds.getOrDefault(shard, 0) >= STRAINED_ROUNDS;
    }

    private static double mean(Spread spread, Set<Integer> shards) {
        return shards.stream().mapToDouble(spread::rateOf).average().orElse(0);
    }

    /** Pairs the hottest shards with the coldest. */
    private static void level(
            Spread spread, double mean, IntPredicate gives, int finestLevel, Set<Integer> free, List<Move> moves) {
        List<Integer> coldestFirst =
                free.stream().sorted(Comparator.comparingDouble(spread::rateOf)).toList();
        int nextReceiver = 0;
        for (int from : coldestFirst.reversed()) {
            int to = coldestFirst.get(nextReceiver);
            if (spread.rateOf(to) >= mean || !gives.test(from)) {
                continue;
            }
            double wanted = Math.min(spread.rateOf(from) - mean, mean - spread.rateOf(to));
            double limit = MOST_OF_GAP * (spread.rateOf(from) - spread.rateOf(to));
            var cell = spread.cellToGive(from, wanted, limit, finestLevel);
            if (cell.isPresent()) {
                claim(new Move(cell.getAsLong(), from, to), free, moves);
                nextReceiver++;
            }
        }
    }

    private void joinColdFragments(
            long nowMs, Spread spread, double coldRate, CellMap cells, Set<Integer> free, List<Move> moves) {
        fragmentSinceMs.keySet().retainAll(cells.moved().keySet());
        for (Long2IntMap.Entry fragment : cells.moved().long2IntEntrySet()) {
            long cell = fragment.getLongKey();
            int owner = fragment.getIntValue();
            if (nowMs - fragmentSinceMs.computeIfAbsent(cell, _ -> nowMs) >= JOIN_AFTER_MS
                    && free.contains(owner)
                    && spread.rateIn(owner, cell) <= coldRate) {
                int keeper = mainOwner(cells, new S2CellId(Cells.parent(cell, cells.baseLevel())));
                if (keeper != owner && free.contains(keeper)) {
                    claim(new Move(cell, owner, keeper), free, moves);
                }
            }
        }
    }

    /** The shard with the most area in a base cell. A join only adds to its lead, so joins never alternate. */
    private static int mainOwner(CellMap cells, S2CellId baseCell) {
        var areaByOwner = new HashMap<Integer, Double>();
        addAreas(cells, baseCell, 1, areaByOwner);
        return areaByOwner.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    private static void addAreas(CellMap cells, S2CellId cell, double area, Map<Integer, Double> areaByOwner) {
        int owner = cells.ownerOfWhole(cell.id());
        if (owner == CellMap.MIXED) {
            cell.children().forEach(child -> addAreas(cells, child, area / 4, areaByOwner));
        } else {
            areaByOwner.merge(owner, area, Double::sum);
        }
    }

    private static void claim(Move move, Set<Integer> free, List<Move> moves) {
        free.removeAll(List.of(move.from(), move.to()));
        moves.add(move);
    }
}
