package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.alerts.SectorEndpoints;
import harborwatch.api.sensors.LastKnownEndpoint;
import harborwatch.model.Names;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.sensors.LastKnown;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RegisteredReadsTest {
    @Test
    void aListHasWhatAnotherNodeHasJustConfirmed() throws IOException {
        var node = new FakeNode();
        try (var server = new TestServer(
                node,
                "127.0.0.1",
                TestServer.ROOMY,
                new SectorEndpoints(node, TestServer.tokensOf(node), InstantSource.system()))) {
            node.unheard.put(SectorEndpoints.TABLE, Map.of("North", "[[0,0],[0,1],[1,1]]"));

            assertThat(server.send(server.request("/v1/sectors", TestServer.ADMIN))
                            .body())
                    .contains("North");
        }
    }

    @Test
    void aNodeThatMayHaveMissedALastKnownPositionDoesNotListThem() throws Exception {
        var node = new FakeNode();
        var endpoint = new LastKnownEndpoint(
                new LastKnown(node, InstantSource.system()), (_, _) -> new CompletableFuture<>(), Names.NONE);
        try (var server = new TestServer(node, "127.0.0.1", TestServer.ROOMY, endpoint)) {
            node.unanswered = true;

            assertThat(server.send(server.request("/v1/last-known", TestServer.ADMIN))
                            .statusCode())
                    .isEqualTo(503);
        }
    }

    @Test
    void aNodeThatDoesNotKnowTheClustersTimeTellsNone() throws IOException {
        var node = new FakeNode();
        try (var server = new TestServer(node, "127.0.0.1", TestServer.ROOMY)) {
            assertThat(server.send(server.request("/v1/whoami", TestServer.ADMIN))
                            .body())
                    .contains("\"now\"");
            node.knowsTime = false;

            assertThat(server.send(server.request("/v1/whoami", TestServer.ADMIN))
                            .body())
                    .contains("admin")
                    .doesNotContain("\"now\"");
        }
    }
}
