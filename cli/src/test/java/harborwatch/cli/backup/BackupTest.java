package harborwatch.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.cli.Main;
import harborwatch.cli.cluster.FreePorts;
import harborwatch.cli.cluster.LocalCluster;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.history.BackupItem;
import harborwatch.history.gaps.Gaps;
import harborwatch.model.Observations;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Backs a real cluster up, destroys it, and compares a new one of another size with what it had. */
@Timeout(180)
final class BackupTest {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final int SHIPS = 20;

    private final Path work;
    private final Path backup;
    private long startMs;
    private long seq;

    BackupTest(@TempDir Path work) {
        this.work = work;
        backup = work.resolve("backup");
    }

    @Test
    void aNewClusterHasAllThatTheDestroyedOneHad() throws Exception {
        ClusterFolder old = create("old", "3");
        String oldAdmin = Files.readString(old.adminToken()).strip();
        List<String> observations;
        JsonNode trail;
        String officer;
        JsonNode leaver;
        try (var cluster = new LocalCluster(old, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient client = cluster.connect()) {
                startMs = System.currentTimeMillis() - 8_000;
                report(client, 5);
                assertThat(execute(0, "status", "--data", old.path().toString()))
                        .contains("last backup: none");
                byte[] issued = client.post("/v1/tokens", "{\"name\":\"cron\",\"role\":\"backup\"}".getBytes(UTF_8));
                Path token = Files.writeString(
                        work.resolve("token"),
                        JSON.readTree(issued).required("token").asString());
                assertThat(execute(
                                0,
                                "backup",
                                "--url=" + old.urls().getFirst(),
                                "--token-file=" + token,
                                backup.toString()))
                        .contains("Backed up");
                assertThat(execute(0, "status", "--data", old.path().toString()))
                        .contains("last backup: 0 min ago");
                client.post(
                        "/v1/names",
                        "{\"names\":[{\"identity\":\"mmsi:240000100\",\"name\":\"ARGO\"}]}".getBytes(UTF_8));
                officer = JSON.readTree(
                                client.post("/v1/tokens", "{\"name\":\"n\",\"role\":\"officer\"}".getBytes(UTF_8)))
                        .required("token")
                        .asString();
                leaver = JSON.readTree(
                        client.post("/v1/tokens", "{\"name\":\"leaver\",\"role\":\"admin\"}".getBytes(UTF_8)));
                report(client, 5);
                observations = lines(client, "/v1/observations");
                String track = "/v1/tracks/" + trackOf(observations.getFirst());
                // These reports were late, so their trail is revised some seconds later, which may be during a backup.
                int backups = 0;
                do {
                    assertThat(++backups)
                            .as("backups during which the trail changed")
                            .isLessThanOrEqualTo(3);
                    trail = JSON.readTree(client.get(track));
                    run("backup", old, 0);
                } while (!JSON.readTree(client.get(track)).required("trail").equals(trail.required("trail")));
                client.delete("/v1/tokens/" + leaver.required("id").asString());
            }
            cluster.process(1).destroyForcibly().waitFor();
        } finally {
            old.delete();
        }
        long lostMs = System.currentTimeMillis();

        ClusterFolder fresh = create("new", "2");
        try (var cluster = new LocalCluster(fresh, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            damageIsFoundBeforeAnythingIsLoaded(fresh);
            historyThatWouldExpireAtOnceIsRefused(fresh);
            aClusterIsNotBackedUpHalfRestored(fresh);
            aCommandThatCannotFinishARestoreLoadsNothing(fresh);
            Files.writeString(backup.resolve("manifest"), "damaged, so that its copy has to serve");
            assertThat(run("restore", fresh, 0)).contains("token restore");
            aTokenThatWasRevokedSinceTheBackupStaysOut(fresh, leaver);

            try (var client = new HarborClient(fresh.urls(), officer)) {
                assertThat(lines(client, "/v1/observations"))
                        .hasSize(10 * SHIPS + 1)
                        .startsWith(observations.subList(0, 10 * SHIPS).toArray(String[]::new));
                JsonNode end = JSON.readTree(lines(client, "/v1/observations").getLast());
                assertThat(end.required("oldest"))
                        .isEqualTo(JSON.readTree(observations.getLast()).required("oldest"));
                assertThat(end.required("gaps")).hasSize(2);
                assertThat(JSON.readTree(client.get("/v1/alerts?from=%d&to=%d".formatted(lostMs, lostMs)))
                                .path("gaps"))
                        .hasSize(1);
                JsonNode restored = JSON.readTree(
                        client.get("/v1/tracks/" + trail.required("track").asString()));
                assertThat(restored.required("status").asString()).isEqualTo("ended");
                assertThat(restored.required("name").asString()).isEqualTo("ARGO");
                assertThat(restored.required("trail")).isNotEmpty().isEqualTo(trail.required("trail"));
            }
            try (var client = new HarborClient(fresh.urls(), oldAdmin)) {
                assertThat(JSON.readTree(client.get("/v1/audit")).findValuesAsString("request"))
                        .contains("POST /v1/tokens");
                assertThat(JSON.readTree(client.get("/v1/audit"))
                                .path("dropped_until")
                                .asLong(0))
                        .isGreaterThan(lostMs);
                startMs = System.currentTimeMillis() - 8_000;
                report(client, 1);
                List<String> all = lines(client, "/v1/observations");
                assertThat(all.subList(10 * SHIPS, 11 * SHIPS).stream().map(BackupTest::trackOf))
                        .doesNotContainAnyElementsOf(all.stream()
                                .limit(10 * SHIPS)
                                .map(BackupTest::trackOf)
                                .toList());
            }
            assertThat(run("restore", fresh, 1)).contains("already holds");
            assertThat(run("backup", fresh, 1)).contains("another cluster");
            assertThat(run("backup", fresh, backup.resolve("manifest"), 1)).contains("is not a folder");
        } finally {
            fresh.delete();
        }
    }

    /** The script {@code released/write} makes the fixture. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierReleasesBackupLoadsAndTheClusterReportsWhatWasUnreadable(boolean isDamaged) throws Exception {
        Path zip = work.resolve("released.zip");
        try (InputStream released = Objects.requireNonNull(getClass().getResourceAsStream("/released/0.6.0.zip"))) {
            Files.copy(released, zip);
        }
        JsonNode track;
        try (FileSystem files = FileSystems.newFileSystem(zip);
                Stream<Path> saved = Files.walk(files.getPath("backup"))) {
            for (Path file : saved.toList()) {
                Path copy = Files.copy(file, work.resolve(file.toString()));
                if (isDamaged && file.toString().matches(".*/(observations|trails)-.*")) {
                    Files.delete(copy);
                    Files.createSymbolicLink(copy, copy);
                }
            }
            track = JSON.readTree(Files.readAllBytes(files.getPath("track.json")));
        }
        long lastMs = track.required("time").asLong();

        ClusterFolder fresh = create("new", "2");
        try (var cluster = new LocalCluster(fresh, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            String said = execute(
                    0, "restore", "--skip-damaged", "--data", fresh.path().toString(), backup.toString());
            try (HarborClient client = cluster.connect()) {
                List<String> lines = lines(client, "/v1/observations?sensor=ais-03");
                JsonNode playback = JSON.readTree(client.get("/v1/history?identity=mmsi:240000123"));
                assertThat(lines).hasSize(isDamaged ? 1 : 117);
                assertThat(playback.required("tracks")).hasSize(isDamaged ? 0 : 1);
                for (JsonNode reply : List.of(playback, JSON.readTree(lines.getLast()))) {
                    assertThat(reply.required("oldest").asLong() > lastMs).isEqualTo(isDamaged);
                }
                assertThat(said.contains("cannot be read") && said.contains("Some observations from"))
                        .as(said)
                        .isEqualTo(isDamaged);
            }
        } finally {
            fresh.delete();
        }
    }

    private void aTokenThatWasRevokedSinceTheBackupStaysOut(ClusterFolder fresh, JsonNode revoked) {
        String id = revoked.required("id").asString();
        String data = "--data=" + fresh.path();
        assertThat(execute(0, "token", "list", data)).doesNotContain(id, "cron");
        String listed = execute(0, "token", "restore", backup.toString(), "--list");
        assertThat(listed).contains(id, "cron");
        assertThat(execute(1, "token", "restore", backup.toString(), data)).contains("none was restored");
        assertThat(execute(1, "token", "restore", backup.toString(), data, "--only=" + id.substring(1)))
                .contains("none was restored");

        String others = listed.lines()
                .map(line -> line.substring(0, id.length()))
                .filter(other -> !other.equals(id))
                .collect(Collectors.joining(","));
        execute(0, "token", "restore", backup.toString(), data, "--only=" + others);
        assertThat(execute(0, "token", "list", data)).contains("cron").doesNotContain(id);
    }

    private void historyThatWouldExpireAtOnceIsRefused(ClusterFolder fresh) throws IOException {
        var ancient = new BackupFolder(work.resolve("ancient"), _ -> {});
        var minute = new BackupItem("trails-1000000020000-0", "final" + (1L << 40), 1, 0);
        Files.createDirectories(ancient.parts());
        BackupFolder.write(ancient.fileOf(minute, 0), new byte[1]);
        ancient.save(new Manifest(BackupFolder.FORMAT, "coast", minute.start(), 0, List.of(minute), Gaps.NONE));

        assertThat(run("restore", fresh, ancient.path(), 1))
                .contains("nothing was restored", "history_hours: ", "history_gib: 1024");
    }

    private void aClusterIsNotBackedUpHalfRestored(ClusterFolder fresh) throws IOException {
        try (var client = new HarborClient(
                fresh.urls(), Files.readString(fresh.adminToken()).strip())) {
            client.post("/v1/restore", "{\"backup\":\"interrupted\"}".getBytes(UTF_8));
        }
        assertThat(execute(
                        1,
                        "backup",
                        "--data",
                        fresh.path().toString(),
                        work.resolve("half").toString()))
                .contains("a restore is unfinished");
    }

    /** Those of 0.6.0 to 0.8.0 send these requests. */
    private static void aCommandThatCannotFinishARestoreLoadsNothing(ClusterFolder fresh) throws IOException {
        try (var client = new HarborClient(
                fresh.urls(), Files.readString(fresh.adminToken()).strip())) {
            client.post("/v1/restore", "{\"backup\":\"of an old command\"}".getBytes(UTF_8));
            for (String item : List.of("observations-1799100000000-0-1", "trails-1799100000000-0", "table-names")) {
                assertThatThrownBy(() -> client.post("/v1/restore/" + item + "?part=0&complete_from=0", new byte[] {0}))
                        .hasMessageContaining("run this release's");
            }
        }
    }

    private void damageIsFoundBeforeAnythingIsLoaded(ClusterFolder fresh) throws IOException {
        Path file;
        try (Stream<Path> files = Files.list(backup.resolve("parts"))) {
            file = Collections.max(files.toList());
        }
        byte[] content = Files.readAllBytes(file);
        content[3] ^= 1;
        Files.write(file, content);
        assertThat(run("restore", fresh, 1)).contains("is damaged", "nothing was restored");
        content[3] ^= 1;
        Files.write(file, content);
    }

    private ClusterFolder create(String name, String shards) throws IOException {
        return ClusterFolder.create(
                work.resolve(name),
                List.of(ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", shards, "history_hours", "87600"));
    }

    /** Ships far apart, a round a second of event time. */
    private void report(HarborClient client, int rounds) {
        try (Sender sender = client.sender(Format.JSON)) {
            for (int round = 0; round < rounds; round++) {
                var reports = new Observations();
                long second = seq / SHIPS;
                for (int ship = 0; ship < SHIPS; ship++) {
                    int row = reports.add(
                            "ais", seq++, startMs + 1_000 * second, 391_000_000 + 900 * (int) second, 3_000_000 * ship);
                    reports.setIdentity(row, "mmsi:240000" + (100 + ship));
                }
                sender.send(reports).join();
            }
        }
    }

    private String run(String command, ClusterFolder cluster, int status) {
        return run(command, cluster, backup, status);
    }

    private static String run(String command, ClusterFolder cluster, Path folder, int status) {
        return execute(status, command, "--data", cluster.path().toString(), folder.toString());
    }

    private static String execute(int status, String... arguments) {
        var output = new StringWriter();
        int found = Main.commandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertThat(found).as(output::toString).isEqualTo(status);
        return output.toString();
    }

    private static List<String> lines(HarborClient client, String path) throws IOException {
        return new String(client.get(path), UTF_8).lines().toList();
    }

    private static String trackOf(String line) {
        return JSON.readTree(line).required("track").asString();
    }
}
