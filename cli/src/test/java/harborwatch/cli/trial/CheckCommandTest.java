package harborwatch.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.promise.Breach;
import harborwatch.cli.Main;
import harborwatch.cli.cluster.FreePorts;
import harborwatch.cli.cluster.LocalCluster;
import harborwatch.node.config.ClusterFolder;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
    @Test
    void twoCheckersAccountForEverythingAfterAnotherSender(@TempDir Path folder) throws Exception {
        int port = FreePorts.base();
        var files = ClusterFolder.create(folder, List.of(ClusterFolder.Host.LOCAL), port, Map.of());
        String check =
                "check --objects 200 --coasts 2 --seconds 4 --no-score --checkers 127.0.0.1:%d,127.0.0.1:%d --part "
                        .formatted(port + 8, port + 9);
        try (var cluster = new LocalCluster(files, _ -> {});
                var threads = Executors.newCachedThreadPool()) {
            cluster.startAll();
            cluster.awaitReady();

            String simulate = "simulate --objects 50 --seconds 2 --at=-30,100";
            assertThat(run(simulate, "--data", folder.toString())).containsPattern("in all: \\{saved=[1-9]");
            List<Future<String>> reports = Stream.of(1, 2)
                    .map(part -> threads.submit(() -> run(check + part, "--data", folder.toString())))
                    .toList();

            for (Future<String> report : reports) {
                assertThat(report.get()).containsPattern("saved [1-9]").containsPattern("relayed +[0-9]");
                assertThat(report.get().lines())
                        .noneMatch(line -> line.startsWith("BROKEN") && !line.contains(Breach.TOO_SLOW.meaning()));
            }
        }
    }

    @Test
    void explainsBadOptions() {
        assertThat(run("check --scenario tesaly")).contains("there is no scenario 'tesaly'", "tessaly");
        assertThat(run("check --objects 0")).contains("at least one object");
        assertThat(run("simulate --at 91,0")).contains("is not a latitude and a longitude");
        assertThat(run("check --outage soon")).contains("--outage takes seconds");
    }

    private static String run(String words, String... more) {
        var output = new StringWriter();
        Main.commandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(Stream.concat(Stream.of(words.split(" ")), Stream.of(more))
                        .toArray(String[]::new));
        return output.toString();
    }
}
