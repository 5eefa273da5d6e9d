package harborwatch.benchmarks.requests;

import harborwatch.model.Identity;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.node.config.ClusterFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

@Command(
        name = "requests",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Times small and large requests on a running local cluster. Each connection asks again as soon"
                + " as it has its answer.")
public final class Requests implements Callable<Integer> {
    private static final int OBJECTS = 60_000;
    private static final String HARBOR = "bbox=23.15,39.06,23.25,39.14";
    private static final long MINUTE_MS = 60_000;

    /** A request, and what its reply must hold. */
    private record Call(String path, byte[] body, String expected) {
        static Call get(String path, String expected) {
            return new Call(path, new byte[0], expected);
        }
    }

    @Option(names = "--data", required = true, description = "The folder of the running cluster.")
    private Path data = Path.of("");

    @Option(names = "--seconds", description = "For each case, after as long again to warm up.")
    private int seconds = 5;

    @Option(names = "--history", description = "Read trails and playback, after FillHistory, instead of writing.")
    private boolean history;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicLong sequence = new AtomicLong(System.currentTimeMillis() * 1000);
    private List<URI> nodes = List.of();
    private String token = "";

    public static void main(String[] args) {
        System.exit(new CommandLine(new Requests()).execute(args));
    }

    @Override
    public Integer call() throws Exception {
        var cluster = new ClusterFolder(data);
        nodes = cluster.urls();
        token = Files.readString(cluster.adminToken()).strip();
        System.out.println("case | connections | requests/s | median ms | p99 ms | nodes' cores");
        if (history) {
            timeHistory();
        } else {
            time("nothing but /healthz", 1, () -> Call.get("/healthz", "up"));
            time("1 observation", 1, () -> observations(1));
            time("1 observation", 1_000, () -> observations(1));
            time("10,000 observations", 1, () -> observations(10_000));
        }
        return 0;
    }

    private void timeHistory() throws Exception {
        long oldest = JsonMapper.shared()
                .readTree(send(0, Call.get("/v1/history?from=0&to=0", "oldest")))
                .path("oldest")
                .asLong();
        String span = "from=" + oldest + "&to=";
        String harbor = "/v1/history?" + HARBOR + "&" + span + (oldest + 10 * MINUTE_MS) + "&step_ms=10000";
        List<String> ids = JsonMapper.shared()
                .readTree(send(0, Call.get(harbor, "points")))
                .path("tracks")
                .valueStream()
                .map(track -> track.path("track").asString())
                .toList();
        Supplier<String> anyTrack =
                () -> "/v1/tracks/" + ids.get(ThreadLocalRandom.current().nextInt(ids.size()));
        time("an hour's trail", 1, () -> Call.get(anyTrack.get(), "\"trail\":[["));
        time("an hour's trail", 50, () -> Call.get(anyTrack.get(), "\"trail\":[["));
        time("the whole trail", 1, () -> Call.get(anyTrack.get() + "?from=0", "\"trail\":[["));
        time("the harbor mouth, 10 minutes by 10 s", 1, () -> Call.get(harbor, "points"));
        time(
                "the whole coast, a minute by 10 s",
                1,
                () -> Call.get("/v1/history?" + span + (oldest + MINUTE_MS - 1) + "&step_ms=10000", "points"));
    }

    /** Ships at anchor on a grid, each reporting in turn. */
    private Call observations(int count) {
        var batch = new Observations(count);
        long now = System.currentTimeMillis();
        long first = sequence.getAndAdd(count);
        for (long seq = first; seq < first + count; seq++) {
            int ship = (int) (seq % OBJECTS);
            int row = batch.add("bench-" + ship / 1_000, seq, now, ship / 250 * 100_000, ship % 250 * 100_000);
            batch.identity[row] = Identity.mmsi(900_000_000 + ship);
            batch.errM[row] = 8;
        }
        var body = new ByteArrayOutputStream();
        ObservationJson.write(batch, body);
        return new Call("/v1/observations", body.toByteArray(), "{\"saved\":" + count + ",");
    }

    private void time(String what, int connections, Supplier<Call> calls) throws Exception {
        var _ = run(connections, calls);
        long cpuBefore = cpuMs();
        long start = System.nanoTime();
        Histogram micros = run(connections, calls);
        double elapsedS = (System.nanoTime() - start) / 1e9;
        System.out.printf(
                "%s | %d | %.0f | %.1f | %.1f | %.2f%n",
                what,
                connections,
                micros.getTotalCount() / elapsedS,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                (cpuMs() - cpuBefore) / 1e3 / elapsedS);
    }

    private Histogram run(int connections, Supplier<Call> calls) throws Exception {
        var micros = new ConcurrentHistogram(3);
        long end = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        try (var scope = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> clients = IntStream.range(0, connections)
                    .mapToObj(client -> scope.submit(() -> {
                        while (System.nanoTime() < end) {
                            Call call = calls.get();
                            long start = System.nanoTime();
                            var _ = send(client, call);
                            micros.recordValue((System.nanoTime() - start) / 1000);
                        }
                        return client;
                    }))
                    .toList();
            for (Future<Integer> client : clients) {
                client.get();
            }
        }
        return micros;
    }

    private String send(int client, Call call) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        nodes.get(client % nodes.size()).resolve(call.path))
                .header("Authorization", "Bearer " + token)
                .method(call.body.length == 0 ? "GET" : "POST", HttpRequest.BodyPublishers.ofByteArray(call.body))
                .build();
        String reply = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        if (!reply.contains(call.expected)) {
            throw new IOException(call.path + " gave " + reply.substring(0, Math.min(300, reply.length())));
        }
        return reply;
    }

    private long cpuMs() throws IOException {
        long total = 0;
        for (int node : new ClusterFolder(data).nodes()) {
            long pid = Long.parseLong(
                    Files.readString(data.resolve("node-" + node + ".pid")).strip());
            total += ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow()
                    .toMillis();
        }
        return total;
    }
}
