package harborwatch.clustersim;

import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Named channels between simulated nodes. */
final class SimulatedPeers implements Peers {
    private final NodeProcess process;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Map<String, Responder> responders = new HashMap<>();

    SimulatedPeers(NodeProcess process) {
        this.process = process;
    }

    @Override
    public int self() {
        return process.node;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        process.send(
                node,
                other -> Objects.requireNonNull(other.peers.listeners.get(channel))
                        .onMessage(self(), message));
    }

    @Override
    public void listen(String channel, Listener listener) {
        listeners.put(channel, listener);
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        var reply = new CompletableFuture<ByteBuffer>();
        process.after(timeoutMs, () -> reply.completeExceptionally(new TimeoutException()));
        process.send(node, other -> {
            Responder responder = Objects.requireNonNull(other.peers.responders.get(channel));
            var _ = responder
                    .onRequest(self(), request)
                    .whenComplete((bytes, failure) -> other.send(self(), receiver -> {
                        if (receiver.equals(process)) {
                            var _ = failure == null ? reply.complete(bytes) : reply.completeExceptionally(failure);
                        }
                    }));
        });
        return reply;
    }

    /** Answers at once, with no wire in between. */
    CompletableFuture<ByteBuffer> answer(String channel, ByteBuffer request) {
        return Objects.requireNonNull(responders.get(channel)).onRequest(self(), request.duplicate());
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }
}
