package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import harborwatch.api.cluster.ClusterStatus;
import harborwatch.cli.Main;
import harborwatch.client.HarborClient;
import harborwatch.node.Release;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.link.Address;
import harborwatch.node.link.PeerLinks;
import harborwatch.node.tls.Credentials;
import harborwatch.services.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes, run by the commands that an operator has. */
@Timeout(300)
final class ClusterLifeTest {
    private static final String IDENTITY = "mmsi:240000123";

    private final ClusterFolder folder;
    private final int basePort = FreePorts.base();
    private final List<Process> processes = new ArrayList<>();
    private int saved;

    ClusterLifeTest(@TempDir Path path) {
        folder = new ClusterFolder(path);
    }

    @AfterEach
    void stopAll() throws IOException, InterruptedException {
        Children.killAll(processes);
        folder.delete();
    }

    @Test
    void aTrackAndATokenOutliveACellMoveAWipedDiskAReplacementAndARestart() throws Exception {
        Process cluster = startCluster();
        report(1);
        report(2);
        report(3);
        String officer = command("token", "issue", "officer", "Night shift").strip();
        JsonNode before = onlyTrack(2, officer);

        int shard = (before.path("shard").asInt() + 1) % 6;
        var refusal = new StringWriter();
        Main.commandLine()
                .setErr(new PrintWriter(refusal, true))
                .execute("move-cell", "15", "0", "--data", folder.path().toString());
        assertThat(refusal.toString()).contains("level 9 or finer");
        command("move-cell", "14a725", String.valueOf(shard));
        report(3);
        eventually(() -> onlyTrack(1, officer).path("shard").asInt() == shard);

        kill(2);
        MoreFiles.deleteRecursively(folder.config(2).data());
        start("node", folder.nodeFile(2).toString());
        awaitStatus(status -> status.nodes().stream().allMatch(node -> node.up() && node.waiting() == null));
        report(2);

        Credentials first = folder.config(1).credentials();
        assertThat(isShutOutByNodeTwo(first)).isFalse();
        kill(1);
        assertThat(folder.add(Host.LOCAL, 1)).isEqualTo(4);
        start("node", folder.nodeFile(4).toString());
        awaitStatus(status -> status.nodes().getFirst().id() == 2
                && status.copiesOn(4) == status.shards().size() + 1);
        command("remove", "1");
        assertThat(cluster.isAlive()).isTrue();
        assertThat(command("status")).doesNotContain("DOWN").contains("2,3,4", Release.VERSION);
        eventually(() -> isShutOutByNodeTwo(first));
        assertThat(pagePolicy(2)).contains(":" + (basePort + 4)).doesNotContain(":" + (basePort + 1));
        report(4);

        ProcessHandle third = process(3);
        processes.forEach(Process::destroy);
        for (Process process : processes) {
            process.waitFor();
        }
        assertThat(third.isAlive()).isFalse();
        startCluster();
        report(4);

        eventually(() -> onlyTrack(4, officer).path("version").asLong() >= saved);
        assertThat(onlyTrack(3, officer).path("track")).isEqualTo(before.path("track"));
    }

    private Process startCluster() throws IOException {
        Process cluster =
                start("cluster", "--nodes", "3", "--data", folder.path().toString(), "--base-port", "" + basePort);
        assertThat(cluster.inputReader(UTF_8).readLine()).isEqualTo("ready");
        return cluster;
    }

    private Process start(String... arguments) throws IOException {
        Process process = new ProcessBuilder(NodeProcess.commandLine(List.of(), List.of(arguments)))
                .redirectError(
                        Redirect.appendTo(folder.path().resolve("test.log").toFile()))
                .start();
        processes.add(process);
        return process;
    }

    private String command(String... arguments) {
        var all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of("--data", folder.path().toString()));
        var out = new StringWriter();
        assertThat(Main.commandLine().setOut(new PrintWriter(out, true)).execute(all.toArray(String[]::new)))
                .isZero();
        return out.toString();
    }

    private boolean isShutOutByNodeTwo(Credentials caller) throws IOException, InterruptedException {
        try (var links = new PeerLinks(caller, Address.parse("127.0.0.1:" + (basePort + 301)))) {
            links.connect(2, Address.parse("127.0.0.1:" + (basePort + 302)));
            while (!links.isConnected(2) && !links.isShutOut()) {
                // As a node with an empty disk does.
                links.origins().values().forEach(links::setOrigin);
                Thread.sleep(1);
            }
            return links.isShutOut();
        }
    }

    private String pagePolicy(int node) throws IOException {
        return URI.create(folder.config(node).self().url())
                .toURL()
                .openConnection()
                .getHeaderField("Content-Security-Policy");
    }

    private ProcessHandle process(int node) throws IOException {
        return ProcessHandle.of(Long.parseLong(Files.readString(folder.path().resolve("node-" + node + ".pid"))
                        .strip()))
                .orElseThrow();
    }

    private void kill(int node) throws IOException {
        ProcessHandle process = process(node);
        process.destroyForcibly();
        process.onExit().join();
    }

    /** Saves one more report of a moored vessel, through one node. */
    private void report(int node) throws Exception {
        saved++;
        try (HarborClient client = client(node, Files.readString(folder.adminToken()))) {
            byte[] line =
                    """
                    {"sensor":"ais","seq":%d,"time":%d,"lat":39.09,"lon":23.24,"speed_mps":0,"identity":"%s"}""".formatted(saved, System.currentTimeMillis(), IDENTITY).getBytes(UTF_8);
            eventually(() -> Json.MAPPER
                            .readTree(client.post("/v1/observations", line))
                            .path("saved")
                            .asInt()
                    == 1);
        }
    }

    private JsonNode onlyTrack(int node, String token) throws Exception {
        var features = new ArrayList<JsonNode>();
        try (HarborClient client = client(node, token)) {
            eventually(() -> {
                Json.MAPPER.readTree(client.get("/v1/tracks")).path("features").forEach(features::add);
                return !features.isEmpty();
            });
        }
        assertThat(features).hasSize(1);
        return features.getFirst().path("properties");
    }

    private void awaitStatus(Predicate<ClusterStatus> test) throws Exception {
        try (var admin = new Admin(client(2, Files.readString(folder.adminToken())))) {
            eventually(() -> test.test(admin.status()));
        }
    }

    private HarborClient client(int node, String token) {
        return new HarborClient(List.of(URI.create("http://127.0.0.1:" + (basePort + node))), token);
    }

    /** A node that is starting, or a shard between workers, answers with an error. */
    static void eventually(Callable<Boolean> condition) throws Exception {
        while (true) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (IOException notYet) {
                System.err.println("trying again: " + notYet.getMessage());
            }
            Thread.sleep(250);
        }
    }
}
