package harborwatch.clustersim;

import harborwatch.node.link.Traffic;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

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
                Wires.Kind.PEER,
                node,
                new Wires.Size(Lane.of(channel), message.remaining()),
                other -> Objects.requireNonNull(other.peers.listeners.get(channel))
                        .onMessage(self(), message));
    }

    @Override
    public void listen(String channel, Listener listener) {
        listeners.put(channel, listener);
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        return request(node, Lane.of(channel), channel, request, timeoutMs);
    }

    @Override
    public CompletableFuture<ByteBuffer> requestNews(int node, String channel, ByteBuffer request, long timeoutMs) {
        return request(node, Lane.FORWARD, channel, request, timeoutMs);
    }

    private CompletableFuture<ByteBuffer> request(
            int node, Lane lane, String channel, ByteBuffer request, long timeoutMs) {
        var reply = new CompletableFuture<ByteBuffer>();
        failAfter(timeoutMs, node, lane, reply);
        process.send(Wires.Kind.PEER, node, sizeOf(lane, request, Traffic::ofRequest, reply), other -> {
            Responder responder = Objects.requireNonNull(other.peers.responders.get(channel));
            var _ = responder
                    .onRequest(self(), request)
                    .whenComplete((bytes, failure) -> other.send(
                            Wires.Kind.PEER,
                            self(),
                            sizeOf(lane, bytes, (its, size) -> Traffic.ofReply(its, size, false), reply),
                            receiver -> {
                                if (receiver.equals(process)) {
                                    var _ = failure == null
                                            ? reply.complete(bytes)
                                            : reply.completeExceptionally(failure);
                                }
                            }));
        });
        return reply;
    }

    /** As on a real link, an answer is not late while a message is arriving. */
    private void failAfter(long ms, int node, Lane lane, CompletableFuture<ByteBuffer> reply) {
        process.after(ms, () -> {
            if (!reply.isDone() && process.cluster.wires.isAmidAMessage(node, self(), lane)) {
                failAfter(300, node, lane, reply);
            } else {
                reply.completeExceptionally(new TimeoutException());
            }
        });
    }

    private static Wires.Size sizeOf(
            Lane lane, @Nullable ByteBuffer body, BiFunction<Lane, Integer, Traffic> kind, CompletableFuture<?> reply) {
        int bytes = body == null ? 0 : body.remaining();
        return new Wires.Size(lane, bytes, kind.apply(lane, bytes), () -> !reply.isDone());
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
