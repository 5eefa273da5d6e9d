package harborwatch.benchmarks.history;

import com.google.common.reflect.Reflection;
import harborwatch.history.Archiver;
import harborwatch.history.History;
import harborwatch.history.Retention;
import harborwatch.history.ShardHistory;
import harborwatch.history.archive.Extent;
import harborwatch.model.CellMap;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.config.NodeFile;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "fill-archive",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Gives the archive of a stopped cluster the trails of some days, through the product's own recorder and"
                        + " uploads. Ship N is mmsi:200000000 + N. One in three sails to and fro on 350 by 110 km of sea, at 1 to 8 m/s."
                        + " The others lie still. Each gets a new track every day.")
public final class FillArchive implements Callable<Integer>, Archiver.Sources {
    private static final long STEP_MS = 10_000;
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;

    @Option(names = "--data", required = true, description = "The cluster's folder.")
    private Path data = Path.of("");

    @Option(names = "--shards", description = "As many as the cluster has.")
    private int shards = 6;

    @Option(names = "--ships")
    private int ships = 600;

    @Option(names = "--days")
    private int days = 30;

    public static void main(String[] args) {
        System.exit(new CommandLine(new FillArchive()).execute(args));
    }

    @Override
    public Integer call() throws IOException {
        NodeConfig node = NodeFile.read(data.resolve("node-1.yaml"));
        long end = System.currentTimeMillis() / HOUR_MS * HOUR_MS;
        IntStream.range(0, shards).parallel().forEach(shard -> fill(shard, node, end));
        System.out.println("from " + (end - days * DAY_MS) + " to " + end);
        return 0;
    }

    @Override
    public Optional<List<Extent>> holds() {
        return Optional.of(List.of());
    }

    @Override
    public Optional<Archiver.ClosedAlerts> closedAlerts() {
        return Optional.empty();
    }

    private void fill(int shard, NodeConfig node, long end) {
        var cells = new CellMap(9, shards);
        var archiver =
                new Archiver(node.archive().orElseThrow(), node.clusterId(), () -> "", () -> Long.MAX_VALUE, () -> 0);
        try (var history = new History(
                idle(Peers.class),
                new SoleNodeDirectory(cells, shards),
                _ -> new CompletableFuture<>(),
                new Retention(Duration.ZERO, 1),
                Optional.of(archiver))) {
            ShardHistory recorder = history.open(shard, new HeapStore(), Runnable::run);
            recorder.around(idle(LogMachine.class), _ -> {}).onLeader(1);
            for (long time = end - days * DAY_MS; time <= end; time += STEP_MS) {
                recorder.onCommit(FillHistory.commit(time, updatesAt(time, cells, shard)));
                while (time % (HOUR_MS / 2) == 0 && !history.tendArchive(this, time)) {}
            }
        }
    }

    private TrackRows updatesAt(long time, CellMap cells, int shard) {
        var rows = new TrackRows();
        for (int ship = 0; ship < ships; ship++) {
            var random = new SplittableRandom(ship);
            double speed = ship % 3 == 0 ? random.nextDouble(1, 8) : 0;
            double northward = speed * random.nextDouble(0.7);
            double eastward = Math.sqrt(speed * speed - northward * northward);
            // From -1 to 1. It turns at each shore.
            double x = Math.IEEEremainder(random.nextDouble(2) + eastward * time / 346e6, 2);
            double y = Math.IEEEremainder(random.nextDouble(2) + northward * time / 111e6, 2);
            int latE7 = Degrees.toE7(38.5 + Math.abs(y));
            int lonE7 = Degrees.toE7(21 + 4 * Math.abs(x));
            if (cells.ownerAt(latE7, lonE7) == shard) {
                long age = time + random.nextLong(DAY_MS);
                int row = rows.add(((age / DAY_MS) << 32) + ship);
                rows.setHead(
                        row,
                        age / STEP_MS,
                        age % DAY_MS < DAY_MS - STEP_MS ? Status.LIVE : Status.ENDED,
                        Kind.VESSEL,
                        TrackRows.FLAG_WAS_SHOWN);
                var noise = new SplittableRandom(time + ship);
                rows.setPosition(row, time, latE7 + noise.nextInt(500), lonE7 + noise.nextInt(500), 5, Float.NaN);
                rows.setVelocity(row, (float) Math.copySign(eastward, x), (float) Math.copySign(northward, y));
                rows.setIdentity(row, Identity.keyOf("mmsi:" + (200_000_000 + ship)), null);
            }
        }
        return rows;
    }

    /** Its methods do nothing. */
    private static <T> T idle(Class<T> type) {
        return Reflection.newProxy(type, (_, _, _) -> 0L);
    }

    private static final class HeapStore implements KeyValueStore {
        private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

        @Override
        public void put(byte[] key, byte[] value) {
            entries.put(key, value);
        }

        @Override
        public void deleteRange(byte[] from, byte[] to) {
            entries.subMap(from, to).clear();
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            var _ = entries.subMap(from, to).entrySet().stream()
                    .allMatch(entry -> visitor.test(entry.getKey(), entry.getValue()));
        }

        @Override
        public long bytesOnDisk() {
            return 0;
        }
    }
}
