package harborwatch.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Gives up on requests to a node that has fallen silent. A plain timeout short enough for that would also fire on a
 * node that is busy but answering, and resending would then double its load. Thread-safe.
 */
final class Watchdog {
    private static final long LEAST_PATIENCE_NS = Duration.ofMillis(700).toNanos();
    private static final long LONGEST_WAIT_NS = Duration.ofSeconds(10).toNanos();
    private static final int PATIENCE_IN_ROUND_TRIPS = 3;

    private record Watched(URI node, long startedAt, int failedAttempts) {}

    private record Answer(long at, long roundTrip) {}

    private final LongSupplier nanoTime;
    private final IdentityHashMap<CompletableFuture<?>, Watched> requests = new IdentityHashMap<>();
    private final Map<URI, Answer> lastAnswers = new HashMap<>();

    Watchdog(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    synchronized void watch(URI node, CompletableFuture<?> request, int failedAttempts) {
        var watched = new Watched(node, nanoTime.getAsLong(), failedAttempts);
        requests.put(request, watched);
        var _ = request.whenComplete((reply, failure) -> onEnd(request, watched, failure == null));
    }

    void abandonSilent() {
        overdue().forEach(request -> request.cancel(true));
    }

    private synchronized void onEnd(CompletableFuture<?> request, Watched watched, boolean answered) {
        requests.remove(request);
        if (answered) {
            long now = nanoTime.getAsLong();
            lastAnswers.put(watched.node, new Answer(now, now - watched.startedAt));
        }
    }

    /** Once one request shows that a node is silent, its younger requests are given up too. */
    private synchronized List<CompletableFuture<?>> overdue() {
        long now = nanoTime.getAsLong();
        List<URI> silent = requests.values().stream()
                .filter(watched -> showsSilence(watched, now))
                .map(Watched::node)
                .toList();
        return requests.entrySet().stream()
                .filter(entry ->
                        silent.contains(entry.getValue().node) || now - entry.getValue().startedAt > LONGEST_WAIT_NS)
                .<CompletableFuture<?>>map(Map.Entry::getKey)
                .toList();
    }

    private boolean showsSilence(Watched watched, long now) {
        Answer last = lastAnswers.getOrDefault(watched.node, new Answer(watched.startedAt, 0));
        // Patience grows with each attempt, so that a slow link gets its first answer in the end.
        long patience =
                Math.max(LEAST_PATIENCE_NS * (1 + watched.failedAttempts), last.roundTrip * PATIENCE_IN_ROUND_TRIPS);
        return Math.min(now - watched.startedAt, now - last.at) > patience;
    }
}
