package harborwatch.cli.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import harborwatch.cli.Main;
import harborwatch.cli.cluster.FreePorts;
import harborwatch.cli.cluster.LocalCluster;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.client.UpdateQuery;
import harborwatch.client.UpdateReader;
import harborwatch.model.Observations;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.tls.Authority;
import harborwatch.node.tls.Credentials;
import harborwatch.node.tls.Pem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Holds the OpenAPI description, the alerts and the dashboard to a real node, over TLS. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class InterfaceTest {
    private record Operation(String method, String path, JsonNode description) {}

    private final Authority authority = Authority.create(Instant.now());
    private final ClusterFolder folder;
    private final LocalCluster cluster;
    private final URI url;
    private final HttpClient http;
    private final String admin;
    private String track = "";

    InterfaceTest() throws IOException {
        Path path = Files.createTempDirectory("interface");
        installCertificate(path, Instant.now());
        folder = ClusterFolder.create(
                path,
                List.of(ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("https.certificate_file", "site.pem", "https.key_file", "site.key"));
        Files.writeString(
                folder.nodeFile(1), Files.readString(folder.nodeFile(1)).replace("http://", "https://"));
        Files.writeString(folder.authorityCertificate(), Pem.of(authority.certificate()));
        cluster = new LocalCluster(folder, System.err::println);
        url = folder.urls().getFirst();
        http = HttpClient.newBuilder()
                .sslContext(HarborClient.trusting(folder.authorityCertificate()))
                .build();
        admin = Files.readString(folder.adminToken()).strip();
    }

    @BeforeAll
    void startWithOneShip() throws Exception {
        cluster.startAll();
        cluster.awaitReady();
        try (HarborClient client = cluster.connect();
                Sender sender = client.sender(Format.JSON)) {
            // A track lists only the sensors that fed it once it was shown, so the last report comes after that.
            for (long seq = 0; track.isEmpty(); seq++) {
                track = json(client.get("/v1/tracks"))
                        .at("/features/0/properties/track")
                        .asString("");
                var report = new Observations();
                report.setIdentity(
                        report.add("ais", seq, System.currentTimeMillis(), 391_000_000, 232_000_000), "mmsi:240000123");
                sender.send(report).join();
            }
        }
    }

    @AfterAll
    void stop() throws IOException {
        http.shutdownNow();
        cluster.close();
        folder.delete();
    }

    @Test
    void everyRouteIsDescribedAndEveryDescriptionIsARouteThatChecksItsToken() throws Exception {
        List<Operation> operations = operations();
        assertThat(operations).hasSizeGreaterThan(20).allSatisfy(operation -> {
            assertThat(operation.description.has("responses"))
                    .as("%s is described", operation)
                    .isTrue();
            assertThat(operation.description.has("security"))
                    .as("%s is routed", operation)
                    .isTrue();
            boolean isPublic = operation.description.path("security").isEmpty();
            assertThat(call(operation.method, operation.path.replaceAll("\\{\\w+}", "1"), "guess", "")
                            .statusCode())
                    .as(operation.path)
                    .isEqualTo(!isPublic ? 401 : operation.method.equals("GET") ? 200 : 400);
        });
        assertThat(operations.stream()
                        .filter(operation ->
                                operation.description.path("security").isEmpty()))
                .extracting(Operation::path)
                .containsExactlyInAnyOrder("/healthz", "/readyz", "/v1/openapi.json", "/v1/sign-in", "/v1/sign-in");
    }

    @Test
    void everyWholeReplyFitsItsSchema() throws Exception {
        Map<String, String> queries = Map.of(
                "/v1/history",
                "?from=0&to=2999-01-01T00:00:00.123456789012Z",
                "/v1/search",
                "?q=2400",
                "/v1/incident",
                "?from=0&to=1");
        Map<String, String> bodies = Map.of(
                "/v1/observations", "{\"sensor\":\"a\",\"seq\":1,\"time\":1,\"lat\":0,\"lon\":0}\nrubbish",
                "/v1/tokens", "{\"name\":\"n\",\"role\":\"officer\"}");
        call("PUT", "/v1/zones/a", admin, """
                {"type":"Feature","geometry":{"type":"Point","coordinates":[0,0]},
                "properties":{"radius_m":9,"rules":[{"on":"exit"}]}}""");
        call("PUT", "/v1/watchlists/a", admin, "{\"entries\":[{\"identity\":\"uas:1\"}]}");
        List<String> endless = List.of("/v1/updates", "/v1/view", "/v1/cot", "/v1/alerts/stream");
        for (Operation operation : operations()) {
            if (operation.method.equals("GET")
                    ? !endless.contains(operation.path)
                    : bodies.containsKey(operation.path)) {
                String path = operation
                                .path
                                .replace("{id}", track)
                                .replace("{item}", "table-names")
                                .replaceAll("\\{(zone|list)}", "a")
                        + queries.getOrDefault(operation.path, "");
                String body = operation.method.equals("GET") ? "" : bodies.getOrDefault(operation.path, "");
                checkReply(operation, call(operation.method, path, admin, body));
            }
        }
    }

    @Test
    void aTrackHasItsTrailAndItsSensorItsHealth() throws IOException {
        try (HarborClient client = cluster.connect()) {
            JsonNode detail = json(client.get("/v1/tracks/" + track));
            assertThat(detail.at("/trail/0/1").asDouble()).isEqualTo(39.1);
            assertThat(detail.at("/sensors/0/sensor").asString()).isEqualTo("ais");
            String identity = detail.path("identity").asString();
            assertThat(detail.at("/identities/0/identity").asString()).isEqualTo(identity);
            assertThat(json(client.get("/v1/history?identity=" + identity))
                            .at("/tracks/0/track")
                            .asString())
                    .isEqualTo(track);
            assertThat(json(client.get("/v1/history?identity=mmsi:999999999")).path("tracks"))
                    .isEmpty();
            assertThat(json(client.get("/v1/sensors")).path("sensors"))
                    .anyMatch(sensor -> sensor.path("sensor").asString().equals("ais")
                            && sensor.path("rate").asDouble() > 0);
            assertThatThrownBy(() -> client.get("/v1/tracks/fffff")).hasMessageContaining("404");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tokens",
                "sensors",
                "corrections",
                "balancer",
                "nodes/1/drain",
                "nodes/1/activate",
                "nodes/1/vouch",
                "cells/149d54/move",
                "alerts/1",
                "backup",
                "restore"
            })
    void anOrderWithAKeyOrParameterThatItDoesNotKnowIsRefused(String path) throws Exception {
        for (HttpResponse<String> reply : List.of(
                call("POST", "/v1/" + path, admin, "{\"dry_run\":true}"),
                call("POST", "/v1/" + path + "?dry_run=true", admin, "{}"))) {
            assertThat(reply.statusCode()).isEqualTo(400);
            assertThat(reply.body()).contains("unknown", "dry_run");
        }
    }

    @Test
    void noTrackHasTheIdZero() throws Exception {
        assertThat(call("GET", "/v1/observations?track=00", admin, "").statusCode())
                .isEqualTo(400);
    }

    @Test
    void aMutedSensorIsRefusedWithThatReason() throws Exception {
        String report = "{\"sensor\":\"faulty\",\"seq\":1,\"time\":1,\"lat\":1,\"lon\":1}";
        String change = "{\"sensor\":\"faulty\",\"action\":\"%s\"}";

        assertThat(call("POST", "/v1/sensors", admin, change.formatted("mute")).statusCode())
                .isEqualTo(200);
        assertThat(call("POST", "/v1/observations", admin, report).body()).contains("\"reason\":\"muted\"");
        assertThat(call("GET", "/v1/sensors", admin, "").body()).contains("\"muted\":true");
        call("POST", "/v1/sensors", admin, change.formatted("unmute"));
        assertThat(call("POST", "/v1/observations", admin, report).body()).contains("\"reason\":\"late\"");
    }

    @Test
    void theAlertsAndTheDashboardUseOnlyMetricsThatExist() throws Exception {
        String metrics = call("GET", "/metrics", admin, "").body();
        String users = Files.readString(Path.of("../monitoring/alerts.yaml"))
                + Files.readString(Path.of("../monitoring/dashboard.json"));
        assertThat(Pattern.compile("(harborwatch|process)_\\w+")
                        .matcher(users)
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
    }

    @Test
    void aTokenFromTheCommandLineWorksUntilItIsRevokedAndIsNeverLogged() throws Exception {
        String token = command("token", "issue", "officer", "Night shift").strip();
        String id = command("token", "list")
                .lines()
                .filter(line -> line.contains("Night shift"))
                .findFirst()
                .orElseThrow()
                .substring(0, 12);
        try (var officer = new HarborClient(List.of(url), token, http.sslContext());
                UpdateReader reader = officer.updates(UpdateQuery.FROM_NOW, batch -> {})) {
            command("token", "revoke", id);
            assertThatThrownBy(reader.done()::join).cause().hasMessageContaining("revoked");
        }
        assertThat(Files.readString(folder.path().resolve("node-1.log")))
                .contains(id)
                .doesNotContain(token, admin);
    }

    @Test
    void statusWarnsOfACertificateThatWillSoonExpireUntilItIsRenewed() throws Exception {
        assertThat(command("status")).doesNotContain("certificate");

        installCertificate(folder.path(), Instant.now().minus(Duration.ofDays(20 * 365 - 5)));
        while (!command("status").contains("WARNING: node 1's certificate expires in 5.0 days")) {
            Thread.sleep(200);
        }

        installCertificate(folder.path(), Instant.now());
        while (command("status").contains("certificate")) {
            Thread.sleep(200);
        }
    }

    @Test
    void theLogSaysWhoReadThePastOrExportedIt() throws Exception {
        String token = command("token", "issue", "officer", "The \"curious\"", "--expires", "12h")
                .strip();
        JsonNode own = JsonMapper.shared()
                .readTree(call("GET", "/v1/whoami", token, "").body());
        assertThat(own.path("expires_at").asLong() - System.currentTimeMillis()).isBetween(43_000_000L, 43_200_000L);
        List<String> paths = List.of("/v1/history?from=0&to=1", "/v1/observations?track=7", "/v1/tracks/" + track);
        for (String path : paths) {
            call("GET", path, token, "");
            call("GET", path, token, "");
        }
        call("POST", "/v1/exports?format=csv", token, "");

        String who = "history-access token=" + own.path("id").asString()
                + " name=\"The \\\"curious\\\"\" from=127.0.0.1 request=\"";
        String log = Files.readString(folder.path().resolve("node-1.log"));
        assertThat(log).contains(who + "POST /v1/exports?format=csv");
        paths.forEach(path -> assertThat(log).containsOnlyOnce(who + "GET " + path));
        assertThat(call("GET", "/v1/backup", token, "").statusCode()).isEqualTo(403);
    }

    @Test
    void onlyASupervisorCorrectsATrackAndTheCorrectionIsKeptUnderTheTokensName() throws Exception {
        String supervisor = command("token", "issue", "supervisor", "Day lead").strip();
        String officer = command("token", "issue", "officer", "Day shift").strip();
        String report =
                "{\"sensor\":\"%s\",\"seq\":1,\"time\":%d,\"lat\":10,\"lon\":10,\"identity\":\"mmsi:240000777\"}";
        long now = System.currentTimeMillis();
        assertThat(call("POST", "/v1/observations", supervisor, report.formatted("far", now))
                        .statusCode())
                .isEqualTo(403);
        assertThat(call("POST", "/v1/observations", admin, report.formatted("correction:x", now))
                        .body())
                .contains("invalid");
        call("POST", "/v1/observations", admin, report.formatted("far", now));
        String id = "";
        while (id.isEmpty()) {
            id = JsonMapper.shared()
                    .readTree(
                            call("GET", "/v1/tracks?bbox=9,9,11,11", admin, "").body())
                    .at("/features/0/properties/track")
                    .asString("");
        }
        String end = "{\"action\":\"end\",\"track\":\"" + id + "\"}";

        assertThat(call("POST", "/v1/corrections", officer, end).statusCode()).isEqualTo(403);
        assertThat(call("POST", "/v1/corrections", supervisor, end.replace("end", "merge"))
                        .statusCode())
                .isEqualTo(400);
        assertThat(call("POST", "/v1/corrections", supervisor, end).statusCode())
                .isEqualTo(200);
        assertThat(call("POST", "/v1/corrections", supervisor, end).statusCode())
                .isEqualTo(404);

        String span = "from=" + (now - 10_000) + "&to=" + (now + 60_000);
        assertThat(call("GET", "/v1/observations?track=" + id + "&" + span, officer, "")
                        .body())
                .containsOnlyOnce(":Day lead")
                .contains("end:" + id);

        String undo = end.replace("end", "undo");
        assertThat(call("POST", "/v1/corrections", supervisor, undo).statusCode())
                .isEqualTo(200);
        assertThat(call("POST", "/v1/corrections", supervisor, undo).statusCode())
                .isEqualTo(404);
        String back = JsonMapper.shared()
                .readTree(call("GET", "/v1/tracks?bbox=9,9,11,11", admin, "").body())
                .requiredAt("/features/0/properties/track")
                .asString();
        String identify = "{\"action\":\"identify\",\"track\":\"" + back + "\",\"identity\":\"%s\"}";
        assertThat(call("POST", "/v1/corrections", supervisor, identify.formatted("mmsi:123"))
                        .statusCode())
                .isEqualTo(400);
        assertThat(call("POST", "/v1/corrections", supervisor, identify.formatted("244 999 088"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(call("GET", "/v1/tracks?bbox=9,9,11,11", admin, "").body()).contains("mmsi:244999088");
    }

    private void checkReply(Operation operation, HttpResponse<String> reply) throws Exception {
        assertThat(reply.statusCode())
                .as("%s gave %s", operation.path, reply.body())
                .isBetween(200, 201);
        JsonNode document = document();
        JsonNode response = operation.description.at("/responses/" + reply.statusCode());
        JsonNode content = (response.has("$ref")
                        ? document.at(response.path("$ref").asString().substring(1))
                        : response)
                .path("content");
        String type = reply.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
        assertThat(content.propertyNames()).as(operation.path).contains(type);
        if (type.endsWith("json")) {
            ObjectNode schema = JsonMapper.shared().createObjectNode().set("components", document.path("components"));
            schema.putArray("allOf").add(content.path(type).required("schema"));
            List<JsonNode> values = JsonMapper.shared()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(reply.body())
                    .readAll();
            assertThat(values).hasSizeBetween(1, type.endsWith("ndjson") ? Integer.MAX_VALUE : 1);
            for (JsonNode value : values) {
                assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                                .getSchema(schema)
                                .validate(value))
                        .as(operation.path)
                        .isEmpty();
            }
        }
    }

    private JsonNode document() throws Exception {
        return JsonMapper.shared()
                .readTree(call("GET", "/v1/openapi.json", "none", "").body());
    }

    private List<Operation> operations() throws Exception {
        return document()
                .path("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .filter(method -> !method.getKey().equals("parameters"))
                        .map(method -> new Operation(
                                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue())))
                .toList();
    }

    private HttpResponse<String> call(String method, String path, String token, String body) throws Exception {
        return http.send(
                HttpRequest.newBuilder(url.resolve(path))
                        .header("Authorization", "Bearer " + token)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** It lasts for 20 years. */
    private void installCertificate(Path path, Instant issuedAt) throws IOException {
        Credentials issued = authority.issue(1, ClusterFolder.LOOPBACK, issuedAt);
        Files.writeString(path.resolve("site.pem"), Pem.of(issued.certificate()));
        Files.writeString(path.resolve("site.key"), Pem.of(issued.key()));
    }

    private String command(String... words) {
        var out = new StringWriter();
        String[] line = Stream.concat(
                        Stream.of(words), Stream.of("--data", folder.path().toString()))
                .toArray(String[]::new);
        assertThat(Main.commandLine().setOut(new PrintWriter(out, true)).execute(line))
                .isZero();
        return out.toString();
    }

    private static JsonNode json(byte[] bytes) {
        return JsonMapper.shared().readTree(bytes);
    }
}
