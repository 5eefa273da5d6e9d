package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import harborwatch.model.CellMap;
import harborwatch.model.JsonBytes;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Names;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class UpdateReaderTest {
    private static final String PATH = "/v1/updates";

    @AutoClose
    private final FakeNode first = new FakeNode();

    @AutoClose
    private final FakeNode second = new FakeNode();

    @AutoClose
    private final HarborClient client = new HarborClient(List.of(first.url(), second.url()), "t");

    @Test
    void aReaderMovesToANodeThatItWasNotGiven() throws Exception {
        first.on(
                "/v1/routes",
                exchange -> FakeNode.reply(
                        exchange, 200, SenderTest.routes(new CellMap(9, 1), "[1]", Map.of(1, first, 2, second))));
        firstAnswersOnce(exchange -> stream(exchange, cursor(Format.JSON, "a+1")));
        var hasMoved = new CompletableFuture<Boolean>();
        second.on(PATH, _ -> hasMoved.complete(true));

        try (var ofFirst = new HarborClient(List.of(first.url()), "t");
                var _ = ofFirst.updates(new UpdateQuery(Format.JSON, true, List.of(), null), _ -> {})) {
            assertThat(hasMoved).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void closingLetsTheConsumerFinishItsCall() throws Exception {
        first.on(PATH, exchange -> stream(exchange, update(Format.JSON, 1), cursor(Format.JSON, "a+1")));
        var called = new CompletableFuture<Boolean>();
        var finished = new CompletableFuture<Boolean>();
        UpdateReader reader = client.updates(new UpdateQuery(Format.JSON, true, List.of(), null), _ -> {
            called.complete(true);
            try {
                Thread.sleep(300);
                finished.complete(true);
            } catch (InterruptedException e) {
                finished.complete(false);
            }
        });
        called.join();
        reader.close();

        assertThat(finished).isCompletedWithValue(true);
    }

    @ParameterizedTest
    @CsvSource({"JSON,true", "JSON,false", "BINARY,true", "BINARY,false"})
    void aBatchCutShortIsHandedOverOnceFromTheNextNode(Format format, boolean freezes) throws Exception {
        firstAnswersOnce(exchange -> {
            byte[] third = update(format, 3);
            stream(
                    exchange,
                    update(format, 1),
                    cursor(format, "a+1"),
                    update(format, 2),
                    Arrays.copyOf(third, third.length / 2));
            if (!freezes) {
                exchange.close();
            }
        });
        second.on(PATH, exchange -> {
            assertThat(exchange.getRequestURI().getRawQuery()).contains("lineage=true", "shards=4,5", "after=a%2B1");
            stream(exchange, update(format, 2), update(format, 3), cursor(format, "a+3"));
        });
        var batches = new LinkedBlockingQueue<UpdateBatch>();

        try (var _ = client.updates(new UpdateQuery(format, true, List.of(4, 5), null), batches::add)) {
            assertThat(text(batches.take())).isEqualTo(new String(update(Format.JSON, 1), UTF_8));
            assertThat(text(batches.take()))
                    .isEqualTo(new String(update(Format.JSON, 2), UTF_8) + new String(update(Format.JSON, 3), UTF_8));
        }
    }

    @Test
    void aSecondFrozenNodeIsNotWaitedFor() throws Exception {
        firstAnswersOnce(exchange -> stream(exchange, cursor(Format.BINARY, "a")));
        var askedAtNanos = new CompletableFuture<Long>();
        second.on(PATH, _ -> askedAtNanos.complete(System.nanoTime()));
        var cursors = new LinkedBlockingQueue<String>();

        try (var third = new FakeNode();
                var ofThree = new HarborClient(List.of(first.url(), second.url(), third.url()), "t")) {
            third.on(PATH, exchange -> stream(exchange, cursor(Format.BINARY, "b")));
            try (var _ = ofThree.updates(UpdateQuery.FROM_NOW, batch -> cursors.add(batch.cursor()))) {
                assertThat(List.of(cursors.take(), cursors.take())).containsExactly("a", "b");
                assertThat(Duration.ofNanos(System.nanoTime() - askedAtNanos.getNow(System.nanoTime())))
                        .isLessThan(Duration.ofSeconds(4));
            }
        }
    }

    @Test
    void aLargeJsonBatchKeepsItsOrder() throws Exception {
        var lines = new ByteArrayOutputStream();
        LongStream.rangeClosed(1, 10_000).forEach(version -> lines.writeBytes(update(Format.JSON, version)));
        byte[] cursor = cursor(Format.JSON, "a");
        first.on(PATH, exchange -> stream(exchange, lines.toByteArray(), cursor, cursor, lines.toByteArray(), cursor));
        var batches = new LinkedBlockingQueue<UpdateBatch>();

        // With another node to go to, a reader would leave at a short pause.
        try (var ofFirst = new HarborClient(List.of(first.url()), "t");
                var _ = ofFirst.updates(new UpdateQuery(Format.JSON, true, List.of(), null), batches::add)) {
            for (String expected : List.of(lines.toString(UTF_8), "", lines.toString(UTF_8))) {
                assertThat(text(batches.take())).isEqualTo(expected);
            }
        }
    }

    @Test
    void anExpiredCursorEndsTheReaderInsteadOfSkippingAhead() throws IOException {
        first.on(PATH, exchange -> stream(exchange, cursor(Format.BINARY, "a")));
        second.on(PATH, exchange -> FakeNode.reply(exchange, 410, "{\"error\":\"too old\"}"));
        try (UpdateReader reader = client.updates(UpdateQuery.FROM_NOW, batch -> {})) {
            assertThatThrownBy(reader.done()::join).cause().hasMessage("too old (status 410)");
        }
    }

    @Test
    void saysWhyNoNodeAnswered() {
        first.on(PATH, exchange -> FakeNode.reply(exchange, 503, "{\"error\":\"cut off\"}"));
        second.on(PATH, exchange -> FakeNode.reply(exchange, 502, "<html>"));
        assertThatThrownBy(() -> client.updates(UpdateQuery.FROM_NOW, batch -> {}))
                .hasMessageContainingAll(
                        first.url() + ": cut off", second.url() + ": the reply is not from Harbor Watch");
    }

    /** A reader goes back to it if the others are slow, and must not be given the same stream again. */
    private void firstAnswersOnce(HttpHandler handler) {
        var isCutOff = new AtomicBoolean();
        first.on(PATH, exchange -> {
            if (isCutOff.getAndSet(true)) {
                FakeNode.reply(exchange, 503, "{\"error\":\"cut off\"}");
            } else {
                handler.handle(exchange);
            }
        });
    }

    private static void stream(HttpExchange exchange, byte[]... pieces) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        for (byte[] piece : pieces) {
            exchange.getResponseBody().write(piece);
        }
        exchange.getResponseBody().flush();
    }

    private static byte[] update(Format format, long version) {
        var rows = new TrackRows();
        rows.setHead(rows.add(0xabc), version, Status.LIVE, Kind.DRONE, TrackRows.FLAG_COASTING);
        rows.setPosition(0, 1_799_100_000_000L, -391_234_567, 232_000_001, 4.5f, 120);
        rows.setVelocity(0, 0, -6);
        rows.setIdentity(0, -1, "uas:ü");
        var lineage = new Lineage();
        lineage.add(0, "radar \"7\"", version);
        var updates = new UpdateFrame.Updates(4, 9, rows, lineage, 9 - version % 2);
        return format == Format.BINARY
                ? updates.toBytes(UpdateFrame.COMPACT)
                : text(new UpdateBatch(List.of(updates), "", 0)).getBytes(UTF_8);
    }

    private static byte[] cursor(Format format, String text) {
        return format == Format.BINARY
                ? new UpdateFrame.Cursor(text, 0).toBytes(UpdateFrame.COMPACT)
                : ("{\"cursor\":\"" + text + "\"}\n").getBytes(UTF_8);
    }

    private static String text(UpdateBatch batch) {
        var out = new JsonBytes();
        for (UpdateFrame.Updates each : batch.updates()) {
            UpdateJson.writeLines(
                    out, each.tracks(), each.lineage(), each.shard(), each.epoch(), each.committedEpoch(), Names.NONE);
        }
        return new String(out.take(), UTF_8);
    }
}
