package harborwatch.history;

import harborwatch.history.archive.ArchiveSettings;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Gaps;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
     * @param expiries by shard
     * @param trailsFrom no trail from this time on has expired
     * @param gaps what the cluster lacks for other reasons
     */
    public record Listing(List<BackupItem> items, List<Expiry> expiries, long trailsFrom, Gaps gaps) {
        /** No observation from this time on has expired. */
        public long completeFrom() {
            return expiries.stream().mapToLong(Expiry::before).max().orElse(0);
        }
    }

    /** A shard's segments with numbers {@code below} one have expired. Their observations were {@code before} a time. */
    public record Expiry(long below, long before) {}

    /** The age of a backup's oldest observations and trails, and the size of both together. */
    public record Needs(Duration observations, Duration trails, long bytes) {}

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
        return history.askReplicas(first -> {
            Shards shards = first;
            for (int hop = 0; hop < HOPS; hop++) {
                shards.tellWorkers(DELIVERED);
                shards = shards.renewed();
            }
            var items = new ArrayList<BackupItem>();
            var expiries = new ArrayList<Expiry>();
            long trailsFrom = 0;
            Gaps gaps = Gaps.NONE;
            var undated = new LongSummaryStatistics();
            for (ByteBuffer answer : shards.askEach(new Question.BackupItems())) {
                var in = new ByteReader(answer);
                items.addAll(in.getList(BackupItem::read));
                expiries.add(new Expiry(in.getVarint(), in.getVarint()));
                trailsFrom = Math.max(trailsFrom, in.getVarint());
                gaps = gaps.and(Gaps.read(in));
                undated.accept(in.getVarint());
            }
            if (undated.getMax() > 0) {
                items.replaceAll(item -> item.restoredUntil(undated.getMax()));
            }
            return new Listing(items, expiries, trailsFrom, gaps);
        });
    }

    /** Empty if it has expired since it was listed. */
    public CompletableFuture<byte[]> read(BackupItem item, int part) {
        check(item);
        if (item.shard() >= directory.shardCount()) {
            throw new FormatException("there is no shard " + item.shard());
        }
        var request = new Shards.Request((int) item.shard(), item.asOf(), new Question.BackupPart(item, part));
        return Shards.ask(peers, directory, request)
                .thenApply(bytes ->
                        new ByteWriter(bytes.remaining()).putBytes(bytes).toBytes());
    }

    /** The settings to raise, each with its least value, before this cluster would keep all of a backup. */
    public List<String> settingsFor(Needs needs) {
        var settings = new ArrayList<String>();
        Optional<ArchiveSettings> archive = history.archiver().map(archiver -> archiver.settings);
        Map.of(Series.OBSERVATIONS, needs.observations, Series.TRAILS, needs.trails).entrySet().stream()
                .filter(age -> age.getValue()
                                .compareTo(archive.map(its -> its.retentionOf(age.getKey()))
                                        .orElse(Duration.ZERO))
                        > 0)
                .map(Map.Entry::getValue)
                .max(Comparator.naturalOrder())
                .filter(age -> age.compareTo(history.retention.maxAge()) > 0)
                .ifPresent(age -> settings.add("history_hours: " + (age.toHours() + 1)));
        long mostReplicas = IntStream.range(0, directory.shardCount())
                .boxed()
                .flatMap(shard -> directory.replicas(shard).stream())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
        double bytesOnANode = (double) needs.bytes * mostReplicas / directory.shardCount();
        // With an archive, nothing goes before that has it.
        if (archive.isEmpty() && bytesOnANode > history.retention.maxBytes()) {
            settings.add("history_gib: %.0f (on a disk of twice that)".formatted(Math.ceil(bytesOnANode / (1 << 30))));
        }
        return settings;
    }

    /** Says what the restored cluster lacks, and when the backup's tracks ended. It also makes every shard give out track ids that the backup cannot have. */
    public CompletableFuture<Void> restoreGaps(Gaps gaps, long asOf) {
        byte[] part = RestoredPart.prepare(gaps, asOf);
        return CompletableFuture.allOf(IntStream.range(0, directory.shardCount())
                .mapToObj(shard -> commit(shard, part))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Any shard can hold any part, since reads ask them all. It decodes the part, so do not call it on an event loop. */
    public CompletableFuture<Void> restore(String id, byte[] content, long completeFrom, long asOf) {
        var item = new BackupItem(id, "", 0, 0);
        check(item);
        int shard = Math.floorMod(HashCommon.murmurHash3(id.hashCode()), directory.shardCount());
        return commit(shard, RestoredPart.prepare(item, content, completeFrom, asOf));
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
