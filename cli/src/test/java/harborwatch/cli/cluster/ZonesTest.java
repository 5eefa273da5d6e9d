package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.cli.Main;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.model.Observations;
import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.DeserializationFeature;

/** A zone and a watch list on three real nodes, through a kill, and then in a backup. */
@Timeout(300)
final class ZonesTest {
    private static final String SHIP = "mmsi:240000123";
    private static final String ZONE = """
            {"type":"Feature","id":"quay","geometry":{"type":"Point","coordinates":[23.2,39.100000000000001]},
            "properties":{"name":"Quay","colour":"red","radius_m":500,"rules":[{"on":"enter"},{"on":"exit"}]}}""";

    private long lastSeq;

    @Test
    void eachOccurrenceHasOneAlertThroughAKillAndAllIsInABackup(@TempDir Path work) throws Exception {
        String backup = work.resolve("backup").toString();
        ClusterFolder first = create(work.resolve("first"), 3);
        try (var cluster = new LocalCluster(first, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient client = cluster.connect()) {
                standTheWatch(cluster, client);
            }
            run("backup", work.resolve("first"), backup);
        } finally {
            first.delete();
        }

        ClusterFolder second = create(work.resolve("second"), 1);
        try (var cluster = new LocalCluster(second, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            run("restore", work.resolve("second"), backup);
            try (HarborClient client = cluster.connect()) {
                carryOn(client);
            }
        } finally {
            second.delete();
        }
    }

    @Test
    void zonesThatCompressWellAreBoundedAllTheSameAndAreListedWhole(@TempDir Path work) throws Exception {
        byte[] zone = bytes(ZONE.replace("red", "r".repeat(8_000_000)));
        ClusterFolder folder = create(work, 1);
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient client = cluster.connect()) {
                for (int n = 0; n < 33; n++) {
                    client.put("/v1/zones/z" + n, zone);
                }
                assertThatThrownBy(() -> client.put("/v1/zones/more", zone))
                        .hasMessageContainingAll("409", "bytes of JSON");

                record Zone(String id) {}
                record Zones(List<Zone> features) {}
                assertThat(Json.MAPPER
                                .readerFor(Zones.class)
                                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                                .<Zones>readValue(client.open("/v1/zones", Duration.ofMinutes(1)))
                                .features())
                        .extracting(Zone::id)
                        .hasSize(33)
                        .doesNotHaveDuplicates();
            }
        } finally {
            folder.delete();
        }
    }

    private void standTheWatch(LocalCluster cluster, HarborClient client) throws Exception {
        assertThatThrownBy(() -> client.put(
                        "/v1/zones/quay", bytes(ZONE.replace("\"on\":\"exit\"", "\"on\":\"exit\",\"soon\":1"))))
                .hasMessageContainingAll("400", "soon");
        client.put("/v1/zones/quay", bytes(ZONE));
        client.put("/v1/watchlists/wanted", bytes("{\"entries\":[{\"identity\":\"%s\"}]}".formatted(SHIP)));
        reportUntil(client, 2);

        int shard = client.alerts().open().alerts().getFirst().shard();
        int worker = Json.MAPPER
                .readTree(client.get("/v1/cluster"))
                .at("/shards/" + shard + "/worker")
                .asInt();
        cluster.process(worker).destroyForcibly().waitFor();
        client.post("/v1/zones", bytes("{\"type\":\"FeatureCollection\",\"features\":[%s]}".formatted(ZONE)));
        report(client);

        assertThat(states(client)).containsExactlyInAnyOrder("enter quay true", "listed wanted true");
        assertThat(Json.MAPPER
                        .readTree(client.post("/v1/zones/preview", bytes(ZONE)))
                        .required("rules"))
                .extracting(rule -> rule.required("alerts").asInt())
                .containsExactly(1, 0);
    }

    private void carryOn(HarborClient client) throws Exception {
        assertThat(Json.MAPPER
                        .readTree(client.get("/v1/zones?bbox=23,39,24,40"))
                        .required("features"))
                .containsExactly(Json.MAPPER.readTree(ZONE));
        assertThat(Json.MAPPER
                        .readTree(client.get("/v1/zones?bbox=170,39,22,40"))
                        .required("features"))
                .isEmpty();
        reportUntil(client, 4);
        client.delete("/v1/zones/quay");

        assertThat(states(client))
                .containsExactlyInAnyOrder(
                        "enter quay false", "listed wanted false", "enter quay false", "listed wanted true");
        assertThatThrownBy(() -> client.get("/v1/zones/quay")).hasMessageContaining("404");
    }

    private void reportUntil(HarborClient client, int alerts) throws Exception {
        while (states(client).size() < alerts) {
            report(client);
            Thread.sleep(500);
        }
    }

    private void report(HarborClient client) {
        var fix = new Observations();
        fix.setIdentity(fix.add("ais", ++lastSeq, System.currentTimeMillis(), 391_000_000, 232_000_000), SHIP);
        try (Sender sender = client.sender(Format.JSON)) {
            sender.send(fix).join();
        }
    }

    /** On a slow machine, the sensor is quiet for long enough to have an alert of its own. */
    private static List<String> states(HarborClient client) throws IOException {
        return client.alerts().open().alerts().stream()
                .filter(alert -> !alert.on().equals("sensor"))
                .map(alert -> "%s %s %b"
                        .formatted(alert.on(), alert.zone() == null ? alert.list() : alert.zone(), alert.active()))
                .toList();
    }

    private static ClusterFolder create(Path path, int nodes) throws IOException {
        return ClusterFolder.create(
                path,
                Collections.nCopies(nodes, ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", "2"));
    }

    private static void run(String command, Path data, String backup) {
        assertThat(Main.commandLine().execute(command, "--data=" + data, backup))
                .isZero();
    }

    private static byte[] bytes(String json) {
        return json.getBytes(UTF_8);
    }
}
