package harborwatch.stream.shard;

import harborwatch.model.CellMap;

/**
 * A shard's fixed settings.
 *
 * @param foundingCells the cluster's cell map before any move; the same on every replica, for ever
 * @param tickMs the time between two records, unless the worker is short of time
 */
public record ShardConfig(int shard, CellMap foundingCells, long tickMs) {
    public static final long DEFAULT_TICK_MS = 25;
    /** A track id ends in the number of the shard where it was born. */
    public static final int SHARD_BITS = 12;

    public static final int MAX_SHARDS = 1 << SHARD_BITS;

    public ShardConfig {
        if (shard < 0 || shard >= MAX_SHARDS) {
            throw new IllegalArgumentException("shard " + shard + " is outside 0.." + (MAX_SHARDS - 1));
        }
    }
}
