package harborwatch.cli.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the tutorial and the examples as they are written. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ManualTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath();
    private static final Pattern COMMANDS = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    private Path path;

    @AfterEach
    void stop() throws InterruptedException {
        Children.killAll(processes);
    }

    @Test
    void theTutorialEndsWithAnAcknowledgedAlert() throws Exception {
        int basePort = FreePorts.base();
        String launcher = NodeProcess.commandLine(List.of(), List.of()).stream()
                .map(word -> "'" + word + "'")
                .collect(joining(" "));
        String script = COMMANDS.matcher(Files.readString(ROOT.resolve("docs/tutorial.md")))
                .results()
                .map(block -> block.group(1))
                .collect(joining())
                .replace("8400", Integer.toString(basePort))
                .replace(":8401", ":" + (basePort + 1))
                .replace("/tmp/tutorial", path.resolve("tutorial").toString())
                .replace("./harbor-watch", launcher);
        Path output = path.resolve("output");
        Process shell = start(new ProcessBuilder(
                        "bash",
                        "-eo",
                        "pipefail",
                        Files.writeString(path.resolve("script"), script).toString())
                .redirectOutput(output.toFile()));

        assertThat(shell.waitFor()).as(Files.readString(output)).isZero();
        assertThat(output)
                .content()
                .containsSubsequence("\"on\": \"enter\"", "\"acknowledged\": {", "Calling her on 16");
    }

    @Test
    void theExamplesSendAndFollowThroughTheDeathOfTheirNode() throws Exception {
        int basePort = FreePorts.base();
        var folder = ClusterFolder.create(path, Collections.nCopies(3, ClusterFolder.Host.LOCAL), basePort, Map.of());
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            Process sender = example("send.py", basePort);
            Writer lines = sender.outputWriter();
            BufferedReader verdicts = sender.inputReader();
            BufferedReader alerts = example("follow_alerts.py", basePort).inputReader();
            var seen = new HashSet<String>();

            for (int beacon = 1; beacon <= 6; beacon++) {
                if (beacon == 3) {
                    cluster.process(1).destroyForcibly().waitFor();
                }
                String identity = "mmsi:97000000" + beacon;
                lines.write("{\"sensor\":\"cape\",\"seq\":%d,\"time\":%d,\"lat\":%1$d,\"lon\":23,\"identity\":\"%s\"}\n"
                        .formatted(beacon, System.currentTimeMillis(), identity));
                lines.flush();
                assertThat(verdicts.readLine()).isEqualTo("saved");
                JsonNode alert;
                do {
                    alert = Json.MAPPER.readTree(alerts.readLine());
                    assertThat(seen.add(alert.required("alert") + " " + alert.required("version")))
                            .as("%s is new", alert)
                            .isTrue();
                } while (!alert.path("identity").asString("").equals(identity));
            }
        } finally {
            folder.delete();
        }
    }

    @Test
    void theNodeTakesEveryExampleInItsOpenApiDescription() throws Exception {
        var folder = ClusterFolder.create(path, List.of(ClusterFolder.Host.LOCAL), FreePorts.base(), Map.of());
        try (var cluster = new LocalCluster(folder, _ -> {});
                var http = HttpClient.newHttpClient()) {
            cluster.startAll();
            cluster.awaitReady();
            URI node = folder.urls().getFirst();
            var signed = HttpRequest.newBuilder()
                    .header(
                            "Authorization",
                            "Bearer " + Files.readString(folder.adminToken()).strip());
            String description = http.send(
                            signed.uri(node.resolve("/v1/openapi.json")).build(), BodyHandlers.ofString())
                    .body();
            int tried = 0;
            for (var route : Json.MAPPER.readTree(description).required("paths").properties()) {
                for (var operation : route.getValue().properties()) {
                    for (JsonNode example :
                            operation.getValue().path("requestBody").findValues("example")) {
                        var request = signed.uri(node.resolve(route.getKey().replaceAll("\\{\\w+}", "7f3a01c2")))
                                .method(
                                        operation.getKey().toUpperCase(Locale.ROOT),
                                        BodyPublishers.ofString(example.toString()));
                        var reply = http.send(request.build(), BodyHandlers.ofString());
                        // Their tracks and alerts are made up, and this cluster has no archive for a hold.
                        assertThat(reply.statusCode())
                                .as("%s: %s", route.getKey(), reply.body())
                                .isIn(200, 201, 404, 409);
                        assertThat(reply.body()).doesNotContain("unknown_keys", "invalid");
                        tried++;
                    }
                }
            }
            assertThat(tried).isGreaterThan(10);
        } finally {
            folder.delete();
        }
    }

    private Process example(String name, int basePort) throws IOException {
        var builder = new ProcessBuilder("python3", "examples/" + name);
        builder.environment()
                .putAll(Map.of(
                        "HARBOR_WATCH_URL",
                        IntStream.rangeClosed(1, 3)
                                .mapToObj(node -> "http://127.0.0.1:" + (basePort + node))
                                .collect(joining(",")),
                        "HARBOR_WATCH_TOKEN",
                        Files.readString(path.resolve("admin.token")).strip()));
        return start(builder);
    }

    private Process start(ProcessBuilder builder) throws IOException {
        processes.add(
                builder.directory(ROOT.toFile()).redirectError(Redirect.INHERIT).start());
        return processes.getLast();
    }
}
