package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static harborwatch.api.TestServer.line;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Limits;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.stream.gateway.Outcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with no memory to spare reads no body whole. */
@Timeout(60)
class BusyGatewayTest {
    private static final String PATH = "/v1/observations";
    private static final String DISTRESS = line("r", 2).replace("}", ",\"emergency\":\"sart\"}");

    @AutoClose
    private final TestServer server = new TestServer(new Limits(100, 100, 3, 1, 1 << 20));

    BusyGatewayTest() throws IOException {}

    @Test
    void aResentRepeatIsConfirmedThoughTheLinesBesideItAreRefused() {
        workersHaveSaved(2, 3);

        assertThat(server.send(resend(line("other", 2) + "\n" + line("r", 2) + line("r", 66)))
                        .body())
                .isEqualTo("""
                        {"saved":1,"refused":[{"line":1,"reason":"overload","detail":"no time for it"},\
                        {"line":4,"reason":"overload","detail":"no time for it"}]}""");
        assertThat(server.submitted).singleElement().matches(rows -> rows.size() == 1 && rows.seq[0] == 2);
    }

    @Test
    void theJavaClientsRepeatIsConfirmedToo() {
        workersHaveSaved(2, 3);
        var rows = new Observations();
        rows.add("r", 1, 1_799_100_903_120L, 0, 0);
        rows.add("r", 2, 1_799_100_903_120L, 0, 0);

        assertThat(server.send(postBytes(PATH, ObservationFormat.BINARY_TYPE, out -> ObservationCodec.write(out, rows))
                                .header(Thinning.HEADER, "?"))
                        .body())
                .startsWith("{\"saved\":1,\"refused\":[{\"line\":1,\"reason\":\"overload\"");
    }

