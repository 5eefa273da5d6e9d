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
 * node that is only busy, and resending would double its load, cost it a handshake for each request, and leave every
 * refusal in doubt. Thread-safe.
 */
final class Watchdog {
    private static final long QUIET_NS = Duration.ofMillis(150).toNanos();
    private static final long SLUGGISH_NS = Duration.ofMillis(400).toNanos();
    private static final long SLUGGISH_MEMORY_NS = Duration.ofSeconds(5).toNanos();
    private static final long LEAST_PATIENCE_NS = Duration.ofMillis(700).toNanos();
    private static final long PATIENCE_WITH_SLUGGISH_NS = Duration.ofSeconds(2).toNanos();
    /** A node that lives answers within 4 s, if only with 503. */
    private static final long PATIENCE_WITH_ALL_NS = Duration.ofSeconds(5).toNanos();

    private static final long LONGEST_WAIT_NS = Duration.ofSeconds(10).toNanos();

    private record Watched(URI node, long startedAt, int failedAttempts) {}

    private final LongSupplier nanoTime;
    private final IdentityHashMap<CompletableFuture<?>, Watched> requests = new IdentityHashMap<>();
    private final Map<URI, Long> lastHeard = new HashMap<>();
    /** When each node was last seen in a long silence. */
    private final Map<URI, Long> silentAt = new HashMap<>();
    /** When each came out of one. */
    private final Map<URI, Long> wokeAt = new HashMap<>();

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
        long now = nanoTime.getAsLong();
        lastHeard.put(node, now);
        if (silentAt.remove(node) != null) {
            wokeAt.put(node, now);
        }
    }

    /** {@code candidates} are the nodes that a request could go to next. */
    void abandonSilent(List<URI> candidates) {
        overdue(candidates).forEach(request -> request.cancel(true));
    }

    private synchronized void onEnd(CompletableFuture<?> request, Watched watched, boolean answered) {
        requests.remove(request);
        if (answered) {
            onSignOfLife(watched.node);
        }
    }

    /** Once one request shows that a node is silent, its younger requests are given up too. */
    private synchronized List<CompletableFuture<?>> overdue(List<URI> candidates) {
        long now = nanoTime.getAsLong();
        silentAt.values().removeIf(at -> now - at > SLUGGISH_MEMORY_NS);
        wokeAt.values().removeIf(at -> now - at > SLUGGISH_MEMORY_NS);
        requests.values().stream()
                .filter(watched -> silence(watched, now) > SLUGGISH_NS)
                .forEach(watched -> silentAt.put(watched.node, now));
        boolean anyPrompt = candidates.stream().anyMatch(node -> !silentAt.containsKey(node));
        List<URI> silent = requests.values().stream()
                .filter(watched -> silence(watched, now) > patience(watched, anyPrompt))
                .map(Watched::node)
                .toList();
        return requests.entrySet().stream()
                .filter(entry ->
                        silent.contains(entry.getValue().node) || now - entry.getValue().startedAt > LONGEST_WAIT_NS)
                .<CompletableFuture<?>>map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Leaving a node helps only if another is prompt: when none is, they are all short of CPU, or we are. Patience
     * also grows with each attempt, so that a slow link gets its answer in the end.
     */
    private long patience(Watched watched, boolean anyPrompt) {
        long withNode = wokeAt.containsKey(watched.node) ? PATIENCE_WITH_SLUGGISH_NS : LEAST_PATIENCE_NS;
        return Math.max(anyPrompt ? withNode : PATIENCE_WITH_ALL_NS, LEAST_PATIENCE_NS * (1 + watched.failedAttempts));
    }

    private long silence(Watched watched, long now) {
        return Math.min(now - watched.startedAt, now - lastHeard.getOrDefault(watched.node, watched.startedAt));
    }
}
