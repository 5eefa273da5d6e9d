package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that reaches its node through a proxy, which at times answers by itself. */
@Timeout(30)
class ProxyTest {
    private static final Map<String, String> NODES_HEADERS =
            Map.of("X-Content-Type-Options", "nosniff", "Cache-Control", "no-store");

    record Reply(int status, String body, Map<String, String> headers) {
        void send(HttpExchange exchange) throws IOException {
            exchange.getRequestBody().readAllBytes();
            headers.forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        }
    }

    static final List<Reply> OF_PROXIES = List.of(
            new Reply(404, "404 page not found", Map.of("X-Content-Type-Options", "nosniff")),
            new Reply(404, "{\"status\":404,\"error\":\"Not Found\"}", NODES_HEADERS),
            new Reply(401, "{\"error\":\"Key not authorised\"}", Map.of()),
            new Reply(403, "", Map.of()),
            new Reply(302, "", Map.of("Location", "/sign-in")),
            new Reply(413, "<html>", Map.of()),
            new Reply(429, "<html>", Map.of()),
            new Reply(200, "<html>", Map.of("Content-Type", "text/html", "X-Content-Type-Options", "nosniff")),
            new Reply(200, "{\"status\":\"maintenance\"}", Map.of()));

    @AutoClose
    private final FakeNode proxy = new FakeNode();

    @AutoClose
    private final HarborClient client = new HarborClient(List.of(proxy.url()), "t");

    private final Queue<Long> savedSeqs = new ConcurrentLinkedQueue<>();
    private final AtomicInteger requests = new AtomicInteger();

