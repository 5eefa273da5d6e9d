package harborwatch.node.hosting;

import harborwatch.history.Backups;
import harborwatch.picture.port.LocalShards;
import harborwatch.storage.Replica;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.message.Message;
import harborwatch.stream.shard.ShardReport;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.worker.ShardReplica;
import harborwatch.tracking.SensorEstimate;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shard replicas on this node, and what each worker last said of itself. Thread-safe, and no call blocks. */
public final class HostedShards implements Backups.Workers, LocalShards {
    private final Map<Integer, Hosted> shards = new ConcurrentHashMap<>();
    private final Executor diskReads;

    private static final class Hosted {
        final Replica<?> replica;
        /** Only for the replica's thread. */
        final ShardReplica shard;

        volatile @Nullable ShardReport report;
        volatile List<SensorEstimate> estimates = List.of();

        Hosted(Replica<?> replica, ShardReplica shard) {
            this.replica = replica;
            this.shard = shard;
        }
    }

    public HostedShards(Executor diskReads) {
        this.diskReads = diskReads;
    }

    @Override
    public CompletableFuture<ShardSnapshot> snapshot(int shard) {
        return ask(shard, ShardReplica::snapshot);
    }

    @Override
    public CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes) {
        return find(shard)
                .thenApplyAsync(
                        hosted -> {
                            try {
                                return hosted.replica.read(fromIndex, maxBytes);
                            } catch (IOException e) {
                                throw new CompletionException(e);
                            }
                        },
                        diskReads);
    }

    @Override
    public <T> CompletableFuture<T> examine(int shard, Function<ShardSnapshot, T> work) {
        return snapshot(shard).thenApplyAsync(work, diskReads);
    }

    @Override
    public long ledEpoch(int shard) {
        Hosted hosted = shards.get(shard);
        return hosted == null || !hosted.replica.hasAppliedAllCommits() ? 0 : hosted.shard.lastEpochLed();
    }

    @Override
    public boolean isFed(int shard) {
        Hosted hosted = shards.get(shard);
        return hosted != null && hosted.replica.isFed();
    }

    public boolean hasWorker() {
        return shards.values().stream()
                .anyMatch(hosted -> hosted.replica.status().leads());
    }

    /** For how long, in all, the workers here have stood still in the midst of a step. */
    public long waitedMs() {
        return shards.values().stream()
                .mapToLong(hosted -> hosted.replica.waitedMs())
                .sum();
    }

    /** Has the workers here renew their reports and estimates, each when its thread is free. */
    public void refresh(Consumer<ShardReport> renewed) {
        shards.values().forEach(hosted -> {
            if (hosted.replica.status().leads()) {
                hosted.replica.post(_ -> {
                    ShardReport report = hosted.shard.report();
                    hosted.report = report;
                    renewed.accept(report);
                    hosted.estimates = hosted.shard.sensorEstimates();
                });
            } else {
                hosted.estimates = List.of();
            }
        });
    }

    /** See {@link ShardReplica#onRenamed}. */
    public void onRenamed(LongList identities) {
        shards.values().forEach(hosted -> hosted.replica.post(_ -> hosted.shard.onRenamed(identities)));
    }

    public List<SensorEstimate> sensorEstimates() {
        return shards.values().stream()
                .flatMap(hosted -> hosted.estimates.stream())
                .toList();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
    public CompletableFuture<Void> whenDelivered(int shard, long sequence) {
        return ask(shard, replica -> replica.whenDelivered(sequence)).thenCompose(delivered -> delivered);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
    public CompletableFuture<Void> commitRestored(int shard, byte[] part) {
        return ask(shard, replica -> replica.commitRestored(part)).thenCompose(committed -> committed);
    }

    void add(int id, Replica<?> replica, ShardReplica shard) {
        shards.put(id, new Hosted(replica, shard));
    }

    void remove(int shard) {
        shards.remove(shard);
    }

    /** False if the shard is not here, or has too many waiting. */
    boolean deliver(Message.ToShard message) {
        Hosted hosted = shards.get(message.shard());
        if (hosted == null) {
            return false;
        }
        Runnable receive = hosted.shard.onArrival(message);
        return hosted.replica.post(_ -> receive.run(), hosted.shard.patienceMs());
    }

    <T> CompletableFuture<T> ask(int shard, Function<ShardReplica, T> question) {
        return find(shard).thenCompose(hosted -> hosted.replica.ask(_ -> question.apply(hosted.shard)));
    }

    CompletableFuture<Void> handOver(int shard, int toNode) {
        return find(shard).thenCompose(hosted -> hosted.replica.transferLeader(toNode));
    }

    @Nullable
    ShardReport lastReport(int shard) {
        Hosted hosted = shards.get(shard);
        return hosted == null ? null : hosted.report;
    }

    private CompletableFuture<Hosted> find(int shard) {
        Hosted hosted = shards.get(shard);
        return hosted == null
                ? CompletableFuture.failedFuture(new IOException("shard " + shard + " is not on this node"))
                : CompletableFuture.completedFuture(hosted);
    }
}
