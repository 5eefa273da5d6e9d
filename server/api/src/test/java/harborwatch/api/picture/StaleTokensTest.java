package harborwatch.api.picture;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.api.http.Limits;
import harborwatch.api.standards.CotEndpoints;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every kind of endless reply, on a node that has news while its list of tokens may be old. */
@Timeout(60)
final class StaleTokensTest {
    private static final List<String> PATHS = List.of("/v1/updates", "/v1/view", "/v1/cot?interval_s=1");

    private record Reader(String path, Semaphore pieces, CompletableFuture<?> end) {}

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Vertx vertx = Vertx.vertx();
    private final OneShard shard = new OneShard(1);
    private final FakeNode node = new FakeNode();
    private final Tokens tokens = new Tokens(Tokens.hash(Tokens.mint()), node, node);
    private final int port;

    StaleTokensTest() throws IOException {
        var config = new ApiConfig("127.0.0.1", 0, null, List::of, List.of(), Limits.forNode(1L << 30, 4));
        var endpoints = List.of(
                new PictureEndpoints(shard.picture),
                new CotEndpoints(shard.picture::tracks, CompletableFuture::new, InstantSource.system()));
        port = ApiServer.start(vertx, config, tokens, new PrometheusRegistry(), endpoints)
                .port();
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        vertx.close().await();
        shard.close();
    }

    @Test
    void aWokenNodeSendsNothingUntilItHasCaughtUpAndThenOnlyToValidTokens() throws InterruptedException {
        List<Reader> revoked = readAll("revoked");
        List<Reader> valid = readAll("valid");

        node.catchingUpForMs = 1000;
        Thread.sleep(300);
        forget(revoked);
        forget(valid);
        Thread.sleep(1200);
        assertSilent(valid);
        node.tables.put("tokens", Maps.filterKeys(node.table("tokens"), hash -> !hash.equals(Tokens.hash("revoked"))));
        node.catchingUpForMs = 0;

        for (Reader reader : valid) {
            assertThat(reader.pieces.tryAcquire(2, 20, SECONDS)).as(reader.path).isTrue();
        }
        assertSilent(revoked);
        assertBroken(revoked);
    }

    /** When its links return, commits can come before the heartbeats that tell it so. */
    @Test
    void aNodeThatIsCutOffSendsNothingAndInTheEndSendsItsReadersAway() throws InterruptedException {
        List<Reader> readers = readAll("valid");

        node.cutOff = true;
        Thread.sleep(300);
        forget(readers);

        assertBroken(readers);
        assertSilent(readers);
    }

    @Test
    void streamsEndWhenTheirTokenExpires() throws InterruptedException {
        assertBroken(readAll("brief", System.currentTimeMillis() + 3000));
    }

    private List<Reader> readAll(String token) throws InterruptedException {
        return readAll(token, Grant.NEVER);
    }

    private List<Reader> readAll(String token, long expiresAt) throws InterruptedException {
        tokens.add(new Grant(Tokens.hash(token), token, Role.OFFICER, List.of(), 0, expiresAt))
                .join();
        List<Reader> readers = PATHS.stream().map(path -> read(path, token)).toList();
        for (Reader reader : readers) {
            assertThat(reader.pieces.tryAcquire(20, SECONDS)).as(reader.path).isTrue();
        }
        return readers;
    }

    private Reader read(String path, String token) {
        var pieces = new Semaphore(0);
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Authorization", "Bearer " + token);
        var body = HttpResponse.BodyHandlers.ofByteArrayConsumer(_ -> pieces.release());
        return new Reader(path, pieces, http.sendAsync(request.build(), body));
    }

    private static void forget(List<Reader> readers) {
        readers.forEach(reader -> reader.pieces.drainPermits());
    }

    private static void assertSilent(List<Reader> readers) {
        assertThat(readers)
                .filteredOn(reader -> reader.pieces.availablePermits() > 0)
                .map(Reader::path)
                .isEmpty();
    }

    private static void assertBroken(List<Reader> readers) {
        for (Reader reader : readers) {
            assertThat(reader.end.handle((_, failure) -> failure != null))
                    .as(reader.path)
                    .succeedsWithin(10, SECONDS)
                    .isEqualTo(true);
        }
    }
}
