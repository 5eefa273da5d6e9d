package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node with one shard is given as many zones, names, positions, sectors and open alerts as the manual allows. */
final class FullClusterTest {
    private static final JsonMapper JSON = JsonMapper.shared();

    private interface Step {
        byte[] take(int number) throws IOException;
    }

    @Test
    @Timeout(600)
    void atAllItsLimitsItTakesChangesRestartsAndSavesADistressCall(@TempDir Path work) throws Exception {
        Path archive = Files.createDirectory(work.resolve("archive"));
        ClusterFolder folder = ClusterFolder.create(
                work.resolve("coast"),
                List.of(ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", "1", "archive", "file://" + archive));
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient admin = cluster.connect()) {
                JsonNode leaked = issue(admin, "leaked");
                fillTheRegistry(admin, "FIRST", 3);
                fillTheRegistry(admin, "CHANGED", 76);
                for (int sender = 0; sender < 50; sender++) {
                    call(folder, issue(admin, "dsc-" + sender), 1000 * sender, sender < 49 ? 1000 : 950);
                }

                cluster.process(1).destroyForcibly().waitFor();
                Process restarted = cluster.start(1);
                cluster.awaitReady();

                call(folder, leaked, 50_000, 1);
                assertThat(JSON.readTree(admin.get("/v1/alerts")).findValuesAsString("identity"))
                        .hasSize(49_951)
                        .contains("mmsi:240050000");
                assertThat(new String(admin.get("/v1/zones/z49999"), UTF_8)).contains("CHANGED");
                admin.delete("/v1/tokens/" + leaked.required("id").asString());
                assertThatThrownBy(() -> call(folder, leaked, 50_001, 1)).hasMessageContaining("401");
                assertThat(restarted.isAlive()).isTrue();
            }
        } finally {
            folder.delete();
        }
    }

    /** With 76 vertices, the zones take nearly all their bytes too. */
    private static void fillTheRegistry(HarborClient admin, String word, int vertices) throws Exception {
        each(
                50,
                batch -> post(
                        admin,
                        "/v1/zones",
                        "{'type':'FeatureCollection','features':[",
                        joined(
                                1000 * batch,
                                1000,
                                ",",
                                zone ->
                                        "{'type':'Feature','id':'z%d','geometry':{'type':'Polygon','coordinates':[[%s,%s]]},'properties':{'name':'%s','rules':[{'on':'enter'}]}}"
                                                .formatted(zone, corners(zone, vertices), corners(zone, 1), word)),
                        "]}"));
        each(
                200,
                batch -> post(
                        admin,
                        "/v1/names",
                        "{'names':[",
                        joined(
                                500 * batch,
                                500,
                                ",",
                                ship -> "{'identity':'mmsi:3%08d','name':'%s %1$d','callsign':'V%1$d'}"
                                        .formatted(ship, word)),
                        "]}"));
        long longAgo = System.currentTimeMillis() - 600_000;
        each(
                40,
                batch -> post(
                        admin,
                        "/v1/late-positions",
                        joined(
                                500 * batch,
                                500,
                                "\n",
                                ship ->
                                        "{'sensor':'%s','seq':%d,'time':%d,'identity':'mmsi:3%2$08d','lat':-30,'lon':%s}"
                                                .formatted(word, ship, longAgo, ship / 200.0))));
        each(
                500,
                sector -> post(admin, "/v1/sectors/s" + sector, "{'corners':[", corners(sector + vertices, 100), "]}"));
    }

    private static void call(ClusterFolder folder, JsonNode token, int firstShip, int count) throws Exception {
        try (var sender =
                new HarborClient(folder.urls(), token.required("token").asString())) {
            each(
                    Math.ceilDiv(count, 50),
                    batch -> post(
                            sender,
                            "/v1/calls",
                            "{'calls':[",
                            joined(
                                    firstShip + 50 * batch,
                                    Math.min(50, count),
                                    ",",
                                    ship ->
                                            "{'sensor':'dsc-%d','identity':'mmsi:24%07d','emergency':'distress','lat':%s,'lon':%s}"
                                                    .formatted(ship / 1000, ship, -ship / 1000.0, ship % 100)),
                            "]}"));
        }
    }

    private static JsonNode issue(HarborClient admin, String name) throws IOException {
        return JSON.readTree(post(admin, "/v1/tokens", "{'name':'", name, "','role':'sensor','sensors':['dsc-*']}"));
    }

    private static String corners(int place, int count) {
        var random = new SplittableRandom(place);
        return joined(0, count, ",", corner -> {
            double radius = random.nextDouble(0.02, 0.03);
            double angle = 2 * Math.PI * corner / count;
            return "[" + rounded(10 + place % 250 * 0.1 + radius * Math.cos(angle)) + ","
                    + rounded(30 + place * 0.0004 + radius * Math.sin(angle)) + "]";
        });
    }

    private static double rounded(double degrees) {
        return Math.rint(degrees * 1e9) / 1e9;
    }

    private static String joined(int first, int count, String between, IntFunction<String> item) {
        return IntStream.range(first, first + count).mapToObj(item).collect(Collectors.joining(between));
    }

    private static byte[] post(HarborClient client, String path, String... json) throws IOException {
        return client.post(path, String.join("", json).replace('\'', '"').getBytes(UTF_8));
    }

    private static void each(int count, Step step) throws Exception {
        try (var threads = Executors.newFixedThreadPool(4)) {
            List<Callable<byte[]>> steps = IntStream.range(0, count)
                    .<Callable<byte[]>>mapToObj(number -> () -> Retries.patiently(() -> step.take(number)))
                    .toList();
            for (Future<byte[]> done : threads.invokeAll(steps)) {
                done.get();
            }
        }
    }
}
