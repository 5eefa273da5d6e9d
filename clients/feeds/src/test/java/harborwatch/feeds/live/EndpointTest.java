package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class EndpointTest {
    private static final Endpoint.Conversation GREET = (socket, _) -> {
        socket.getOutputStream().write(1);
        socket.getInputStream().readAllBytes();
    };

    private final Endpoint endpoint = new Endpoint("tcp-listen", "127.0.0.1", freePort());
    private final List<AutoCloseable> open = new ArrayList<>();

    EndpointTest() throws IOException {}

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
    }

    @Test
    void everySensorOfACoastIsReadAtOnce() throws Exception {
        serve(new FutureTask<>(() -> {
            endpoint.forEachConnection(GREET);
            return true;
        }));

        for (int sensor = 0; sensor < 400; sensor++) {
            assertThat(connect()).isEqualTo(1);
        }
    }

    @Test
    void aConnectionPastTheLimitIsClosed() throws Exception {
        serve(new FutureTask<>(() -> {
            endpoint.listen(_ -> true, GREET, 2);
            return true;
        }));

        assertThat(List.of(connect(), connect(), connect())).containsExactly(1, 1, -1);
    }

    @Test
    void aQuietPeerIsProbedWithinSeconds() throws Exception {
        var idleS = new CompletableFuture<Integer>();
        serve(new FutureTask<>(() -> {
            endpoint.forEachConnection(
                    (socket, _) -> idleS.complete(socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)));
            return true;
        }));
        connect();

        assertThat(idleS.join()).isLessThanOrEqualTo(5);
    }

    /** Below the ports that the kernel hands out, so that no other test's connection takes it meanwhile. */
    static int freePort() throws IOException {
        for (int port = 19_000; ; port++) {
            try (var probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return probe.getLocalPort();
            } catch (IOException e) {
                if (port == 19_999) {
                    throw e;
                }
            }
        }
    }

    private void serve(Runnable listener) {
        Thread thread = Thread.startVirtualThread(listener);
        open.add(() -> {
            thread.interrupt();
            thread.join();
        });
    }

    /** Returns the first byte that comes. */
    private int connect() throws Exception {
        while (true) {
            try {
                var socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.port());
                open.add(socket);
                socket.setSoTimeout(20_000);
                return socket.getInputStream().read();
            } catch (ConnectException notYet) {
                Thread.sleep(10);
            }
        }
    }
}
