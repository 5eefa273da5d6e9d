package harborwatch.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The nodes that a long-lived reader was not given, such as those that were added since. It turns to them only once no other
 * answers. Thread-safe.
 */
final class Spares {
    private static final Duration ASK_EVERY = Duration.ofSeconds(5);

    private final Nodes nodes;
    private final AtomicLong dueNanos = new AtomicLong(System.nanoTime());
    private final Set<URI> seenUp = new CopyOnWriteArraySet<>();

    Spares(Nodes nodes) {
        this.nodes = nodes;
    }

    /** Asks a reply's node for the members, for as long as that is open. All of a client's replies share one turn. */
    void learnDuring(Nodes.Endless reply) {
        if (reply.wire().isClosed()) {
            return;
        }
        long nowNanos = System.nanoTime();
        long due = dueNanos.get();
        if (nowNanos - due >= 0 && dueNanos.compareAndSet(due, nowNanos + ASK_EVERY.toNanos())) {
            var _ = nodes.sendAsync(
                            () -> nodes.request(reply.node(), "/v1/routes").build(), ASK_EVERY)
                    .thenAccept(answer -> {
                        if (nodes.isSuccess(answer)) {
                            learn(reply.node(), Routes.parse(answer.body(), 0, nodes::asGiven));
                        }
                    });
        }
        CompletableFuture.delayedExecutor(ASK_EVERY.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> learnDuring(reply));
    }

    /** Behind a proxy or a tunnel, the nodes' own addresses may be out of reach, or another's. */
    void learn(URI asked, Routes routes) {
        if (routes.addresses().containsValue(asked)) {
            // A node that is being cut off calls all others down, just before they are needed.
            seenUp.addAll(routes.up());
            seenUp.retainAll(routes.addresses().values());
            nodes.learn(routes.addresses().values(), List.of(asked));
        }
    }

    void turnTo() {
        nodes.addListed(seenUp);
    }
}
