package harborwatch.control.balance;

import com.google.common.collect.Sets;
import harborwatch.control.plan.GroupReport;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.stream.shard.ShardReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Decides which cells to move, by the time that workers spend on them, so a slow machine or a costly crowd gets less
 * water. A worker that is short of time is relieved within seconds. Lasting unevenness is levelled slowly, since a storm's
 * bursts must not move anything. Every move narrows a gap or removes an edge, so none is undone while the load stays as it is.
 */
public final class Balancer {
    /** If {@code from} is {@code to}, the cells only stop being hashed. */
    public record Move(CellSet cells, int from, int to) {}

    private static final double OVERLOADED_BUSY_FRACTION = 0.6;
    private static final double EASY_BUSY_FRACTION = 0.4;
    private static final int OVERLOADED_ROUNDS = 3;
    private static final long FALLING_BEHIND_MS = 500;
    private static final double OVERLOADED_OVER_MEAN = 1.2;
    private static final double UNEVEN_OVER_MEAN = 1.25;
    private static final double VERY_UNEVEN_OVER_MEAN = 1.5;
    /** Below this, being busier than others delays little, so more unevenness is let be. */
    private static final double DELAYING_BUSY_FRACTION = 0.3;
    /** Moved cells cost their new worker another share of its time than their old one, which takes a while to show. */
    private static final long REST_AFTER_MOVE_MS = 12_000;

    private static final double IDLE_OF_MEAN = 0.6;
    private static final double LEAST_RATE_TO_LEVEL = 2_000;
    private static final long JOIN_EVERY_MS = 20_000;
    private static final double MOST_OVERLOADED_TO_GATHER = 0.1;

    /** Water can cost a new node several times what it cost a warm one. So it gets this share of a worker's time at once, at most. */
    private static final double NEWCOMERS_SLICE = 0.08;

    /** What a slice costs shows within this time, and so does an overload that only paused. */
    private static final long SHOWS_WITHIN_MS = 3_000;

    private final Heat recent = new Heat(3, 256);
    private final Heat lasting = new Heat(24, 64);
    private final Gathering gathering = new Gathering();
    private final Map<Integer, Integer> overloadedRounds = new HashMap<>();
    private final Map<Integer, Long> restsUntilMs = new HashMap<>();
    private final Map<Integer, Long> fullUntilMs = new HashMap<>();
    private Set<Integer> newcomers = Set.of();
    private Set<Integer> takenOver = Set.of();
    private long movedAtMs;

    /** Names the shards whose nodes have just joined the cluster, and have yet to show their speed. */
    public void setNewcomers(Set<Integer> shards) {
        newcomers = shards;
    }

    /** Names the shards whose new workers still have a backlog. Their load says nothing yet, and a move would only add to it. */
    public void setTakenOver(Set<Integer> shards) {
        takenOver = shards;
    }

    /**
     * To be called once for each round of reports.
     *
     * @param reports the newest from each worker that is alive; other shards are left alone
     * @param cells the map without the moves that are {@code underWay}
     * @param gathers whether to turn hashed water into ranges
     */
    public List<Move> plan(
            long nowMs, Collection<ShardReport> reports, CellMap cells, Collection<Move> underWay, boolean gathers) {
        fullUntilMs.values().removeIf(untilMs -> nowMs >= untilMs);
        recent.add(reports);
        lasting.add(reports);
        Set<Integer> workers = new TreeSet<>();
        for (ShardReport report : reports) {
            ShardReport.Load load = report.load();
            if (load != null) {
                workers.add(report.shard());
                int before = overloadedRounds.getOrDefault(report.shard(), 0);
                // A queue that is growing would reach its limit before the usual rounds had passed.
                int rounds = before + (load.lagMs() > FALLING_BEHIND_MS ? OVERLOADED_ROUNDS : 1);
                overloadedRounds.put(report.shard(), load.busyFraction() > OVERLOADED_BUSY_FRACTION ? rounds : 0);
                if (load.lagMs() > GroupReport.KEEPING_UP_MS) {
                    fullUntilMs.put(report.shard(), nowMs + SHOWS_WITHIN_MS);
                }
            }
        }
        var free = new HashSet<>(Sets.difference(workers, takenOver));
        CellMap expected = cells;
        for (Move move : underWay) {
            expected = expected.assign(move.cells(), move.to());
            free.removeAll(List.of(move.from(), move.to()));
            awaitCostOf(move, nowMs);
        }
        var now = layOut(recent, expected, workers);
        List<Move> moves = relieveOverloaded(now, free);
        moves.forEach(move -> gathering.spare(move.from()));
        if (moves.isEmpty() && lasting.isWarm()) {
            var usual = layOut(lasting, expected, workers);
            if (gathers
                    && workers.stream().filter(this::isOverloaded).count()
                            <= MOST_OVERLOADED_TO_GATHER * workers.size()) {
                moves = gathering.advance(usual, Sets.filter(free, this::hasTime), nowMs);
            }
            if (moves.isEmpty() && !(gathers && gathering.isUnderWay())) {
                moves = level(usual, now, free, nowMs);
            }
        }
        for (Move move : moves) {
            movedAtMs = nowMs;
            restsUntilMs.put(move.from(), nowMs + REST_AFTER_MOVE_MS);
            restsUntilMs.put(move.to(), nowMs + REST_AFTER_MOVE_MS);
            awaitCostOf(move, nowMs);
        }
        return moves;
    }

