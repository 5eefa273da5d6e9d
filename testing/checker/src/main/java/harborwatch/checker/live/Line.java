package harborwatch.checker.live;

import harborwatch.client.HarborClient;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Plain HTTP to one node. It waits for a body as long as the node is away, and so hears what a frozen node says on
 * waking. It gives up only on a body that stays silent while the node answers anew, as after a power cut.
 */
public final class Line implements AutoCloseable {
    private static final Duration HEADERS_DUE = Duration.ofSeconds(10);

    private static final long PROBE_EVERY_S = 3;

    private final Set<Body> bodies = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private final HttpClient http;
    private final URI node;
    private final String token;

    /** A reply whose status is not 200. */
    public static final class Declined extends IOException {
        private static final long serialVersionUID = 1;

        final int status;

        Declined(int status) {
            super("status " + status);
            this.status = status;
        }
    }

    private final class Body extends FilterInputStream {
        /** How many times the node has answered a probe since this last gave a byte. */
        private final AtomicInteger probesSinceRead = new AtomicInteger();

        Body(InputStream stream) {
            super(stream);
            bodies.add(this);
        }

        @Override
        public int read(byte[] into, int from, int length) throws IOException {
            int count = in.read(into, from, length);
            probesSinceRead.set(0);
            return count;
        }

        @Override
        public void close() throws IOException {
            bodies.remove(this);
            in.close();
        }
    }

    public Line(Access access, int index) {
        node = access.nodes().get(index);
        token = access.token();
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(access.tls())
                .connectTimeout(Duration.ofSeconds(2))
                .build();
        var _ = timer.scheduleWithFixedDelay(this::dropDeadBodies, PROBE_EVERY_S, PROBE_EVERY_S, TimeUnit.SECONDS);
    }

    public InputStream open(String pathAndQuery) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(HarborClient.under(node, pathAndQuery))
                .header("Authorization", "Bearer " + token)
                .timeout(HEADERS_DUE)
                .build();
        HttpResponse<InputStream> reply = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
        if (reply.statusCode() != 200) {
            reply.body().close();
            throw new Declined(reply.statusCode());
        }
        return new BufferedInputStream(new Body(reply.body()), 1 << 16);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        http.shutdownNow();
    }

    private void dropDeadBodies() {
        try {
            open("/readyz").close();
            for (Body body : bodies) {
                if (body.probesSinceRead.incrementAndGet() > 2) {
                    body.close();
                }
            }
        } catch (IOException nodeIsAway) {
            bodies.forEach(body -> body.probesSinceRead.set(0));
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }
}
