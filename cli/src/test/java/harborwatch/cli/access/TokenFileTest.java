package harborwatch.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import harborwatch.client.HarborClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TokenFileTest {
    @Test
    void aRunningCommandTakesUpANewTokenAndOutlastsItsWriting(@TempDir Path folder) throws IOException {
        List<String> sent = new CopyOnWriteArrayList<>();
        var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            sent.add(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        node.start();
        Path file = Files.writeString(folder.resolve("token"), "old\n");
        String url = "http://127.0.0.1:" + node.getAddress().getPort();
        try (HarborClient client = CommandLine.populateCommand(
                        new ClientOptions(), "--url", url, "--token-file", file.toString())
                .connect()) {
            for (String content : List.of("", "not a token", "new\r\n")) {
                Files.writeString(file, content);
                client.get("/v1/whoami");
            }
            Files.delete(file);
            client.get("/v1/whoami");
        } finally {
            node.stop(0);
        }
        assertThat(sent).containsExactly("Bearer old", "Bearer old", "Bearer new", "Bearer new");
    }
}
