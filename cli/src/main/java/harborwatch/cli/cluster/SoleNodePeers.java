package harborwatch.cli.cluster;

import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The links of a node that has only itself to talk to. For one thread. */
record SoleNodePeers(int self, Map<String, Responder> responders) implements Peers {
    SoleNodePeers(int self) {
        this(self, new HashMap<>());
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {}

    @Override
    public void listen(String channel, Listener listener) {}

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        return Objects.requireNonNull(responders.get(channel)).onRequest(self, request);
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }
}
