package harborwatch.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import com.sun.net.httpserver.HttpServer;
import harborwatch.checker.flood.JsonPost;
import harborwatch.checker.live.Access;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sensors that each post their own packets in JSON, and never wait for one before the next. A sensor keeps to one node. It gives
 * up on it after 1.5 s, doubling to 6, and resends to the next, until its own answers again. It resends what is refused if the
 * reply has {@code Retry-After}.
 */
final class PlainSensors implements AutoCloseable {
    private static final long FIRST_PATIENCE_MS = 1_500;
    private static final long MOST_PATIENCE_MS = 6_000;
    private static final long INSISTS_AFTER_MS = 1_000;
    /** After a failure that came at once, so that a cluster which is down is not asked in a tight loop. */
    private static final long PAUSE_MS = 20;

    /** Each has one thread for all its sockets. */
    private static final int CLIENTS = 4;

    private static final int REHEARSED_PACKETS = 6_000;

    private static final int FILES = (int) Math.min(
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount(),
            1 << 24);

    static {
        // Each client would else keep its peak of connections to every node, and run out of files. Fewer idle ones only
        // add new ones.
        System.setProperty("jdk.httpclient.connectionPoolSize", Integer.toString(FILES / 4 / CLIENTS));
    }

    /** Told of rows that will not be sent again. A null verdict is an unknown outcome. */
    interface Settled {
        void accept(Observations rows, IntFunction<@Nullable Verdict> verdicts);
    }

    final LongAdder unansweredAttempts = new LongAdder();
    /** Those that found no file for their socket in time. Only a cluster that leaves thousands waiting causes any. */
    final LongAdder unsentAttempts = new LongAdder();

    private final Semaphore sockets = new Semaphore(FILES / 2, true);
    private final Access access;
    private final boolean insists;
    private final List<HttpClient> clients;
    private final Homing homing;
    private final Map<String, Homing.Route> routeBySensor = new ConcurrentHashMap<>();
    private final AtomicInteger sensors = new AtomicInteger();
    private volatile boolean closed;

    /** If it {@code insists}, it also resends the lines that a reply without {@code Retry-After} refuses for overload. */
    PlainSensors(Access access, Homing homing, boolean insists) {
        this.homing = homing;
        this.insists = insists;
        this.access = access;
        clients = Stream.generate(() -> HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .sslContext(access.tls())
                        .build())
                .limit(CLIENTS)
                .toList();
    }

    /** Posts to a server that saves nothing, or this code's own cold start would count as the cluster's. */
    static void rehearse(Tape tape) throws IOException, NoSuchAlgorithmException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.start();
        URI url = URI.create("http://localhost:" + server.getAddress().getPort());
        var access = new Access(List.of(url), "", SSLContext.getDefault());
        try (var homing = new Homing(access);
                var sensors = new PlainSensors(access, homing, false)) {
            for (Tape.Entry entry : tape.entries.subList(0, Math.min(REHEARSED_PACKETS, tape.entries.size()))) {
                Observations rows = Tape.play(entry, 0, System.currentTimeMillis());
                sensors.send(rows, (_, _) -> {}, (_, _) -> {});
            }
        } finally {
            server.stop(0);
        }
    }

    /**
     * Returns once every row is settled, or this is closed. The rows are of one sensor.
     *
     * @param onRefused told of rows that every attempt so far has refused, and of when they will be sent again
     */
    void send(Observations packet, Settled onSettled, ObjLongConsumer<Observations> onRefused) {
        Homing.Route route =
                routeBySensor.computeIfAbsent(packet.sensor[0], _ -> homing.routeFrom(sensors.getAndIncrement()));
        HttpClient http = clients.get(Math.floorMod(packet.sensor[0].hashCode(), CLIENTS));
        Observations rows = packet;
        var post = new JsonPost(rows);
        long patienceMs = FIRST_PATIENCE_MS;
        boolean isInDoubt = false;
        while (rows.size() > 0 && !closed) {
            int node = route.node();
            long sentMs = System.currentTimeMillis();
            HttpResponse<byte[]> reply = attempt(http, post, node, patienceMs);
            if (reply == null || reply.statusCode() >= 500) {
                unansweredAttempts.increment();
                isInDoubt = true;
                route.onFailure(node);
                if (System.currentTimeMillis() - sentMs >= patienceMs) {
                    patienceMs = Math.min(2 * patienceMs, MOST_PATIENCE_MS);
                }
                sleep(
                        reply == null
                                ? PAUSE_MS
                                : Math.max(PAUSE_MS, retryAfterMs(reply).orElse(0L)));
                continue;
            }
            Optional<Long> retryAfterMs = retryAfterMs(reply);
            rows = settle(rows, post.verdicts(reply), insists || retryAfterMs.isPresent(), isInDoubt, onSettled);
            if (rows.size() > 0) {
                long waitMs = retryAfterMs.orElse(INSISTS_AFTER_MS);
                if (!isInDoubt) {
                    onRefused.accept(rows, System.currentTimeMillis() + waitMs);
                }
                sleep(waitMs);
                post = new JsonPost(rows);
            }
        }
    }

    /** Attempts that are under way still get their answers. */
    void stopResending() {
        closed = true;
    }

    @Override
    public void close() {
        stopResending();
        clients.forEach(HttpClient::shutdownNow);
    }

    private @Nullable HttpResponse<byte[]> attempt(HttpClient http, JsonPost post, int node, long patienceMs) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(sockets, Duration.ofMillis(patienceMs))) {
            unsentAttempts.increment();
            return null;
        }
        try {
            return http.send(
                    post.request(access, node, Duration.ofMillis(patienceMs)), HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException | InterruptedException noReply) {
            return null;
        } finally {
            sockets.release();
        }
    }

    /** Returns the rows to send again. */
    private static Observations settle(
            Observations rows, @Nullable Verdict[] verdicts, boolean resends, boolean isInDoubt, Settled onSettled) {
        var settled = new Observations(rows.size());
        var again = new Observations();
        for (int row = 0; row < rows.size(); row++) {
            Verdict verdict = verdicts[row];
            if (resends && verdict == Verdict.OVERLOAD) {
                again.add(rows, row);
            } else {
                // An earlier attempt may have saved what this one refused.
                verdicts[settled.size()] = isInDoubt && verdict != Verdict.SAVED ? null : verdict;
                settled.add(rows, row);
            }
        }
        if (settled.size() > 0) {
            onSettled.accept(settled, row -> verdicts[row]);
        }
        return again;
    }

    private static void sleep(long ms) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(ms));
    }

    private static Optional<Long> retryAfterMs(HttpResponse<?> reply) {
        return reply.headers().firstValue("Retry-After").map(seconds -> 1_000 * Long.parseLong(seconds));
    }
}
