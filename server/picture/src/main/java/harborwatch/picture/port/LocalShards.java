package harborwatch.picture.port;

import harborwatch.stream.log.LogReader;
import harborwatch.stream.shard.ShardSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The replicas that this node hosts. Thread-safe, and no call blocks. For any other shard the futures fail. */
public interface LocalShards {
    CompletableFuture<ShardSnapshot> snapshot(int shard);

    /** Works on a snapshot, on a thread that neither the replica nor a reader waits for. */
    default <T> CompletableFuture<T> examine(int shard, Function<ShardSnapshot, T> work) {
        return snapshot(shard).thenApply(work);
    }

    /** {@link LogReader#read}, off the caller's thread. Fails with what that throws. */
    CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes);

    /** The last epoch whose worker ran in this process, if the replica has applied all that it committed; or else 0. */
    default long ledEpoch(int shard) {
        return 0;
    }

    /** Whether the shard's next commits are on their way to the replica here, as quickly as its link allows. */
    default boolean isFed(int shard) {
        return false;
    }
}
