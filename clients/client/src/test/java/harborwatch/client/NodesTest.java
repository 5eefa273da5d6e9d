package harborwatch.client;

import static harborwatch.client.FakeNode.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NodesTest {
    @Test
    void aLaggingReaderIsPointedOnlyToANodeThatLagsLess() throws Exception {
        try (var late = new FakeNode();
                var fresh = new FakeNode();
                var http = HttpClient.newHttpClient()) {
            var lateHasAnswered = new CompletableFuture<Boolean>();
            late.on("/readyz", exchange -> {
                FakeNode.reply(exchange, 200, "{\"readers_lag_ms\":900}");
                lateHasAnswered.complete(true);
            });
            fresh.on("/readyz", exchange -> {
                lateHasAnswered.join();
                FakeNode.reply(exchange, 200, "{\"readers_lag_ms\":50}");
            });
            URI own = URI.create("http://127.0.0.1:1");
            var nodes = new Nodes(http, List.of(own, late.url(), fresh.url()), "t");

            assertThat(nodes.seekFresher(own, 400).get(30, TimeUnit.SECONDS)).isEqualTo(fresh.url());
        }
    }

    private static final Duration SHORT = Duration.ofMillis(500);
    private static final Duration LONG = Duration.ofSeconds(30);

    @AutoClose
    private final FakeNode first = new FakeNode();

    @AutoClose
    private final FakeNode second = new FakeNode();

    private final Nodes nodes = new Nodes(
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
            List.of(first.url(), second.url()),
            "t");

    @ParameterizedTest
    @ValueSource(ints = {200, 401, 503})
    void aReplyThatFreezesHalfWayIsAskedOfTheNextNode(int status) throws IOException {
        first.on("/page", exchange -> freeze(exchange, status));
        second.on("/page", exchange -> reply(exchange, 200, "whole"));

        byte[] page = nodes.firstToAnswer(
                node -> nodes.call(node, nodes.request(node, "/page"), node.equals(first.url()) ? SHORT : LONG));

        assertThat(page).asString(UTF_8).isEqualTo("whole");
    }

    @Test
    void aStreamThatFallsSilentIsNotTheFirstToBeAskedAgain() throws Exception {
        first.on("/stream", exchange -> freeze(exchange, 200));
        Nodes.Endless stream = nodes.open(first.url(), "/stream", LONG);
        stream.wire().setPatience(SHORT);
        try (InputStream body = stream.body()) {
            assertThatThrownBy(body::readAllBytes).hasMessageContaining("silent");
        }

        assertThat(nodes.choose(null)).isEqualTo(second.url());
    }

    @Test
    void aNodeThatIsCutOffBringsNoRemovedOneBack() {
        List<URI> both = List.of(first.url(), second.url());
        List<URI> left = List.of(first.url());
        nodes.learn(both, both);
        nodes.learn(left, left);
        nodes.learn(both, left);
        nodes.onFailure(first.url());

        assertThat(nodes.choose(second.url())).isEqualTo(first.url());
    }

    private static void freeze(HttpExchange exchange, int status) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write("half".getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }
}
