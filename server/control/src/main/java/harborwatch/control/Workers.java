package harborwatch.control;

import harborwatch.control.plan.WorkerSpread.Handover;
import harborwatch.model.CellSet;
import harborwatch.stream.shard.ShardReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The shards' workers, wherever they run. Thread-safe, and no call blocks. */
public interface Workers {
    /** Fails if the shard has no worker that answers. */
    CompletableFuture<ShardReport> report(int shard);

    /** What workers have sent unasked since the last call: the newest of each. */
    List<ShardReport> takeReports();

    /** Whether the shard's worker has started to give the cells away. */
    CompletableFuture<Boolean> moveCells(int shard, CellSet cells, int toShard);

    /** Best effort. */
    void handOver(Handover handover);
}
