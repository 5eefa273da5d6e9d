package harborwatch.benchmarks.load;

import harborwatch.checker.live.Access;
import harborwatch.checker.live.Line;
import harborwatch.client.HarborClient;
import harborwatch.node.config.NodeFile;
import harborwatch.storage.LogServer;
import harborwatch.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** A new cluster on loopback, run by any release's launcher. Node K is in site K, counted round and round. */
final class Nodes implements Closeable {
    private static final int PEER_PORTS = 300;
    private static final int FAR_PORTS = 800;
    private static final long READY_WITHIN_S = 180;

    /** What to start. */
    static final class Options {
        @Option(names = "--launcher", description = "The harbor-watch to measure. Default: ${DEFAULT-VALUE}.")
        String launcher = "./harbor-watch";

        @Option(names = "--base-port", description = "Default: ${DEFAULT-VALUE}.")
        int basePort = 8400;

        @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
        int count = 3;

        @Option(names = "--node-cores", split = "/", description = "As in 0-23 for all, or 0-1/2-3/4-5 for each.")
        List<String> cores = new ArrayList<>();

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for the nodes.")
        List<String> settings = new ArrayList<>();

        @Option(names = "--sites", description = "Default: ${DEFAULT-VALUE}.")
        int sites = 1;

        @Option(names = "--round-trip", description = "Between sites, in ms. Default: ${DEFAULT-VALUE}.")
        int roundTripMs = 30;
    }

    final Path folder = Files.createTempDirectory("harbor-watch-load-");
    final LongAdder bytesBetweenSites = new LongAdder();
    private final Options options;
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final List<FarLink> links = new ArrayList<>();

    Nodes(Options options) throws IOException {
        this.options = options;
        Runtime.getRuntime().addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
    }

    /** Returns once all are ready. */
    Access found() throws IOException, InterruptedException {
        var init = new ArrayList<>(
                List.of(options.launcher, "init", "--data=" + folder, "--base-port=" + options.basePort));
        init.add("--hosts=" + joined(this::hostOf));
        init.add("--zones=" + joined(node -> "site" + siteOf(node)));
        options.settings.forEach(setting -> init.add("--set=" + setting));
        run(init);
        var urls = new ArrayList<URI>();
        for (int node : all()) {
            dialFarNodesThroughLinks(node);
            int port = options.basePort + node;
            links.add(new FarLink(
                    InetAddress.ofLiteral(hostOf(node)),
                    port + FAR_PORTS,
                    port + PEER_PORTS,
                    options.roundTripMs,
                    bytesBetweenSites));
            urls.add(URI.create(NodeFile.read(fileOf(node)).self().url()));
            start(node);
        }
        var access = new Access(
                urls,
                Files.readString(folder.resolve("admin.token")).strip(),
                HarborClient.trusting(folder.resolve("ca.pem")));
        for (int node : all()) {
            awaitReady(access, node);
        }
        return access;
    }

    /** They join the first site, and are not waited for. */
    void add(int nodes) throws IOException, InterruptedException {
        for (int node = options.count + 1; node <= options.count + nodes; node++) {
            run(List.of(options.launcher, "add", "--data=" + folder, "--zone=site1", hostOf(node)));
            start(node);
        }
    }

    /** The first site falls silent, and closes no connection. */
    void loseSite() throws IOException, InterruptedException {
        for (int node : firstSite()) {
            run(List.of("sh", "-c", "kill -STOP " + process(node).pid()));
        }
    }

    /** With new processes. */
    void returnSite() throws IOException, InterruptedException {
        for (int node : firstSite()) {
            process(node).destroyForcibly().waitFor();
            start(node);
        }
    }

    void copyLogsTo(Path target) throws IOException {
        Files.createDirectories(target);
        for (int node : processes.keySet()) {
            Files.copy(logOf(node), target.resolve(logOf(node).getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    @Override
    public void close() throws IOException {
        processes.values().forEach(Process::destroyForcibly);
        for (int node : processes.keySet()) {
            var _ = process(node).onExit().join();
            DurableFiles.delete(LogServer.markFolder(NodeFile.read(fileOf(node)).clusterId(), node));
        }
        for (FarLink link : links) {
            link.close();
        }
        DurableFiles.delete(folder);
    }

    private void dialFarNodesThroughLinks(int node) throws IOException {
        String text = Files.readString(fileOf(node));
        for (int other : all()) {
            int port = options.basePort + other;
            if (siteOf(other) != siteOf(node)) {
                text = text.replace(":" + (port + PEER_PORTS) + "\n", ":" + (port + FAR_PORTS) + "\n");
            }
        }
        Files.writeString(fileOf(node), text);
    }

    private void start(int node) throws IOException {
        var command =
                new ArrayList<>(List.of(options.launcher, "node", fileOf(node).toString()));
        if (!options.cores.isEmpty()) {
            command.addAll(0, List.of("taskset", "-c", options.cores.get((node - 1) % options.cores.size())));
        }
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        processes.put(
                node,
                builder.redirectOutput(Redirect.appendTo(logOf(node).toFile())).start());
    }

    private void awaitReady(Access access, int node) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plusSeconds(READY_WITHIN_S);
        try (var line = new Line(access, node - 1)) {
            while (process(node).isAlive() && Instant.now().isBefore(deadline)) {
                try (var _ = line.open("/readyz")) {
                    return;
                } catch (IOException notYet) {
                    Thread.sleep(200);
                }
            }
        }
        throw new IOException("node " + node + " did not get ready:\n" + Files.readString(logOf(node)));
    }

    private static void run(List<String> command) throws IOException, InterruptedException {
        var builder =
                new ProcessBuilder(command).redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT);
        if (builder.start().waitFor() != 0) {
            throw new IOException(command + " failed");
        }
    }

    private List<Integer> all() {
        return IntStream.rangeClosed(1, options.count).boxed().toList();
    }

    private List<Integer> firstSite() {
        return all().stream().filter(node -> siteOf(node) == 1).toList();
    }

    /** A node that has cores of its own must not take the others for its neighbours on one machine. */
    private String hostOf(int node) {
        return options.cores.size() > 1 ? "127.0.0." + node : "127.0.0.1";
    }

    private int siteOf(int node) {
        return (node - 1) % options.sites + 1;
    }

    private String joined(Function<Integer, String> ofNode) {
        return all().stream().map(ofNode).collect(Collectors.joining(","));
    }

    private Process process(int node) {
        return Objects.requireNonNull(processes.get(node));
    }

    private Path fileOf(int node) {
        return folder.resolve("node-" + node + ".yaml");
    }

    private Path logOf(int node) {
        return folder.resolve("node-" + node + ".log");
    }
}
