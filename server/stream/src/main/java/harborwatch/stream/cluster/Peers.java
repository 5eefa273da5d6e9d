package harborwatch.stream.cluster;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Authenticated links to the cluster's nodes, this one included. Thread-safe, and no call blocks. Each subsystem
 * uses its own named channel. Bytes that are passed in or handed out are never changed afterwards.
 */
public interface Peers {
    /** Runs on a network thread, so it must not block. */
    interface Listener {
        void onMessage(int fromNode, ByteBuffer message);
    }

    /** Runs on a network thread, so it must not block. */
    interface Responder {
        CompletableFuture<ByteBuffer> onRequest(int fromNode, ByteBuffer request);
    }

    /** This node's id. Nodes are numbered from 1. */
    int self();

    /** Best effort: the message is dropped if the link is down or its bounded queue is full. */
    void send(int node, String channel, ByteBuffer message);

    /** For a message to another node that will soon be sent anew. It gives way on a link that is too narrow, and may be dropped. */
    default void offer(int node, String channel, ByteBuffer message) {
        send(node, channel, message);
    }

    /** False if the link is too narrow for what this lane has to carry, so that more would only wait. */
    default boolean hasRoom(int node, Lane lane) {
        return true;
    }

    void listen(String channel, Listener listener);

    /** Fails if the link is down, the responder fails or the time runs out. */
    CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs);

    /**
     * A small request that live screens or streams wait for. Its answer passes those of other requests, such as snapshots and
     * exports, on a connection and with a share of the link of its own.
     */
    default CompletableFuture<ByteBuffer> requestNews(int node, String channel, ByteBuffer request, long timeoutMs) {
        return request(node, channel, request, timeoutMs);
    }

    void respond(String channel, Responder responder);

    /** For a channel that screens and streams catch up from. Its answers go before exports and copies, though after news. */
    default void respondToReaders(String channel, Responder responder) {
        respond(channel, responder);
    }
}
