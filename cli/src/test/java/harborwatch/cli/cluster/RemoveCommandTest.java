package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import harborwatch.cli.Main;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.tls.Pem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code remove} and {@code drain} against servers that give a node's views in turn. */
@Timeout(20)
final class RemoveCommandTest {
    private final ClusterFolder folder;
    private final List<HttpServer> servers = new ArrayList<>();
    private volatile @Nullable HttpServer stopsAfterItsOrder;

    RemoveCommandTest(@TempDir Path path) throws IOException {
        folder = ClusterFolder.create(path, Collections.nCopies(5, ClusterFolder.Host.LOCAL), 8400, Map.of());
    }

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void anOldFolderShutsOutTheNodesThatWereRemovedSince() throws IOException {
        run("remove", serve(view(1, List.of(1, 4, 5), List.of(2, 3, 6))));

        assertThat(shutOut()).containsExactly(2, 3, 6);
        assertThat(folder.nodes()).containsExactly(1, 4, 5);
        assertThat(folder.add(ClusterFolder.Host.LOCAL, 0)).isEqualTo(7);
    }

    @Test
    void aMemberIsNotShutOutForAFileThatWasSetAside() throws IOException {
        Files.move(folder.nodeFile(4), folder.path().resolve("node-4.yaml.removed"));
        run("remove", serve(view(1, List.of(1, 2, 4, 5), List.of(3))));

        assertThat(shutOut()).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"remove", "drain"})
    void aNodeThatIsCutOffIsLeftForOneThatIsNot(String command) throws IOException {
        String cutOff = serve(view(0, List.of(1, 2, 3, 4, 5), List.of()));
        String healthy = serve(view(2, List.of(1, 2, 4, 5), List.of(3)));

        assertThat(run(command, cutOff + "," + healthy)).doesNotContain("is down", "hears the controller");
    }

    @ParameterizedTest
    @ValueSource(strings = {"remove", "drain"})
    void aViewFromBeforeTheNodeJoinedIsNoProofThatItIsDone(String command) throws IOException {
        String said = run(
                command,
                serve(
                        view(0, List.of(1, 2), List.of()),
                        view(1, List.of(1, 2), List.of()),
                        view(1, List.of(1, 2, 3, 4, 5), List.of()).replace("true,\"url", "false,\"url"),
                        view(1, List.of(1, 2, 4, 5), List.of(3))));

        assertThat(said).containsSubsequence("hears the controller", "node 5 is down");
    }

    @Test
    void theNodeThatIsRemovedMayBeTheOnlyOneThatWasNamed() throws IOException {
        String other = serve(view(1, List.of(1, 2, 4, 5), List.of(3)));
        String leaving = serve(view(1, List.of(1, 2, 3, 4, 5), List.of())
                .replace("\"node\":1", "\"node\":3")
                .replace("\"url\":\"\"", "\"url\":\"" + other + "\""));
        stopsAfterItsOrder = servers.getLast();

        assertThat(run("remove", leaving)).contains("node 3 is removed");
        assertThat(shutOut()).containsExactly(3);
    }

    private String run(String command, String urls) {
        var output = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(command, "--data=" + folder.path(), "--url=" + urls, "3");
        assertThat(status).as(output::toString).isZero();
        return output.toString();
    }

    private List<Integer> shutOut() throws IOException {
        byte[] extension = Pem.certificate(Files.readString(folder.authorityCertificate()))
                .getExtensionValue(Extension.nameConstraints.getId());
        var excluded = NameConstraints.getInstance(JcaX509ExtensionUtils.parseExtensionValue(extension))
                .getExcludedSubtrees();
        return IntStream.range(0, excluded.length / 2)
                .mapToObj(at -> excluded[2 * at].getBase().getName().toString().replaceAll("\\D", ""))
                .map(Integer::valueOf)
                .toList();
    }

    /** Every member holds a copy, and is heard if the controller has a leader. */
    private static String view(int leader, List<Integer> members, List<Integer> removed) {
        String nodes = members.stream()
                .map(id -> """
                        {"id":%d,"up":%b,"url":"","zone":"","standing":"%s","clock_offset_ms":0}""".formatted(id, leader != 0, id == 3 ? "leaving" : "active"))
                .collect(Collectors.joining(","));
        return """
                {"node":1,"nodes":[%s],"removed":%s,"shards":[],"controller":{"leader":%d,"balancing":true,"replicas":%s}}""".formatted(nodes, removed, leader, members);
    }

    private String serve(String... views) throws IOException {
        var asked = new AtomicInteger();
        var isOrdered = new AtomicBoolean();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            if (isOrdered.get() && exchange.getHttpContext().getServer().equals(stopsAfterItsOrder)) {
                throw new IOException("the node has stopped");
            }
            boolean isPoll = exchange.getRequestMethod().equals("GET");
            int turn = isOrdered.getAndSet(isOrdered.get() || !isPoll) ? asked.getAndIncrement() : 0;
            byte[] body = (isPoll ? views[Math.min(turn, views.length - 1)] : "{}").getBytes(UTF_8);
            exchange.getResponseHeaders().add("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().add("Cache-Control", "no-store");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
