package harborwatch.cli.cluster;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.fault.Cores;
import harborwatch.node.config.ClusterFolder;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three new nodes share one core, and a plain JSON client offers them many times what they can read. */
final class SmallNodesFloodTest {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    /** About a seventh of a server's core. */
    private static final long SORT_MS = 2_500;

    @AutoClose
    private final SlowCore core = new SlowCore(Cores.allowed().getFirst());

    private final ClusterFolder folder;
    private final List<Process> processes = new ArrayList<>();

    SmallNodesFloodTest(@TempDir Path path) throws IOException {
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
        Process cluster = start(core.wrapper(), harborWatch("cluster --nodes 3 --base-port " + FreePorts.base()));
        verify(read(cluster, 1).equals("ready"), "the cluster did not start");
        core.slowTo(SORT_MS);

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
}
