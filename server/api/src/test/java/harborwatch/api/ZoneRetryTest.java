package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.zones.ZoneEndpoints;
import harborwatch.control.Refusal;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.model.Names;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.zones.Editions;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A put of a zone that has waited for room. */
final class ZoneRetryTest {
    private static final String ZONE = """
            {"type":"Feature","geometry":{"type":"Point","coordinates":[23,39]},"properties":{"radius_m":500}}""";

    @ParameterizedTest
    @CsvSource({"false, 200, 1", "true, 503, 0"})
    void isSavedUnlessItMayBeOutOfDate(boolean hasStoodStill, int status, int saved)
            throws IOException, InterruptedException {
        var node = new FakeNode();
        ClusterState state = ClusterState.initial(Topology.empty(new CellMap(0, 1)));
        var zones = new ZoneEndpoints(
                node,
                new Editions(() -> state, _ -> {}, Names.NONE, InstantSource.system()),
                _ -> CompletableFuture.completedFuture(List.of()));
        var wasHeld = new AtomicBoolean();
        try (var server = new TestServer(
                node, "127.0.0.1", TestServer.ROOMY, zones, routes -> routes.refuseHeldChanges(() -> wasHeld::get))) {
            var firstAttempt = new CompletableFuture<Void>();
            node.commit = firstAttempt;
            var reply = server.sendAsync(
                    server.request("/v1/zones/z", TestServer.ADMIN).PUT(HttpRequest.BodyPublishers.ofString(ZONE)));
            while (firstAttempt.getNumberOfDependents() == 0 && !reply.isDone()) {
                Thread.sleep(5);
            }

            node.commit = CompletableFuture.allOf();
            wasHeld.set(hasStoodStill);
            firstAttempt.completeExceptionally(new Refusal("there is no room"));

            assertThat(reply.join().statusCode()).as(reply.join().body()).isEqualTo(status);
            assertThat(node.table(Tables.ORDERS)).hasSize(saved);
        }
    }
}
