package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static harborwatch.api.TestServer.line;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Limits;
import harborwatch.model.ObservationFormat;
import harborwatch.stream.gateway.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FloodedGatewayTest {
    private static final String PATH = "/v1/observations";

    @Test
    void aSensorThatKeepsItsPaceIsStillSavedOutOfABodyThatIsShed() throws IOException {
        try (var server = new TestServer(new Limits(100, 100, 100, 64 << 10, 16 << 20))) {
            assertThat(server.send(server.post(PATH, ADMIN, lines("known", 0, 100) + lines("stuck", 0, 100)))
                            .body())
                    .startsWith("{\"saved\":200,");
            server.submitted.clear();

            String flood = lines("new", 0, 500) + lines("known", 100, 110) + lines("stuck", 100, 700);

            assertThat(server.send(server.post(PATH, ADMIN, flood)).body()).startsWith("{\"saved\":10,");
            assertThat(server.submitted)
                    .singleElement()
                    .matches(rows -> rows.size() == 10 && rows.sensor[0].equals("known"));
        }
    }

    /** No answer comes to the flood, so its window stays full. */
    @Test
    void whatIsResentIsReadWhileItsSendersFloodIsShed() throws Exception {
        try (var server = new TestServer(new Limits(1_000, 100, 100, 12 << 20, 1 << 30))) {
            var held = new CompletableFuture<Outcome>();
            server.workers = rows ->
                    rows.sensor[0].equals("flood") ? held : CompletableFuture.completedFuture(new Outcome(List.of()));
            var isShedding = new CompletableFuture<Void>();
            for (int body = 0; body < 100; body++) {
                var _ = server.sendAsync(server.post(PATH, ADMIN, lines("flood", 0, 3_000)))
                        .thenAccept(_ -> isShedding.complete(null));
            }
            isShedding.get();

            assertThat(server.send(server.post(PATH, ADMIN, lines("resent", 0, 3_000))
                                    .header(ObservationFormat.RESENT_HEADER, "1"))
                            .body())
                    .startsWith("{\"saved\":3000,");
        }
    }

    /** The workers answer none of the backlog, so its window stays full. */
    @Test
    void liveReportsAreReadBesideABacklogThatIsAskedToWaitLongerAndLonger() throws Exception {
        try (var server = new TestServer(new Limits(1_000, 100, 100, 12 << 20, 1 << 30))) {
            var held = new CompletableFuture<Outcome>();
            server.workers = rows ->
                    rows.sensor[0].equals("flush") ? held : CompletableFuture.completedFuture(new Outcome(List.of()));
            String backlog = dated(lines("flush", 0, 3_000), TestServer.LINES_TIME - 20_000);
            var refusals = new LinkedBlockingQueue<HttpResponse<String>>();
            for (int body = 0; body < 200; body++) {
                var _ = server.sendAsync(server.post(PATH, ADMIN, backlog)).thenAccept(refusals::add);
            }
            var first = new ArrayList<>(List.of(refusals.take()));

            String live = lines("live", 0, 3_000);
            assertThat(server.send(server.post(PATH, ADMIN, live)).body()).startsWith("{\"saved\":3000,");

            while (first.size() < 100) {
                first.add(refusals.take());
            }
            assertThat(first).allMatch(reply -> reply.statusCode() == 429);
            assertThat(first)
                    .map(reply -> Integer.parseInt(
                            reply.headers().firstValue("Retry-After").orElseThrow()))
                    .anyMatch(seconds -> seconds > 1);
        }
    }

    /** The workers answer none of the flood, so its window stays full. Its sensor is no newcomer by the time that a body is shed. */
    @Test
    void whatASensorBringsFirstFromAnotherNodeIsReadWhileItsSendersFloodIsShed() throws Exception {
        try (var server = new TestServer(new Limits(1_000, 100, 100, 12 << 20, 1 << 30))) {
            server.workers = rows -> rows.sensor[0].equals("flood")
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(new Outcome(List.of()));
            var _ = server.sendAsync(server.post(PATH, ADMIN, line("flood", 0)));
            server.submitted.take();
            var isShedding = new CompletableFuture<Void>();
            for (int body = 0; body < 20; body++) {
                var _ = server.sendAsync(server.post(PATH, ADMIN, lines("flood", 0, 3_000)))
                        .thenAccept(_ -> isShedding.complete(null));
            }
            isShedding.get();

            assertThat(server.send(server.post(PATH, ADMIN, lines("moved", 0, 3_000)))
                            .body())
                    .startsWith("{\"saved\":3000,");
        }
    }

    /** Its resend may well be refused, and would then be saved long after this attempt. */
    @Test
    void whatWasTakenInIsStillSavedWhenItsSenderHasGivenUp() throws Exception {
        try (var server = new TestServer(TestServer.ROOMY)) {
            var outcome = new CompletableFuture<Outcome>();
            server.workers = _ -> outcome;
            var reply = server.sendAsync(server.post(PATH, ADMIN, line("r", 1)));
            server.submitted.take();
            reply.cancel(true);
            while (server.gauge("harborwatch_http_connections") > 0) {
                Thread.sleep(10);
            }

            assertThat(outcome).isNotDone();
        }
    }

    /** Together they are many windows. */
    @Test
    void manySlowUploadsAtOnceAreAllSaved() throws Exception {
        String body = line("r", 1) + " ".repeat(15_000).concat("\n").repeat(30);
        // A node too loads these classes on another server first. On a busy core that takes longer than a body may
        // wait.
        try (var rehearsal = new TestServer(new Limits(1_000, 100, 100, 12 << 20, 1 << 30))) {
            assertThat(post(new Socket(InetAddress.getLoopbackAddress(), rehearsal.port), body))
                    .isEqualTo("200");
        }
        try (var server = new TestServer(new Limits(1_000, 100, 100, 12 << 20, 1 << 30));
                var senders = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<String>> statuses = IntStream.range(0, 16)
                    .mapToObj(_ -> senders.submit(
                            () -> post(new Socket(InetAddress.getLoopbackAddress(), server.port), body, 3_000)))
                    .toList();

            assertThat(statuses).map(Future::get).containsOnly("200");
        }
    }

    /** Each body holds up its loop for 50 ms, as on a starved core. All take 6 s. */
    @Test
    void theDistressInLargeBodiesIsSavedHoweverLongTheyWaitAndTheyHoldUpNoSmallOne() throws Exception {
        try (var server = new TestServer(new Limits(1_000, 100, 100, 1, 1 << 30));
                var senders = Executors.newVirtualThreadPerTaskExecutor()) {
            String distress = line("beacon", 1).replace("}", ",\"emergency\":\"sart\"}");
            server.workers = rows -> {
                if (!rows.sensor[0].equals("beacon")) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                }
                return CompletableFuture.completedFuture(new Outcome(List.of()));
            };
            String large = distress.replace("beacon", "r")
                    + " ".repeat(15_000).concat("\n").repeat(10);
            assertThat(server.send(server.post(PATH, ADMIN, large)).statusCode())
                    .isEqualTo(200);
            var sockets = new ArrayList<Socket>();
            for (int body = 0; body < 480; body++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.port));
            }
            List<Future<String>> statuses = sockets.stream()
                    .map(socket -> senders.submit(() -> post(socket, large)))
                    .toList();

            assertThat(post(new Socket(InetAddress.getLoopbackAddress(), server.port), distress))
                    .isEqualTo("200");
            assertThat(statuses.stream().filter(Future::isDone).count()).isLessThan(240);
            assertThat(statuses).map(Future::get).containsOnly("200");
            assertThat(server.submitted).hasSize(482);
        }
    }

    private static String post(Socket socket, String body) throws IOException, InterruptedException {
        return post(socket, body, 0);
    }

    /** Its last byte comes so much later. */
    private static String post(Socket socket, String body, long lateMs) throws IOException, InterruptedException {
        try (socket) {
            byte[] request = "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\n\r\n%s"
                    .formatted(PATH, ADMIN, body.length(), body)
                    .getBytes(UTF_8);
            int heldBack = lateMs == 0 ? 0 : 1;
            socket.getOutputStream().write(request, 0, request.length - heldBack);
            Thread.sleep(lateMs);
            socket.getOutputStream().write(request, request.length - heldBack, heldBack);
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .readLine()
                    .substring(9, 12);
        }
    }

    private static String dated(String lines, long time) {
        return lines.replaceAll("\"time\":\\d+", "\"time\":" + time);
    }

    private static String lines(String sensor, int fromSeq, int toSeq) {
        return IntStream.range(fromSeq, toSeq)
                .mapToObj(seq -> line(sensor, seq))
                .collect(Collectors.joining());
    }
}
