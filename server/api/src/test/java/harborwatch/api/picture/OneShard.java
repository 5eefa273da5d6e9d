package harborwatch.api.picture;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Levels;
import harborwatch.model.Lineage;
import harborwatch.model.Name;
import harborwatch.model.Revisions;
import harborwatch.model.Status;
import harborwatch.model.TableChanges;
import harborwatch.model.TrackRows;
import harborwatch.picture.Picture;
import harborwatch.picture.port.LocalShards;
import harborwatch.picture.port.PictureContext;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.shard.ShardSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A real picture of one shard on one node. Each tick updates every track, and the log keeps nothing. */
final class OneShard implements LocalShards, Peers, AutoCloseable {
    static final String NAME = "Ἀργώ \"<b>\"";

    final Picture picture;
    volatile boolean hasQuorum = true;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final BlockingQueue<CompletableFuture<Long>> barriers = new LinkedBlockingQueue<>();
    private final int tracks;
    private volatile @Nullable Commit last;
    private final Map<String, Responder> responders = new ConcurrentHashMap<>();

    /** Track N, from 1, lies at latitude 39 and longitude N / 1000. Only the first has a name. */
    OneShard(int tracks) {
        this.tracks = tracks;
        var context = new PictureContext(
                this,
                this,
                new SoleNodeDirectory(new CellMap(9, 1), 1),
                _ -> barrier(),
                identity -> identity == Identity.mmsi(1) ? new Name("", NAME, null) : null,
                System::nanoTime,
                System::currentTimeMillis);
        picture = new Picture(context, thread, thread);
        var _ = thread.scheduleWithFixedDelay(this::tick, 0, 50, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<ShardSnapshot> snapshot(int shard) {
        Commit at = Objects.requireNonNull(last);
        return CompletableFuture.completedFuture(new ShardSnapshot(
                0,
                at.position(),
                1,
                at.logTime(),
                ShardCounters.ZERO,
                at.tracks(),
                List.of(),
                ShardCounters.ZERO,
                new CellMap(9, 1)));
    }

    @Override
    public CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes) {
        return CompletableFuture.failedFuture(new LogReader.CutException("cut"));
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        throw new AssertionError("the picture only makes requests");
    }

    @Override
    public void listen(String channel, Listener listener) {
        throw new AssertionError("the picture only makes requests");
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        return Objects.requireNonNull(responders.get(channel)).onRequest(1, request);
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private CompletableFuture<Long> barrier() {
        var barrier = new CompletableFuture<Long>();
        barriers.add(barrier);
        return barrier;
    }

    private long sequence() {
        Commit at = last;
        return at == null ? 0 : at.position().sequence();
    }

    private void tick() {
        picture.poll();
        if (!hasQuorum) {
            return;
        }
        var passed = new ArrayList<CompletableFuture<Long>>();
        barriers.drainTo(passed);
        long sequence = sequence() + 1;
        long now = System.currentTimeMillis();
        var rows = new TrackRows(tracks);
        var lineage = new Lineage();
        lineage.add(0, "radar-1", sequence);
        for (int id = 1; id <= tracks; id++) {
            int row = rows.add(id);
            rows.setHead(row, sequence, Status.LIVE, Kind.VESSEL, 0);
            rows.setPosition(row, now, 390_000_000, id * 10_000, 5, Float.NaN);
            rows.setIdentity(row, Identity.mmsi(id), null);
        }
        var ledger = new Ledger(
                0,
                new IdSet(),
                List.of(),
                ShardCounters.ZERO,
                ShardCounters.ZERO,
                null,
                new byte[0],
                null,
                Relays.NONE,
                false,
                Levels.FIRST,
                List.of(),
                0,
                false);
        ByteBuffer entry = new Commit.Draft(
                        1,
                        sequence - 1,
                        sequence,
                        now,
                        ShardCounters.ZERO,
                        rows,
                        new long[0],
                        lineage,
                        ByteBuffer.allocate(0),
                        new Revisions(),
                        ByteBuffer.allocate(0),
                        ledger,
                        TableChanges.NONE)
                .toEntry(new ByteWriter());
        Commit commit = Objects.requireNonNull(Commit.accept(0, new LogPosition(0, sequence - 1), sequence, 1, entry));
        last = commit;
        picture.onCommit(commit);
        passed.forEach(barrier -> barrier.complete(sequence));
    }
}
