package harborwatch.checker.flood;

import harborwatch.checker.live.Access;
import harborwatch.checker.run.Inlet;
import harborwatch.client.HarborClient;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/**
 * A sender as anybody would write it from the interface's description. It posts JSON Lines to each node in turn, heeds no
 * header and never slows down. A request with no answer is sent once more.
 */
public final class PlainSender implements Inlet, AutoCloseable {
    private static final long POST_EVERY_MS = 20;
    private static final int FULL_ROWS = 2_000;
    private static final int BYTES_PER_ROW = 220;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Access access;
    private final HttpClient http;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(3);
    private final AtomicInteger turn = new AtomicInteger();
    private Observations gathered = new Observations();
    private CompletableFuture<@Nullable Verdict[]> answer = new CompletableFuture<>();

    public PlainSender(Access access) {
        this.access = access;
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(access.tls())
                .build();
        var _ = threads.scheduleWithFixedDelay(this::flush, 0, POST_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
        if (gathered.size() + rows.size() > FULL_ROWS) {
            flush();
        }
        int first = gathered.size();
        gathered.addAll(rows);
        return answer.thenApply(verdicts -> row -> verdicts[first + row]);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        http.shutdownNow();
    }

    private synchronized void flush() {
        Observations rows = gathered;
        CompletableFuture<@Nullable Verdict[]> itsAnswer = answer;
        if (rows.size() == 0) {
            return;
        }
        gathered = new Observations(rows.size());
        answer = new CompletableFuture<>();
        threads.execute(() -> {
            var body = new FastByteArrayOutputStream(rows.size() * BYTES_PER_ROW);
            ObservationJson.write(rows, body);
            var _ = post(body, rows.size())
                    .exceptionallyCompose(_ -> post(body, rows.size()).thenApply(PlainSender::onlySaved))
                    .exceptionally(_ -> new Verdict[rows.size()])
                    .thenAccept(itsAnswer::complete);
        });
    }

    private CompletableFuture<@Nullable Verdict[]> post(FastByteArrayOutputStream body, int rows) {
        var node = access.nodes().get(turn.getAndIncrement() % access.nodes().size());
        HttpRequest request = HttpRequest.newBuilder(HarborClient.under(node, "/v1/observations"))
                .header("Authorization", "Bearer " + access.token())
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body.array, 0, body.length))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).thenApply(reply -> read(reply, rows));
    }

    private static @Nullable Verdict[] read(HttpResponse<byte[]> reply, int rows) {
        if (reply.statusCode() != 200 && reply.statusCode() != 429) {
            throw new IllegalStateException("status " + reply.statusCode());
        }
        var verdicts = new Verdict[rows];
        Arrays.fill(verdicts, reply.statusCode() == 200 ? Verdict.SAVED : Verdict.OVERLOAD);
        try (JsonParser json = JsonMapper.shared().createParser(reply.body())) {
            int line = 0;
            while (json.nextToken() != null) {
                if (json.currentToken().isScalarValue() && json.currentName().equals("line")) {
                    line = json.getIntValue();
                } else if (json.currentToken().isScalarValue()
                        && json.currentName().equals("reason")) {
                    verdicts[line - 1] = Verdict.valueOf(json.getString().toUpperCase(Locale.ROOT));
                }
            }
        }
        return verdicts;
    }

    /** The first attempt may have saved what the second refused. */
    private static @Nullable Verdict[] onlySaved(@Nullable Verdict[] verdicts) {
        Arrays.setAll(verdicts, row -> verdicts[row] == Verdict.SAVED ? Verdict.SAVED : null);
        return verdicts;
    }
}
