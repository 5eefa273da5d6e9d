package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.UserError;
import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.node.config.ClusterFolder;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "precompile",
        description = {
            "Makes this installation's nodes start sooner and reach full speed sooner.",
            "It runs a throwaway cluster for about a minute, and saves the JVM's ahead-of-time cache beside the"
                    + " program. Run it again after an upgrade of the program or of Java."
        },
        footer = {"", "Example: harbor-watch precompile"})
final class PrecompileCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final int RECORDED = 1;
    private static final int OBJECTS = 6_000;
    private static final List<String> LOAD = List.of(
            "check",
            "--objects=" + OBJECTS,
            "--rate=30000",
            "--format=json",
            "--officers=30",
            "--no-score",
            "--scrutiny=nodes");
    private static final Duration CALM = Duration.ofSeconds(22);
    private static final Duration AFTER_KILL = Duration.ofSeconds(4);

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Its ports lie in P..P+999. Default: from 12400 to 12690, clear of a node that runs here.")
    // Two builds may run side by side.
    private int basePort = 12_400 + 10 * (int) (ProcessHandle.current().pid() % 30);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path cache = NodeProcess.cache();
        if (!Files.isWritable(cache.resolveSibling("."))) {
            throw new UserError("run this as a user who may write to " + cache.getParent());
        }
        Files.deleteIfExists(cache);
        ClusterFolder folder = ClusterFolder.create(
                Files.createTempDirectory("harbor-watch-precompile-"),
                Collections.nCopies(NODES, ClusterFolder.Host.LOCAL),
                basePort,
                Map.of());
        String recording = "-XX:AOTConfiguration=" + folder.path().resolve("recording");
        Path log = folder.path().resolve("precompile.log");

        System.err.println("Running " + NODES + " nodes under load in " + folder.path());
        Path classes = folder.path().resolve("classes.log");
        record(folder, List.of("-XX:AOTMode=record", recording, TrainedClasses.loggedTo(classes)), log);
        TrainedClasses.beside(cache).saveFrom(classes);
        Path draft = cache.resolveSibling(cache.getFileName() + ".draft");
        List<String> create = List.of("-XX:AOTMode=create", recording, "-XX:AOTCache=" + draft);
        if (start(NodeProcess.commandLine(create, List.of()), log).waitFor() != 0) {
            throw new UserError("the JVM could not make its cache; see " + log);
        }
        Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        folder.delete();
        System.out.println("Saved " + cache);
        return 0;
    }

    private static void record(ClusterFolder folder, List<String> recording, Path log)
            throws IOException, InterruptedException {
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
            cluster.startAll(node -> node == RECORDED ? recording : List.of());
            cluster.awaitReady();
            byte[] zones = RehearsedZones.on(Scenarios.named("tessaly", OBJECTS))
                    .geoJson()
                    .getBytes(UTF_8);
            try (HarborClient admin = cluster.connect()) {
                var _ = Retries.patiently(() -> admin.post("/v1/zones", zones));
            }
            List<String> load = NodeProcess.commandLine(List.of(), LOAD);
            load.add("--data=" + folder.path());
            Process sender = start(load, log);
            Runtime.getRuntime().addShutdownHook(new Thread(sender::destroyForcibly));
            if (sender.waitFor(CALM)) {
                throw new UserError("the load ended early; see " + log);
            }
            // Code that has never seen a takeover is thrown away by the first one.
            cluster.process(NODES).destroyForcibly();
            Thread.sleep(AFTER_KILL);
            sender.destroyForcibly().waitFor();
            // The JVM writes its recording as it exits, which can take longer than the cluster would wait.
            cluster.process(RECORDED).destroy();
            cluster.process(RECORDED).waitFor();
        }
    }

    private static Process start(List<String> command, Path log) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
    }
}
