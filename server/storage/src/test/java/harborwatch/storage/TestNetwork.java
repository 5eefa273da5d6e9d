package harborwatch.storage;

import harborwatch.raft.Message;
import harborwatch.storage.driver.Driver;
import harborwatch.storage.driver.LogLinks;
import harborwatch.storage.driver.MessageCodec;
import harborwatch.stream.cluster.Lane;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Links between nodes in one process. As real ones do, they copy each message, and have a thread for each lane. */
final class TestNetwork {
    interface Filter {
        boolean drops(int from, int to, Message message);
    }

    volatile Filter filter = (_, _, _) -> false;

    private final Map<Integer, Links> attached = new ConcurrentHashMap<>();

    Links attach(int node) {
        var links = new Links(node);
        attached.put(node, links);
        return links;
    }

    final class Links implements LogLinks, AutoCloseable {
        private final int self;
        private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
        private final Map<String, Responder> responders = new ConcurrentHashMap<>();
        private final List<ThreadPoolExecutor> lanes = Stream.of(Lane.values())
                .map(_ -> new ThreadPoolExecutor(
                        1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new ThreadPoolExecutor.DiscardPolicy()))
                .toList();
        private volatile IntConsumer onLost = _ -> {};

        private Links(int self) {
            this.self = self;
        }

        private Executor lane(String channel) {
            return lanes.get(Lane.of(channel).ordinal());
        }

        @Override
        public int self() {
            return self;
        }

        @Override
        public Burst burst() {
            return () -> {};
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {
            send(node, channel, List.of(message));
        }

        @Override
        public void send(int node, String channel, List<ByteBuffer> parts) {
            ByteBuffer joined = ByteBuffer.allocate(
                    parts.stream().mapToInt(ByteBuffer::remaining).sum());
            parts.forEach(part -> joined.put(part.duplicate()));
            Links peer = attached.get(node);
            Listener listener = peer == null ? null : peer.listeners.get(channel);
            if (peer != null
                    && listener != null
                    && !filter.drops(
                            self, node, MessageCodec.decode(joined.flip()).message())) {
                peer.lane(channel).execute(() -> listener.onMessage(self, joined));
            }
        }

        @Override
        public void listen(String channel, Listener listener) {
            listeners.put(channel, listener);
        }

        @Override
        public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
            Links peer = attached.get(node);
            Responder responder = peer == null ? null : peer.responders.get(channel);
            return responder == null
                    ? CompletableFuture.failedFuture(new IOException("the link to node " + node + " is down"))
                    : responder.onRequest(self, request).orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
        }

        @Override
        public void respond(String channel, Responder responder) {
            responders.put(channel, responder);
        }

        @Override
        public void onLost(IntConsumer listener) {
            onLost = listener;
        }

        @Override
        public void close() {
            attached.remove(self);
            lanes.forEach(ExecutorService::shutdown);
            attached.values().forEach(peer -> peer.lane(Driver.SIGNALS).execute(() -> peer.onLost.accept(self)));
        }
    }
}
