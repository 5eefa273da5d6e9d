package harborwatch.checker.fault;

import harborwatch.checker.live.Access;
import harborwatch.checker.live.Line;
import harborwatch.client.HarborClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster of real node processes on this machine, and the means to hurt them. Nodes are numbered from 1. */
final class Rig implements AutoCloseable {
    private static final int PORTS = 1_000;

    private final Path folder;
    private final Layout layout;
    private final int size;
    private final int basePort;
    private final Installer installer;
    private final List<Integer> cores = Cores.allowed();
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final Map<Integer, LoopDisk> disks = new HashMap<>();
    private final Set<Integer> onEarlierRelease = new HashSet<>();
    private final List<Line> lines = new ArrayList<>();
    private final Thread onExit = new Thread(this::dismantle);
    private @Nullable Namespaces network;
    private @Nullable Access access;
    private int coresEach;
    private boolean dismantled;

    /** What a case needs beyond plain processes. */
    enum Gear {
        NETWORK,
        DISKS,
        /** Each node is held to one core, so that the cluster's capacity is within the checker's reach. */
        ONE_CORE,
        /** Each node is held to two cores, and the checker to the others. */
        TWO_CORES,
        /** The nodes begin on the release before this one. */
        EARLIER_RELEASE
    }

    Rig(Path folder, Layout layout, int basePort, Installer installer) throws IOException {
        this.folder = folder;
        this.layout = layout;
        size = layout.nodes();
        this.basePort = basePort;
        this.installer = installer;
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    void install(Set<Gear> gear) throws IOException {
        network = gear.contains(Gear.NETWORK) ? new Namespaces(basePort) : null;
        coresEach = gear.contains(Gear.TWO_CORES) ? 2 : gear.contains(Gear.ONE_CORE) ? 1 : 0;
        if (coresEach == 2 && cores.size() > 2 * size) {
            Cores.holdThisProcessTo(cores.subList(0, cores.size() - 2 * size));
        }
        nodes().forEach(node -> setRelease(node, gear.contains(Gear.EARLIER_RELEASE)));
        var hosts = new ArrayList<String>();
        for (int node : nodes()) {
            hosts.add(network == null ? "127.0.0.1" : network.add(node));
            if (gear.contains(Gear.DISKS)) {
                disks.put(node, new LoopDisk(data(node).path()));
            }
        }
        List<URI> urls = installer.install(folder, hosts, layout, basePort);
        String token = Files.readString(folder.resolve("admin.token")).strip();
        access = new Access(urls, token, HarborClient.trusting(folder.resolve("ca.pem")));
        nodes().forEach(node -> lines.add(new Line(access(), node - 1)));
    }

    List<Integer> nodes() {
        return IntStream.rangeClosed(1, size).boxed().toList();
    }

    List<Integer> nodesBut(int node) {
        return nodes().stream().filter(other -> other != node).toList();
    }

    Access access() {
        return Objects.requireNonNull(access);
    }

    Namespaces network() {
        return Objects.requireNonNull(network);
    }

    LoopDisk disk(int node) {
        return Objects.requireNonNull(disks.get(node));
    }

    DataFolder data(int node) {
        return new DataFolder(folder.resolve("node-" + node));
    }

    Path log(int node) {
        return folder.resolve("node-" + node + ".log");
    }

    /** {@code wrapper} goes before the node's command. */
    synchronized void start(int node, List<String> wrapper) throws IOException {
        if (dismantled || isRunning(node)) {
            throw new IllegalStateException("node " + node + " cannot be started now");
        }
        var command = new ArrayList<>(network == null ? List.<String>of() : network.enter(node));
        if (coresEach > 0) {
            command.addAll(List.of("taskset", "--cpu-list", coresOf(node)));
        }
        command.addAll(wrapper);
        command.addAll(
                onEarlierRelease.contains(node)
                        ? installer.earlierNodeCommand(nodeFile(node))
                        : installer.nodeCommand(nodeFile(node)));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        processes.put(
                node,
                builder.redirectOutput(Redirect.appendTo(log(node).toFile())).start());
    }

    /** Starts a program that takes all that it can of a node's cores. It ends with this process at the latest. */
    Process spinBeside(int node) throws IOException {
        return new ProcessBuilder("taskset", "--cpu-list", coresOf(node), "sh", "-c", "while kill -0 $PPID; do :; done")
                .start();
    }

    private String coresOf(int node) {
        return Cores.text(IntStream.range(0, coresEach)
                .mapToObj(core -> cores.get(Math.floorMod(core - node * coresEach, cores.size())))
                .toList());
    }

    /** For a moment that {@link #kill} would miss as it looks for their children. That must follow. */
    void killAtOnce(List<Integer> victims) {
        victims.forEach(
                node -> Objects.requireNonNull(processes.get(node)).toHandle().destroyForcibly());
    }

    /** Kills them all before it waits for any. */
    void kill(List<Integer> victims) {
        List<ProcessHandle> doomed = new ArrayList<>();
        for (int node : victims) {
            Process process = processes.remove(node);
            if (process != null) {
                process.descendants().forEach(doomed::add);
                doomed.add(process.toHandle());
            }
        }
        doomed.forEach(ProcessHandle::destroyForcibly);
        doomed.forEach(process -> process.onExit().join());
    }

    /** As a service manager does. */
    void stop(int node) {
        Process process = Objects.requireNonNull(processes.remove(node));
        process.destroy();
        process.onExit().join();
    }

    /** For its next start. */
    synchronized void setRelease(int node, boolean isEarlier) {
        var _ = isEarlier ? onEarlierRelease.add(node) : onEarlierRelease.remove(node);
    }

    /** Returns the reply. */
    String order(String path) throws IOException {
        try (var admin = new HarborClient(access().nodes(), access().token(), access().tls())) {
            return new String(admin.post(path, new byte[0]), StandardCharsets.UTF_8);
        }
    }

    /** Does to a dead node what a reboot would, short of dropping its unsynced writes. */
    void reboot(int node) throws IOException {
        new DataFolder(installer.volatileFolder(nodeFile(node))).discard();
    }

    void setPaused(int node, boolean paused) throws IOException {
        String pid = Files.readString(folder.resolve("node-" + node + ".pid")).strip();
        Shell.run("sh", "-c", "kill \"$0\" \"$1\"", paused ? "-STOP" : "-CONT", pid);
    }

    /** Cuts the connections that one node opens to another, and spares those opened the other way. */
    void refuseCalls(int from, int to) throws IOException {
        network().cutPorts(from, to, basePort, basePort + PORTS);
    }

    /** On the port where {@code harbor-watch init} has nodes call each other. */
    void refusePeersCalls(int from, int to) throws IOException {
        int number = basePort + 300 + to;
        network().cutPorts(from, to, number, number);
    }

    boolean isRunning(int node) {
        Process process = processes.get(node);
        return process != null && process.isAlive();
    }

    boolean isReady(int node) throws InterruptedException {
        try (InputStream _ = lines.get(node - 1).open("/readyz")) {
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    /** Whether the node says that none of its replicas is still catching up. */
    boolean isWhole(int node) throws InterruptedException {
        try {
            return cluster(node)
                    .path("nodes")
                    .valueStream()
                    .anyMatch(one -> one.path("id").asInt() == node && !one.has("waiting"));
        } catch (IOException notYet) {
            return false;
        }
    }

    /** The reply of one node to {@code GET /v1/cluster}. */
    JsonNode cluster(int node) throws IOException, InterruptedException {
        try (InputStream body = lines.get(node - 1).open("/v1/cluster")) {
            return JsonMapper.shared().readTree(body.readAllBytes());
        }
    }

    @Override
    public void close() {
        dismantle();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }

    private Path nodeFile(int node) {
        return folder.resolve("node-" + node + ".yaml");
    }

    private synchronized void dismantle() {
        if (dismantled) {
            return;
        }
        dismantled = true;
        try {
            for (LoopDisk disk : disks.values()) {
                disk.setFrozen(false);
            }
            kill(nodes());
            if (coresEach == 2) {
                Cores.holdThisProcessTo(cores);
            }
            lines.forEach(Line::close);
            for (LoopDisk disk : disks.values()) {
                disk.close();
            }
            if (network != null) {
                network.close();
            }
            for (int node : access == null ? List.<Integer>of() : nodes()) {
                data(node).discard();
                reboot(node);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
