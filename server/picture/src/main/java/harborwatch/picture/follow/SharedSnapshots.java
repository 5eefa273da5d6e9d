package harborwatch.picture.follow;

import harborwatch.stream.shard.ShardSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes the snapshots of this node's replicas that searches and new areas need. Each stops its replica while the rows are copied, so
 * all who ask at once share one, and a large shard rests between them.
 */
public final class SharedSnapshots {
    /** Copying takes about a thirtieth of the rest that follows. */
    private static final int ROWS_FOR_A_MS_OF_REST = 500;
    /** Well within the time that others wait for an answer. */
    private static final long LONGEST_REST_MS = 400;

    private static final class Shard {
        final List<CompletableFuture<ShardSnapshot>> waiting = new ArrayList<>();
        long nextAtMs = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final Map<Integer, Shard> shards = new HashMap<>();

    public SharedSnapshots(Loop loop) {
        this.loop = loop;
    }

    /** From any thread. The snapshot is taken after the call, and worked on where neither its replica nor a reader waits. */
    public <T> CompletableFuture<T> examine(int shard, Function<ShardSnapshot, T> work) {
        var taken = new CompletableFuture<ShardSnapshot>();
        CompletableFuture<T> result = taken.thenApply(work);
        loop.post(() -> shards.computeIfAbsent(shard, _ -> new Shard()).waiting.add(taken));
        return result;
    }

    /** Returns true if nobody is left waiting. */
    public boolean poll() {
        shards.entrySet().removeIf(shard -> takeIfDue(shard.getKey(), shard.getValue()));
        return shards.values().stream().allMatch(shard -> shard.waiting.isEmpty());
    }

    /** Returns true if the shard is at rest. */
    private boolean takeIfDue(int number, Shard shard) {
        long nowMs = loop.nowMs();
        if (nowMs < shard.nextAtMs || shard.waiting.isEmpty()) {
            return nowMs >= shard.nextAtMs;
        }
        List<CompletableFuture<ShardSnapshot>> askers = List.copyOf(shard.waiting);
        shard.waiting.clear();
        // A replica that does not answer must not hold up those who ask later.
        shard.nextAtMs = nowMs + LONGEST_REST_MS;
        CompletableFuture<Integer> rows = loop.context().local().examine(number, snapshot -> {
            askers.forEach(asker -> asker.complete(snapshot));
            return snapshot.tracks().size();
        });
        loop.when(
                rows,
                count -> shard.nextAtMs = nowMs + Math.min(LONGEST_REST_MS, count / ROWS_FOR_A_MS_OF_REST),
                failure -> {
                    shard.nextAtMs = nowMs;
                    askers.forEach(asker -> asker.completeExceptionally(failure));
                });
        return false;
    }
}
