package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.link.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** The nodes of a cluster's folder, run as child processes. Each logs to {@code node-K.log} there. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration POLL_EVERY = Duration.ofMillis(100);
    private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(20);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterFolder folder;
    private final Consumer<String> notices;
    private final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();
    private volatile boolean closed;

    /** {@code notices} is told of nodes that die or have to be killed, and of why a start takes long. */
    public LocalCluster(ClusterFolder folder, Consumer<String> notices) {
        this.folder = folder;
        this.notices = notices;
    }

    public void startAll() throws IOException {
        startAll(_ -> List.of());
    }

    /** A node that is given options gets none of those for a crowded machine. */
    void startAll(IntFunction<List<String>> jvmOptions) throws IOException {
        for (int node : folder.nodes()) {
            NodeConfig.Listen listen = folder.config(node).listen();
            List.of(listen.http(), listen.peers()).forEach(LocalCluster::requireFree);
        }
        for (int node : folder.nodes()) {
            start(node, jvmOptions.apply(node));
        }
    }

    public Process start(int node) throws IOException {
        return start(node, List.of());
    }

    private synchronized Process start(int node, List<String> jvmOptions) throws IOException {
        if (closed) {
            throw new IOException("the cluster is stopping");
        }
        Path log = folder.path().resolve("node-" + node + ".log");
        Path file = folder.nodeFile(node);
        List<String> command = jvmOptions.isEmpty()
                ? NodeProcess.command(file)
                : NodeProcess.commandLine(jvmOptions, List.of("node", file.toString()));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
        processes.put(node, process);
        var _ = process.onExit().thenRun(() -> {
            if (!closed) {
                notices.accept("node " + node + " stopped with status " + process.exitValue() + "; see " + log);
            }
        });
        return process;
    }

    /** The node's newest process. */
    public Process process(int node) {
        Process process = processes.get(node);
        if (process == null) {
            throw new IllegalArgumentException("node " + node + " was never started");
        }
        return process;
    }

    /** Returns once each node that is running can save observations. */
    public void awaitReady() throws IOException, InterruptedException {
        for (int node : processes.keySet()) {
            NodeConfig config = folder.config(node);
            Path trusted = config.https().map(NodeConfig.Https::certificateFile).orElse(folder.authorityCertificate());
            try (HarborClient client = connect(List.of(URI.create(config.self().url())), trusted)) {
                awaitReady(node, client);
            }
        }
        if (processes.values().stream().noneMatch(Process::isAlive)) {
            throw new UserError("no node could start; their logs are in " + folder.path());
        }
    }

    /** As the admin. */
    public HarborClient connect() throws IOException {
        return connect(folder.urls(), folder.authorityCertificate());
    }

    @Override
    public synchronized void close() {
        closed = true;
        stop(processes, STOP_TIMEOUT, notices);
    }

    static void stop(Map<Integer, Process> processes, Duration patience, Consumer<String> notices) {
        processes.values().forEach(Process::destroy);
        Instant deadline = Instant.now().plus(patience);
        processes.forEach((node, process) -> {
            if (!endsWithin(process, Duration.between(Instant.now(), deadline))) {
                notices.accept("node " + node + " did not stop in time; killing it");
                if (!endsWithin(process.destroyForcibly(), patience)) {
                    notices.accept("node " + node + " is still running, though it was killed");
                }
            }
        });
    }

    // Once a child has been reaped, onExit would wait for whatever has its pid now.
    private static boolean endsWithin(Process process, Duration time) {
        try {
            return process.waitFor(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return !process.isAlive();
        }
    }

    private HarborClient connect(List<URI> urls, Path trusted) throws IOException {
        return new HarborClient(urls, folder.readAdminToken(), HarborClient.trusting(trusted));
    }

    private void awaitReady(int node, HarborClient client) throws InterruptedException {
        Instant explainAt = Instant.now().plus(EXPLAIN_EVERY);
        while (process(node).isAlive()) {
            try {
                client.get("/readyz");
                return;
            } catch (IOException notYet) {
                if (Instant.now().isAfter(explainAt)) {
                    notices.accept("still waiting for node " + node + ": " + notYet.getMessage());
                    explainAt = Instant.now().plus(EXPLAIN_EVERY);
                }
                Thread.sleep(POLL_EVERY);
            }
        }
    }

    private static void requireFree(Address address) {
        try (var socket = new ServerSocket()) {
            socket.bind(address.resolve());
        } catch (IOException e) {
            throw new UserError(
                    "cannot listen on %s (%s). Is a cluster running already? A new one can use another --base-port."
                            .formatted(address, e.getMessage()),
                    e);
        }
    }
}
