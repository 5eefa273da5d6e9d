package harborwatch.picture.view;

import harborwatch.model.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The last version of each track that was dropped lately, so that a lagging shard cannot bring it back. */
final class Tombstones {
    /** In log time. They are kept for up to twice this. */
    static final long KEPT_MS = 20_000;

    /** The status is final, unless the track was lost from sight. Only a merged track has a survivor. */
    record Tombstone(long version, Status status, long survivor) {}

    private Long2ObjectOpenHashMap<Tombstone> young = new Long2ObjectOpenHashMap<>();
    private Long2ObjectOpenHashMap<Tombstone> old = new Long2ObjectOpenHashMap<>();
    private long rotatedAt;

    void put(long id, Tombstone tombstone) {
        young.put(id, tombstone);
    }

    @Nullable
    Tombstone find(long id) {
        Tombstone found = young.get(id);
        return found == null ? old.get(id) : found;
    }

    void expire(long logTime) {
        if (Math.abs(logTime - rotatedAt) >= KEPT_MS) {
            rotatedAt = logTime;
            old = young;
            young = new Long2ObjectOpenHashMap<>(old.size());
        }
    }
}
