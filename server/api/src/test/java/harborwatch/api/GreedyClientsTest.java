package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static harborwatch.api.TestServer.line;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Access;
import harborwatch.api.http.Limits;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.http.Turns;
import harborwatch.services.access.Tokens;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Clients that stall, or take all that they can, cost a bounded memory and keep nobody else out. */
@Timeout(60)
class GreedyClientsTest {
    private static final int BUDGET = 16 << 20;
    private static final int LARGE = 2 << 20;
    private static final int CONNECTIONS = 60;
    private static final int SUBSCRIPTIONS = 5;
    private static final String OBSERVATIONS = "/v1/observations";

    private final Permits permits = new Permits(1);
    private volatile CompletableFuture<byte[]> past = CompletableFuture.completedFuture(new byte[LARGE]);
    private final Queue<Runnable> work = new ConcurrentLinkedQueue<>();
    private final Turns turns = new Turns(work::add);
    private final AtomicInteger asked = new AtomicInteger();
    private final List<String> workedFor = new ArrayList<>();
    private final TestServer server =
            new TestServer(new Limits(CONNECTIONS, SUBSCRIPTIONS, 100, 1 << 20, BUDGET), routes -> {
                routes.get("/v1/large", Access.READ, request -> Replies.bytes(request, "x/y", new byte[LARGE]));
                routes.get("/v1/work", Access.READ, request -> {
                    String token = Routes.caller(request).hash();
                    Replies.after(request, turns, () -> workedFor.add(token), done -> Replies.json(request, done));
                    asked.incrementAndGet();
                });
                routes.get(
                        "/v1/past",
                        Access.READ,
                        request -> Replies.bounded(request, permits, "x/y", () -> {
                            asked.incrementAndGet();
                            return past;
                        }));
            });
    private final List<RawClient> clients = new ArrayList<>();
    private final JsonNode greedy = server.issue("{\"name\":\"greedy\",\"role\":\"admin\"}");
    private final String greedyToken = greedy.path("token").asString();

    GreedyClientsTest() throws IOException {}

