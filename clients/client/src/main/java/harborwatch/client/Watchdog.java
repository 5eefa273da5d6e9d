package harborwatch.client;

import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Says when requests to a node that has fallen silent should be sent again elsewhere. A plain timeout short enough for that
 * would also fire on a node that is only busy, and resending would double its load and leave every refusal in doubt.
 * Thread-safe.
 */
final class Watchdog {
    private static final long QUIET_MS = 80;
    private static final long LEAST_PATIENCE_MS = 250;
    private static final long MOST_PATIENCE_MS = 1_000;
    static final long LONGEST_WAIT_MS = 10_000;

    /** It keeps the patience of its start, so nodes that fall silent together are given up together. */
    private record Watched(
            URI node, long startedAtMs, long patienceMs, int failedAttempts, CompletableFuture<?> outcome) {}

    private final LongSupplier monotonicMs;
    private final Patience patience = new Patience(LEAST_PATIENCE_MS, MOST_PATIENCE_MS);
    private final IdentityHashMap<CompletableFuture<?>, Watched> requests = new IdentityHashMap<>();
    private final Map<URI, Long> lastHeardMs = new HashMap<>();

    Watchdog(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /**
     * The request's outcome, or a failure once its node is silent. The request itself then goes on, since breaking its
     * connection would cost a handshake if the node had only paused.
     */
    synchronized <T> CompletableFuture<T> watch(URI node, CompletableFuture<T> request, int failedAttempts) {
        var outcome = new CompletableFuture<T>();
        long nowMs = monotonicMs.getAsLong();
        requests.put(request, new Watched(node, nowMs, patience.ms(nowMs), failedAttempts, outcome));
        var _ = request.whenComplete((reply, failure) -> {
            onEnd(request, node, failure == null);
            var _ = failure == null ? outcome.complete(reply) : outcome.completeExceptionally(failure);
        });
        return outcome;
    }

    /** The nodes that are worth asking for a sign of life. */
    synchronized List<URI> quietNodes() {
        return awaited()
                .filter(watched -> silenceMs(watched) > QUIET_MS)
                .map(Watched::node)
                .distinct()
                .toList();
    }

    synchronized void onSignOfLife(URI node) {
        lastHeardMs.put(node, monotonicMs.getAsLong());
    }

    void abandonSilent() {
        onSilentNodes().forEach(outcome -> outcome.completeExceptionally(new HttpTimeoutException("it is silent")));
        hopeless().forEach(request -> request.cancel(true));
    }

    private synchronized void onEnd(CompletableFuture<?> request, URI node, boolean answered) {
        requests.remove(request);
        if (answered) {
            onSignOfLife(node);
        }
    }

    /**
     * Once one request shows that a node is silent, its younger requests are given up too. Patience grows with each attempt,
     * so that a slow link gets its answer in the end.
     */
    private synchronized List<CompletableFuture<?>> onSilentNodes() {
        long nowMs = monotonicMs.getAsLong();
        List<Watched> overdue = awaited()
                .filter(watched -> silenceMs(watched) > watched.patienceMs * (1 + watched.failedAttempts))
                .toList();
        if (overdue.stream().anyMatch(watched -> watched.patienceMs >= patience.ms(nowMs))) {
            patience.onRanOut(nowMs);
        }
        List<URI> silent = overdue.stream().map(Watched::node).toList();
        return awaited()
                .filter(watched -> silent.contains(watched.node))
                .<CompletableFuture<?>>map(Watched::outcome)
                .toList();
    }

    private synchronized List<CompletableFuture<?>> hopeless() {
        long nowMs = monotonicMs.getAsLong();
        return requests.entrySet().stream()
                .filter(entry -> nowMs - entry.getValue().startedAtMs > LONGEST_WAIT_MS)
                .<CompletableFuture<?>>map(Map.Entry::getKey)
                .toList();
    }

    private Stream<Watched> awaited() {
        return requests.values().stream().filter(watched -> !watched.outcome.isDone());
    }

    private long silenceMs(Watched watched) {
        long heardMs = lastHeardMs.getOrDefault(watched.node, watched.startedAtMs);
        return monotonicMs.getAsLong() - Math.max(watched.startedAtMs, heardMs);
    }
}
