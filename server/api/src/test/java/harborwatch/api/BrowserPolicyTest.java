package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.services.access.Tokens;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A console leaves a dead node only if its page may call the others, and they let it. */
final class BrowserPolicyTest {
    private static final String REMOVED = "https://west:8404";

    private final TestServer client = new TestServer(TestServer.ROOMY);
    private final Vertx vertx = Vertx.vertx();

    BrowserPolicyTest() throws IOException {}

    @AfterEach
    void stop() {
        client.close();
        vertx.close().await();
    }

    @ParameterizedTest
    @CsvSource({
        "https://NORTH:8401, https://north:8401, https://north:8401",
        "https://North.Example:443, https://north.example, https://north.example",
        "https://[FD77:0:0::1]:8401, https://[fd77::1]:8401, https://*:8401"
    })
    void aNodeIsKnownHoweverItsHostIsSpelt(String url, String origin, String source) throws IOException {
        HttpHeaders ofPage = pageHeaders(url, origin);

        assertThat(ofPage.firstValue("Access-Control-Allow-Origin")).contains(origin);
        assertThat(ofPage.firstValue("Content-Security-Policy").orElseThrow())
                .contains("connect-src 'self' " + source + ";");
    }

    @Test
    void aPageThatARemovedNodeServedMayCallTheOthersButNoPageMayCallThatNode() throws IOException {
        HttpHeaders ofPage = pageHeaders("https://north:8401", REMOVED);

        assertThat(ofPage.firstValue("Access-Control-Allow-Origin")).contains(REMOVED);
        assertThat(ofPage.firstValue("Content-Security-Policy").orElseThrow()).doesNotContain(REMOVED);
    }

    @Test
    void aSiteWhoseNameOnlyBeginsAsANodesDoesMayNotCall() throws IOException {
        HttpHeaders ofPage = pageHeaders("https://north:8401", "https://north.elsewhere.example:8401");

        assertThat(ofPage.firstValue("Access-Control-Allow-Origin")).isEmpty();
    }

    private HttpHeaders pageHeaders(String nodeUrl, String origin) throws IOException {
        var config = new ApiConfig(
                "127.0.0.1", 0, null, () -> List.of(nodeUrl), () -> List.of(REMOVED), List.of(), TestServer.ROOMY);
        var tokens = new Tokens(Tokens.hash(TestServer.ADMIN), client.node, client.node);
        int port = ApiServer.start(vertx, config, tokens, new PrometheusRegistry(), List.of())
                .port();
        return client.send(HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"))
                        .header("Origin", origin))
                .headers();
    }
}
