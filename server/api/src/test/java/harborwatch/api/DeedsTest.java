package harborwatch.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.access.Access;
import harborwatch.api.people.AuditLog;
import harborwatch.api.people.SavedDeeds;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DeedsTest {
    private static final String PATH = "/v1/thing";

    private final FakeNode controller = new FakeNode();

    @ParameterizedTest
    @ValueSource(strings = {"GET", "POST", "DELETE"})
    void aDeedIsSavedBeforeItIsDone(String method) throws IOException {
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

    /** Each endpoint answers with what was on record when it ran. */
    private TestServer start() throws IOException {
        Handler<RoutingContext> handler = request -> request.end(saved());
        return new TestServer(
                TestServer.ROOMY,
                new AuditLog(
                        new SavedDeeds(controller, Optional.empty(), Optional::empty, InstantSource.system()),
                        new FakeSpool(),
                        InstantSource.system()),
                routes -> {
                    routes.get(PATH + "/:name", Access.HISTORY, handler);
                    routes.post(PATH + "/:name", Access.CORRECT, handler);
                    routes.delete(PATH + "/:name", Access.CORRECT, handler);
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
