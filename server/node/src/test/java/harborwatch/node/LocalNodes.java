package harborwatch.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import harborwatch.model.Levels;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import harborwatch.storage.LogServer;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Whole nodes in this process, on real disks and links. */
final class LocalNodes implements AutoCloseable {
    final ClusterFolder folder;
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<NodeConfig, Node> running = new HashMap<>();

    LocalNodes(Path path) throws IOException {
        folder = ClusterFolder.create(
                path.resolve("coast"), List.of(Host.LOCAL), freeBasePort(), Map.of("shards_per_node", 1));
    }

    @Override
    public void close() throws IOException {
        stopAll();
        folder.delete();
        http.shutdownNow();
    }

    void growToThree() throws Exception {
        while (folder.nodes().size() < 3) {
            folder.add(Host.LOCAL, 0);
        }
        for (int node : folder.nodes()) {
            start(node);
        }
        await(() -> ask(3, "/v1/cluster").split("\"replicas\":\\[\\d,\\d,\\d]", -1).length == 5 && post(3) == 200);
    }

    void start(int node) throws IOException {
        start(node, Levels.OWN);
    }

    void start(int node, Levels levels) throws IOException {
        var _ = start(folder.config(node), levels);
    }

    CompletableFuture<Void> start(NodeConfig config, Levels levels) throws IOException {
        var node = new Node(config, levels, fatal::add);
        running.put(config, node);
        var served = new CompletableFuture<Void>();
        Thread.ofVirtual().start(() -> {
            try {
                node.serve(_ -> {});
            } catch (IOException e) {
                served.completeExceptionally(e);
            }
        });
        return served;
    }

    void stop(int node) throws IOException {
        try (var _ = running.remove(folder.config(node))) {
            // It is closed, if it runs.
        }
    }

    void stopAll() throws IOException {
        for (Node node : running.values()) {
            node.close();
        }
        running.clear();
    }

    /** With a reboot. */
    void wipe(int node) throws IOException {
        MoreFiles.deleteRecursively(folder.config(node).data(), RecursiveDeleteOption.ALLOW_INSECURE);
        reboot(node);
    }

    void reboot(int node) throws IOException {
        DurableFiles.delete(LogServer.markFolder(folder.config(node).clusterId(), node));
    }

    /** Makes a file or a folder a copy of another. */
    static void replace(Path target, Path source) throws IOException {
        DurableFiles.delete(target);
        Files.createDirectories(target.getParent());
        try (Stream<Path> all = Files.walk(source)) {
            for (Path part : all.toList()) {
                Files.copy(part, target.resolve(source.relativize(part)));
            }
        }
    }

    HttpResponse<String> order(int node, String what) throws Exception {
        return http.send(
                request(node, what).POST(HttpRequest.BodyPublishers.noBody()).build(),
                HttpResponse.BodyHandlers.ofString());
    }

    String ask(int node, String what) throws Exception {
        return http.send(request(node, what).build(), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    int post(int node) throws Exception {
        long now = System.currentTimeMillis();
        String line = "{\"sensor\":\"s\",\"seq\":%d,\"time\":%d,\"lat\":39,\"lon\":23}".formatted(now, now);
        var post = request(node, "/v1/observations").POST(HttpRequest.BodyPublishers.ofString(line));
        return http.send(post.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }

    private HttpRequest.Builder request(int node, String what) throws IOException {
        return HttpRequest.newBuilder(URI.create(folder.config(node).self().url() + what))
                .header(
                        "Authorization",
                        "Bearer " + Files.readString(folder.adminToken()).strip());
    }

    static void await(Callable<Boolean> condition) throws Exception {
        while (true) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (IOException notListeningYet) {
                // Asked again below.
            }
            Thread.sleep(100);
        }
    }

    /** Below the ephemeral range, and apart from the ports of other tests and other processes. */
    private static int freeBasePort() {
        return IntStream.iterate(11_000 + 10 * (int) (ProcessHandle.current().pid() % 29), base -> base + 10)
                .filter(base -> IntStream.of(1, 2, 3, 301, 302, 303).allMatch(offset -> isFree(base + offset)))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
