package harborwatch.history;

import static java.util.Objects.requireNonNull;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Lineage;
import harborwatch.model.PackedRows;
import harborwatch.model.Revisions;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.segment.SegmentEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A node that leads two shards, whose commits the test composes. */
final class OneNode implements Peers, Backups.Workers, AutoCloseable {
    /** Stands for the rest of a replica, whose checkpoint is only its last sequence. */
    final class Shard implements LogMachine {
        final MemoryStore store = new MemoryStore();
        final List<Commit> log = new ArrayList<>();
        final TrackRows updates = new TrackRows();
        final Lineage lineage = new Lineage();
        final TrackedObservations observations = new TrackedObservations();
        SegmentEncoder encoder = new SegmentEncoder();
        Revisions revisions = new Revisions();
        byte[] restored = {};
        long[] released = {};
        /** Only its first byte is read, which tells the release. */
        ByteBuffer entry = ByteBuffer.allocate(0);

        long sequence;
        long epoch = 1;
        ShardHistory recorder;
        LogMachine machine;

        private final int id;

        Shard(int id) {
            this.id = id;
            recorder = history.open(id, store, Runnable::run);
            machine = recorder.around(this, _ -> {});
            machine.onLeader(1);
        }

        /** Loses all but the store. */
        void restartFrom(byte[] checkpoint) {
            recorder = history.open(id, store, Runnable::run);
            machine = recorder.around(this, _ -> {});
            machine.restore(checkpoint);
        }

        void replay() {
            log.subList((int) sequence, log.size()).forEach(recorder::onCommit);
            sequence = log.size();
        }

        void commit(long logTime) {
            var encoded = new ByteWriter();
            lineage.write(encoded);
            var revised = new ByteWriter();
            revisions.write(revised);
            var position = new LogPosition(log.size() + 1, log.size() + 1);
            ByteBuffer none = ByteBuffer.allocate(0);
            log.add(new Commit(
                    id,
                    position.sequence() - 1,
                    position,
                    epoch,
                    logTime,
                    ShardCounters.ZERO,
                    PackedRows.of(updates),
                    released,
                    encoded.view(),
                    ByteBuffer.wrap(new ByteWriter()
                            .putBytes(encoder.encode(observations, logTime, restored))
                            .toBytes()),
                    revised.view(),
                    none,
                    none,
                    none,
                    entry.hasRemaining() ? entry.get(entry.position()) : Commit.VERSION,
                    entry));
            revisions = new Revisions();
            replay();
            updates.clear();
            lineage.clear();
            restored = new byte[0];
            observations.clear();
            released = new long[0];
        }

        @Override
        public byte[] checkpoint() {
            return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
        }

        @Override
        public void restore(byte[] checkpoint) {
            sequence = ByteBuffer.wrap(checkpoint).getLong();
        }

        @Override
        public void onCommitted(long index, long term, ByteBuffer entry) {}

        @Override
        public void onLeader(long term) {}

        @Override
        public void onFollower() {}

        @Override
        public long poll() {
            return 0;
        }
    }

    final History history;
    final List<Shard> shards = new ArrayList<>();

    final Backups backups;
    /** What happens while a backup waits for transfers. */
    Runnable delivery = () -> {};

    private final Map<String, Responder> responders = new HashMap<>();
    private long logTime;

    OneNode(Retention retention) {
        this(retention, Optional.empty(), Executors.newCachedThreadPool());
    }

    OneNode(Retention retention, Optional<Archiver> archiver, ExecutorService threads) {

        history = new History(
                this,
                new SoleNodeDirectory(new CellMap(9, 2), 2),
                shard -> CompletableFuture.completedFuture(
                        (long) shards.get(shard).log.size()),
                retention,
                archiver,
                threads,
                threads,
                threads);
        backups = new Backups(history, this, new SoleNodeDirectory(new CellMap(9, 2), 2), this);
        IntStream.range(0, 2).forEach(id -> shards.add(new Shard(id)));
    }

    void commit(long logTime) {
        this.logTime = logTime;
        shards.forEach(shard -> shard.commit(logTime));
    }

    /** Backs this up, and restores it into another. */
    void copyTo(OneNode other) {
        Backups.Listing listing = backups.list().join();
        for (BackupItem item : listing.items()) {
            other.backups
                    .restore(item.id(), backups.read(item, 0).join(), 0, logTime)
                    .join();
        }
        other.backups.restoreGaps(listing.gaps(), logTime).join();
    }

    @Override
    public CompletableFuture<Void> commitRestored(int shard, byte[] part) {
        shards.get(shard).restored = part;
        commit(logTime);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> whenDelivered(int shard, long sequence) {
        delivery.run();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        return requireNonNull(responders.get(channel)).onRequest(1, request);
    }

    @Override
    public void respond(String channel, Responder answerer) {
        responders.put(channel, answerer);
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {}

    @Override
    public void listen(String channel, Listener listener) {}

    @Override
    public void close() {
        history.close();
    }
}
