package harborwatch.control;

import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.shard.ShardReport;
import java.util.HashMap;
import java.util.Map;

/**
 * When a node sends its workers' reports to the controller. The larger the cluster, the less often, so that the
 * controller hears about as many each second whatever its size. A change of ownership goes at once. Thread-safe.
 */
public final class ReportSchedule {
    private static final long SHORTEST_ROUND_MS = 1_000;
    private static final long MS_PER_SHARD = 10;
    private static final int ROUNDS_WHILE_IDLE = 10;
    // The timer that asks runs a little late or early.
    private static final long SLACK_MS = 100;

    private record Sent(ShardReport report, Leader controller, long atMs) {}

    private final Map<Integer, Sent> sent = new HashMap<>();

    /** How often each busy worker reports, and the balancer plans. */
    static long roundMs(int shards) {
        return Math.max(SHORTEST_ROUND_MS, shards * MS_PER_SHARD);
    }

    /** If it says yes, it takes the report as sent. */
    public synchronized boolean isDue(ShardReport report, Leader controller, int shards, long nowMs) {
        Sent last = sent.get(report.shard());
        if (last != null
                && last.controller().equals(controller)
                && last.report().epoch() == report.epoch()
                && last.report().ownership().equals(report.ownership())) {
            int rounds = isIdle(report) && isIdle(last.report()) ? ROUNDS_WHILE_IDLE : 1;
            if (nowMs - last.atMs() < rounds * roundMs(shards) - SLACK_MS) {
                return false;
            }
        }
        sent.put(report.shard(), new Sent(report, controller, nowMs));
        return true;
    }

    private static boolean isIdle(ShardReport report) {
        ShardReport.Load load = report.load();
        return load == null || load.sampledLeaves().length == 0;
    }
}