    private Layout layOut(Heat heat, CellMap cells, Set<Integer> workers) {
        var layout = new Layout(heat.profile(), cells, workers);
        newcomers.forEach(shard -> layout.ration(shard, NEWCOMERS_SLICE));
        return layout;
    }

    private void awaitCostOf(Move move, long nowMs) {
        if (newcomers.contains(move.to())) {
            fullUntilMs.put(move.to(), nowMs + SHOWS_WITHIN_MS);
        }
    }

    private List<Move> relieveOverloaded(Layout layout, Set<Integer> free) {
        double mean = layout.meanCost();
        IntPredicate gives = shard ->
                isOverloaded(shard) && layout.costOf(shard) > Math.max(OVERLOADED_OVER_MEAN * mean, EASY_BUSY_FRACTION);
        // When every worker is short of time, a move only adds work.
        IntPredicate takes = shard -> free.contains(shard) && hasTime(shard);
        layout.coldestFirst().reversed().stream()
                .filter(free::contains)
                .forEach(shard -> Levelling.relieve(layout, shard, gives, takes, Math.max(mean, EASY_BUSY_FRACTION)));
        return layout.moves();
    }

    private List<Move> level(Layout layout, Layout now, Set<Integer> free, long nowMs) {
        double mean = Math.max(0, layout.meanCost());
        double meanNow = now.meanCost();
        IntPredicate takes = shard ->
                free.contains(shard) && hasTime(shard) && nowMs >= restsUntilMs.getOrDefault(shard, Long.MIN_VALUE);
        double uneven = Math.clamp(DELAYING_BUSY_FRACTION, UNEVEN_OVER_MEAN * mean, VERY_UNEVEN_OVER_MEAN * mean);
        IntPredicate takesAsIdle = shard -> takes.test(shard) && layout.costOf(shard) < IDLE_OF_MEAN * mean;
        for (int giver : layout.coldestFirst().reversed()) {
            if (nowMs >= restsUntilMs.getOrDefault(giver, Long.MIN_VALUE)
                    && free.contains(giver)
                    && now.costOf(giver) > meanNow
                    && layout.rateOf(giver) > LEAST_RATE_TO_LEVEL) {
                Levelling.relieve(layout, giver, shard -> layout.costOf(shard) > uneven, takes, mean);
                Levelling.relieve(layout, giver, shard -> layout.costOf(shard) > mean, takesAsIdle, mean);
            }
        }
        if (layout.moves().isEmpty() && nowMs - movedAtMs >= JOIN_EVERY_MS) {
            movedAtMs = nowMs;
            layout.coldestFirst().stream()
                    .filter(free::contains)
                    .forEach(shard -> Levelling.join(layout, shard, takes));
        }
        return layout.moves();
    }

    private boolean hasTime(int shard) {
        return overloadedRounds.getOrDefault(shard, 0) == 0 && !fullUntilMs.containsKey(shard);
    }

    private boolean isOverloaded(int shard) {
        return overloadedRounds.getOrDefault(shard, 0) >= OVERLOADED_ROUNDS;
    }
}
