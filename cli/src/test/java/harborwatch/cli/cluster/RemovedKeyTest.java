package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import harborwatch.cli.Main;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.tls.Credentials;
import harborwatch.testing.KnownBug;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class RemovedKeyTest {
    @Test
    @KnownBug("d2-removed-key-passes-with-clients")
    void aCommandGivesItsTokenToNoServerThatHasARemovedNodesKey(@TempDir Path path) throws IOException {
        var folder = ClusterFolder.create(path, Collections.nCopies(4, ClusterFolder.Host.LOCAL), 8400, Map.of());
        Credentials removed = folder.config(4).credentials();
        folder.retire(4);
        var tls = (JdkSslContext) SslContextBuilder.forServer(removed.key(), removed.certificate())
                .sslProvider(SslProvider.JDK)
                .build();
        List<String> collected = new CopyOnWriteArrayList<>();
        var server =
                HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    collected.add(exchange.getRequestMethod() + " "
                            + exchange.getRequestHeaders().containsKey("Authorization"));
                    exchange.sendResponseHeaders(401, -1);
                });
        server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
        server.start();
        try {
            String url = "https://127.0.0.1:" + server.getAddress().getPort();
            Main.commandLine().execute("token", "list", "--data", path.toString(), "--url", url);
        } finally {
            server.stop(0);
        }

        assertThat(collected).isEmpty();
    }
}
