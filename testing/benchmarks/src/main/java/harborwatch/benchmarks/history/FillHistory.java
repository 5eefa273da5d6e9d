package harborwatch.benchmarks.history;

import harborwatch.history.ShardHistory;
import harborwatch.model.CellMap;
import harborwatch.model.Lineage;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.node.config.ClusterFolder;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "fill-history",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Gives a local cluster, which has run for 15 s and is stopped, hours of Tessaly's past."
                + " The product's own recorder writes it, so it is served, copied and expired like any other.")
public final class FillHistory implements Callable<Integer> {
    private static final long PIECE_MS = Duration.ofMinutes(5).toMillis();
    private static final long BEFORE_NOW_MS = Duration.ofMinutes(30).toMillis();
    private static final int THREADS = 4;

    @Option(names = "--data", required = true, description = "The cluster's folder.")
    private Path data = Path.of("");

    @Option(names = "--gigabytes", description = "On each replica's disk, over the shards named.")
    private double gigabytes = 3;

    @Option(names = "--shards", split = ",", description = "The coast is divided among these.")
    private List<Integer> shards = List.of(0);

    private final List<Replicas> stores = new ArrayList<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new FillHistory()).execute(args));
    }

    @Override
    public Integer call() throws IOException {
        for (int shard : shards) {
            stores.add(new Replicas(new ClusterFolder(data), shard));
        }
        var recording = new Recording(Scenarios.named("tessaly"));
        long end = (System.currentTimeMillis() - BEFORE_NOW_MS) / PIECE_MS * PIECE_MS;
        var start = new AtomicLong(end);
        IntStream.range(0, THREADS).parallel().forEach(thread -> {
            while (bytesOnDisk() < gigabytes * 1e9) {
                write(recording, start.addAndGet(-PIECE_MS));
            }
        });
        System.out.printf(
                "%.2f GB, from %s to %s%n",
                bytesOnDisk() / 1e9, Instant.ofEpochMilli(start.get()), Instant.ofEpochMilli(end));
        for (Replicas store : stores) {
            store.close();
        }
        return 0;
    }

    private long bytesOnDisk() {
        return stores.stream().mapToLong(Replicas::bytesOnDisk).sum();
    }

    private void write(Recording recording, long from) {
        var cells = new CellMap(9, shards.size());
        List<ShardHistory> recorders = IntStream.range(0, shards.size())
                .mapToObj(i -> new ShardHistory(shards.get(i), stores.get(i), logTime -> 0))
                .toList();
        TrackRows first = recording.updatesAt(0);
        int[] owners = IntStream.range(0, first.size())
                .map(row -> cells.ownerAt(first.latE7(row), first.lonE7(row)))
                .toArray();
        List<TrackRows> parts = shards.stream().map(shard -> new TrackRows()).toList();
        for (long time = from; time < from + PIECE_MS; time += Recording.STEP_MS) {
            TrackRows updates = recording.updatesAt(time);
            for (int row = 0; row < updates.size(); row++) {
                parts.get(owners[row]).add(updates, row);
            }
            for (int i = 0; i < parts.size(); i++) {
                recorders.get(i).onCommit(commit(time, parts.get(i)));
                parts.get(i).clear();
            }
        }
        recorders.forEach(recorder -> recorder.onCommit(commit(from + 2 * PIECE_MS, new TrackRows())));
    }

    static Commit commit(long logTime, TrackRows updates) {
        ByteBuffer none = ByteBuffer.allocate(0);
        return new Commit(
                0,
                0,
                LogPosition.START,
                1,
                logTime,
                ShardCounters.ZERO,
                PackedRows.of(updates),
                new long[0],
                new Lineage().encode(),
                none,
                none,
                none,
                none,
                none,
                Commit.VERSION,
                none);
    }
}
