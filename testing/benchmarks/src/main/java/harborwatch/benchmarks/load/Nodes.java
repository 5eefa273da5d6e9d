package harborwatch.benchmarks.load;

import com.google.common.util.concurrent.Futures;
import harborwatch.checker.fault.Cores;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.Line;
import harborwatch.client.HarborClient;
import harborwatch.node.config.NodeFile;
import harborwatch.storage.LogServer;
import harborwatch.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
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
    private final Map<Integer, Future<Boolean>> gotReady = new HashMap<>();
    private final List<FarLink> links = new ArrayList<>();
    /** Killed or frozen on purpose. */
    private final Set<Integer> away = ConcurrentHashMap.newKeySet();

    /** One shell sends all signals, since starting one for each would take as long as a short burst. */
    private final PrintStream shell;

    Nodes(Options options) throws IOException {
        this.options = options;
        Process sh = new ProcessBuilder("sh").redirectError(Redirect.DISCARD).start();
        shell = new PrintStream(sh.getOutputStream(), true, StandardCharsets.UTF_8);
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
        all().forEach(node -> watchStart(access, node));
        awaitReady();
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
    synchronized void loseSite() {
        away.addAll(firstSite());
        firstSite().forEach(node -> signal("STOP", node));
    }

    /** It is the one that the update stream is read from. */
    void killFirst() {
        away.add(1);
        process(1).destroyForcibly();
    }

    /** Starts new processes for the nodes that were killed or lost. */
    void bringBack(Access access) throws IOException, InterruptedException {
        for (int node : Set.copyOf(away)) {
            process(node).destroyForcibly().waitFor();
            start(node);
            away.remove(node);
            watchStart(access, node);
        }
    }

    /** To all that have not been killed or lost. */
    synchronized void signalAwake(String signal) {
        processes.keySet().stream().filter(node -> !away.contains(node)).forEach(node -> signal(signal, node));
    }

    /** The last words of each node that has ended by itself. */
    List<String> deaths() throws IOException {
        var deaths = new ArrayList<String>();
        for (int node : processes.keySet()) {
            if (!away.contains(node) && !process(node).isAlive()) {
                List<String> log = Files.readAllLines(logOf(node));
                deaths.add("node " + node + " died with status " + process(node).exitValue()
                        + (log.isEmpty() ? "" : " after: " + log.getLast()));
            }
        }
        return deaths;
    }

    /** Throws unless all that were started get ready. */
    void awaitReady() throws IOException {
        for (int node : all()) {
            if (!Objects.requireNonNull(Futures.getUnchecked(Objects.requireNonNull(gotReady.get(node))))) {
                throw new IOException("node " + node + " did not get ready:\n" + Files.readString(logOf(node)));
            }
        }
    }

    /** Those that any node may run on. */
    Set<Integer> cores() throws IOException {
        return Set.copyOf(options.cores.isEmpty() ? Cores.allowed() : Cores.parse(String.join(",", options.cores)));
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
        shell.close();
        DurableFiles.delete(folder);
    }

    private void signal(String signal, int node) {
        shell.println("kill -" + signal + " " + process(node).pid());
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

    private void watchStart(Access access, int node) {
        var watch = new FutureTask<>(() -> isReadyInTime(access, node));
        gotReady.put(node, watch);
        Thread.startVirtualThread(watch);
    }

    private boolean isReadyInTime(Access access, int node) throws InterruptedException {
        long startMs = System.currentTimeMillis();
        try (var line = new Line(access, node - 1)) {
            while (process(node).isAlive() && System.currentTimeMillis() < startMs + READY_WITHIN_S * 1_000) {
                try (var _ = line.open("/readyz")) {
                    System.out.println(
                            "Node " + node + " was ready after " + (System.currentTimeMillis() - startMs) + " ms");
                    return true;
                } catch (IOException notYet) {
                    Thread.sleep(200);
                }
            }
        }
        return false;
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
