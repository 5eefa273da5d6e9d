package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.alerts.SectorEndpoints;
import harborwatch.api.sensors.LastKnownEndpoint;
import harborwatch.api.sensors.SensorEndpoints;
import harborwatch.model.Names;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.sensors.FeedBoard;
import harborwatch.services.sensors.LastKnown;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.testing.KnownBug;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RegisteredReadsTest {
    @Test
    @KnownBug("mute-needs-the-controller")
    void aFloodingSensorCanBeMutedWithoutTheController() throws IOException {
        var node = new FakeNode();
        var ledger = new SensorLedger(10, InstantSource.system());
        var sensors = new SensorEndpoints(
                ledger,
                new FeedBoard(node, InstantSource.system()),
                new FakeDisks(node, 1, 0).peersOf(1),
                node,
                () -> List.of(1),
                List::of,
                _ -> new CompletableFuture<>(),
                new PrometheusRegistry());
        try (var server = new TestServer(node, "127.0.0.1", TestServer.ROOMY, sensors)) {
            node.loseController();
            server.send(server.post("/v1/sensors", TestServer.ADMIN, "{\"sensor\":\"radar\",\"action\":\"mute\"}"));
        }
        assertThat(ledger.isMuted("radar")).isTrue();
    }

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
