package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Receipt;
import harborwatch.client.RefusedException;
import harborwatch.client.Sender;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.hosting.AbandonedObservations;
import harborwatch.storage.LogServer;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts a node on what each release wrote: its file, checkpoints, stores and the log after them. The script
 * {@code released/write} makes the fixtures. Their keys and tokens guard nothing.
 */
final class ReleasedDataTest {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Pattern PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:)[0-9]+");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.1.0",
                "0.2.0",
                "0.3.0",
                "0.4.0",
                "0.5.0",
                "0.6.0",
                "0.7.0",
                "0.8.0",
                "0.9.0",
                "0.9.0+distress",
                "0.10.0",
                "0.11.0",
                "0.12.0",
                "0.13.0",
                "0.14.0"
            })
    @Timeout(120)
    void aNodeFindsAllThatAReleaseSaved(String release) throws Exception {
        open(release, false);
    }

    /** No file is converted in place. What is old is converted as it is read, until the next checkpoint replaces it. */
    @Test
    @Timeout(180)
    void aNodeThatIsKilledInItsFirstStartsFindsItAllTheSame() throws Exception {
        open("0.4.0", true);
    }

    @Test
    @Timeout(180)
    void itAlsoFindsItsCasualties() throws Exception {
        open("0.9.0+distress", true);
    }

    private static void open(String release, boolean isKilled) throws Exception {
        ClusterFolder folder = unpack(release);
        // Every run on this machine has the fixture's cluster id. Another's progress marks would show this disk as old.
        Path marks = LogServer.markFolder(folder.config(1).clusterId(), 1);
        Path turn = marks.resolveSibling(marks.getFileName() + ".lock");
        try (var lock = FileChannel.open(turn, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            DurableFiles.delete(marks);
            try {
                for (String moment :
                        isKilled ? List.of("leading group=-1", "leading group=0", "serving") : List.<String>of()) {
                    startAndKill(folder, moment);
                }
                startAndFindEverything(folder, release);
            } finally {
                folder.delete();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.9.0", "0.10.0", "0.11.0", "0.12.0", "0.13.0", "0.14.0"})
    void whatAReplicaHasAbandonedIsReadWithNoCluster(String release) throws IOException {
        ClusterFolder folder = unpack(release);
        try {
            var ofOneSensor = new ArrayList<Long>();
            for (Path group : DurableFiles.list(folder.config(1).data().resolve("logs"))) {
                if (group.getFileName().toString().matches("group_\\d+")) {
                    assertThat(AbandonedObservations.read(
                                    group,
                                    found -> IntStream.range(0, found.size())
                                            .filter(row ->
                                                    found.rows().sensor[row].equals("ais-03"))
                                            .forEach(row -> ofOneSensor.add(found.rows().seq[row]))))
                            .isEmpty();

                    Path log = Files.createFile(group.resolve("log_999999-1000000"));
                    assertThat(AbandonedObservations.read(group, _ -> {}))
                            .singleElement()
                            .asString()
                            .contains(log + ": it is damaged");
                }
            }
            assertThat(ofOneSensor).hasSize(116).doesNotHaveDuplicates();
        } finally {
            DurableFiles.delete(folder.path());
        }
    }

    private static void startAndKill(ClusterFolder folder, String logged) throws Exception {
        Process node = new ProcessBuilder(NodeProcess.command(folder.nodeFile(1)))
                .redirectErrorStream(true)
                .start();
        try (var lines = node.inputReader(StandardCharsets.UTF_8)) {
            assertThat(lines.lines().anyMatch(line -> line.contains(logged)))
                    .as(logged)
                    .isTrue();
            node.destroyForcibly();
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private static void startAndFindEverything(ClusterFolder folder, String release) throws Exception {
        JsonNode saved = JSON.readTree(folder.path().resolve("track.json"));
        JsonNode trail = saved.required("trail");
        assertThat(trail).hasSizeGreaterThan(20);

        var cluster = new LocalCluster(folder, System.err::println);
        try (cluster) {
            cluster.startAll();
            cluster.awaitReady();
            try (var officer = clientWith("issued.json", folder)) {
                assertThat(JSON.readTree(officer.get("/v1/whoami"))
                                .required("name")
                                .asString())
                        .isEqualTo("night watch");
                JsonNode found = JSON.readTree(officer.get("/v1/tracks/%s?from=%s&to=%s"
                        .formatted(
                                saved.required("track").asString(), trail.get(0).get(0), saved.required("time"))));
                assertThat(found.required("trail"))
                        .containsAll(
                                trail.valueStream().limit(trail.size() - 1L).toList());
                assertThat(found.required("version").asLong())
                        .isGreaterThanOrEqualTo(saved.required("version").asLong());
                assertThat(found.required("identity").asString()).isEqualTo("mmsi:240000123");
                assertThat(found.required("name").asString()).isEqualTo("ARGO");
                findTheCasualtiesAndCorrections(folder, officer);
                findTheAlerts(folder, officer);
                findTheAreasAndLists(folder, officer);
                findTheObservations(officer, release, saved.required("time").asLong());
                if (!release.equals("0.1.0")) {
                    assertThat(found.required("callsign").asString()).isEqualTo("SVAB");
                    findTheRevocation(folder);
                    findTheRadarsTokenAndBias(folder, officer);
                }
            }
        }
    }

    /** The script has made these since 0.9.0. A supervisor's end or merge has long run out, but its id stays final. */
    private static void findTheCasualtiesAndCorrections(ClusterFolder folder, HarborClient officer) throws Exception {
        Path file = folder.path().resolve("ships.txt");
        if (Files.exists(file)) {
            List<String> ships = Files.readAllLines(file);
            long untilMs = System.currentTimeMillis() + 60_000;
            ClusterLifeTest.eventually(() -> JSON.readTree(officer.get("/v1/emergencies"))
                                    .required("emergencies")
                                    .size()
                            == 2
                    || System.currentTimeMillis() > untilMs);
            assertThat(JSON.readTree(officer.get("/v1/emergencies"))
                            .required("emergencies")
                            .findValuesAsString("track"))
                    .as(new String(officer.get("/v1/alerts"), StandardCharsets.UTF_8).replace("%", "%%"))
                    .containsExactlyInAnyOrder(ships.getFirst(), ships.getLast());
            assertThat(fieldOf(officer, ships.get(1), "identity")).isEqualTo("mmsi:240002999");
            assertThat(fieldOf(officer, ships.get(2), "status")).isEqualTo("ended");
            assertThat(fieldOf(officer, ships.get(3), "into")).isEqualTo(ships.get(4));
        }
    }

    private static void findTheAlerts(ClusterFolder folder, HarborClient officer) throws IOException {
        Path file = folder.path().resolve("alerts.json");
        if (Files.exists(file)) {
            assertThat(lastingPartsOf(officer.get("/v1/alerts")))
                    .hasSize(3)
                    .containsExactlyInAnyOrderElementsOf(lastingPartsOf(Files.readAllBytes(file)))
                    .anyMatch(alert -> alert.has("acknowledged"));
        }
    }

    private static void findTheAreasAndLists(ClusterFolder folder, HarborClient officer) throws Exception {
        for (String list : List.of("zones", "watchlists", "sectors")) {
            Path file = folder.path().resolve(list + ".json");
            if (Files.exists(file)) {
                ClusterLifeTest.eventually(() -> {
                    JsonNode listed = JSON.readTree(officer.get("/v1/" + list));
                    // A sector's tag is worked out as it is listed, and no release before 0.13.0 has one.
                    JsonNode saved = JSON.readTree(file);
                    if (saved.findValue("etag") == null) {
                        listed.path("sectors").forEach(sector -> ((ObjectNode) sector).remove("etag"));
                    }
                    return listed.equals(saved);
                });
            }
        }
    }

    /** The sensors are long dead, and each may have an alert by now. Those are left out. */
    private static List<ObjectNode> lastingPartsOf(byte[] alerts) {
        return JSON.readTree(alerts)
                .required("alerts")
                .valueStream()
                .filter(alert -> !alert.path("on").asString("").equals("sensor"))
                .map(alert -> ((ObjectNode) alert).retain("alert", "identity", "raised", "acknowledged", "closed"))
                .toList();
    }

    private static String fieldOf(HarborClient officer, String track, String field) throws IOException {
        return JSON.readTree(officer.get("/v1/tracks/" + track)).required(field).asString();
    }

    private static void findTheObservations(HarborClient officer, String release, long lastReportMs)
            throws IOException {
        List<String> lines = new String(officer.get("/v1/observations?from=0&sensor=ais-03"), StandardCharsets.UTF_8)
                .lines()
                .toList();
        boolean keptThem = !release.matches("0\\.[1-4]\\.0");
        assertThat(lines).hasSize(keptThem ? 117 : 1);
        assertThat(JSON.readTree(lines.getLast()).required("oldest").asLong() > lastReportMs)
                .isNotEqualTo(keptThem);
    }

    private static void findTheRevocation(ClusterFolder folder) throws IOException {
        try (var revoked = clientWith("revoked.json", folder)) {
            assertThatThrownBy(() -> revoked.get("/v1/whoami"))
                    .isInstanceOfSatisfying(
                            RefusedException.class, e -> assertThat(e.status()).isEqualTo(401));
        }
    }

    /** A sensor is listed only once it is heard again. One plot, far from any track, teaches nothing new. */
    private static void findTheRadarsTokenAndBias(ClusterFolder folder, HarborClient officer) throws Exception {
        var plots = new Observations();
        plots.add("cape-radar", 1000, System.currentTimeMillis(), 410_000_000, 250_000_000);
        plots.add("other-radar", 1000, System.currentTimeMillis(), 410_000_000, 250_000_000);
        try (var cape = clientWith("sensor.json", folder);
                Sender sender = cape.sender(Format.JSON)) {
            Receipt receipt = sender.send(plots).join();
            assertThat(receipt.verdict(0)).isEqualTo(Verdict.SAVED);
            assertThat(receipt.verdict(1)).isEqualTo(Verdict.FORBIDDEN);
        }
        double learnt = rangeBiasIn(Files.readAllBytes(folder.path().resolve("sensors.json")));
        assertThat(learnt).isGreaterThan(5);
        ClusterLifeTest.eventually(() -> Math.abs(rangeBiasIn(officer.get("/v1/sensors")) - learnt) < 0.01);
    }

    private static double rangeBiasIn(byte[] sensors) {
        return JSON.readTree(sensors).findValues("range_bias_m").stream()
                .mapToDouble(JsonNode::asDouble)
                .findAny()
                .orElse(0);
    }

    private static HarborClient clientWith(String tokenFile, ClusterFolder folder) throws IOException {
        return new HarborClient(
                folder.urls(),
                JSON.readTree(folder.path().resolve(tokenFile))
                        .required("token")
                        .asString());
    }

    private static ClusterFolder unpack(String release) throws IOException {
        Path path = Files.createTempDirectory("released");
        try (var zip = new ZipInputStream(
                Objects.requireNonNull(ReleasedDataTest.class.getResourceAsStream("/released/" + release + ".zip")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(path.resolve(entry.getName()));
                } else {
                    Files.copy(zip, path.resolve(entry.getName()));
                }
            }
        }
        var folder = new ClusterFolder(path);
        int shift = FreePorts.base() - folder.basePort();
        Files.writeString(
                folder.nodeFile(1),
                PORT.matcher(Files.readString(folder.nodeFile(1)))
                        .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + shift)));
        return folder;
    }
}
