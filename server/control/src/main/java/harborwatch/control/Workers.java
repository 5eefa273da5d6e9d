package harborwatch.control;

import harborwatch.control.plan.WorkerSpread.Handover;
import harborwatch.stream.shard.ShardReport;
import java.util.concurrent.CompletableFuture;

/** The shards' workers, wherever they run. Thread-safe, and no call blocks. */
public interface Workers {
    /** Fails if the shard has no worker that answers. */
    CompletableFuture<ShardReport> report(int shard);

    /** Whether the shard's worker has started to give the cell away. */
    CompletableFuture<Boolean> moveCell(int shard, long cell, int toShard);

    /** Best effort. */
    void handOver(Handover handover);
}
