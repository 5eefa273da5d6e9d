package harborwatch.cli.cluster;

import static com.google.common.base.Verify.verify;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three new nodes share one core, and a plain JSON client offers them many times what they can read. */
final class SmallNodesFloodTest {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    /** Busy processes on that core, so that no machine is fast enough. */
    private static final int RIVALS = 6;

    private final ClusterFolder folder;
    private final List<Process> processes = new ArrayList<>();

    SmallNodesFloodTest(@TempDir Path path) {
        folder = new ClusterFolder(path);
    }

    @AfterEach
    void stopAll() throws IOException, InterruptedException {
        Children.killAll(processes);
        folder.delete();
    }

    @Test
    @KnownBug("flood-beyond-what-nodes-receive")
    void everyRequestIsAnsweredInTimeAndAllDistressIsSaved() throws Exception {
        List<String> onOneCore = List.of("taskset", "-c", oneCore());
        Process cluster = start(onOneCore, harborWatch("cluster --nodes 3 --base-port " + FreePorts.base()));
        verify(read(cluster, 1).equals("ready"), "the cluster did not start");
        for (int rival = 0; rival < RIVALS; rival++) {
            start(onOneCore, List.of("timeout", "120", "sha256sum", "/dev/zero"));
        }

        String report = read(
                start(List.of(), harborWatch("flood --objects 3000 --times 95 --plain --after 3 --seconds 8")),
                Long.MAX_VALUE);

        verify(report.contains("reports had no answer"), "the flood did not run: %s", report);
        assertThat(report)
                .contains("\n0 reports had no answer")
                .containsPattern("\n0 of [\\d,]+ distress reports were not saved");
    }

    private static String read(Process process, long lines) throws Exception {
        return CompletableFuture.supplyAsync(() -> String.join(
                        "\n", process.inputReader(UTF_8).lines().limit(lines).toList()))
                .get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    private List<String> harborWatch(String command) throws IOException {
        return NodeProcess.commandLine(
                List.of(),
                Stream.concat(
                                Stream.of(command.split(" ")),
                                Stream.of("--data", folder.path().toString()))
                        .toList());
    }

    private Process start(List<String> wrapper, List<String> command) throws IOException {
        Process process = new ProcessBuilder(
                        Stream.concat(wrapper.stream(), command.stream()).toList())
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