    /** The console is built after this module, so a file of its script's size stands in for it. */
    @BeforeAll
    static void addAFileToTheConsole() throws Exception {
        Path classes = Path.of(TestServer.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        Path assets = Files.createDirectories(classes.resolve("harborwatch/web/assets"));
        Files.write(assets.resolve("large.js"), new byte[LARGE]);
    }

    @AfterEach
    void stop() throws IOException {
        closeClients();
        server.close();
    }

    @Test
    void unreadRepliesStayWithinTheBudgetAndLeaveRoomForOthers() throws Exception {
        var statuses = new ArrayList<Integer>();
        for (int i = 0; i < 30; i++) {
            statuses.add(connect().get("/v1/large", greedyToken).status());
        }

        assertThat(statuses).startsWith(200).contains(429);
        assertThat(heldBytes()).isBetween((long) LARGE, (long) BUDGET);
        assertThat(server.send(server.request("/v1/large", ADMIN)).body()).hasSize(LARGE);
        closeClients();
        awaitHeld(bytes -> bytes < 10_000);
    }

    @Test
    void aStalledReaderIsCutWhenItsRoomIsNeeded() throws Exception {
        String request = RawClient.head("GET", "/v1/large", greedyToken) + "Connection: close\r\n\r\n";
        while (connect().send(request).status() == 200) {}

        while (server.send(server.request("/v1/large", greedyToken)).statusCode() != 200) {
            Thread.sleep(100);
        }

        assertThat(clients.subList(0, clients.size() - 1))
                .anySatisfy(client -> assertThat(client.bytesUntilCut()).isLessThan(LARGE));
    }

    @Test
    void aFileOfTheConsoleIsHeldOnceForAllWhoDoNotReadIt() throws Exception {
        for (int i = 0; i < 40; i++) {
            assertThat(connect().get("/assets/large.js", "").status()).isEqualTo(200);
        }

        assertThat(heldBytes()).isBetween((long) LARGE, 3L * LARGE);
    }

    @Test
    void requestsThatAreSentAheadCount() throws Exception {
        connect().send("GET /assets/large.js HTTP/1.1\r\nHost: node\r\n\r\n".repeat(40));

        awaitHeld(bytes -> bytes > LARGE + (64 << 10) + 20 * 512);
        closeClients();
        awaitHeld(bytes -> bytes < 10_000);
    }

    @Test
    void aClientWithoutATokenThatSendsHundredsOfRequestsAtOnceIsCut() throws Exception {
        RawClient client = connect().send("GET /healthz HTTP/1.1\r\nHost: n\r\n\r\n".repeat(500));

        assertThat(client.bytesUntilCut()).isLessThan(40_000);
    }

    @Test
    void oneTokensManyReadsDoNotKeepAnothersWaiting() throws Exception {
        int many = CONNECTIONS - 10;
        for (int i = 0; i < many; i++) {
            connect().get("/v1/work", greedyToken);
        }
        while (asked.get() < many) {
            Thread.sleep(10);
        }
        RawClient modest = connect().get("/v1/work", ADMIN);
        while (asked.get() == many) {
            Thread.sleep(10);
        }

        for (int steps = 0; !workedFor.contains(Tokens.hash(ADMIN)); steps++) {
            assertThat(steps).isLessThan(Math.min(many, Runtime.getRuntime().availableProcessors() + 2));
            Objects.requireNonNull(work.poll()).run();
        }
        assertThat(modest.status()).isEqualTo(200);
    }

    @Test
    void aStalledReaderHoldsNoPermit() throws Exception {
        assertThat(connect().get("/v1/past", greedyToken).status()).isEqualTo(200);

        assertThat(server.send(server.request("/v1/past", greedyToken)).statusCode())
                .isEqualTo(200);
    }

    @Test
    void aTokenThatHasAllPermitsLeavesOneForAnother() throws Exception {
        past = new CompletableFuture<>();
        connect().get("/v1/past", greedyToken);
        while (asked.get() == 0) {
            Thread.sleep(10);
        }
        assertThat(connect().get("/v1/past", greedyToken).status()).isEqualTo(429);

        RawClient other = connect().get("/v1/past", ADMIN);
        while (asked.get() == 1) {
            Thread.sleep(10);
        }
        past.complete(new byte[1]);

        assertThat(other.status()).isEqualTo(200);
    }

    @Test
    void aBodyInChunksOfOneByteTakesLittleMoreThanItsBytes() throws Exception {
        RawClient client =
                connect().send(RawClient.head("POST", OBSERVATIONS, ADMIN) + "Transfer-Encoding: chunked\r\n\r\n");
        long before = liveHeapBytes();

        for (int i = 0; i < 100; i++) {
            client.send("1\r\n\n\r\n".repeat(10_000));
        }
        awaitHeld(bytes -> bytes >= 1_000_000);

        assertThat(liveHeapBytes() - before).isLessThan(30_000_000);
        for (char each : line("r", 7).toCharArray()) {
            client.send("1\r\n" + each + "\r\n");
        }
        assertThat(client.send("0\r\n\r\n").status()).isEqualTo(200);
        assertThat(server.submitted.remove().seq[0]).isEqualTo(7);
    }

    @Test
    void stalledUploadsKeepNoOtherSenderOut() throws Exception {
        for (int i = 0; i < CONNECTIONS * 2 / 3; i++) {
            connect()
                    .send(RawClient.head("POST", OBSERVATIONS, greedyToken) + "Content-Length: 1000001\r\n\r\n")
                    .send("\n".repeat(1_000_000));
        }

        assertThat(server.send(server.post(OBSERVATIONS, ADMIN, line("r", 1))).body())
                .startsWith("{\"saved\":1,");
        assertThat(heldBytes()).isLessThan(BUDGET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whoeverHasAllConnectionsGivesOneUp(boolean showsToken) throws Exception {
        for (int i = 0; i < CONNECTIONS; i++) {
            RawClient client = connect();
            if (showsToken) {
                assertThat(client.get("/metrics", greedyToken).status()).isIn(200, 429);
            }
        }

        assertThat(connect().get("/healthz", "").status()).isEqualTo(200);
        assertThat(connect().get("/metrics", ADMIN).status()).isEqualTo(200);
    }

    @Test
    void aTokenThatHasAllSubscriptionsGivesOneUp() throws Exception {
        for (int i = 0; i < SUBSCRIPTIONS; i++) {
            assertThat(connect().get("/v1/stream", greedyToken).status()).isEqualTo(200);
        }

        assertThat(connect().get("/v1/stream", greedyToken).status()).isEqualTo(429);
        assertThat(connect().get("/v1/stream", ADMIN).status()).isEqualTo(200);
        assertThat(clients.get(SUBSCRIPTIONS - 1).bytesUntilCut()).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBodyThatComesAfterItsTokenIsRevokedIsNotSaved(boolean nodeIsBehind) throws Exception {
        String body = line("r", 1);
        RawClient client = connect()
                .send(RawClient.head("POST", OBSERVATIONS, greedyToken) + "Content-Length: " + (10_000 + body.length())
                        + "\r\n\r\n" + "\n".repeat(10_000));
        awaitHeld(bytes -> bytes >= 10_000);

        if (nodeIsBehind) {
            server.node.catchingUpForMs = 20;
            client.send(body);
            Thread.sleep(100);
            server.node
                    .update("tokens", Map.of(), Set.of(Tokens.hash(greedyToken)))
                    .join();
            server.node.catchingUpForMs = 0;
        } else {
            revokeGreedy();
            client.send(body);
        }

        assertThat(client.status()).isEqualTo(401);
        assertThat(server.submitted).isEmpty();
    }

    @Test
    void aLongReplyEndsWhenItsTokenIsRevoked() throws Exception {
        RawClient client = connect().get("/v1/large", greedyToken);
        assertThat(client.status()).isEqualTo(200);

        revokeGreedy();

        awaitHeld(bytes -> bytes < LARGE);
        assertThat(client.bytesUntilCut()).isLessThan(LARGE);
    }

    @Test
    void anOddHeadGetsAnErrorThatNamesItsFault() throws Exception {
        String get = RawClient.head("GET", "/healthz", ADMIN);

        assertThat(connect().get("/" + "a".repeat(17_000), ADMIN).rest()).contains(" 414 ", "over 16384 bytes");
        assertThat(connect().send(get + "A: " + "b".repeat(9_000) + "\r\n\r\n").rest())
                .contains(" 431 ", "over 8192 bytes");
        assertThat(connect().send(get + "A: b\r\n".repeat(200)).rest()).contains(" 431 ", "over 100 in number");
        assertThat(connect().send("hello there, node\r\n\r\n").rest()).contains(" 400 ", "{\"error\":");
        assertThat(connect().get("/a".repeat(7_000), "").status()).isEqualTo(404);
    }

    private void revokeGreedy() {
        var revocation = server.request("/v1/tokens/" + greedy.path("id").asString(), ADMIN);
        assertThat(server.send(revocation.DELETE()).statusCode()).isEqualTo(200);
    }

    private RawClient connect() throws IOException {
        clients.add(new RawClient(server.port));
        return clients.getLast();
    }

    private void closeClients() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
    }

    private void awaitHeld(LongPredicate test) throws InterruptedException {
        while (!test.test(heldBytes())) {
            Thread.sleep(10);
        }
    }

    private long heldBytes() {
        return server.gauge("harborwatch_http_held_bytes");
    }

    private static long liveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
