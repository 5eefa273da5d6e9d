package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Three real nodes that share a folder for their archive. */
@Timeout(720)
final class ArchivingTest {
    private static final String CORRIDOR =
            "{'type':'Feature','geometry':{'type':'LineString','coordinates':[[23,38.9],[23,39.5]]},'properties':{'radius_m':400}}";

    @TempDir
    private Path path = Path.of("");

    @Test
    void theArchiveHasAllThatWasSavedThoughNodesAndTheStoreFail() throws Exception {
        Path store = path.resolve("archive");
        String url = "file://" + store;
        var folder = ClusterFolder.create(
                path.resolve("coast"),
                Collections.nCopies(3, ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", "1", "archive", url));
        // A file in the folder's place.
        Files.createFile(store);
        String from;
        String to;
        String saved;
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient admin = cluster.connect()) {
                from = "" + System.currentTimeMillis();
                sail(admin);
                long end = System.currentTimeMillis();
                to = "" + end;
                assertThat(post(admin, "/v1/passages?under_mps=1.5&from=%s&to=%s".formatted(from, to), CORRIDOR)
                                .findValuesAsString("identity"))
                        .containsExactly("mmsi:240000001");
                assertThatThrownBy(() -> admin.put("/v1/holds/x", json("{'bbox':[1,2,3],'from':1,'to':2}")))
                        .hasMessageContaining("four numbers");
                admin.put("/v1/holds/inquiry", json("{'bbox':[22,38,24,40],'from':%s,'to':%s}".formatted(from, to)));
                saved = run("export", "--data", path + "/coast");
                assertThat(saved).hasLineCount(60);
                await(admin, "/v1/alerts", ArchivingTest::alarms);

                Files.delete(store);
                // A new worker ends its predecessor's segment, which would else stay open for three minutes.
                for (int node = 1; node <= 3; node++) {
                    cluster.process(node).destroyForcibly().waitFor();
                }
                cluster.start(2);
                cluster.start(3);
                await(
                        admin,
                        "/v1/storage",
                        storage -> storage.findValues("through").stream().allMatch(through -> through.asLong() > end));
                await(
                        admin,
                        "/v1/alerts",
                        alerts -> alerts.path("missing_shards").isEmpty() && !alarms(alerts));
                assertThat(run("status", "--data", path + "/coast"))
                        .contains("archive: " + url, "kept for 30.0 days")
                        .doesNotContain("GAP");
                assertThat(run(
                                "incident",
                                "--data",
                                path + "/coast",
                                "--bbox",
                                "22,38,24,39.25",
                                "--from",
                                from,
                                "--to",
                                to,
                                path + "/live.zip"))
                        .contains("40 observations, 2 tracks", "the hold inquiry");
            }
        } finally {
            folder.delete();
        }

        assertThat(run("export", "--archive", url)).isEqualTo(saved);
        assertThat(run(
                        "incident",
                        "--archive",
                        url,
                        "--bbox",
                        "22,38,24,39.25",
                        "--from",
                        from,
                        "--to",
                        to,
                        path + "/late.zip"))
                .contains("40 observations, 2 tracks");
        assertThat(run("export", "--archive", url, "--parquet", path + "/all.parquet"))
                .isEmpty();
        assertThat(duckDb(
                        "select concat_ws(' ', count(distinct (sensor, seq)), count(distinct track), max(speed_mps), typeof(min(time)), arg_min(geometry, seq)::text) from '%s/all.parquet'"
                                .formatted(path)))
                .isEqualTo("60 3 8.0 TIMESTAMP WITH TIME ZONE POINT (23 39.1)");
    }

    /** A slow ship and a fast one go north in the corridor, and a slow one beside it. */
    private static void sail(HarborClient admin) throws Exception {
        long start = System.currentTimeMillis();
        for (int report = 0; report < 20; report++, Thread.sleep(300)) {
            long time = report == 0 ? start : System.currentTimeMillis();
            var lines = new StringBuilder();
            for (int ship = 1; ship <= 3; ship++) {
                int speed = ship == 2 ? 8 : 1;
                lines.append(
                        "{'sensor':'ais','seq':%d,'time':%d,'lat':%s,'lon':%s,'speed_mps':%d,'course_deg':0,'identity':'mmsi:24000000%d'}\n"
                                .formatted(
                                        3 * report + ship,
                                        time,
                                        39 + ship / 10.0 + speed * (time - start) / 111e6,
                                        ship == 3 ? 23.01 : 23,
                                        speed,
                                        ship));
            }
            assertThat(post(admin, "/v1/observations", lines.toString())
                            .required("saved")
                            .asInt())
                    .isEqualTo(3);
        }
    }

    private static boolean alarms(JsonNode list) {
        return list.required("alerts")
                .valueStream()
                .anyMatch(alert -> alert.path("on").asString().equals("archive")
                        && alert.path("active").asBoolean());
    }

    private static void await(HarborClient admin, String path, Predicate<JsonNode> holds) throws InterruptedException {
        for (boolean isSo = false; !isSo; Thread.sleep(500)) {
            try {
                isSo = holds.test(JsonMapper.shared().readTree(admin.get(path)));
            } catch (IOException starting) {
                isSo = false;
            }
        }
    }

    private static JsonNode post(HarborClient admin, String path, String body) throws Exception {
        return JsonMapper.shared().readTree(Retries.patiently(() -> admin.post(path, json(body))));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    /** Gives a command's standard output. */
    private static String run(String... arguments) throws Exception {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                "harborwatch.cli.Main"));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).isZero();
        return output;
    }

    private static String duckDb(String query) throws SQLException {
        var offline = new Properties();
        offline.put("autoinstall_known_extensions", "false");
        try (var database = DriverManager.getConnection("jdbc:duckdb:", offline);
                var rows = database.createStatement().executeQuery(query)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        }
    }
}
