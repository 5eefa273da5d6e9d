package harborwatch.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslProvider;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.SelfSignedCertificate;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@SuppressWarnings("removal") // This module has no other maker of certificates.
final class HandshakesTest {
    private static final int FLOOD = 100;

    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    private final SelfSignedCertificate certificate = SelfSignedCertificate.create("localhost");

    @Test
    void aFloodIsPacedAndItsExcessTurnedAwayWhileAnotherAddressGetsIn() {
        var options = new HttpServerOptions()
                .setSsl(true)
                .setKeyCertOptions(certificate.keyCertOptions())
                .setSslEngineOptions(new Handshakes(2, FLOOD).pacing(SslProvider.JDK));
        int port = vertx.createHttpServer(options)
                .requestHandler(_ -> {})
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        NetClient flooder = clientAt("127.0.0.1");
        List<Future<NetSocket>> flood = Stream.generate(() -> flooder.connect(port, "127.0.0.1"))
                .limit(FLOOD)
                .toList();
        assertThatThrownBy(() -> Future.all(flood).await()).isInstanceOf(IOException.class);

        NetClient other = clientAt("127.0.0.2");
        other.connect(port, "127.0.0.1").await();

        assertThat(flood).filteredOn(Future::succeeded).hasSizeLessThan(FLOOD / 3);
        Future.all(flooder.close(), other.close()).await();
    }

    private NetClient clientAt(String address) {
        return vertx.createNetClient(new NetClientOptions()
                .setLocalAddress(address)
                .setSsl(true)
                .setTrustOptions(certificate.trustOptions())
                .setHostnameVerificationAlgorithm(""));
    }
}
