package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Copies the cluster's observations and trails out, item by item, and takes those of another cluster in. Thread-safe. */
public final class Backups {
    private static final String CHANNEL = "restore";
    private static final String DELIVERED = "transfers-delivered";
    /** An observation is forwarded this often at most. */
    private static final int HOPS = 2;

    private static final long COMMIT_TIMEOUT_MS = 10_000;
    private static final Pattern ID =
            Pattern.compile("observations-\\d{13}-\\d{1,6}-\\d{1,18}|trails-\\d{13}-\\d{1,6}");

    private final History history;
    private final Peers peers;
    private final Directory directory;

    /** The workers on this node. */
    public interface Workers {
        /** Completes once a record that holds the bytes is committed. */
        CompletableFuture<Void> commitRestored(int shard, byte[] part);

        /** Completes once the transfers of all the shard's commits up to this one are committed by their receivers. */
        CompletableFuture<Void> whenDelivered(int shard, long sequence);
    }

    /**
     * All that had been acknowledged when it was asked for, each observation with its track.
     *
     * @param completeFrom no observation from this time on has expired
     */
    public record Listing(long completeFrom, List<BackupItem> items) {}

    public Backups(History history, Peers peers, Directory directory, Workers workers) {
        this.history = history;
        this.peers = peers;
        this.directory = directory;
        peers.respond(CHANNEL, (_, request) -> {
            var in = new ByteReader(request);
            return workers.commitRestored(in.getVarintAsInt(), in.getBlob()).thenApply(_ -> ByteBuffer.allocate(0));
        });
        peers.respond(DELIVERED, (_, request) -> {
            var in = new ByteReader(request);
            return workers.whenDelivered(in.getVarintAsInt(), in.getVarint()).thenApply(_ -> ByteBuffer.allocate(0));
        });
    }

    public CompletableFuture<Listing> list() {
        return history.search(first -> {
            Shards shards = first;
            for (int hop = 0; hop < HOPS; hop++) {
                shards.tellWorkers(DELIVERED);
                shards = shards.renewed();
            }
            long completeFrom = 0;
            var items = new ArrayList<BackupItem>();
            for (ByteBuffer answer : shards.askEach(new Question.BackupItems())) {
                var in = new ByteReader(answer);
                completeFrom = Math.max(completeFrom, in.getVarint());
                while (in.remaining() > 0) {
                    items.add(BackupItem.read(in));
                }
            }
            return new Listing(completeFrom, items);
        });
    }

    /** Empty if it has expired since it was listed. */
    public CompletableFuture<byte[]> read(BackupItem item, int part) {
        check(item);
        if (item.number(2) >= directory.shardCount()) {
            throw new FormatException("there is no shard " + item.number(2));
        }
        var request = new Shards.Request((int) item.number(2), item.asOf(), new Question.BackupPart(item, part));
        return Shards.ask(peers, directory, request)
                .thenApply(bytes ->
                        new ByteWriter(bytes.remaining()).putBytes(bytes).toBytes());
    }

    /** Makes every shard give out track ids that the backup's cluster cannot have used. */
    public CompletableFuture<Void> beginRestore() {
        return CompletableFuture.allOf(IntStream.range(0, directory.shardCount())
                .mapToObj(shard -> commit(shard, RestoredPart.NOTHING))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Any shard can hold any part, since reads ask them all. It decodes the part, so do not call it on an event loop. */
    public CompletableFuture<Void> restore(String id, int part, byte[] content, long completeFrom) {
        var item = new BackupItem(id, "", 0, 0);
        check(item);
        int shard = Math.floorMod(HashCommon.murmurHash3(id.hashCode()), directory.shardCount());
        return commit(shard, RestoredPart.prepare(item, part, content, completeFrom));
    }

    private CompletableFuture<Void> commit(int shard, byte[] part) {
        ByteBuffer request =
                new ByteWriter(part.length + 32).putVarint(shard).putBlob(part).view();
        return peers.request(directory.leader(shard).node(), CHANNEL, request, COMMIT_TIMEOUT_MS)
                .handle((_, failure) -> {
                    if (failure != null) {
                        throw new CompletionException(new IOException("shard " + shard + " did not commit", failure));
                    }
                    return null;
                });
    }

    private static void check(BackupItem item) {
        if (!ID.matcher(item.id()).matches()) {
            throw new FormatException("that is not the id of an item of a backup");
        }
    }
}
