package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Bearings and late positions on three real nodes, of which one is killed. */
@Timeout(240)
final class UntrackedReportsTest {
    private static final String FAR_SHIP = "mmsi:240000001";
    private static final String NEAR_SHIP = "mmsi:240000002";
    private static final long MINUTE_MS = 60_000;

    @Test
    void theyAreStoredAndShownButMakeAndMoveNoTrack(@TempDir Path data) throws Exception {
        ClusterFolder folder = ClusterFolder.create(
                data, Collections.nCopies(3, ClusterFolder.Host.LOCAL), FreePorts.base(), Map.of());
        try (var cluster = new LocalCluster(folder, _ -> {});
                HarborClient client = cluster.connect()) {
            cluster.startAll();
            cluster.awaitReady();
            long startMs = System.currentTimeMillis();
            int sent = 0;
            while (sent < 12 || get(client, "/v1/tracks").path("features").isEmpty()) {
                if (++sent == 6) {
                    cluster.process(1).destroyForcibly().waitFor();
                }
                long nowMs = System.currentTimeMillis();
                JsonNode reply = post(
                        client,
                        "/v1/observations",
                        line(
                                "df",
                                sent,
                                nowMs,
                                39,
                                "'bearing_deg':71.5,'err_deg':2,'kind':'vessel','identity':'" + NEAR_SHIP + "'"),
                        line("camera", sent, nowMs, 39.1, "'bearing_deg':0"),
                        line("ais", sent, nowMs, 39.2, "'speed_mps':0,'identity':'" + NEAR_SHIP + "'"));
                assertThat(reply.path("saved").asInt()).as("%s", reply).isEqualTo(3);
                Thread.sleep(300);
            }
            assertThat(get(client, "/v1/bearings").path("bearings"))
                    .anyMatch(one -> one.path("bearing_deg").asDouble() == 71.5
                            && one.path("err_deg").asInt() == 2);

            JsonNode reply = post(
                    client,
                    "/v1/late-positions",
                    late(startMs - 10 * MINUTE_MS, 38.5, FAR_SHIP),
                    late(startMs - 10 * MINUTE_MS, 39.25, NEAR_SHIP),
                    late(startMs - 16 * MINUTE_MS, 37, "mmsi:970000003"),
                    late(startMs - 1500 * MINUTE_MS, 36, FAR_SHIP),
                    late(startMs + 10 * MINUTE_MS, 36, FAR_SHIP),
                    line("satellite", 1, startMs, 36, "'err_m':5"));
            assertThat(reply.path("refused").findValuesAsString("reason")).containsExactly("late", "future", "invalid");
            post(client, "/v1/late-positions", late(startMs - 20 * MINUTE_MS, 38.4, FAR_SHIP));
            Thread.sleep(10);
            reply = post(client, "/v1/late-positions", late(startMs - 20 * MINUTE_MS, 38.4, FAR_SHIP));
            assertThat(reply.path("saved").asInt()).isOne();

            assertThat(get(client, "/v1/alerts").path("alerts").findValuesAsString("identity"))
                    .containsExactly("mmsi:970000003");
            assertThat(get(client, "/v1/tracks?unconfirmed=true&bbox=22,38,24,40")
                            .path("features"))
                    .singleElement()
                    .matches(track ->
                            Math.abs(track.at("/geometry/coordinates/1").asDouble() - 39.2) < 1e-4);
            String lastKnown = "/v1/last-known?bbox=22,38,24,40";
            JsonNode known;
            do {
                Thread.sleep(100);
                known = get(client, lastKnown).path("positions");
            } while (known.isEmpty());
            assertThat(known.findValuesAsString("lat")).containsExactly("38.5");

            assertThat(stored(client, "sensor=df"))
                    .hasSize(sent)
                    .allMatch(one -> one.path("bearing_deg").asDouble() == 71.5 && one.has("kind") && one.has("track"));
            assertThat(stored(client, "sensor=camera"))
                    .hasSize(sent)
                    .allMatch(one -> one.has("bearing_deg") && !one.has("err_deg"));
            assertThat(stored(client, "identity=" + FAR_SHIP))
                    .allMatch(one -> one.has("received"))
                    .extracting(one -> startMs - one.path("time").asLong())
                    .containsExactlyInAnyOrder(10 * MINUTE_MS, 20 * MINUTE_MS);
        }
    }

    private static String late(long timeMs, double lat, String identity) {
        return line(
                "satellite",
                1,
                timeMs,
                lat,
                "'identity':'" + identity + (identity.startsWith("mmsi:97") ? "','emergency':'sart'" : "'"));
    }

    private static String line(String sensor, int seq, long timeMs, double lat, String more) {
        return "{'sensor':'%s','seq':%d,'time':%d,'lat':%s,'lon':23,%s}".formatted(sensor, seq, timeMs, lat, more);
    }

    private static JsonNode post(HarborClient client, String path, String... lines) throws IOException {
        return JsonMapper.shared()
                .readTree(client.post(
                        path, String.join("\n", lines).replace('\'', '"').getBytes(UTF_8)));
    }

    private static JsonNode get(HarborClient client, String path) throws IOException {
        return JsonMapper.shared().readTree(client.get(path));
    }

    private static List<JsonNode> stored(HarborClient client, String query) throws IOException {
        return new String(client.get("/v1/observations?" + query), UTF_8)
                .lines()
                .map(JsonMapper.shared()::readTree)
                .filter(line -> line.has("seq"))
                .toList();
    }
}
