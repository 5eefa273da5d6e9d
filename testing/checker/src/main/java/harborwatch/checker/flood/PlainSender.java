package harborwatch.checker.flood;

import harborwatch.checker.live.Access;
import harborwatch.checker.run.Inlet;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sender as anybody would write it from the interface's description. It posts JSON Lines to each node in turn, heeds no
 * header and never slows down. A request with no answer is sent once more.
 */
public final class PlainSender implements Inlet, AutoCloseable {
    private static final long POST_EVERY_MS = 20;
    private static final int FULL_ROWS = 2_000;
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
            var body = new JsonPost(rows);
            var _ = post(body)
                    .exceptionallyCompose(_ -> post(body).thenApply(PlainSender::onlySaved))
                    .exceptionally(_ -> new Verdict[rows.size()])
                    .thenAccept(itsAnswer::complete);
        });
    }

    private CompletableFuture<@Nullable Verdict[]> post(JsonPost body) {
        HttpRequest request = body.request(access, turn.getAndIncrement(), TIMEOUT);
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).thenApply(body::verdicts);
    }

    /** The first attempt may have saved what the second refused. */
    private static @Nullable Verdict[] onlySaved(@Nullable Verdict[] verdicts) {
        Arrays.setAll(verdicts, row -> verdicts[row] == Verdict.SAVED ? Verdict.SAVED : null);
        return verdicts;
    }
}
