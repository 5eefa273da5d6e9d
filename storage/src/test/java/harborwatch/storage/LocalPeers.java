package harborwatch.storage;

import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Requests between nodes in one process. */
final class LocalPeers implements Peers {
    private final int self;
    private final Map<Integer, LocalPeers> nodes;
    private final Map<String, Responder> responders = new ConcurrentHashMap<>();

    LocalPeers(int self, Map<Integer, LocalPeers> nodes) {
        this.self = self;
        this.nodes = nodes;
        nodes.put(self, this);
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void listen(String channel, Listener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        LocalPeers peer = nodes.get(node);
        Responder responder = peer == null ? null : peer.responders.get(channel);
        return responder == null
                ? CompletableFuture.failedFuture(new IOException("node " + node + " is down"))
                : responder.onRequest(self, request).orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }
}
