package harborwatch.storage;

import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Log servers in one process, with real sockets and disks. */
final class TestNodes implements AutoCloseable, LogServer.Listener {
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(1000));

    final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    final List<X509Certificate> shutOut = new CopyOnWriteArrayList<>();

    Retention retention;

    private final Path root;
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();

    private final Map<Integer, LogServer> servers = new ConcurrentHashMap<>();

    private final Map<Integer, FaultyDisk> disks = new ConcurrentHashMap<>();

    TestNodes(Path root, Retention retention) {
        this.root = root;
        this.retention = retention;
    }

    LogServer start(int node, Credentials credentials) throws IOException {
        addresses.computeIfAbsent(node, _ -> freeAddress());
        LogServer.Settings settings = new LogServer.Settings(
                disks.containsKey(node) ? disk(node).wrapPath(data(node)) : data(node),
                marks(node),
                address(node),
                addresses::get,
                credentials.tls(),
                certificate -> !shutOut.contains(certificate),
                retention);
        LogServer server = LogServer.start(node, settings, this);
        servers.put(node, server);
        return server;
    }

    /** Below the ports that outgoing connections get, so that it stays free while its node is down. */
    private static InetSocketAddress freeAddress() {
        while (true) {
            int port = 18_000 + NEXT_PORT.getAndIncrement() % 1000;
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
            } catch (BindException e) {
                // Taken: try the next.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    void giveFaultyDisk(int node) {
        disks.put(node, new FaultyDisk());
    }

    FaultyDisk disk(int node) {
        return Objects.requireNonNull(disks.get(node));
    }

    InetSocketAddress address(int node) {
        return Objects.requireNonNull(addresses.get(node));
    }

    LogServer server(int node) {
        return Objects.requireNonNull(servers.get(node));
    }

    void stop(int node) throws IOException {

        Objects.requireNonNull(servers.remove(node)).close();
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
