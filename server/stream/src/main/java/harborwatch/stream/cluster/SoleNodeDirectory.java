package harborwatch.stream.cluster;

import harborwatch.model.CellMap;
import java.util.List;
import java.util.function.Supplier;

/** For shards that run in one process, with no cluster around them: one node holds and leads them all. */
public record SoleNodeDirectory(CellMap cells, int shardCount, Supplier<Leader> worker) implements Directory {
    /** On node 1, in its first epoch. */
    public SoleNodeDirectory(CellMap cells, int shardCount) {
        this(cells, shardCount, () -> new Leader(1, 1));
    }

    @Override
    public List<Integer> replicas(int shard) {
        return List.of(worker.get().node());
    }

    @Override
    public Leader leader(int shard) {
        return worker.get();
    }
}
