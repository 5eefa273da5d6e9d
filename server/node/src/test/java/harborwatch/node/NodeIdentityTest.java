package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import harborwatch.storage.LogServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes in this process, on real disks and links: a cluster is founded once, and an id has one holder. */
@Timeout(180)
final class NodeIdentityTest {
    private static final String FOUNDED = "the cluster has been founded";

    private final Path path;
    private final ClusterFolder folder;
    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<NodeConfig, Node> running = new HashMap<>();
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    NodeIdentityTest(@TempDir Path path) throws IOException {
        this.path = path;
        folder = ClusterFolder.create(
                path.resolve("coast"), List.of(Host.LOCAL), freeBasePort(), Map.of("shards_per_node", 1));
    }

    @AfterEach
    void stop() throws IOException {
        stopAll();
        folder.delete();
        http.shutdownNow();
        assertThat(fatal).isEmpty();
    }

    @Test
    void foundersThatReturnWithEmptyDisksWaitForANodeThatHasData() throws Exception {
        growToThree();
        stopAll();
        wipe(1);
        wipe(2);

        start(1);
        start(2);
        await(() -> ask(1, "/v1/cluster").contains(FOUNDED));
        assertThat(post(1)).isEqualTo(503);
        assertThat(folder.config(1).data().resolve("logs/group_-1")).doesNotExist();

        start(3);
        await(() -> Files.exists(folder.config(1).data().resolve("logs/group_-1")));
        assertThat(post(1)).isEqualTo(503);
    }

    /** The founder's disk took its note with it, and it is given the file that it was first installed with. */
    @Test
    void twoFoundingsRefuseEachOtherByName() throws Exception {
        String firstFile = Files.readString(folder.nodeFile(1));
        growToThree();
        stopAll();
        wipe(1);
        Files.deleteIfExists(folder.path().resolve("node-1.yaml.founded"));
        Files.writeString(folder.nodeFile(1), firstFile);
        start(1);
        await(() -> post(1) == 200);

        start(2);
        start(3);
        await(() -> ask(2, "/v1/cluster").contains("its data is from founding") && post(2) == 200);
        assertThat(ask(1, "/v1/cluster")).doesNotContain(folder.config(2).self().url());
    }

    @Test
    void aNodeThatWasGivenAnothersIdStopsAndSaysWhyEvenWhileTheHolderIsDown() throws Exception {
        var backup = new ClusterFolder(Files.createDirectory(path.resolve("backup")));
        assertThat(folder.add(Host.LOCAL, 0)).isEqualTo(2);
        for (String name : List.of("node-1.yaml", "node-2.yaml", "ca.pem", "ca.key")) {
            Files.copy(folder.path().resolve(name), backup.path().resolve(name));
        }
        growToThree();
        Objects.requireNonNull(running.remove(folder.config(3))).close();

        // At the very same address, so that only its key tells it apart.
        NodeConfig second = backup.config(backup.add(Host.LOCAL, 0));
        assertThat(second.self()).isEqualTo(folder.config(3).self());
        assertThat(start(second))
                .failsWithin(Duration.ofSeconds(60))
                .withThrowableThat()
                .withMessageContaining("already has a node 3");
        assertThat(second.data().resolve("logs/group_-1")).doesNotExist();
    }

    private void growToThree() throws Exception {
        while (folder.nodes().size() < 3) {
            folder.add(Host.LOCAL, 0);
        }
        for (int node : folder.nodes()) {
            start(node);
        }
        await(() -> ask(3, "/v1/cluster").split("\"replicas\":\\[\\d,\\d,\\d]", -1).length == 5 && post(3) == 200);
    }

    private void start(int node) throws IOException {
        var _ = start(folder.config(node));
    }

    private CompletableFuture<Void> start(NodeConfig config) throws IOException {
        var node = new Node(config, fatal::add);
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

    private void stopAll() throws IOException {
        for (Node node : running.values()) {
            node.close();
        }
        running.clear();
    }

    /** With a reboot. */
    private void wipe(int node) throws IOException {
        NodeConfig config = folder.config(node);
        for (Path gone : List.of(config.data(), LogServer.markFolder(config.clusterId(), node))) {
            MoreFiles.deleteRecursively(gone, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private String ask(int node, String what) throws Exception {
        return http.send(request(node, what).build(), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private int post(int node) throws Exception {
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

    private static void await(Callable<Boolean> condition) throws Exception {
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

    /** Below the ephemeral range, and apart from other tests' ports. */
    private static int freeBasePort() {
        return IntStream.iterate(11_000, base -> base + 10)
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
