package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import harborwatch.cli.Main;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.tls.Credentials;
import harborwatch.testing.KnownBug;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class RemovedKeyTest {
    private final ClusterFolder folder;
    private final List<String> collected = new CopyOnWriteArrayList<>();
    private final List<HttpsServer> servers = new ArrayList<>();

    RemovedKeyTest(@TempDir Path path) throws IOException {
        folder = ClusterFolder.create(path, Collections.nCopies(4, ClusterFolder.Host.LOCAL), 8400, Map.of());
    }

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aCommandGivesItsTokenToNoServerThatHasARemovedNodesKey() throws IOException {
        var urls = new ArrayList<>(List.of(serveAs(1), serveAs(3), serveAs(4)));
        folder.retire(List.of(4), List.of(1, 2, 3));
        urls.add(serveAs(folder.add(ClusterFolder.Host.LOCAL, 0)));
        folder.retire(List.of(1, 4), List.of(2, 3, 5));

        for (URI url : urls) {
            Main.commandLine().execute("token", "list", "--data=" + folder.path(), "--url=" + url);
        }
        assertThat(collected).containsExactly("node 3", "node 5");
        assertThat(folder.config(5).clusterId()).isEqualTo(folder.config(2).clusterId());
    }

    @Test
    void norDoesAClientThatWasRunningWhenTheNodeWasRemoved() throws IOException {
        SSLContext tls = HarborClient.trusting(folder.authorityCertificate());
        try (var client = new HarborClient(List.of(serveAs(4), serveAs(2)), "token", tls)) {
            folder.retire(List.of(4), List.of(1, 2, 3));
            assertThatThrownBy(() -> client.get("/v1/whoami")).isInstanceOf(RefusedException.class);
        }
        assertThat(collected).containsExactly("node 2");
    }

    @Test
    void aStockJavaClientThatTrustsTheNodesOwnCertificatesReachesOnlyMembers() throws IOException {
        assertThat(reachedByStockJava(folder.memberCertificates())).containsExactly("node 3", "node 5");
    }

    @Test
    @KnownBug("stock-java-trusts-removed-node")
    void soDoesOneThatTrustsTheAuthority() throws IOException {
        assertThat(reachedByStockJava(folder.authorityCertificate())).containsExactly("node 3", "node 5");
    }

    private List<String> reachedByStockJava(Path pem) throws IOException {
        var urls = new ArrayList<>(List.of(serveAs(3), serveAs(4)));
        folder.retire(List.of(4), List.of(1, 2, 3));
        urls.add(serveAs(folder.add(ClusterFolder.Host.LOCAL, 0)));
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(pem.toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        try (var client = HttpClient.newBuilder().sslContext(tls.context()).build()) {
            for (URI url : urls) {
                client.sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding())
                        .handle((_, _) -> url)
                        .join();
            }
        }
        return collected;
    }

    private URI serveAs(int node) throws IOException {
        Credentials credentials = folder.config(node).credentials();
        var tls = (JdkSslContext) SslContextBuilder.forServer(credentials.key(), credentials.certificate())
                .sslProvider(SslProvider.JDK)
                .build();
        var server =
                HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    collected.add("node " + node);
                    exchange.getResponseHeaders().add("X-Content-Type-Options", "nosniff");
                    exchange.getResponseHeaders().add("Cache-Control", "no-store");
                    exchange.sendResponseHeaders(401, 0);
                    exchange.getResponseBody().write("{\"error\":\"no\"}".getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                });
        server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
        server.start();
        servers.add(server);
        return URI.create("https://127.0.0.1:" + server.getAddress().getPort());
    }
}
