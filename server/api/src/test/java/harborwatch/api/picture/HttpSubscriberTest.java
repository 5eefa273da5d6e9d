package harborwatch.api.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Access;
import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.picture.port.PictureException;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpSubscriberTest {
    /** Whatever the picture's thread throws ends the node with 70. */
    @Test
    void thePictureMayStillSendOnceTheServerHasStopped() throws IOException {
        var opened = new CompletableFuture<HttpSubscriber>();
        Endpoints stream = routes -> routes.subscription(
                "/v1/updates",
                Access.HISTORY,
                (request, outlet) -> opened.complete(
                        new HttpSubscriber(request, outlet, ChunkedReply.plain(request, "text/plain"))));
        String token = Tokens.mint();
        var node = new FakeNode();
        var config = new ApiConfig("127.0.0.1", 0, null, List::of, List.of(), Limits.forNode(1L << 30, 4));
        Vertx vertx = Vertx.vertx();
        int port = ApiServer.start(
                        vertx,
                        config,
                        new Tokens(Tokens.hash(token), node, node),
                        new PrometheusRegistry(),
                        List.of(stream))
                .port();
        HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        var _ = http.sendAsync(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/updates"))
                        .header("Authorization", "Bearer " + token)
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        HttpSubscriber subscriber = opened.join();
        vertx.close().await();
        http.shutdownNow();

        subscriber.send(List.of(new byte[1]));
        subscriber.onKept(1);
        subscriber.end(new PictureException(PictureException.Reason.UNAVAILABLE, "it is stopping"));

        assertThat(subscriber.isClosed()).isTrue();
    }
}
