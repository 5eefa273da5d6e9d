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
 * node that is only busy, and resending would double its load and leave every refusal in doubt. Thread-safe.
 */
final class Watchdog {
    private static final long QUIET_NS = Duration.ofMillis(150).toNanos();
    private static final long LEAST_PATIENCE_NS = Duration.ofMillis(700).toNanos();
    private static final long LONGEST_WAIT_NS = Duration.ofSeconds(10).toNanos();

    private record Watched(URI node, long startedAt, int failedAttempts) {}

    private final LongSupplier nanoTime;
    private final IdentityHashMap<CompletableFuture<?>, Watched> requests = new IdentityHashMap<>();
    private final Map<URI, Long> lastHeard = new HashMap<>();

    Watchdog(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    synchronized void watch(URI node, CompletableFuture<?> request, int failedAttempts) {
        var watched = new Watched(node, nanoTime.getAsLong(), failedAttempts);
        requests.put(request, watched);
        var _ = request.whenComplete((reply, failure) -> onEnd(request, watched, failure == null));
    }

    /** The nodes that are worth asking for a sign of life. */
    synchronized List<URI> quietNodes() {
        long now = nanoTime.getAsLong();
        return requests.values().stream()
                .filter(watched -> silence(watched, now) > QUIET_NS)
                .map(Watched::node)
                .distinct()
                .toList();
    }

    synchronized void onSignOfLife(URI node) {
        lastHeard.put(node, nanoTime.getAsLong());
    }

    void abandonSilent() {
        overdue().forEach(request -> request.cancel(true));
    }

    private synchronized void onEnd(CompletableFuture<?> request, Watched watched, boolean answered) {
        requests.remove(request);
        if (answered) {
            onSignOfLife(watched.node);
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

    /** Patience grows with each attempt, so that a slow link gets its answer in the end. */
    private boolean showsSilence(Watched watched, long now) {
        return silence(watched, now) > LEAST_PATIENCE_NS * (1 + watched.failedAttempts);
    }

    private long silence(Watched watched, long now) {
        return Math.min(now - watched.startedAt, now - lastHeard.getOrDefault(watched.node, watched.startedAt));
    }
}
