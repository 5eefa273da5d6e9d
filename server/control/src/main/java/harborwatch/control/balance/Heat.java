package harborwatch.control.balance;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.stream.shard.ShardReport;
import harborwatch.stream.shard.ShardReport.Load;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Where load has fallen lately, in observations a second. It is kept by place and not by shard, so a move changes
 * the shards' totals at once, with no wait for new reports.
 */
final class Heat {
    /** About a kilometre. Smaller cells would be all edge. */
    static final int FINEST_LEVEL = 13;

    private record Round(long atMs, Long2DoubleMap rateByCell) {}

    private final long spanMs;
    private final long roundEveryMs;
    private final Deque<Round> rounds = new ArrayDeque<>();

    Heat(long spanMs, long roundEveryMs) {
        this.spanMs = spanMs;
        this.roundEveryMs = roundEveryMs;
    }

    static int finestLevel(CellMap cells) {
        return Math.max(FINEST_LEVEL, cells.baseLevel());
    }

    void add(long nowMs, List<ShardReport> reports, CellMap cells) {
        rounds.removeIf(round -> round.atMs() <= nowMs - spanMs);
        if (!rounds.isEmpty() && nowMs - rounds.getLast().atMs() < roundEveryMs) {
            return;
        }
        var rateByCell = new Long2DoubleOpenHashMap();
        for (ShardReport report : reports) {
            Load load = report.load();
            if (load != null) {
                for (long leaf : load.sampledLeaves()) {
                    double rate = load.observationsPerSecond() / load.sampledLeaves().length;
                    rateByCell.addTo(Cells.parent(leaf, finestLevel(cells)), rate);
                }
            }
        }
        rounds.add(new Round(nowMs, rateByCell));
    }

    /** True once a third of the span is covered. */
    boolean isWarm() {
        return !rounds.isEmpty() && rounds.getLast().atMs() - rounds.getFirst().atMs() >= spanMs / 3;
    }

    /** The mean rate of each finest cell that has any. */
    Long2DoubleMap rateByCell() {
        var mean = new Long2DoubleOpenHashMap();
        for (Round round : rounds) {
            for (Long2DoubleMap.Entry cell : round.rateByCell().long2DoubleEntrySet()) {
                mean.addTo(cell.getLongKey(), cell.getDoubleValue() / rounds.size());
            }
        }
        return mean;
    }
}
