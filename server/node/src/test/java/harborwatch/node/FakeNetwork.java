package harborwatch.node;

import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** Delivers at once, on the caller's thread, wherever the test lets one node reach another. */
public final class FakeNetwork {
    private final BiPredicate<Integer, Integer> reaches;
    private final Map<String, Peers.Listener> listeners = new HashMap<>();
    private final Map<String, Peers.Responder> responders = new HashMap<>();

    public FakeNetwork(BiPredicate<Integer, Integer> reaches) {
        this.reaches = reaches;
    }

    public Peers peersOf(int self) {
        return new Peers() {
            @Override
            public int self() {
                return self;
            }

            @Override
            public void send(int node, String channel, ByteBuffer message) {
                Listener listener = listeners.get(node + channel);
                if (listener != null && reaches.test(self, node)) {
                    listener.onMessage(self, message.slice());
                }
            }

            @Override
            public void listen(String channel, Listener listener) {
                listeners.put(self + channel, listener);
            }

            @Override
            public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
                Responder responder = responders.get(node + channel);
                return responder != null && reaches.test(self, node) && reaches.test(node, self)
                        ? responder.onRequest(self, request.slice())
                        : CompletableFuture.failedFuture(new IOException("cut"));
            }

            @Override
            public void respond(String channel, Responder responder) {
                responders.put(self + channel, responder);
            }
        };
    }
}
