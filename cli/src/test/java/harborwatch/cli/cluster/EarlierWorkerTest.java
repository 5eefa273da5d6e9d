package harborwatch.cli.cluster;

import static harborwatch.cli.cluster.ClusterLifeTest.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import harborwatch.client.HarborClient;
import harborwatch.model.Degrees;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A worker of 0.13.0 takes over from one of this release, as it may in an upgrade. With one node, that is sure to happen. */
final class EarlierWorkerTest {
    private static final String EARLIER = "../target/release-0.13.0/harbor-watch";
    private static final double SPEED_MPS = 15;

    private static List<PublishedAlert> alerts = List.of();
    private static long lastSeq;

    /** A ship crosses the zone `old` in a silence. That is then moved away, and `new` is put in its place. */
    @BeforeAll
    @Timeout(300)
    static void sail(@TempDir Path work) throws Exception {
        ClusterFolder folder = ClusterFolder.create(
                work, List.of(ClusterFolder.Host.LOCAL), FreePorts.base(), Map.of("shards_per_node", "1"));
        try (var cluster = new LocalCluster(folder, _ -> {});
                HarborClient client = cluster.connect()) {
            runEarlier(folder, client, () -> putZone(client, "old", 80));

            Process node = cluster.start(1);
            cluster.awaitReady();
            long startMs = System.currentTimeMillis();
            for (int second = -3; second <= 0; second++) {
                report(client, startMs, startMs + 1_000L * second);
            }
            callInCapitals(client);
            Thread.sleep(8_000);
            putZone(client, "old", 50_000);
            putZone(client, "new", 80);
            node.destroy();
            node.waitFor();

            runEarlier(folder, client, () -> {
                callInCapitals(client);
                for (int fix = 0; fix < 6; fix++) {
                    report(client, startMs, System.currentTimeMillis());
                    Thread.sleep(500);
                }
                alerts = client.alerts().open().alerts();
            });
        } finally {
            folder.delete();
        }
    }

    @KnownBug("zone-change-misjudged-beside-old-node")
    @Test
    void itJudgesAWayByTheZonesOfThatTime() {
        assertThat(alerts)
                .filteredOn(alert -> alert.zone() != null)
                .map(PublishedAlert::zone)
                .containsExactly("old");
    }

    @KnownBug("old-spelling-doubles-during-upgrade")
    @Test
    void itKnowsACasualtyAgainWhoseIdentityIsSentInCapitals() {
        assertThat(alerts).filteredOn(alert -> alert.zone() == null).hasSize(1);
    }

    private interface Steps {
        void take() throws Exception;
    }

    private static void runEarlier(ClusterFolder folder, HarborClient client, Steps steps) throws Exception {
        Process node = new ProcessBuilder(EARLIER, "node", folder.nodeFile(1).toString())
                .redirectErrorStream(true)
                .redirectOutput(
                        Redirect.appendTo(folder.path().resolve("node-1.log").toFile()))
                .start();
        try {
            eventually(() -> client.get("/readyz") != null);
            steps.take();
        } finally {
            node.destroy();
            node.waitFor();
        }
    }

    /** She sails north, and leaves the equator at the start. */
    private static void report(HarborClient client, long startMs, long timeMs) throws IOException {
        String line =
                "{'sensor':'ais','seq':%d,'time':%d,'lat':%s,'lon':0,'err_m':3,'speed_mps':%s,'course_deg':0,'identity':'mmsi:240000001'}"
                        .formatted(++lastSeq, timeMs, degrees(SPEED_MPS * (timeMs - startMs) / 1_000), SPEED_MPS);
        JsonNode reply = Json.MAPPER.readTree(client.post("/v1/observations", bytes(line)));
        Verify.verify(reply.path("saved").asInt() == 1, "%s", reply);
    }

    private static void callInCapitals(HarborClient client) throws IOException {
        client.post(
                "/v1/calls", bytes("{'calls':[{'sensor':'dsc','identity':'MMSI:240000002','emergency':'distress'}]}"));
    }

    private static void putZone(HarborClient client, String id, int northM) throws IOException {
        client.put(
                "/v1/zones/" + id,
                bytes(
                        "{'type':'Feature','geometry':{'type':'Point','coordinates':[0,%s]},'properties':{'radius_m':30,'rules':[{'on':'enter'}]}}"
                                .formatted(degrees(northM))));
    }

    private static double degrees(double metres) {
        return metres / Degrees.METRES_PER_DEGREE;
    }

    private static byte[] bytes(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }
}
