package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.ingest.LatePositionEndpoint;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.AlertCommand;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.sensors.LastKnown;
import harborwatch.stream.gateway.Outcome;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class LatePositionsTest {
    private static final CellMap CELLS = new CellMap(10, 3);
    private static final int DEGREE = 10_000_000;
    private static final int LINES = 20;
    private static final String BEACON = "mmsi:970000001";

    private final FakeNode node = new FakeNode();
    private final List<AlertCommand> heard = new CopyOnWriteArrayList<>();
    private final TrackedObservations savedInTime = new TrackedObservations();
    private final List<Integer> storedLatitudes = new CopyOnWriteArrayList<>();
    private final LatePositionEndpoint endpoint = new LatePositionEndpoint(
            this::store,
            this::read,
            () -> CELLS,
            new LastKnown(node, InstantSource.system()),
            commands -> {
                heard.addAll(commands);
                return CompletableFuture.completedFuture(List.of());
            },
            _ -> false,
            InstantSource.system());

    private volatile boolean isHistoryDown;

    @Test
    void aCancellationIsHeardAtAnyAgeAsItsCallIs() throws IOException {
        String line =
                "{'sensor':'sat','seq':1,'time':%d,'lat':1,'lon':1,'identity':'uas:1','nav_status':'distress_cancelled'}"
                        .formatted(System.currentTimeMillis() - 2 * LastKnown.KEPT_MS);

        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            server.send(server.post("/v1/late-positions?partial=true", TestServer.ADMIN, line.replace('\'', '"')));
        }

        assertThat(heard).hasSize(1);
    }

    /** Each line's number is its latitude, and the first is too old. */
    @Test
    void aShardThatIsDownFailsOnlyItsOwnLinesIfTheSenderAsksForThat() throws IOException {
        String body = IntStream.rangeClosed(1, LINES)
                .mapToObj(line -> "{'sensor':'sat','seq':1,'time':%d,'lat':%d,'lon':1,'identity':'uas:%2$d'}\n"
                        .formatted(System.currentTimeMillis() - (line == 1 ? 2 * LastKnown.KEPT_MS : 0), line))
                .collect(Collectors.joining())
                .replace('\'', '"');
        List<Integer> down = IntStream.rangeClosed(2, LINES)
                .filter(line -> isDown(Cells.leafAt(line * DEGREE, DEGREE)))
                .boxed()
                .toList();

        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            assertThat(server.send(server.post("/v1/late-positions", TestServer.ADMIN, body))
                            .statusCode())
                    .isEqualTo(503);
            JsonNode reply = JsonMapper.shared()
                    .readTree(server.send(server.post("/v1/late-positions?partial=true", TestServer.ADMIN, body))
                            .body());

            assertThat(reply.path("again").valueStream().map(JsonNode::asInt)).isEqualTo(down);
            assertThat(reply.path("saved").asInt())
                    .isPositive()
                    .isEqualTo(LINES - 1 - down.size())
                    .isEqualTo(node.table("last-known").size());
        }
    }

    @Test
    void aReportThatAnUnansweredAttemptHadSavedIsNotStoredAgain() throws IOException {
        long timeMs = System.currentTimeMillis() - 120_000;
        savedInTime.rows().add("ais", 1, timeMs, DEGREE, DEGREE);
        savedInTime.tracks().add(7);
        String body = IntStream.of(1, 2)
                .mapToObj(seq -> "{'sensor':'ais','seq':%d,'time':%d,'lat':%1$d,'lon':1,'identity':'uas:1'}\n"
                        .formatted(seq, timeMs))
                .collect(Collectors.joining())
                .replace('\'', '"');

        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            server.send(server.post("/v1/late-positions?partial=true", TestServer.ADMIN, body)
                    .header(ObservationFormat.RESENT_HEADER, "1"));
        }

        assertThat(storedLatitudes).containsExactly(2 * DEGREE);
    }

    @Test
    void aResentReportWaitsUntilHistoryCanBeReadButItsDistressDoesNot() throws IOException {
        isHistoryDown = true;
        String line = "{'sensor':'ais','seq':1,'time':%d,'lat':1,'lon':1,'identity':'mmsi:970000001'}"
                .formatted(System.currentTimeMillis() - 120_000);

        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            assertThat(server.send(server.post(
                                            "/v1/late-positions?partial=true",
                                            TestServer.ADMIN,
                                            line.replace('\'', '"'))
                                    .header(ObservationFormat.RESENT_HEADER, "1"))
                            .body())
                    .contains("\"saved\":0", "\"again\":[1]");
        }

        assertThat(storedLatitudes).isEmpty();
        assertThat(heard).hasSize(1);
    }

    @Test
    void distressIsHeardThoughOtherPositionsHoldEveryPermit() throws IOException {
        node.commit = new CompletableFuture<>();
        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            var plain = IntStream.range(0, 5)
                    .mapToObj(_ -> server.sendAsync(post(server, "uas:1", 0)))
                    .toArray(CompletableFuture[]::new);
            // The fifth is refused.
            CompletableFuture.anyOf(plain).join();

            assertThat(server.send(post(server, BEACON, 0)).statusCode()).isEqualTo(429);
        }
        assertThat(heard).hasSize(1);
    }

    @Test
    void distressThatIsDatedAheadIsHeardAndSavedAsOfItsArrival() throws IOException {
        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            assertThat(server.send(post(server, "uas:1", 3_600_000)).body()).contains("future");
            assertThat(server.send(post(server, BEACON, 3_600_000)).body()).contains("\"saved\":1");
        }
        assertThat(heard).hasSize(1);
        assertThat(endpoint.lastKnown().in(Bbox.WORLD))
                .as("a repeat would pass for newer")
                .isEmpty();
    }

    @Test
    void anOutagesReportNeedsNoControllerAndIsNoLastKnownPosition() throws IOException {
        try (var server = new TestServer(TestServer.ROOMY, endpoint)) {
            HttpRequest.Builder resent = post(server, "uas:1", -60_000).header(ObservationFormat.RESENT_HEADER, "1");
            assertThat(server.send(resent).body()).contains("\"saved\":1");
            assertThat(endpoint.lastKnown().in(Bbox.WORLD)).isEmpty();

            node.loseController();
            assertThat(server.send(resent).body()).contains("\"saved\":1");
            assertThat(server.send(post(server, "uas:1", 0)).body()).contains("\"again\":[1]");
        }
    }

    private static HttpRequest.Builder post(TestServer server, String identity, long aheadMs) {
        int lat = IntStream.range(1, LINES)
                .filter(each -> !isDown(Cells.leafAt(each * DEGREE, DEGREE)))
                .findFirst()
                .orElseThrow();
        String line = "{'sensor':'sat','seq':1,'time':%d,'lat':%d,'lon':1,'identity':'%s'}"
                .formatted(System.currentTimeMillis() + aheadMs, lat, identity);
        return server.post("/v1/late-positions?partial=true", TestServer.ADMIN, line.replace('\'', '"'));
    }

    private CompletableFuture<ObservationPage> read(ObservationQuery query) {
        return isHistoryDown
                ? CompletableFuture.failedFuture(new IOException("shard 1 gave no answer in time"))
                : CompletableFuture.completedFuture(new ObservationPage(savedInTime, query.through(), 0, Gaps.NONE, 0));
    }

    private static boolean isDown(long leaf) {
        return CELLS.ownerOf(leaf) == 1;
    }

    private CompletableFuture<Outcome> store(Observations rows) {
        Arrays.stream(rows.latE7, 0, rows.size()).forEach(storedLatitudes::add);
        return Arrays.stream(Cells.leavesOf(rows)).anyMatch(LatePositionsTest::isDown)
                ? CompletableFuture.failedFuture(new IOException("shard 1 gave no answer in time"))
                : CompletableFuture.completedFuture(new Outcome(List.of()));
    }
}
