package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class GzipTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final HarborClient client = new HarborClient(List.of(node.url()), "t");

    @ParameterizedTest
    @CsvSource({"https://north:8401,gzip", "http://127.0.0.1:8401,none"})
    void onlyARemoteNodeIsAskedToCompress(URI address, String accepted) {
        HttpRequest request =
                Gzip.askIfRemote(address, HttpRequest.newBuilder(address)).build();

        assertThat(request.headers().firstValue("Accept-Encoding").orElse("none"))
                .isEqualTo(accepted);
    }

    @Test
    void aLineIsReadWithoutWaitingForMore() throws IOException {
        node.on("/v1/view", exchange -> compress(exchange, "first\n"));

        try (var lines = new BufferedReader(new InputStreamReader(client.open("/v1/view"), UTF_8))) {
            assertThat(lines.readLine()).isEqualTo("first");
        }
    }

    @Test
    void onlyAnEndlessReplyFailsAtItsEnd() throws IOException {
        node.on("/", exchange -> compress(exchange, "all").close());

        assertThat(client.get("/v1/tracks")).asString(UTF_8).isEqualTo("all");
        assertThatIOException().isThrownBy(client.open("/v1/view")::readAllBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theUpdateReaderResumesAfterACompressedStream(boolean freezes) throws Exception {
        node.on("/v1/updates", exchange -> {
            String query = exchange.getRequestURI().getQuery();
            assertThat(query).contains("compress=true");
            OutputStream body = compress(
                    exchange,
                    "{\"cursor\":\"%s\",\"behind_ms\":1200}\n".formatted(query.contains("after=a") ? "b" : "a"));
            if (!freezes) {
                body.close();
            }
        });
        var batches = new LinkedBlockingQueue<UpdateBatch>();

        try (var _ = client.updates(new UpdateQuery(Format.JSON, false, List.of(), null), batches::add)) {
            assertThat(batches.take().cursor()).isEqualTo("a");
            assertThat(batches.take().cursor()).isEqualTo("b");
        }
    }

    private static OutputStream compress(HttpExchange exchange, String text) throws IOException {
        exchange.getResponseHeaders().add("Content-Encoding", "gzip");
        exchange.sendResponseHeaders(200, 0);
        var body = new GZIPOutputStream(exchange.getResponseBody(), true);
        body.write(text.getBytes(UTF_8));
        body.flush();
        return body;
    }
}
