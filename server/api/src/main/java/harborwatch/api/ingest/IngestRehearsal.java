package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.api.http.Limits;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.model.Identity;
import harborwatch.model.ObservationIds;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.services.access.Confirmation;
import harborwatch.services.access.Freshness;
import harborwatch.services.access.Tokens;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.stream.gateway.Outcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the client port's code compiled before a flood can come. Interpreted, a request takes milliseconds even to refuse, and the
 * flood then leaves the compiler no time. It posts to servers of its own on loopback, which have no cluster behind them.
 */
public final class IngestRehearsal {
    private static final Logger log = LoggerFactory.getLogger(IngestRehearsal.class);

    /** To each server. The quick compiler takes a method after 200 calls. */
    private static final int CONNECTIONS = 130;

    private static final int TIMEOUT_MS = 10_000;
    private static final int ROWS = 24;
    /** Blank lines make a body so large that it asks for its turn, and cost little to read. */
    private static final byte[] PADDING = (" ".repeat(8_000) + "\n").repeat(16).getBytes(UTF_8);

    private static final long ROOMY = 64 << 20;

    private final String token = Tokens.mint();

    private IngestRehearsal() {}

    /** Returns how many requests were answered with verdicts. Not for an event loop. */
    public static int run(Vertx vertx, BooleanSupplier cutShort) {
        return new IngestRehearsal().play(vertx, cutShort);
    }

    private int play(Vertx vertx, BooleanSupplier cutShort) {
        int answered = 0;
        try (ApiServer reading = serve(vertx, ROOMY);
                ApiServer shedding = serve(vertx, 0)) {
            byte[] requests = requests();
            for (int i = 0; i < CONNECTIONS && !cutShort.getAsBoolean(); i++) {
                answered += exchange(reading.port(), requests) + exchange(shedding.port(), requests);
            }
        } catch (IOException e) {
            log.warn("rehearsal-incomplete reason=\"{}\"", e.getMessage());
        }
        return answered;
    }

    private ApiServer serve(Vertx vertx, long inFlightBytes) throws IOException {
        var limits = new Limits(100, 1, 100, inFlightBytes, ROOMY);
        var metrics = new PrometheusRegistry();
        var outcome = new Outcome(List.of(new Outcome.Refusal(0, Verdict.OVERLOAD, 0)));
        var ingest = new IngestEndpoints(
                (_, _, _, _, _, _, _) -> CompletableFuture.completedFuture(outcome),
                _ -> CompletableFuture.completedFuture(List.of()),
                _ -> CompletableFuture.completedFuture(new ObservationIds()),
                () -> false,
                () -> 1,
                new SensorLedger(limits.sensors(), InstantSource.system()),
                IngestEndpoints.Bearings.NONE,
                limits,
                InstantSource.system(),
                metrics);
        var alone = new Alone();
        return ApiServer.start(
                vertx,
                new ApiConfig(InetAddress.getLoopbackAddress().getHostAddress(), 0, null, List::of, List.of(), limits),
                new Tokens(Tokens.hash(token), alone, alone),
                metrics,
                List.of(ingest));
    }

    /** Two with plots alone, and two with a beacon. The first two are large. The last ends the connection. */
    private byte[] requests() {
        var requests = new ByteArrayOutputStream();
        for (int request = 0; request < 4; request++) {
            var rows = new Observations(ROWS);
            for (int row = 0; row < ROWS; row++) {
                rows.add(
                        "radar-" + row / 8,
                        row,
                        System.currentTimeMillis(),
                        391_234_567 + row * 1_000_000,
                        231_234_567);
            }
            rows.identity[0] = Identity.mmsi(request % 2 == 0 ? 240_000_001 : 970_000_001);
            var body = new ByteArrayOutputStream();
            ObservationJson.write(rows, body);
            body.writeBytes(request < 2 ? PADDING : new byte[0]);
            requests.writeBytes(
                    "POST /v1/observations HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\nConnection: %s\r\n\r\n"
                            .formatted(token, body.size(), request == 3 ? "close" : "keep-alive")
                            .getBytes(UTF_8));
            requests.writeBytes(body.toByteArray());
        }
        return requests.toByteArray();
    }

    private static int exchange(int port, byte[] requests) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream().write(requests);
            return new String(socket.getInputStream().readAllBytes(), UTF_8).split("HTTP/1.1 (200|429)", -1).length - 1;
        }
    }

    /** A node with no cluster, whose one token never changes. */
    private static final class Alone implements Registry, Freshness {
        @Override
        public Map<String, String> table(String name) {
            return Map.of();
        }

        @Override
        public CompletableFuture<Void> update(
                String table, Map<String, String> puts, Set<String> removals, List<Expected> expected) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> sync() {
            return CompletableFuture.allOf();
        }

        @Override
        public void watch(String table, Runnable listener) {}

        @Override
        public boolean isCutOff() {
            return false;
        }

        @Override
        public long catchingUpForMs() {
            return 0;
        }

        @Override
        public boolean isCurrent() {
            return true;
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return sync();
        }

        @Override
        public CompletableFuture<Confirmation> reachAll() {
            return CompletableFuture.completedFuture(Confirmation.BY_ALL);
        }
    }
}
