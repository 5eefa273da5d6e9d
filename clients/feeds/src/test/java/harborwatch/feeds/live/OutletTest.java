package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class OutletTest {
    private static final String PASSWORD = "atakatak";

    @TempDir
    static Path folder;

    @BeforeAll
    static void makeKeys() throws IOException, InterruptedException {
        for (String name : List.of("relay", "tak", "stranger")) {
            Process keytool = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "keytool")
                                    .toString(),
                            "-genkeypair",
                            "-keyalg",
                            "EC",
                            "-dname",
                            "CN=" + name,
                            "-ext",
                            "san=ip:127.0.0.1",
                            "-storepass",
                            PASSWORD,
                            "-keystore",
                            folder.resolve(name).toString())
                    .start();
            assertThat(keytool.waitFor()).isZero();
        }
    }

    @Test
    void aServerGetsEventsOnlyIfItIsTrustedAndIsTheHostThatWasAskedFor() throws Exception {
        assertThat(serverHears("127.0.0.1", "tak")).isTrue();
        assertThat(serverHears("127.0.0.1", "stranger")).isFalse();
        assertThat(serverHears("localhost", "tak")).isFalse();
    }

    @Test
    void aClientGetsEventsOnlyIfItIsTrusted() throws Exception {
        int port = EndpointTest.freePort();
        try (var outlet = new Outlet(new Endpoint("tcp-listen", "127.0.0.1", port), tls("relay", "tak"))) {
            var relay = new Endpoint("tcp", "127.0.0.1", port);
            assertThat(hears(outlet, connect(port), relay, "tak")).isTrue();
            assertThat(hears(outlet, connect(port), relay, "stranger")).isFalse();
        }
    }

    @Test
    void aFileThatCannotBeUsedIsNamed() throws IOException {
        Path text = Files.writeString(folder.resolve("text"), "no key");
        assertThatThrownBy(() -> MutualTls.load(folder.resolve("relay"), text, "wrong".toCharArray()))
                .hasMessageEndingWith("relay has another password");
        assertThatThrownBy(() -> tls("relay", "text")).hasMessageEndingWith("text is not a PKCS #12 file");
    }

    @Test
    void aReceiverThatStopsReadingIsCutOffAndHoldsUpNoOther() throws Exception {
        int port = EndpointTest.freePort();
        try (var outlet = new Outlet(new Endpoint("tcp-listen", "127.0.0.1", port));
                Socket stopped = connect(port);
                Socket reading = connect(port)) {
            while (stopped.getInputStream().available() == 0
                    || reading.getInputStream().available() == 0) {
                outlet.send(new byte[] {'\n'});
                Thread.sleep(10);
            }
            var lines = new BufferedReader(new InputStreamReader(reading.getInputStream(), StandardCharsets.US_ASCII));
            Iterator<String> rounds =
                    lines.lines().filter(line -> !line.isEmpty()).iterator();
            String round = "x".repeat(1 << 20);
            for (int sent = 0; sent < 30; sent++) {
                outlet.sendRound(List.of((round + "\n").getBytes(StandardCharsets.US_ASCII)));
                assertThat(rounds.next()).hasSameSizeAs(round);
            }

            assertThatThrownBy(() -> stopped.getInputStream().skipNBytes(20 << 20))
                    .isInstanceOf(SocketException.class);
        }
    }

    @Test
    void smallRoundsDoNotHideInTheKernel() throws Exception {
        try (var server = new ServerSocket()) {
            server.setReceiveBufferSize(4096);
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            server.setSoTimeout(20_000);
            try (var outlet = new Outlet(new Endpoint("tcp", "127.0.0.1", server.getLocalPort()));
                    Socket stopped = server.accept()) {
                while (stopped.getInputStream().available() == 0) {
                    outlet.send(new byte[1]);
                    Thread.sleep(10);
                }
                for (int round = 0; round < 7; round++) {
                    outlet.sendRound(Collections.nCopies(10, new byte[1_000]));
                    Thread.sleep(50);
                }

                assertThatCode(() -> server.accept().close())
                        .as("a new connection")
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void connectionsThatHaveEndedDoNotPileUpWhileThereIsNothingToSend() throws Exception {
        int port = EndpointTest.freePort();
        try (var _ = new Outlet(new Endpoint("tcp-listen", "127.0.0.1", port));
                Socket first = connect(port)) {
            first.shutdownOutput();
            first.setSoTimeout(20_000);
            for (int others = 0; others < 500; others++) {
                connect(port).close();
            }

            assertThatThrownBy(() -> first.getInputStream().read()).isInstanceOf(SocketException.class);
        }
    }

    private static boolean serverHears(String host, String key) throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var outlet = new Outlet(new Endpoint("tcp", host, server.getLocalPort()), tls("relay", "tak"))) {
            return hears(outlet, server.accept(), new Endpoint("tcp-listen", host, server.getLocalPort()), key);
        }
    }

    private static boolean hears(Outlet outlet, Socket socket, Endpoint endpoint, String key) throws Exception {
        try (socket) {
            var first = new FutureTask<>(() ->
                    tls(key, "relay").secure(socket, endpoint).getInputStream().read());
            Thread.startVirtualThread(first);
            while (!first.isDone()) {
                outlet.send(new byte[] {'<'});
                Thread.sleep(10);
            }
            return first.state() == Future.State.SUCCESS && first.resultNow() == '<';
        }
    }

    private static MutualTls tls(String own, String trusted) throws IOException {
        return MutualTls.load(folder.resolve(own), folder.resolve(trusted), PASSWORD.toCharArray());
    }

    private static Socket connect(int port) throws IOException, InterruptedException {
        while (true) {
            try {
                return new Socket(InetAddress.getLoopbackAddress(), port);
            } catch (ConnectException notYetListening) {
                Thread.sleep(10);
            }
        }
    }
}
