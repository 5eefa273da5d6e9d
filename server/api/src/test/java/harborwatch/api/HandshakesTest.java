package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.testing.KnownBug;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.SelfSignedCertificate;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
final class HandshakesTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    @Test
    @KnownBug("handshakes-take-unbounded-cpu")
    @SuppressWarnings("removal") // This module has no other maker of certificates.
    void aClientThatOnlyShakesHandsIsTurnedAway() throws IOException {
        var certificate = SelfSignedCertificate.create("localhost");
        var config = new ApiConfig("127.0.0.1", 0, certificate.keyCertOptions(), List::of, List.of(), TestServer.ROOMY);
        int port = ApiServer.start(
                        vertx, config, TestServer.tokensOf(new FakeNode()), new PrometheusRegistry(), List.of())
                .port();
        NetClient client = vertx.createNetClient(new NetClientOptions()
                .setSsl(true)
                .setTrustOptions(certificate.trustOptions())
                .setHostnameVerificationAlgorithm(""));
        Runnable shakeHands =
                () -> client.connect(port, "127.0.0.1").await().close().await();
        shakeHands.run();

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 1_000; count++) {
                        shakeHands.run();
                    }
                })
                .isInstanceOf(IOException.class);
    }
}