    @ParameterizedTest
    @CsvSource({"1, 10000", "4, 0"})
    void anyRepeatIsConfirmedWithCoresToSpareOrInATinyBody(double crowding, int blanks) {
        server.crowding = crowding;
        workersHaveSaved(0, 1);

        // A look that takes too long on a busy machine ends in 429.
        HttpResponse<String> reply;
        do {
            reply = server.send(post(line("r", 0) + " ".repeat(blanks)));
        } while (reply.statusCode() == 429);

        assertThat(reply.body()).startsWith("{\"saved\":1,");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "4, 1", "4, 1000"})
    void aRefusalWaitsForNoWorker(double crowding, int lines) {
        server.crowding = crowding;
        server.savedAmong = _ -> new CompletableFuture<>();

        HttpResponse<String> reply = server.send(post(line("r", 1).repeat(lines)));

        assertThat(reply.statusCode()).isEqualTo(429);
        assertThat(reply.headers().firstValue("Retry-After")).isPresent();
        assertThat(server.submitted).isEmpty();
    }

    @Test
    void aReplyThatJudgesLinesNeverRefusesARepeat() {
        workersHaveSaved(3, 4);

        HttpResponse<String> reply = server.send(post(line("r", 1) + DISTRESS + line("r", 3)));

        assertThat(reply.body()).startsWith("{\"saved\":2,\"refused\":[{\"line\":1,\"reason\":\"overload\"");
        assertThat(reply.headers().firstValue("Retry-After")).contains("1");
    }

    @Test
    void aBodyWithNoRepeatIsRefusedWhole() {
        workersHaveSaved(2, 3);

        assertThat(server.send(resend(line("r", 1))).statusCode()).isEqualTo(429);
        assertThat(server.submitted).isEmpty();
    }

    @Test
    void aLargeBodyThatCannotBeKeptIsRefusedOnlyIfItHasNoRepeat() {
        String body = IntStream.range(0, 1_000).mapToObj(seq -> line("r", seq)).collect(Collectors.joining());
        assertThat(server.send(resend(body)).statusCode()).isEqualTo(429);

        workersHaveSaved(2, 3);
        assertThat(server.send(resend(body)).statusCode()).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSearchForALargeBodysRepeatsNamesItsAreasIfTheClusterNeedsThem(boolean needsAreas) {
        var asked = new CompletableFuture<ObservationIds>();
        server.needsAreas = needsAreas;
        server.savedAmong = ids -> {
            asked.complete(ids);
            return CompletableFuture.completedFuture(new ObservationIds());
        };

        server.send(
                post(IntStream.range(0, 1_000).mapToObj(seq -> line("r", seq)).collect(Collectors.joining())));

        assertThat(asked.join().areas()).hasSize(needsAreas ? 1 : 0);
    }

    @Test
    void distressDoesNotWaitForTheSearchForRepeatsAndNothingIsRefusedIfThatFails() throws InterruptedException {
        var search = new CompletableFuture<ObservationIds>();
        server.savedAmong = _ -> search;
        var reply = server.sendAsync(post(line("r", 1) + DISTRESS));

        assertThat(server.submitted.take().seq[0]).isEqualTo(2);
        search.completeExceptionally(new TimeoutException());
        assertThat(reply.join().statusCode()).isEqualTo(503);
    }

    @Test
    void distressIsStillSavedWhenItsSenderHasGivenUp() throws Exception {
        var outcome = new CompletableFuture<Outcome>();
        server.workers = _ -> outcome;
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
            socket.getOutputStream()
                    .write("POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\n\r\n%s"
                            .formatted(PATH, ADMIN, DISTRESS.length(), DISTRESS)
                            .getBytes(UTF_8));
            server.submitted.take();
        }
        while (server.gauge("harborwatch_http_connections") + server.gauge("harborwatch_http_held_bytes") > 0) {
            Thread.sleep(10);
        }

        assertThat(outcome).isNotDone();
    }

    @Test
    void aClientIsToldOnlyOfTheSensorsThatItMayWriteAs() {
        server.savedAmong = CompletableFuture::completedFuture;
        String token = server.issue("{\"name\":\"r\",\"role\":\"sensor\",\"sensors\":[\"r\"]}")
                .path("token")
                .asString();
        var ids = new ObservationIds();
        ids.add("r", 1);
        ids.add("other", 1);

        byte[] reply = server.http
                .sendAsync(
                        postBytes(PATH + "/saved", ObservationIds.TYPE, ids::write)
                                .setHeader("Authorization", "Bearer " + token)
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray())
                .join()
                .body();

        ObservationIds saved = ObservationIds.read(new ByteReader(reply));
        assertThat(saved.contains("r", 1)).isTrue();
        assertThat(saved.contains("other", 1)).isFalse();
    }

    @Test
    void distressIsSavedThoughTheLinesBesideItAreRefused() {
        HttpResponse<String> reply = server.send(post(line("r", 1) + DISTRESS + line("r", 3)));

        assertThat(reply.body()).startsWith("{\"saved\":1,\"refused\":[{\"line\":1,\"reason\":\"overload\"");
        Observations saved = server.submitted.remove();
        assertThat(saved.size()).isEqualTo(1);
        assertThat(saved.seq[0]).isEqualTo(2);
    }

    @Test
    void distressAloneIsConfirmed() {
        assertThat(server.send(post(DISTRESS)).body()).isEqualTo("{\"saved\":1,\"refused\":[]}");
    }

    private void workersHaveSaved(int fromSeq, int toSeq) {
        var saved = new ObservationIds();
        IntStream.range(fromSeq, toSeq).forEach(seq -> saved.add("r", seq));
        server.savedAmong = ids -> CompletableFuture.completedFuture(ids.among(saved));
    }

    private HttpRequest.Builder postBytes(String path, String type, Consumer<ByteWriter> body) {
        return server.request(path, ADMIN)
                .header("Content-Type", type)
                .POST(HttpRequest.BodyPublishers.ofByteArray(ByteWriter.bytesOf(body)));
    }

    private HttpRequest.Builder resend(String body) {
        return post(body).header(ObservationFormat.RESENT_HEADER, "1");
    }

    private HttpRequest.Builder post(String body) {
        return server.post(PATH, ADMIN, body);
    }
}
