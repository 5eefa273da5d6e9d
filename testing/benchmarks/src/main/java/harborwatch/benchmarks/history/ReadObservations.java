package harborwatch.benchmarks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.client.HarborClient;
import harborwatch.client.ObservationPages;
import harborwatch.client.Retries;
import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.node.config.ClusterFolder;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Truth;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.segment.SegmentPart;
import harborwatch.stream.segment.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "read-observations",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Times reads of stored observations. With --fill it first gives a new, running cluster an hour of"
                + " Tessaly's, about 7 GB: 20 s of the simulator over and over, loaded as a backup is.")
public final class ReadObservations implements Callable<Integer> {
    private static final long LOOP_MS = 20_000;
    private static final long HOUR_MS = 3_600_000;
    private static final long STEP_MS = 100;
    private static final int SHARDS = 6;
    private static final int READS = 20;

    @Option(names = "--data", required = true, description = "The cluster's folder.")
    private Path data = Path.of("");

    @Option(names = "--fill")
    private boolean fills;

    private final List<Packet> loop = new ArrayList<>();
    private long falsePlots;

    public static void main(String[] args) {
        System.exit(new CommandLine(new ReadObservations()).execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var cluster = new ClusterFolder(data);
        long start = System.currentTimeMillis() - HOUR_MS - 5 * LOOP_MS;
        new Simulation(Scenarios.named("tessaly"), start).advanceTo(start + LOOP_MS, loop::add, _ -> {});
        try (var client = new HarborClient(cluster.urls(), Files.readString(cluster.adminToken()))) {
            if (fills) {
                fill(client, start);
            }
            var random = new Random();
            List<Packet> named = loop.stream()
                    .filter(packet -> packet.rows().identity[0] != Identity.NONE)
                    .toList();
            Supplier<Packet> any = () -> named.get(random.nextInt(named.size()));
            time(
                    "a track's hour",
                    client,
                    () -> Map.of("track", TrackRows.idText(idOf(any.get().objects()[0]))));
            time("an identity's hour", client, () -> {
                Observations rows = any.get().rows();
                return Map.of(
                        "identity", Objects.requireNonNull(Identity.text(rows.identity[0], rows.identityText[0])));
            });
            time("five seconds of the harbor mouth", client, () -> {
                long from = start + random.nextLong(HOUR_MS / 2);
                return Map.of("bbox", "23.18,39.08,23.22,39.12", "from", "" + from, "to", "" + (from + 5_000));
            });
        }
        return 0;
    }

    private static void time(String what, HarborClient client, Supplier<Map<String, String>> queries)
            throws IOException, InterruptedException {
        long[] ms = new long[READS];
        long[] lines = {0};
        for (int read = 0; read < READS; read++) {
            long startNanos = System.nanoTime();
            ObservationPages.read(
                    client,
                    queries.get(),
                    (page, end) ->
                            lines[0] += new String(page, 0, end, UTF_8).lines().count());
            ms[read] = (System.nanoTime() - startNanos) / 1_000_000;
        }
        long first = ms[0];
        Arrays.sort(ms);
        System.out.printf(
                "%s: %,d lines on average; first %d ms, median %d ms, worst %d ms%n",
                what, lines[0] / READS, first, ms[READS / 2], ms[READS - 1]);
    }

    private void fill(HarborClient client, long start) throws IOException, InterruptedException {
        client.post("/v1/restore", "{\"backup\":\"benchmark\"}".getBytes(UTF_8));
        var cells = new CellMap(9, SHARDS);
        List<int[]> owners = loop.stream()
                .map(Packet::rows)
                .map(rows -> IntStream.range(0, rows.size())
                        .map(row -> cells.ownerAt(rows.latE7[row], rows.lonE7[row]))
                        .toArray())
                .toList();
        List<Shard> shards = IntStream.range(0, SHARDS).mapToObj(Shard::new).toList();
        long stepEnd = start;
        for (long shift = 0; shift < HOUR_MS; shift += LOOP_MS) {
            for (int i = 0; i < loop.size(); i++) {
                Packet packet = loop.get(i);
                for (int row = 0; row < packet.rows().size(); row++) {
                    int object = packet.objects()[row];
                    TrackedObservations step = shards.get(owners.get(i)[row]).step;
                    step.add(packet.rows(), row, idOf(object == Truth.NOBODY ? 1_000_000 + falsePlots++ : object));
                    step.rows().time[step.size() - 1] += shift;
                    step.rows().seq[step.size() - 1] += 1_000 * shift;
                }
                if (packet.sendMs() + shift >= stepEnd) {
                    stepEnd += STEP_MS;
                    for (Shard shard : shards) {
                        shard.commit(stepEnd, client);
                    }
                }
            }
        }
        client.delete("/v1/restore");
    }

    private static long idOf(long object) {
        return (object + 1) << 12;
    }

    private static final class Shard {
        final TrackedObservations step = new TrackedObservations();

        private final int number;
        private final SegmentEncoder encoder = new SegmentEncoder();
        private final ByteWriter[] lanes = Lanes.empty();
        private long startedAt;

        Shard(int number) {
            this.number = number;
        }

        void commit(long logTime, HarborClient client) throws IOException, InterruptedException {
            ByteBuffer encoded = encoder.encode(step, logTime);
            step.clear();
            if (encoded.hasRemaining()) {
                SegmentPart part = SegmentPart.read(encoded);
                if (part.begins() && startedAt > 0) {
                    var out = new ByteWriter().putByte(1);
                    ByteBuffer[] whole =
                            Arrays.stream(lanes).map(ByteWriter::view).toArray(ByteBuffer[]::new);
                    new SegmentCopy(startedAt, Span.EMPTY, whole).write(out);
                    String path =
                            "/v1/restore/observations-%d-%d-1?backup_time=%d".formatted(startedAt, number, logTime);
                    Retries.patiently(() -> client.post(path, out.toBytes()));
                    Arrays.stream(lanes).forEach(ByteWriter::clear);
                }
                startedAt = part.begins() ? logTime : startedAt;
                part.appendTo(lanes);
            }
        }
    }
}
