package harborwatch.api;

import static harborwatch.api.TestServer.ADMIN;
import static harborwatch.api.TestServer.line;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Limits;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.model.alert.AlertCommand;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.stream.gateway.Outcome;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Timeout(60)
class IngestTest {
    private static final String PATH = "/v1/observations";
    private static final long TIME = 1_799_100_903_120L;

    @AutoClose
    private final TestServer server = new TestServer(new Limits(100, 100, 3, 39 << 20, 256 << 20));

    IngestTest() throws IOException {}

    @Test
    void aDeadlineGoesToTheWorkersAndOneThatIsNoTimeIsRefused() {
        var request = server.post(PATH, ADMIN, line("ais", 1));

        assertThat(server.send(request.header(ObservationFormat.DEADLINE_HEADER, "1799100903120"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(server.lastDeadline).isEqualTo(1_799_100_903_120L);
        assertThat(server.send(request.setHeader(ObservationFormat.DEADLINE_HEADER, "2s"))
                        .statusCode())
                .isEqualTo(400);
        assertThat(server.submitted).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1200, 1200", "-5, 0", "99999999999, 2147483647"})
    void theWaitAtTheSenderGoesToTheWorkers(String header, int atSenderMs) {
        var request = server.post(PATH, ADMIN, line("ais", 1)).header(ObservationFormat.WAITED_HEADER, header);

        assertThat(server.send(request).statusCode()).isEqualTo(200);
        assertThat(server.lastAtSenderMs).isEqualTo(atSenderMs);
    }

    @Test
    void accountsForEveryLineUnderItsOwnNumber() {
        String token = server.issue("{\"name\":\"n\",\"role\":\"sensor\",\"sensors\":[\"radar-*\",\"ais\"]}")
                .path("token")
                .asString();
        server.workers = batch -> CompletableFuture.completedFuture(new Outcome(List.of(
                new Outcome.Refusal(1, Verdict.LATE, TIME + 31_150),
                new Outcome.Refusal(2, Verdict.FUTURE, TIME - 5_001))));
        String body = line("radar-1", 1) + "\r\n" + line("ais", 2).replace("39.1", "91") + line("ais2", 3)
                + line("ais", 4) + line("radar-2", 5) + line("radar-2", 6).strip();

        assertThat(server.send(server.post(PATH, token, body)).body()).isEqualTo("""
                {"saved":2,"refused":[\
                {"line":3,"reason":"invalid","detail":"lat 91 is outside -90..90"},\
                {"line":4,"reason":"forbidden","detail":"this token may not write as ais2"},\
                {"line":5,"reason":"late","detail":"31.2 s old; the limit is 30 s"},\
                {"line":6,"reason":"future","detail":"5.1 s ahead; the limit is 5 s"}]}""");
        Observations batch = server.submitted.remove();
        assertThat(Arrays.copyOf(batch.seq, batch.size())).containsExactly(1, 4, 5, 6);
    }

    @Test
    void distressThatIsDatedInTheFutureIsRefusedAsAReportButRaisesItsAlert() {
        var heard = new CopyOnWriteArrayList<AlertCommand>();
        server.workers = batch -> CompletableFuture.completedFuture(new Outcome(IntStream.of(0, 1)
                .mapToObj(row -> new Outcome.Refusal(row, Verdict.FUTURE, TIME - 60_000))
                .toList()));
        String body = line("ais", 1)
                + "{'sensor':'ais','seq':2,'time':%d,'lat':1,'lon':1,'identity':'mmsi:972000001'}"
                        .formatted(TIME + 60_000)
                        .replace('\'', '"');

        server.desk = _ -> CompletableFuture.failedFuture(new ApiException(503, "no worker"));
        assertThat(post(body).statusCode()).isEqualTo(503);
        server.desk = commands -> {
            heard.addAll(commands);
            return CompletableFuture.completedFuture(List.of());
        };
        JsonNode reply = Json.MAPPER.readTree(post(body).body());

        assertThat(reply.path("refused")
                        .valueStream()
                        .map(one -> one.path("reason").asString()))
                .containsExactly("future", "future");
        assertThat(heard).singleElement().isInstanceOfSatisfying(AlertCommand.Hear.class, call -> {
            assertThat(call.signal().identity()).isEqualTo("mmsi:972000001");
            assertThat(call.signal().madeMs()).isEqualTo(TIME);
        });
    }

    @Test
    void rowsThatAreShedTogetherKeepTheirOwnLines() {
        server.workers = batch -> CompletableFuture.completedFuture(new Outcome(IntStream.of(0, 1, 2, 3, 5)
                .mapToObj(row -> new Outcome.Refusal(row, Verdict.OVERLOAD, TIME))
                .toList()));
        String body = line("a", 1) + line("a", 2) + "\n" + line("a", 3) + line("b", 4) + line("b", 5) + line("b", 6);

        JsonNode reply = Json.MAPPER.readTree(post(body).body());
        assertThat(reply.path("saved").asInt()).isEqualTo(1);
        assertThat(reply.path("refused")
                        .valueStream()
                        .map(one -> one.path("line").asInt()))
                .containsExactly(1, 2, 4, 5, 7);
    }

    @Test
    void anEmptyBodySavesNothing() {
        assertThat(post("").body()).isEqualTo("{\"saved\":0,\"refused\":[]}");
    }

    @Test
    void binaryRowsMeetTheSameRules() {
        Observations batch = batchOf(5);
        batch.latE7[1] = 910_000_000;
        batch.kind[2] = 9;
        batch.identity[3] = -5;
        batch.identityText[4] = "mmsi:240000123";

        assertThat(postBinary(encode(batch)).body())
                .startsWith("{\"saved\":2,")
                .contains(
                        "\"line\":2,\"reason\":\"invalid\",\"detail\":\"lat 91 is outside -90..90\"",
                        "\"line\":3",
                        "\"line\":4");
        assertThat(server.submitted.remove().identity[1]).isEqualTo(Identity.mmsi(240_000_123));
    }

    @Test
    void binaryTextThatIsNotUtf8IsRefusedAndNotAltered() {
        Observations batch = batchOf(3);
        batch.sensor[0] = "Bj#rn";
        batch.identityText[1] = "uas:#";
        batch.sensor[2] = "\uFFFD";
        byte[] body = new String(encode(batch), ISO_8859_1)
                .replace("Bj#rn", "Bj\u00f8rn")
                .replace("uas:#", "uas:\u00f8")
                .getBytes(ISO_8859_1);

        assertThat(postBinary(body).body())
                .startsWith("{\"saved\":1,")
                .contains("sensor is not UTF-8", "identity is not UTF-8");
    }

    @Test
    void aSensorsTokenIsOneSenderWhateverItCallsItself() {
        for (String sensor : List.of("a", "b")) {
            String token = server.issue("{\"name\":\"n\",\"role\":\"sensor\",\"sensors\":[\"" + sensor + "\"]}")
                    .path("token")
                    .asString();
            for (int agent = 0; agent < 5; agent++) {
                server.send(server.post(PATH, token, line(sensor, agent)).header("User-Agent", "feed-" + agent));
            }
        }

        assertThat(server.senders).hasSize(2);
    }

    @Test
    void damagedBinaryIsNeverAnInternalError() {
        var random = new Random(2);
        byte[] whole = encode(batchOf(3));
        for (int round = 0; round < 300; round++) {
            byte[] damaged = Arrays.copyOf(whole, round % 3 == 0 ? random.nextInt(1, whole.length + 9) : whole.length);
            damaged[random.nextInt(round % 2 == 0 ? Math.min(8, damaged.length) : damaged.length)] =
                    (byte) random.nextInt();
            assertThat(postBinary(damaged).statusCode()).isIn(200, 400);
        }
        whole[0] = 99;
        assertThat(postBinary(whole).body()).contains("format version 99");
    }

    @Test
    void refusesTooManyOrTooMuchAsAWholeAndCarriesOn() {
        assertThat(post(line("r", 1).repeat(10_001)).statusCode()).isEqualTo(413);
        assertThat(postBinary(encode(batchOf(10_001))).statusCode()).isEqualTo(413);
        byte[] huge = new byte[Limits.MAX_OBSERVATION_BODY_BYTES + 1];
        var ofUnknownLength = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(huge));
        for (var body : List.of(BodyPublishers.ofByteArray(huge), ofUnknownLength)) {
            assertThat(server.send(server.request(PATH, ADMIN).POST(body)).statusCode())
                    .isEqualTo(413);
        }
        assertThat(server.submitted).isEmpty();
        assertThat(post(line("r", 1).repeat(10_000)).body()).startsWith("{\"saved\":10000,");
    }

    @Test
    void refusesWhileItsMemoryIsTakenAndThenRecovers() throws InterruptedException {
        var held = new CompletableFuture<Outcome>();
        server.isShardOut = true;
        server.workers = batch -> held;
        HttpRequest.Builder request = server.post(PATH, ADMIN, line("r", 1).repeat(10_000));
        var waiting = new CompletableFuture<?>[13];
        for (int i = 0; i < waiting.length; i++) {
            waiting[i] = server.sendAsync(request);
            server.submitted.take();
        }

        HttpResponse<String> refusal = server.send(request);
        assertThat(refusal.statusCode()).isEqualTo(429);
        assertThat(refusal.headers().firstValue("Retry-After")).contains("1");
        assertThat(server.submitted).isEmpty();

        held.complete(new Outcome(List.of()));
        CompletableFuture.allOf(waiting).join();
        while (!server.send(server.request("/metrics", ADMIN)).body().contains("in_flight_bytes 0.0")) {
            Thread.sleep(10);
        }
        assertThat(server.send(server.request("/metrics", ADMIN)).body())
                .contains(
                        "harborwatch_ingest_in_flight_bytes 0.0",
                        "harborwatch_observations_total{verdict=\"saved\"} 130000.0");
    }

    @Test
    void aNodeThatRefusesBodiesUnreadStillTakesDistressHoweverItIsSpelled() throws InterruptedException {
        server.isShardOut = true;
        server.workers = batch -> batch.size() < 10
                ? CompletableFuture.completedFuture(new Outcome(List.of()))
                : new CompletableFuture<>();
        for (int i = 0; i < 13; i++) {
            var _ = server.sendAsync(server.post(PATH, ADMIN, line("r", 1).repeat(10_000)));
            server.submitted.take();
        }
        assertThat(post(line("r", 1).replace("}", ",\"emergency\":null}")).statusCode())
                .isEqualTo(429);
        assertThat(postBinary(encode(batchOf(3))).statusCode()).isEqualTo(429);

        server.savedAmong = CompletableFuture::completedFuture;
        for (String sign : List.of(
                "\"identity\":\"mmsi:972000001\"",
                "\"identity\":\"mmsi:\\u003970000001\"",
                "\"emergency\" : \"squawk_7700\"")) {
            String body = line("r", 1) + "\n" + line("r", 2).replace("}", "," + sign + "}") + line("r", 3);
            JsonNode reply = Json.MAPPER.readTree(post(body).body());
            assertThat(reply.path("saved").asInt())
                    .as("the other lines are repeats")
                    .isEqualTo(3);
            assertThat(server.submitted.remove().size())
                    .as("the distress goes first")
                    .isEqualTo(1);
            assertThat(server.submitted.remove().size()).isEqualTo(2);
        }
        Observations batch = batchOf(3);
        batch.identity[1] = Identity.mmsi(974_000_001);
        assertThat(postBinary(encode(batch)).body()).startsWith("{\"saved\":3,");
    }

    @Test
    void anEventLoopThatGetsNoTimeDoesNotHoldUpTheNextSender() throws InterruptedException {
        var isHeld = new CountDownLatch(1);
        var held = new CompletableFuture<Outcome>();
        server.workers = _ -> {
            isHeld.countDown();
            return CompletableFuture.completedFuture(held.join());
        };
        try {
            var _ = server.sendAsync(server.post(PATH, ADMIN, line("r", 1)));
            isHeld.await();
            var next = server.request("/metrics", ADMIN).timeout(Duration.ofSeconds(20));
            assertThat(server.send(next).statusCode()).isEqualTo(200);
        } finally {
            held.complete(new Outcome(List.of()));
        }
    }

    @Test
    void thinningIsToldToThoseWhoAsk() {
        var asking = server.post(PATH, ADMIN, line("r", 1)).header(Thinning.HEADER, "?");
        assertThat(server.send(asking).headers().firstValue(Thinning.HEADER)).isEmpty();

        var thinning = Map.of(3, new Thinning(Int2IntMaps.singleton(-8, 2), IntSet.of(77)));
        server.workers = _ -> CompletableFuture.completedFuture(new Outcome(List.of(), thinning));
        assertThat(post(line("r", 1)).headers().firstValue(Thinning.HEADER)).isEmpty();
        assertThat(server.send(asking).headers().firstValue(Thinning.HEADER).map(Thinning::fromHeader))
                .hasValue(thinning);
    }

    @Test
    void anUnknownOutcomeIs503() {
        server.workers = batch -> CompletableFuture.failedFuture(new TimeoutException());
        assertThat(post(line("r", 1)).statusCode()).isEqualTo(503);
    }

    @Test
    void workThatIsCancelledIsNoInternalError() {
        server.workers = _ -> CompletableFuture.failedFuture(new CancellationException());
        assertThat(post(line("r", 1)).statusCode()).isEqualTo(503);
    }

    @Test
    void aFullTableOfNamesLocksNoSensorOut() {
        assertThat(post(line("a", 1) + line("b", 1) + line("c", 1) + line("d", 1) + line("a", 2))
                        .body())
                .isEqualTo("{\"saved\":5,\"refused\":[]}");
    }

    private HttpResponse<String> post(String body) {
        return server.send(server.post(PATH, ADMIN, body).expectContinue(true));
    }

    private HttpResponse<String> postBinary(byte[] body) {
        return server.send(server.request(PATH, ADMIN)
                .header("Content-Type", ObservationFormat.BINARY_TYPE)
                .POST(BodyPublishers.ofByteArray(body)));
    }

    private static Observations batchOf(int rows) {
        var batch = new Observations();
        for (int seq = 0; seq < rows; seq++) {
            batch.add("radar", seq, TIME, 0, 0);
        }
        return batch;
    }

    private static byte[] encode(Observations batch) {
        var out = new ByteWriter();
        ObservationCodec.write(out, batch);
        return out.toBytes();
    }
}
