package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three new nodes share one core, and a plain JSON client offers them many times what they can read. */
final class SmallNodesFloodTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final ClusterFolder folder;
    private final List<Process> processes = new ArrayList<>();

    SmallNodesFloodTest(@TempDir Path path) {
        folder = new ClusterFolder(path);
    }

    @AfterEach
    void stopAll() throws IOException {
        for (Process process : processes) {
            process.descendants().forEach(node -> {
                node.destroyForcibly();
                node.onExit().join();
            });
            process.destroyForcibly().onExit().join();
        }
        folder.delete();
    }

    /** One run shows several bugs of a flood. How badly depends on the machine. */
    @Test
    @KnownBug(value = "e3-accepted-reports-late-in-flood", intermittent = true)
    void everyRequestIsAnsweredAndWhatIsSavedIsPublishedInTime() throws IOException {
        Process cluster =
                start(List.of("taskset", "-c", oneCore()), "cluster --nodes 3 --base-port " + FreePorts.base());
        assertThat(CompletableFuture.supplyAsync(
                        () -> cluster.inputReader(UTF_8).lines().findFirst().orElse("")))
                .succeedsWithin(PATIENCE)
                .isEqualTo("ready");
        Process flood = start(List.of(), "flood --objects 3000 --times 95 --plain --after 3 --seconds 8");

        assertThat(CompletableFuture.supplyAsync(
                        () -> String.join("\n", flood.inputReader(UTF_8).lines().toList())))
                .succeedsWithin(PATIENCE)
                .asString()
                .contains("\n0 reports had no answer", "No promise was broken")
                .containsPattern("\n0 of \\d+ distress reports were not saved");
        assertThat(flood.onExit().join().exitValue()).isZero();
    }

    private Process start(List<String> wrapper, String command) throws IOException {
        List<String> arguments = Stream.concat(
                        Stream.of(command.split(" ")),
                        Stream.of("--data", folder.path().toString()))
                .toList();
        Process process = new ProcessBuilder(
                        Stream.concat(wrapper.stream(), NodeProcess.commandLine(List.of(), arguments).stream())
                                .toList())
                .redirectError(Redirect.DISCARD)
                .start();
        processes.add(process);
        return process;
    }

    private static String oneCore() throws IOException {
        return Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
    }
}
