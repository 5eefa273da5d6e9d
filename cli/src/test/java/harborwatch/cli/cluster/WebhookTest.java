package harborwatch.cli.cluster;

import static harborwatch.cli.cluster.ClusterLifeTest.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three real nodes, and a receiver that is down at first. */
@Timeout(300)
final class WebhookTest {
    private final List<JsonNode> received = new CopyOnWriteArrayList<>();
    private final AtomicInteger attempts = new AtomicInteger();
    private volatile boolean isDown = true;

    @Test
    void aReceiverLearnsOfCallsShelvingsAndDeadSensorsThoughItAndTheSenderFail(@TempDir Path path) throws Exception {
        var folder = ClusterFolder.create(
                path,
                Collections.nCopies(3, ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", "2"));
        var receiver =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::receive);
        receiver.start();
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient admin = cluster.connect()) {
                assertThat(post(
                                        admin,
                                        "/v1/webhooks/pager",
                                        "{'url':'http://127.0.0.1:"
                                                + receiver.getAddress().getPort() + "/key','secret':'key'}")
                                .toString())
                        .contains("pager")
                        .doesNotContain("key");
                standTheWatch(cluster, admin);
            }
        } finally {
            receiver.stop(0);
            folder.delete();
        }
    }

    private void standTheWatch(LocalCluster cluster, HarborClient admin) throws Exception {
        for (int seq = 0; seq < 60; seq++, Thread.sleep(200)) {
            post(
                    admin,
                    "/v1/observations",
                    "{'sensor':'cape','seq':%d,'time':%d,'lat':39,'lon':23}"
                            .formatted(seq, System.currentTimeMillis()));
        }
        post(admin, "/v1/calls", """
                {'calls':[{'sensor':'dsc','identity':'mmsi:240000001','emergency':'distress'},
                {'sensor':'dsc','identity':'mmsi:240000002','emergency':'mentioned','text':'KEEL OFF'}]}""");
        eventually(() -> attempts.get() > 0);
        cluster.process(1).destroyForcibly().waitFor();
        isDown = false;

        String call = await(alert -> alert.has("emergency")).required("alert").asString();
        String text = await(alert -> alert.path("priority").asString().equals("caution"))
                .required("alert")
                .asString();
        JsonNode shelving = post(
                admin,
                "/v1/alerts",
                "{'action':'shelve','for_s':600,'versions':{'%s':1,'%s':1}}".formatted(call, text));
        assertThat(shelving.required("refused").propertyNames()).containsExactly(call);
        assertThat(await(alert -> alert.has("shelved")).required("alert").asString())
                .isEqualTo(text);
        assertThat(await(alert -> alert.path("on").asString().equals("sensor"))
                        .required("sensor")
                        .asString())
                .isEqualTo("cape");
    }

    private JsonNode await(Predicate<JsonNode> isWanted) throws InterruptedException {
        while (received.stream().noneMatch(isWanted)) {
            Thread.sleep(100);
        }
        return received.stream().filter(isWanted).findFirst().orElseThrow();
    }

    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            String signature =
                    "sha256=" + Hashing.hmacSha256("key".getBytes(UTF_8)).hashBytes(body);
            boolean isTaken =
                    !isDown && signature.equals(exchange.getRequestHeaders().getFirst("Harbor-Signature"));
            if (isTaken) {
                Json.MAPPER.readTree(body).required("alerts").forEach(received::add);
            }
            attempts.incrementAndGet();
            exchange.sendResponseHeaders(isTaken ? 204 : 503, -1);
        }
    }

    private static JsonNode post(HarborClient client, String path, String json) throws IOException {
        return Json.MAPPER.readTree(client.post(path, json.replace('\'', '"').getBytes(UTF_8)));
    }
}
