package harborwatch.storage;

import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Log servers in one process, with real disks. */
final class TestNodes implements AutoCloseable, LogServer.Listener {
    final TestNetwork network = new TestNetwork();
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    Retention retention;
    volatile boolean allowsJointVoters = true;

    private final Path root;
    private final Map<Integer, TestNetwork.Links> links = new ConcurrentHashMap<>();
    private final Map<Integer, LogServer> servers = new ConcurrentHashMap<>();
    private final Map<Integer, FaultyDisk> disks = new ConcurrentHashMap<>();

    TestNodes(Path root, Retention retention) {
        this.root = root;
        this.retention = retention;
    }

    LogServer start(int node) throws IOException {
        var settings = new LogServer.Settings(
                disks.containsKey(node) ? disk(node).wrapPath(data(node)) : data(node), marks(node), retention);
        TestNetwork.Links attached = network.attach(node);
        links.put(node, attached);
        LogServer server = LogServer.start(attached, settings, this);
        servers.put(node, server);
        return server;
    }

    void giveFaultyDisk(int node) {
        disks.put(node, new FaultyDisk());
    }

    FaultyDisk disk(int node) {
        return Objects.requireNonNull(disks.get(node));
    }

    LogServer server(int node) {
        return Objects.requireNonNull(servers.get(node));
    }

    void stop(int node) throws IOException {
        try (var _ = links.remove(node)) {
            Objects.requireNonNull(servers.remove(node)).close();
        }
    }

    /** What a reboot does to a stopped node. */
    void clearMarks(int node) throws IOException {
        DurableFiles.delete(marks(node));
    }

    Path data(int node) {
        return root.resolve("data-" + node);
    }

    private Path marks(int node) {
        return root.resolve("marks-" + node);
    }

    @Override
    public void onLeader(int group, int node, long term) {}

    @Override
    public boolean allowsJointVoters() {
        return allowsJointVoters;
    }

    @Override
    public void onFatal(int group, Throwable failure) {
        fatal.add(failure);
    }

    @Override
    public void close() throws IOException {
        disks.values().forEach(FaultyDisk::mend);
        for (int node : List.copyOf(servers.keySet())) {
            stop(node);
        }
    }
}
