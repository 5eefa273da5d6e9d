package harborwatch.picture.follow;

import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Asks nodes about one shard, and remembers which of them have left a question unanswered. Thread-safe. */
final class Informants {
    private static final long NEWS_TIMEOUT_MS = Relay.HOLD_MS + 400;
    private static final long READ_TIMEOUT_MS = 2_000;
    private static final long MEMORY_TIMEOUT_MS = 1_200;

    private record Open(int node, CompletableFuture<ByteBuffer> answer) {}

    private final Peers peers;
    private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
    private final Queue<Open> open = new ConcurrentLinkedQueue<>();

    Informants(Peers peers) {
        this.peers = peers;
    }

    /** The nodes whose last answer did not come. */
    Set<Integer> silent() {
        return Set.copyOf(silent);
    }

    /** @param isNews see {@link Peers#requestNews} */
    CompletableFuture<ByteBuffer> ask(int node, Question question, boolean isNews) {
        long timeoutMs = switch (question.type()) {
            case NEWS -> NEWS_TIMEOUT_MS;
            case KEPT, NEWEST -> MEMORY_TIMEOUT_MS;
            case LOG, SNAPSHOT -> READ_TIMEOUT_MS;
        };
        CompletableFuture<ByteBuffer> answer = isNews
                ? peers.requestNews(node, Question.CHANNEL, question.encode(), timeoutMs)
                : peers.request(node, Question.CHANNEL, question.encode(), timeoutMs);
        var asked = new Open(node, answer.copy());
        open.add(asked);
        return asked.answer.whenComplete((_, failure) -> {
            open.remove(asked);
            var _ = failure == null ? silent.remove(node) : silent.add(node);
        });
    }

    /** Fails all that the node has yet to answer, so that another is asked. */
    void giveUpOn(int node) {
        silent.add(node);
        open.stream().filter(asked -> asked.node == node).forEach(asked -> asked.answer.cancel(false));
    }
}
