package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.thirdparty.com.google.protobuf.Empty;
import org.junit.jupiter.api.Test;

class SilentPeerTest extends LogFixture {
    @Test
    void aCallThatTimesOutSaysSo() throws Exception {
        start(1);
        stop(1);
        var tls = TestCredentials.CLUSTER.tls();
        var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var request = new Request(Request.Kind.REPORT, GROUP, 0, Empty.getDefaultInstance());
        var answer = new CompletableFuture<ByteBuffer>();
        try (Links peer = new Links(1, nodes.address(1), nodes::address, tls, _ -> true);
                Links caller = new Links(2, any, nodes::address, tls, _ -> true)) {
            peer.serve(
                    asked -> asked.argument() == 0 ? ByteBuffer.allocate(0) : answer.join(),
                    Thread.ofPlatform().daemon().factory());
            caller.call(1, request, Duration.ofSeconds(30));

            var unanswered = new Request(Request.Kind.REPORT, GROUP, 1, Empty.getDefaultInstance());
            var call = new FutureTask<>(() -> caller.call(1, unanswered, Duration.ofMillis(50)));
            Thread.ofPlatform().start(call);
            await("the end of the call", () -> {
                caller.watch();
                return call.isDone();
            });
            assertThatThrownBy(call::get).hasMessageContaining("node 1 did not answer in time");
        } finally {
            answer.complete(ByteBuffer.allocate(0));
        }
    }
}
