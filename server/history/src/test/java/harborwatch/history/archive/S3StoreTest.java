package harborwatch.history.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a store that fails as the test says. */
class S3StoreTest {
    private static final String LISTING =
            "<R><IsTruncated>false</IsTruncated><Contents><Key>a/one</Key></Contents></R>";
    private static final String BREAKS_OFF = "200 BreaksOff";

    private final AtomicInteger failuresLeft = new AtomicInteger();
    private final List<String> checksums = new CopyOnWriteArrayList<>();
    private final HttpServer server;
    private volatile String failure = "503 SlowDown";

    S3StoreTest() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "503 SlowDown",
                "500 InternalError",
                "409 ConditionalRequestConflict",
                "400 RequestTimeout",
                BREAKS_OFF
            })
    void everyRequestOutlastsAPassingFailure(String passing) {
        failure = passing;
        S3Store store = store(Duration.ofSeconds(30));
        List<Runnable> requests = List.of(
                () -> assertThat(store.create("a/one", new byte[1])).isTrue(),
                () -> assertThat(store.read("a/one")).asString(UTF_8).isEqualTo(LISTING),
                () -> assertThat(store.list("a/")).containsExactly("a/one"),
                () -> store.delete("a/one"));

        for (Runnable request : requests) {
            failuresLeft.set(2);
            request.run();
            assertThat(failuresLeft).hasValue(-1);
        }
    }

    @Test
    void aStoreThatGoesOnFailingHoldsUpNoLaterRequest() {
        S3Store store = store(Duration.ofMillis(300));
        failuresLeft.set(100);
        assertThatThrownBy(() -> store.read("a/one")).hasMessageContaining("503 SlowDown");

        failuresLeft.set(100);
        assertThatThrownBy(() -> store.read("a/one")).hasMessageContaining("503 SlowDown");
        assertThat(failuresLeft).hasValue(98);
    }

    @Test
    void aRefusalIsNotTriedAgainAndKeepsTheStoresWords() {
        failure = "403 AccessDenied";
        failuresLeft.set(1);

        assertThatThrownBy(() -> store(Duration.ofSeconds(30)).list("a/"))
                .hasMessageEndingWith("403 AccessDenied: In plain words.");
    }

    @Test
    void anUploadHasTheChecksumThatALockedBucketDemands() {
        store(Duration.ZERO).create("a/one", "abc".getBytes(UTF_8));

        assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }

    private S3Store store(Duration retryFor) {
        String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        return new S3Store(
                URI.create("s3://harbor"),
                Map.of("AWS_ENDPOINT_URL", endpoint, "AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b"),
                retryFor);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            checksums.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
            boolean fails = failuresLeft.getAndDecrement() > 0;
            String error =
                    "<Error><Code>%s</Code><Message>In plain words.</Message></Error>".formatted(failure.substring(4));
            byte[] body = (fails ? error : LISTING).getBytes(UTF_8);
            exchange.sendResponseHeaders(
                    fails ? Integer.parseInt(failure.substring(0, 3)) : 200,
                    fails && failure.equals(BREAKS_OFF) ? 2 * body.length : body.length);
            exchange.getResponseBody().write(body);
            exchange.getResponseBody().flush();
        }
    }
}
