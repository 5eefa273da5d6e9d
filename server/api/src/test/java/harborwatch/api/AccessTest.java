package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.api.http.Limits;
import harborwatch.services.Json;
import harborwatch.services.access.Confirmation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

@Timeout(60)
class AccessTest {
    private static final String OFFICER = "{\"name\":\"Night shift\",\"role\":\"officer\"}";

    @AutoClose
    private final TestServer server = new TestServer(TestServer.ROOMY);

    AccessTest() throws IOException {}

    @Test
    void eachRoleMayDoOnlyItsOwn() {
        String sensor = tokenOf(server.issue("{\"name\":\"n\",\"role\":\"sensor\",\"sensors\":[\"r\"]}"));
        assertThat(writeReadManage(sensor)).containsExactly(200, 403, 403);
        assertThat(writeReadManage(tokenOf(server.issue(OFFICER)))).containsExactly(403, 200, 403);
        assertThat(writeReadManage(tokenOf(server.issue("{\"name\":\"n\",\"role\":\"backup\"}"))))
                .containsExactly(403, 403, 403);
        assertThat(writeReadManage(ADMIN)).containsExactly(200, 200, 200);
        assertThat(writeReadManage("hw_guess")).containsExactly(401, 401, 401);
    }

    @Test
    void aLimitThatIsNotUnderstoodIssuesNoToken() {
        assertThat(server.issue(OFFICER.replace("}", ",\"bbox\":\"1,2,3,4\"}")).toString())
                .contains("unknown key", "bbox", "expires_in_s");
        assertThat(server.issue(OFFICER.replace("}", ",\"role\":\"admin\"}")).toString())
                .contains("Duplicate");
        assertThat(server.send(server.request("/v1/tokens", ADMIN)).body()).doesNotContain("Night shift");
    }

    @Test
    void aTokenIsShownOnceAndWhatIsStoredDoesNotWork() {
        String token = tokenOf(server.issue(OFFICER));
        assertThat(server.send(server.request("/v1/tokens", ADMIN)).body())
                .contains("Night shift")
                .doesNotContain(token);
        assertThat(server.node.tables.toString()).doesNotContain(token);
        assertThat(status(
                        "/v1/whoami",
                        server.node.table("tokens").keySet().iterator().next()))
                .isEqualTo(401);
    }

    @Test
    void aTokenStopsWorkingWhenItExpires() throws InterruptedException {
        JsonNode brief = server.issue(OFFICER.replace("}", ",\"expires_in_s\":1}"));
        assertThat(status("/v1/whoami", tokenOf(server.issue(OFFICER.replace("}", ",\"expires_in_s\":600}")))))
                .isEqualTo(200);
        assertThat(server.issue(OFFICER.replace("}", ",\"expires_in_s\":\"1d\"}"))
                        .toString())
                .contains("whole number");
        Thread.sleep(Math.max(0, brief.required("expires_at").asLong() + 1 - System.currentTimeMillis()));

        HttpResponse<String> refusal = server.send(server.request("/v1/stream", tokenOf(brief)));
        assertThat(refusal.statusCode()).isEqualTo(401);
        assertThat(refusal.body()).contains("expired at");
    }

