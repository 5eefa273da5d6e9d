package harborwatch.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows, and which of them have failed it. Thread-safe. */
final class Nodes {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final HttpClient http;
    private final String token;
    private final CopyOnWriteArrayList<URI> known;
    private final Set<URI> failed = ConcurrentHashMap.newKeySet();
    private final Set<URI> probing = ConcurrentHashMap.newKeySet();
    private final AtomicInteger turn = new AtomicInteger();

    Nodes(HttpClient http, List<URI> addresses, String token) {
        this.http = http;
        this.token = token;
        known = new CopyOnWriteArrayList<>(addresses);
    }

    HttpClient http() {
        return http;
    }

    HttpRequest.Builder request(URI node, String pathAndQuery) {
        return HttpRequest.newBuilder(node.resolve(pathAndQuery)).header("Authorization", "Bearer " + token);
    }

    List<URI> bestFirst() {
        return known.stream()
                .sorted(Comparator.comparing(Set.copyOf(failed)::contains))
                .toList();
    }

    void learn(Collection<URI> addresses) {
        known.addAllAbsent(addresses);
    }

    /** The preferred node unless it has failed; else the first that has not; else each in turn. */
    URI choose(@Nullable URI preferred) {
        if (preferred != null && !failed.contains(preferred)) {
            return preferred;
        }
        return known.stream()
                .filter(node -> !failed.contains(node))
                .findFirst()
                .orElseGet(() -> known.get(Math.floorMod(turn.getAndIncrement(), known.size())));
    }

    void onFailure(URI node) {
        failed.add(node);
    }

    void onSuccess(URI node) {
        failed.remove(node);
    }

    /** Asks failed nodes whether they are back, so that no observation has to wait to find out. */
    void probeFailed() {
        for (URI node : failed) {
            if (probing.add(node)) {
                var _ = http.sendAsync(
                                request(node, "/readyz").timeout(PROBE_TIMEOUT).build(),
                                HttpResponse.BodyHandlers.discarding())
                        .whenComplete((reply, failure) -> {
                            if (failure == null && reply.statusCode() == 200) {
                                onSuccess(node);
                            }
                            probing.remove(node);
                        });
            }
        }
    }
}
