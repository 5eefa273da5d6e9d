package harborwatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import harborwatch.testing.Budgets;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a request costs on real sockets and disks, from its post until the update stream has it. A busy machine can only add to each
 * figure, so the best of many tries is the product's own: a slow machine needs more tries, and a slower product never gets there.
 */
@Timeout(600)
final class RequestBudgetsTest {
    private static final int LEAST_TRIES = 20;
    private static final long PATIENCE_MS = 60_000;
    private static final int SHIPS = 1_000;
    private static final int IN_A_ROW = 4;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Path path;
    private final LocalNodes nodes;
    private long seq = 1_000_000_000;

    RequestBudgetsTest(@TempDir Path path) throws IOException {
        this.path = path;
        nodes = new LocalNodes(path);
    }

    @Test
    void theBestOfManyRequestsIsWithinItsBudgets() throws Exception {
        try (nodes) {
            nodes.growToThree();
            InputStream stream = open(1, "/v1/updates?lineage=true").getInputStream();
            try (var updates = new BufferedReader(new InputStreamReader(stream, UTF_8))) {
                assertBest("request.bytes_allocated", () -> {
                    long before = allocatedOnTheWay();
                    boolean wasSaved = publish(SHIPS, updates);
                    long bytes = allocatedOnTheWay() - before;
                    // A thread that has ended takes its count with it.
                    return wasSaved && bytes > 0 ? (double) bytes / SHIPS : Double.NaN;
                });
                assertBest("request.ms_on_the_beat", () -> {
                    // Only the first can come at a lucky time.
                    publish(1, updates);
                    return msEach(IN_A_ROW, updates);
                });
                double syncMs = fastestSyncMs();
                assertBest("request.ms_alone", () -> {
                    Thread.sleep(ThreadLocalRandom.current().nextInt(50));
                    return msEach(1, updates) - syncMs;
                });
            }
        }
    }

    /** A try that gives NaN does not count. */
    private static void assertBest(String budget, Callable<Double> trial) throws Exception {
        double best = Double.POSITIVE_INFINITY;
        long endMs = System.currentTimeMillis() + PATIENCE_MS;
        for (int tries = 0;
                tries < LEAST_TRIES || (best > Budgets.of(budget) && System.currentTimeMillis() < endMs);
                tries++) {
            double figure = trial.call();
            best = figure < best ? figure : best;
        }
        Budgets.assertWithin(budget, best);
    }

    private double msEach(int requests, BufferedReader updates) throws IOException {
        long startNanos = System.nanoTime();
        for (int request = 0; request < requests; request++) {
            if (!publish(1, updates)) {
                return Double.NaN;
            }
        }
        return msSince(startNanos) / requests;
    }

    /** Returns whether all were saved, once the last of them is on the stream. */
    private boolean publish(int ships, BufferedReader updates) throws IOException {
        var body = new StringBuilder();
        for (int ship = 0; ship < ships; ship++) {
            body.append(
                    "{\"sensor\":\"ais\",\"seq\":%d,\"time\":%d,\"lat\":39.%03d,\"lon\":23.%03d,\"identity\":\"mmsi:%d\"}\n"
                            .formatted(++seq, System.currentTimeMillis(), ship / 32, ship % 32, 240_000_000 + ship));
        }
        HttpURLConnection post = open(1 + ThreadLocalRandom.current().nextInt(3), "/v1/observations");
        post.setDoOutput(true);
        try (OutputStream out = post.getOutputStream()) {
            out.write(body.toString().getBytes(UTF_8));
        }
        if (post.getResponseCode() != 200) {
            return false;
        }
        try (InputStream reply = post.getInputStream()) {
            if (new String(reply.readAllBytes(), UTF_8).contains("reason")) {
                return false;
            }
        }
        while (!Objects.requireNonNull(updates.readLine()).contains(seq + "]")) {
            // An earlier update.
        }
        return true;
    }

    private HttpURLConnection open(int node, String what) throws IOException {
        var connection =
                (HttpURLConnection) URI.create(nodes.folder.config(node).self().url() + what)
                        .toURL()
                        .openConnection();
        connection.setRequestProperty(
                "Authorization",
                "Bearer " + Files.readString(nodes.folder.adminToken()).strip());
        return connection;
    }

    /** By the threads that serve HTTP, links and disks. The simulated storm counts the others', whose timers would add to a slow try. */
    private long allocatedOnTheWay() {
        long[] ids = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("(vert|peers|log(?!.*machine)).*"))
                .mapToLong(Thread::threadId)
                .toArray();
        return LongStream.of(threads.getThreadAllocatedBytes(ids)).sum();
    }

    private double fastestSyncMs() throws IOException {
        double fastest = Double.POSITIVE_INFINITY;
        try (var file = FileChannel.open(path.resolve("sync"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (int tries = 0; tries < LEAST_TRIES; tries++) {
                long startNanos = System.nanoTime();
                file.write(ByteBuffer.allocate(4_096));
                file.force(false);
                fastest = Math.min(fastest, msSince(startNanos));
            }
        }
        return fastest;
    }

    private static double msSince(long nanos) {
        return (double) (System.nanoTime() - nanos) / (double) TimeUnit.MILLISECONDS.toNanos(1);
    }
}