    @Test
    void revokingCutsThatTokensStreamsOnly() throws Exception {
        JsonNode officer = server.issue(OFFICER);
        try (InputStream cut = stream(server, tokenOf(officer)).body();
                InputStream _ = stream(server, ADMIN).body()) {
            assertThat(revoke(officer, ADMIN)).isEqualTo(200);
            assertThatThrownBy(cut::readAllBytes).isInstanceOf(IOException.class);
            assertThat(status("/v1/whoami", tokenOf(officer))).isEqualTo(401);
            while (!server.send(server.request("/metrics", ADMIN)).body().contains("http_subscriptions 1.0")) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void aWokenNodeHearsOfARevocationBeforeItAnswers() {
        JsonNode sensor = server.issue("{\"name\":\"cape\",\"role\":\"sensor\",\"sensors\":[\"r\"]}");
        server.node.catchingUpForMs = 2000;
        var revoked = server.sendAsync(server.post("/v1/observations", tokenOf(sensor), TestServer.line("r", 1)));
        var valid = server.sendAsync(server.post("/v1/observations", ADMIN, TestServer.line("r", 2)));
        assertThatThrownBy(() -> revoked.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        server.node.tables.remove("tokens");
        server.node.catchingUpForMs = 0;

        assertThat(revoked.join().statusCode()).isEqualTo(401);
        assertThat(valid.join().statusCode()).isEqualTo(200);
        assertThat(server.submitted).hasSize(1);
    }

    @Test
    void aRevocationNamesTheNodesThatHaveNotConfirmedIt() {
        String id = server.issue(OFFICER).path("id").asString();
        server.node.confirmation = new Confirmation(List.of(4, 7), true);

        assertThat(server.send(server.request("/v1/tokens/" + id, ADMIN).DELETE())
                        .body())
                .startsWith("{\"id\":\"" + id + "\",\"name\":\"Night shift\"")
                .endsWith(",\"unconfirmed_nodes\":[4,7],\"may_still_work\":true}");
    }

    /** A request that it took now would be carried out when its links return. */
    @Test
    void aNodeThatIsCutOffOnlyTellsOfItsState() {
        server.node.cutOff = true;
        assertThat(writeReadManage(ADMIN)).containsExactly(503, 200, 503);
        assertThat(status("/v1/stream", ADMIN)).isEqualTo(503);
        assertThat(server.submitted).isEmpty();
        assertThat(server.send(server.request("/metrics", ADMIN)).body())
                .contains("ingest_requests_total{status=\"503\"} 1.0");
    }

    @Test
    void aTokenThatIsRevokedWhileItsBodyIsAwaitedChangesNothing() throws IOException {
        JsonNode admin = server.issue("{\"name\":\"leaver\",\"role\":\"admin\"}");
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
            var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            String head = String.join(
                    "\r\n",
                    "POST /v1/tokens HTTP/1.1",
                    "Host: node",
                    "Expect: 100-continue",
                    "Authorization: Bearer " + tokenOf(admin),
                    "Content-Length: " + OFFICER.length(),
                    "\r\n");
            socket.getOutputStream().write(head.getBytes(UTF_8));
            assertThat(replies.readLine()).contains("100");
            assertThat(revoke(admin, ADMIN)).isEqualTo(200);

            socket.getOutputStream().write(OFFICER.getBytes(UTF_8));
            assertThat(replies.lines().filter(line -> line.startsWith("HTTP")).findFirst())
                    .contains("HTTP/1.1 401 Unauthorized");
        }
    }

    @Test
    void aNodeThatCannotCatchUpRefusesInTheEnd() {
        server.node.catchingUpForMs = 400;
        assertThat(status("/v1/whoami", ADMIN)).isEqualTo(503);
    }

    @Test
    void theFoundingTokenCanBeReplacedButNotByItself() {
        JsonNode founder = Json.MAPPER.readTree(
                server.send(server.request("/v1/whoami", ADMIN)).body());
        assertThat(revoke(founder, ADMIN)).isEqualTo(409);
        assertThat(revoke(founder, tokenOf(server.issue("{\"name\":\"heir\",\"role\":\"admin\"}"))))
                .isEqualTo(200);
        assertThat(status("/v1/whoami", ADMIN)).isEqualTo(401);
    }

    @Test
    void saysWhatIsWrongWithARequestForAToken() {
        assertThat(server.issue("{\"name\":\"n\",\"role\":\"sensor\"}")
                        .path("error")
                        .asString())
                .contains("needs sensors");
        assertThat(server.issue("{\"name\":\"n\",\"role\":\"king\"}")
                        .path("error")
                        .asString())
                .contains("role must be");
        assertThat(server.issue("{\"role\":\"admin\"}").path("error").asString())
                .contains("name must be");
        assertThat(server.issue("{").path("error").asString()).contains("not valid JSON");
        assertThat(server.issue(" ".repeat(100_000)).path("error").asString()).contains("over 65536 bytes");
    }

    @Test
    void onlyTheClustersOwnPagesMayCallFromABrowser() {
        for (String origin : List.of(TestServer.OTHER_NODE, "http://localhost:9")) {
            assertThat(preflight(origin).headers().firstValue("Access-Control-Allow-Origin"))
                    .contains(origin);
        }
        assertThat(preflight("http://127.0.0.1:90").headers().firstValue("Access-Control-Allow-Origin"))
                .isEmpty();
    }

    @Test
    void thePageNeedsNoTokenAndNothingElseOnTheClassPathIsServed() {
        HttpResponse<String> page = server.send(server.request("/", "none"));
        assertThat(page.body()).containsIgnoringCase("<!doctype html>");
        assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
                .contains("default-src 'self'", "frame-ancestors 'none'", TestServer.OTHER_NODE);
        for (String path :
                List.of("/../api/openapi/core.yaml", "/%2e%2e/api/openapi/core.yaml", "/assets/", "/v1/nothing")) {
            HttpResponse<String> reply = server.send(server.request(path, ADMIN));
            assertThat(reply.statusCode()).as(path).isEqualTo(404);
            assertThat(reply.body()).startsWith("{\"error\":");
        }
    }

    @Test
    void probesNeedNoToken() {
        assertThat(status("/healthz", "none")).isEqualTo(200);
        assertThat(status("/readyz", "none")).isEqualTo(503);
    }

    @Test
    void aNodeWhoseReadersLagIsReadyOnlyForSensors() {
        assertThat(status("/readyz?sensors=true", "none")).isEqualTo(503);
        server.whyNotReady = Optional.empty();

        assertThat(status("/readyz", "none")).isEqualTo(503);
        assertThat(status("/readyz?sensors=true", "none")).isEqualTo(200);
    }

    @Test
    void aNodeIsReadyByItselfWhateverAilsTheCluster() {
        assertThat(status("/readyz?node=true", "none")).isEqualTo(200);
        server.whyUnfit = Optional.of("this node hears too few of the others");

        assertThat(status("/readyz?node=true", "none")).isEqualTo(503);
    }

    @Test
    void refusesAnyAddressButLoopbackWithoutTls() {
        assertThatThrownBy(() -> new TestServer("0.0.0.0", TestServer.ROOMY)).hasMessageContaining("needs TLS");
    }

    @Test
    void refusesSubscriptionsAndConnectionsPastTheirLimits() throws Exception {
        for (Limits limits :
                List.of(new Limits(10, 2, 10, 1 << 20, 1 << 20), new Limits(2, 10, 10, 1 << 20, 1 << 20))) {
            try (var small = new TestServer(limits);
                    InputStream _ = stream(small, ADMIN).body()) {
                try (InputStream _ = stream(small, ADMIN).body()) {
                    HttpResponse<String> refusal = small.send(small.request("/v1/stream", ADMIN));
                    assertThat(refusal.statusCode()).isEqualTo(429);
                    assertThat(refusal.body()).contains("limit of 2");
                }
                while (stream(small, ADMIN).statusCode() != 200) {
                    Thread.sleep(10);
                }
            }
        }
    }

    private List<Integer> writeReadManage(String token) {
        return List.of(
                server.send(server.post("/v1/observations", token, TestServer.line("r", 1)))
                        .statusCode(),
                status("/metrics", token),
                status("/v1/tokens", token));
    }

    private int status(String path, String token) {
        return server.send(server.request(path, token)).statusCode();
    }

    private int revoke(JsonNode grant, String token) {
        return server.send(server.request("/v1/tokens/" + grant.path("id").asString(), token)
                        .DELETE())
                .statusCode();
    }

    private HttpResponse<String> preflight(String origin) {
        return server.send(server.request("/v1/whoami", "none")
                .header("Origin", origin)
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody()));
    }

    private static HttpResponse<InputStream> stream(TestServer on, String token) throws Exception {
        return on.http.send(on.request("/v1/stream", token).build(), HttpResponse.BodyHandlers.ofInputStream());
    }

    private static String tokenOf(JsonNode issued) {
        return issued.path("token").asString();
    }
}