    @ParameterizedTest
    @FieldSource("OF_PROXIES")
    void aSenderOutlastsIt(Reply reply) {
        proxy.on("/v1/observations", exchange -> {
            if (requests.incrementAndGet() <= 3) {
                reply.send(exchange);
            } else {
                save(exchange, Integer.MAX_VALUE);
            }
        });
        try (Sender sender = client.sender(Format.BINARY)) {
            assertThat(sender.send(reports(2)).join().saved()).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @FieldSource("OF_PROXIES")
    void soDoesAnExport(Reply reply) throws Exception {
        proxy.on(
                "/v1/observations",
                exchange -> (switch (requests.incrementAndGet()) {
                            case 1 -> ofNode(200, "first\n{\"oldest\":0,\"next\":\"a\"}\n");
                            case 2 -> reply;
                            default -> ofNode(200, "second\n{\"oldest\":0}\n");
                        })
                        .send(exchange));
        var lines = new StringBuilder();

        ObservationPages.read(client, Map.of(), (page, length) -> lines.append(new String(page, 0, length, UTF_8)));

        assertThat(lines).hasToString("first\nsecond\n");
    }

    @ParameterizedTest
    @FieldSource("OF_PROXIES")
    void soDoesAReader(Reply reply) throws Exception {
        proxy.on(
                "/v1/alerts/stream",
                exchange -> (switch (requests.incrementAndGet()) {
                            case 1 -> ofNode(200, "{\"cursor\":\"a\"}\n");
                            case 2 -> reply;
                            default -> ofNode(401, "{\"error\":\"revoked\"}");
                        })
                        .send(exchange));

        try (Follower follower = client.alerts().follow("a", _ -> {})) {
            assertThatThrownBy(follower.done()::join).hasRootCauseMessage("revoked (status 401)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"back soon\n", "{\"status\":\"maintenance\"}\n"})
    void aPageBeforeAnyNodeHasAnsweredIsNoAnswerEither(String page) throws Exception {
        var reply = new Reply(200, page, Map.of());
        proxy.on("/v1/updates", reply::send);
        proxy.on(
                "/v1/observations",
                exchange -> (requests.incrementAndGet() == 1 ? reply : ofNode(200, "{\"oldest\":7}\n")).send(exchange));

        assertThatThrownBy(() -> client.updates(UpdateQuery.FROM_NOW, _ -> {})).isExactlyInstanceOf(IOException.class);
        assertThat(ObservationPages.read(client, Map.of(), (_, _) -> {})).isEqualTo(7);
    }

    @ParameterizedTest
    @FieldSource("OF_PROXIES")
    void aCommandWaitsItOutBeforeItsOneRequest(Reply reply) throws Exception {
        proxy.on(
                "/v1/",
                exchange ->
                        (requests.incrementAndGet() == 1 ? reply : ofNode(200, "{\"role\":\"admin\"}")).send(exchange));

        client.awaitNode();

        assertThat(requests).hasValue(2);
    }

    @Test
    void butWaitsForNoNodeThatIsBusyOrHasLostItsHeaders() throws Exception {
        List<Reply> replies =
                List.of(ofNode(503, "{\"error\":\"starting\"}"), new Reply(200, "{\"role\":\"admin\"}", Map.of()));
        proxy.on("/v1/", exchange -> replies.get(requests.getAndIncrement()).send(exchange));

        for (int asked = 1; asked <= replies.size(); asked++) {
            client.awaitNode();
            assertThat(requests).hasValue(asked);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 4_000})
    void requestsAreCutToItsLimitOnBodies(int mostBytes) {
        proxy.on("/v1/observations", exchange -> save(exchange, mostBytes));
        // With a clock that stands still, a slow answer is no reason to send again.
        var nodes = new Nodes(
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(), List.of(proxy.url()), "t");
        try (var sender = new Sender(nodes, Format.BINARY, InstantSource.system(), () -> 0)) {
            int count = mostBytes / 5;
            assertThat(sender.send(reports(count)).join().saved()).isEqualTo(count);
            assertThat(savedSeqs).hasSize(count).doesNotHaveDuplicates();
        }
    }

    @Test
    void soAreLatePositions() throws IOException {
        var lines = new AtomicInteger();
        proxy.on("/v1/late-positions", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            boolean fits = body.length() < 8_000;
            lines.addAndGet(fits ? (int) body.lines().count() : 0);
            (fits ? ofNode(200, "{\"refused\":[]}") : new Reply(413, "", Map.of())).send(exchange);
        });

        assertThat(client.sendLate(reports(700)).saved()).isEqualTo(700);
        assertThat(lines).hasValue(700);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/harbor", "/harbor/"})
    void aPathIsKeptThoughTheNodeNamesItselfWithout(String path) throws Exception {
        var strays = new ConcurrentLinkedQueue<URI>();
        var askedForRoutes = new Semaphore(0);
        proxy.on("/", exchange -> {
            strays.add(exchange.getRequestURI());
            new Reply(404, "", Map.of()).send(exchange);
        });
        proxy.on("/harbor/readyz", ofNode(200, "{}")::send);
        proxy.on("/harbor/v1/observations", exchange -> save(exchange, Integer.MAX_VALUE));
        proxy.on("/harbor/v1/routes", exchange -> {
            String cells = Base64.getEncoder().encodeToString(ByteWriter.bytesOf(new CellMap(9, 1)::write));
            ofNode(
                            200,
                            "{\"cell_map\":\"%s\",\"workers\":[1],\"nodes\":[{\"id\":1,\"url\":\"%s\"}]}"
                                    .formatted(cells, proxy.url()))
                    .send(exchange);
            askedForRoutes.release();
        });

        try (var under = new HarborClient(List.of(URI.create(proxy.url() + path)), "t");
                Sender sender = under.sender(Format.BINARY)) {
            askedForRoutes.acquire(2);
            assertThat(sender.send(reports(1)).join().saved()).isOne();
        }
        assertThat(strays).isEmpty();
    }

    private static Reply ofNode(int status, String body) {
        return new Reply(status, body, NODES_HEADERS);
    }

    private void save(HttpExchange exchange, int mostBytes) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        if (body.length > mostBytes) {
            new Reply(413, "<html>", Map.of()).send(exchange);
            return;
        }
        Observations rows = ObservationCodec.read(new ByteReader(body));
        IntStream.range(0, rows.size()).forEach(row -> savedSeqs.add(rows.seq[row]));
        ofNode(200, "{\"saved\":" + rows.size() + ",\"refused\":[]}").send(exchange);
    }

    private static Observations reports(int count) {
        var rows = new Observations();
        IntStream.range(0, count).forEach(seq -> rows.add("cape", seq, System.currentTimeMillis(), seq, seq));
        return rows;
    }
}
