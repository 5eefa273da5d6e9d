package harborwatch.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.checker.live.Access;
import harborwatch.client.HarborClient;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Sends each client back to its own node once that answers again, as a balancer would. Thread-safe. */
final class Homing implements AutoCloseable {
    private static final Duration ASKS_EVERY = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofMillis(1_500);

    /** The node that one client uses. */
    final class Route {
        private final int home;
        private int node;
        private long leftHomeMs;

        private Route(int home) {
            this.home = home;
            node = home;
        }

        synchronized int node() {
            if (answeredAsOfMs.get(home) > leftHomeMs) {
                node = home;
            }
            return node;
        }

        /** Moves on to the next, unless another failure has already moved it. */
        synchronized void onFailure(int failed) {
            if (failed == home) {
                leftHomeMs = System.currentTimeMillis();
            }
            if (failed == node) {
                node = (node + 1) % answeredAsOfMs.length();
            }
        }
    }

    /** By node, when the last question that it answered was asked. */
    private final AtomicLongArray answeredAsOfMs;

    private final HttpClient http;
    private volatile boolean closed;

    Homing(Access access) {
        answeredAsOfMs = new AtomicLongArray(access.nodes().size());
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(access.tls())
                .build();
        IntStream.range(0, access.nodes().size()).forEach(node -> Thread.startVirtualThread(() -> watch(access, node)));
    }

    /** The nodes are counted round and round. */
    Route routeFrom(int home) {
        return new Route(home % answeredAsOfMs.length());
    }

    @Override
    public void close() {
        closed = true;
        http.shutdownNow();
    }

    /** It does not ask {@code /readyz}, which would spare a node that opens its port too soon. */
    private void watch(Access access, int node) {
        HttpRequest question = HttpRequest.newBuilder(
                        HarborClient.under(access.nodes().get(node), "/v1/cluster"))
                .header("Authorization", "Bearer " + access.token())
                .timeout(PATIENCE)
                .build();
        while (!closed) {
            long askedMs = System.currentTimeMillis();
            if (answers(question)) {
                answeredAsOfMs.set(node, askedMs);
            }
            Uninterruptibles.sleepUninterruptibly(ASKS_EVERY);
        }
    }

    private boolean answers(HttpRequest question) {
        try {
            return http.send(question, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException | InterruptedException noReply) {
            return false;
        }
    }
}
