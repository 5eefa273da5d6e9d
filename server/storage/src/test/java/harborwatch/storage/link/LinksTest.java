package harborwatch.storage.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class LinksTest {
    /** The system keeps a closed port bound until that thread has woken, so a restart could not bind it. */
    @Test
    void closingWaitsForTheThreadOnThePortHoweverLateItRuns() throws Exception {
        var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var unused = SslContextBuilder.forClient().build();
        var links = new Links(1, any, _ -> null, new MutualTls(unused, unused), _ -> true);
        var scheduled = new CompletableFuture<Void>();
        links.serve(
                _ -> ByteBuffer.allocate(0),
                accept -> Thread.ofPlatform().daemon().unstarted(() -> {
                    scheduled.join();
                    accept.run();
                }));
        var closing = new FutureTask<>(() -> {
            links.close();
            return "closed";
        });

        Thread closer = Thread.ofPlatform().daemon().start(closing);
        while (closer.isAlive() && closer.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        assertThat(closing.isDone()).isFalse();

        scheduled.complete(null);
        assertThat(closing).succeedsWithin(Duration.ofSeconds(60));
    }
}
