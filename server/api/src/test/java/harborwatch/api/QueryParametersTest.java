package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Access;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QueryParametersTest {
    private static TestServer server;

    @BeforeAll
    static void start() throws IOException {
        server = new TestServer(TestServer.ROOMY, routes -> {
            List.of("/v1/alerts", "/v1/history", "/v1/ogc")
                    .forEach(path -> routes.get(path, Access.READ, RoutingContext::end));
            routes.delete("/v1/holds/:id", Access.MANAGE, RoutingContext::end);
        });
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/alerts?from=0&_=1799100903120   | _
            /v1/history?t=1&ts=2&format=json    | format, t, ts
            /v1/alerts?nocache                  | nocache
            /v1/alerts?a%0D%0Ab%2C%C3%A9=1      | a%3F%3Fb%2C%C3%A9
            /v1/openapi.json?f=json             | f
            /healthz?from=balancer              | from
            /v1/ogc?f=json&f=json               |
            """)
    void aReadGoesOnAndNamesWhatHadNoEffect(String path, String named) {
        HttpResponse<String> reply = server.send(server.request(path, TestServer.ADMIN));

        assertThat(reply.statusCode()).isEqualTo(200);
        assertThat(reply.headers().firstValue("Unknown-Parameters").orElse(null))
                .isEqualTo(named);
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /v1/alerts?_=1&form=0, form",
        "GET, /v1/alerts?identity=a, identity",
        "GET, /v1/alerts?to=1&to=2, more than once",
        "GET, /v1/history?Box=1, Box",
        "GET, /v1/history?step-ms=5, step-ms",
        "GET, /v1/ogc?nocache=1, nocache",
        "DELETE, /v1/holds/a?dry_run=true, dry_run"
    })
    void whatMayBeMeantToLimitARequestIsRefused(String method, String path, String words) {
        HttpResponse<String> reply =
                server.send(server.request(path, TestServer.ADMIN).method(method, BodyPublishers.noBody()));

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).contains(words);
    }
}
