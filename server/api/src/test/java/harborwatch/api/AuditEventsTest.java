package harborwatch.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.alerts.AlertEndpoints;
import harborwatch.api.audit.AuditLog;
import harborwatch.api.http.Access;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.http.Turns;
import harborwatch.model.Names;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.audit.AuditStore;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.fakes.FakeShards;
import harborwatch.services.fakes.FakeSpool;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AuditEventsTest {
    private static final String PATH = "/v1/thing";

    private final FakeNode controller = new FakeNode();
    private final BlockingQueue<Runnable> queued = new LinkedBlockingQueue<>();
    private volatile int exportStatus = 200;

    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST", "DELETE"})
    void anAuditEventIsSavedBeforeItIsDone(String method) throws IOException {
        try (TestServer server = start()) {
            // On cold code the request alone could outlast the commit.
            ask(server, "DELETE", "first");
            controller.commit = new CompletableFuture<>();
            var _ = controller.commit.completeOnTimeout(null, 100, MILLISECONDS);

            assertThat(ask(server, method, "second")).contains(method + " " + PATH + "/second");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST", "DELETE"})
    void withNoControllerItIsDoneAndSavedLater(String method) throws IOException {
        try (TestServer server = start()) {
            controller.commit = new CompletableFuture<>();
            assertThat(ask(server, method, "first")).isEqualTo("[]");

            controller.commit.complete(null);
            assertThat(saved()).contains(method + " " + PATH + "/first", "\"status\":200");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/webhooks/a                 | {"URL":"https://example.org/hush","clientSecret":"hush"}
            /v1/webhooks/a                 | {"web":{"secret":"hush"}}
            /v1/webhooks/a?secret=hush     | {}
            /v1/thing/a?access_token=hush  | {"client_secret":"hush"}
            """)
    void noSecretIsLoggedUnderAnyName(String path, String body) throws IOException {
        try (TestServer server = start()) {
            assertThat(server.send(server.post(path, TestServer.ADMIN, body)).body())
                    .doesNotContain("hush");
            assertThat(saved()).contains("POST /v1/").doesNotContain("hush");
        }
    }

    @Test
    void theAlertsOfAPastPeriodAreOneExportAndTheOpenOnesAreNone() throws IOException {
        var requests = new ConcurrentHashMap<String, String>();
        var old = new OldAlerts(controller, Optional.empty(), FakeDisks.ofOneNode(controller));
        try (var server = new TestServer(
                TestServer.ROOMY,
                routes -> routes.onAuditEvent(
                        event -> CompletableFuture.allOf().thenRun(() -> requests.put(event.id(), event.request())),
                        InstantSource.system()),
                new AlertEndpoints(
                        new FakeShards(), old, _ -> new CompletableFuture<>(), Names.NONE, InstantSource.system()))) {
            assertThat(List.of("", "?from=1&to=2&parts=2&part=1", "?from=1&to=2&parts=2&part=2"))
                    .map(query -> server.send(server.request("/v1/alerts" + query, TestServer.ADMIN))
                            .statusCode())
                    .containsOnly(200);
        }
        assertThat(requests.values()).containsExactly("GET /v1/alerts?from=1&to=2&parts=2&part=1");
    }

    @Test
    void aFullRoomRefusesNoCallOfDistress() throws IOException {
        try (var server = new TestServer(TestServer.ROOMY, routes -> {
            routes.beforeAuditEvent(_ -> {
                throw new ApiException(429, "your deeds fill your room");
            });
            Handler<RoutingContext> done = request -> request.response().end();
            routes.post(PATH, Access.ACKNOWLEDGE, done);
            routes.post(
                    "/v1/calls",
                    Access.CALL,
                    request -> routes.noteAuditEvent(request, Routes.caller(request), () -> done.handle(request)));
        })) {
            assertThat(List.of(PATH, "/v1/calls"))
                    .map(path -> server.send(server.post(path, TestServer.ADMIN, "{}"))
                            .statusCode())
                    .containsExactly(429, 200);
        }
    }

    @Test
    void aTokenThatIsGivenInPlaceOfItsIdIsNotLogged() throws IOException {
        try (TestServer server = start()) {
            server.send(server.request("/v1/tokens/" + "abc123".repeat(10), TestServer.ADMIN)
                    .DELETE());
            server.send(server.post(PATH + "/a", TestServer.ADMIN, "{\"name\":\"hw_-" + "abc123".repeat(7) + "\"}"));
            server.send(
                    server.request("/v1/tokens/0123456789ab", TestServer.ADMIN).DELETE());

            assertThat(saved()).contains("/v1/tokens/0123456789ab").doesNotContain("abc123");
        }
    }

    @Test
    void aSearchForPassagesIsOneAuditEventForEachShape() throws IOException {
        try (TestServer server = start()) {
            server.send(server.post("/v1/passages?from=1&to=9", TestServer.ADMIN, "{\"shape\":1}"));
            server.send(server.post("/v1/passages?from=5&to=9", TestServer.ADMIN, "{\"shape\":1}"));
            assertThat(controller.table("audit")).hasSize(1);
            server.send(server.post("/v1/passages?from=7&to=9", TestServer.ADMIN, "{\"shape\":2}"));
            assertThat(controller.table("audit")).hasSize(2);
        }
    }

    @Test
    void theStartOfALargeChangeIsLogged() throws IOException {
        try (TestServer server = start()) {
            String body = " ".repeat(70_000) + "{\"id\":\"wreck\"}";

            assertThat(server.send(server.request(PATH, TestServer.ADMIN).PUT(BodyPublishers.ofString(body)))
                            .body())
                    .contains("wreck");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "observations?from=0, 200, observations?from=0, 2",
        "observations?from=0, 200, observations?from=0&after=x, 1",
        "observations?from=0, 200, observations?from=1&after=x, 2",
        "observations?from=0, 503, observations?from=0&after=x, 2",
        "history?from=5&to=9, 200, history?from=7&to=9, 1",
        "history?from=5&to=9, 200, history?from=1&to=9, 2",
        "history?from=1970-01-01T00:00:05Z&to=9000, 200, history?from=1&to=9000, 2",
        "backup, 200, backup/trails-1?version=7, 1",
        "backup, 200, backup, 2"
    })
    void onlyAFurtherPageOfAGrantedExportIsNoAuditEvent(String first, int status, String second, int auditEvents)
            throws IOException {
        try (TestServer server = start()) {
            exportStatus = status;
            server.send(server.request("/v1/" + first, TestServer.ADMIN));
            server.send(server.request("/v1/" + second, TestServer.ADMIN));

            assertThat(controller.table("audit")).hasSize(auditEvents);
        }
    }

    @Test
    void whatWaitsItsTurnIsNotDoneOnceItsTokenIsRevoked() throws Exception {
        try (TestServer server = start()) {
            var issued = Json.MAPPER.readTree(server.send(server.post(
                            "/v1/tokens", TestServer.ADMIN, "{\"name\":\"leaver\",\"role\":\"supervisor\"}"))
                    .body());
            var reply = server.sendAsync(
                    server.post("/v1/queued", issued.path("token").asString(), "{}"));
            Runnable work = queued.take();
            server.send(server.request("/v1/tokens/" + issued.path("id").asString(), TestServer.ADMIN)
                    .DELETE());
            work.run();

            assertThat(reply.get().statusCode()).isEqualTo(401);
        }
    }

    /** Each endpoint answers with what was on record when it ran. */
    private TestServer start() throws IOException {
        Handler<RoutingContext> handler = request -> request.end(saved());
        return new TestServer(
                TestServer.ROOMY,
                new AuditLog(
                        new AuditStore(
                                controller,
                                Optional.empty(),
                                FakeDisks.ofOneNode(controller),
                                Optional::empty,
                                InstantSource.system()),
                        new FakeSpool(),
                        InstantSource.system()),
                routes -> {
                    routes.get(PATH + "/:name", Access.HISTORY, handler);
                    routes.post(PATH + "/:name", Access.CORRECT, handler);
                    routes.delete(PATH + "/:name", Access.CORRECT, handler);
                    routes.post("/v1/passages", Access.HISTORY, handler);
                    routes.put(PATH, Access.CORRECT, 1 << 20, handler);
                    routes.post("/v1/webhooks/:name", Access.MANAGE, handler);
                    for (String path : List.of("/v1/observations", "/v1/history", "/v1/backup", "/v1/backup/:item")) {
                        routes.get(
                                path,
                                Access.HISTORY,
                                request -> request.response()
                                        .setStatusCode(exportStatus)
                                        .end());
                    }
                    routes.post(
                            "/v1/queued",
                            Access.CORRECT,
                            request -> Replies.after(request, new Turns(queued::add), () -> "done", request::end));
                });
    }

    private String saved() {
        return controller.table("audit").values().toString();
    }

    private static String ask(TestServer server, String method, String name) {
        return server.send(server.request(PATH + "/" + name, TestServer.ADMIN).method(method, BodyPublishers.noBody()))
                .body();
    }
}
