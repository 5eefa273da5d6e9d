package harborwatch.node.gossip;

import harborwatch.control.state.StateCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks nodes for a version of the state, and knows when each last named one that this node has. That counts from when the question
 * was sent, so no delay or pause can make an answer seem newer. Thread-safe.
 */
final class Poll {
    private record Answer(long version, long askedAtMs) {}

    private final Peers peers;
    private final StateCopy copy;
    private final String channel;
    private final long lastsMs;
    private final Map<Integer, Answer> toCatchUpWith = new HashMap<>();
    private final Map<Integer, Long> agreedAtMs = new HashMap<>();

    /** @param own what this node answers, if anything */
    Poll(Peers peers, StateCopy copy, String name, long lastsMs, Supplier<OptionalLong> own) {
        this.peers = peers;
        this.copy = copy;
        this.lastsMs = lastsMs;
        channel = Lane.HEARTBEAT.channel(name);
        peers.respond(channel, (_, _) -> {
            var out = new ByteWriter(16);
            own.get().ifPresent(out::putVarint);
            return CompletableFuture.completedFuture(out.view());
        });
    }

    void ask(int node, long nowMs, Runnable onAnswer) {
        var _ = peers.request(node, channel, ByteBuffer.allocate(0), lastsMs).thenAccept(reply -> {
            if (reply.hasRemaining()) {
                take(node, new Answer(new ByteReader(reply).getVarint(), nowMs));
                onAnswer.run();
            }
        });
    }

    synchronized long agreedAtMs(int node) {
        credit(node);
        return agreedAtMs.getOrDefault(node, Long.MIN_VALUE);
    }

    /** An earlier answer is kept until it is reached, or a state that keeps changing would never be. */
    private void take(int node, Answer answer) {
        synchronized (this) {
            credit(node);
            toCatchUpWith.merge(node, answer, (old, next) -> next.askedAtMs - old.askedAtMs < lastsMs ? old : next);
        }
        copy.onPeerAt(node, answer.version);
    }

    private void credit(int node) {
        Answer answer = toCatchUpWith.get(node);
        if (answer != null && answer.version <= copy.get().version()) {
            toCatchUpWith.remove(node);
            agreedAtMs.merge(node, answer.askedAtMs, Math::max);
        }
    }
}
