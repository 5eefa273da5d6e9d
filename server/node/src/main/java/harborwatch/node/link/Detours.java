package harborwatch.node.link;

import com.google.common.base.Throwables;
import harborwatch.control.topology.Lists;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * {@link Peers} that go through a third node when the link between two is cut. No election mends that, since both are
 * still in the majority. A message takes one way only, of at most two hops, so none is ever repeated.
 */
public final class Detours implements Peers {
    private static final String REACH = Lane.HEARTBEAT.channel("reach");
    private static final String VIA = "via";
    /** Its lane is that of news, on both hops. */
    private static final String NEWS_VIA = Lane.FORWARD.channel(VIA);

    private static final String READERS_VIA = "readers-via";
    private static final int VERSION = 1;
    private static final long SILENT_AFTER_MS = 700;

    /** A node's last word, on the direct link, of whom it cannot hear. */
    private record Reach(long atMs, List<Integer> unheard) {}

    private record Envelope(int from, int to, String channel, long timeoutMs, ByteBuffer body) {
        ByteBuffer encode() {
            var out = new ByteWriter().putByte(VERSION).putVarint(from).putVarint(to);
            ByteBuffer header = out.putString(channel).putVarint(timeoutMs).view();
            return ByteBuffer.allocate(header.remaining() + body.remaining())
                    .put(header)
                    .put(body.slice())
                    .flip();
        }

        static Envelope decode(ByteBuffer bytes) {
            var in = new ByteReader(bytes).expectVersion("a relayed message", VERSION);
            return new Envelope(
                    in.getVarintAsInt(),
                    in.getVarintAsInt(),
                    in.getString(),
                    in.getVarint(),
                    in.take(in.remaining()).slice());
        }
    }

    private final Peers direct;
    private final IntPredicate connected;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Reach> reaches = new ConcurrentHashMap<>();
    private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
    private final Map<String, Responder> responders = new ConcurrentHashMap<>();
    private final Set<String> readersChannels = ConcurrentHashMap.newKeySet();
    private volatile Map<Integer, Integer> relays = Map.of();

    public Detours(Peers direct, IntPredicate connected, LongSupplier monotonicMs) {
        this.direct = direct;
        this.connected = connected;
        this.monotonicMs = monotonicMs;
        direct.listen(REACH, (from, bytes) -> {
            List<Integer> unheard = Lists.readInts(new ByteReader(bytes).expectVersion("a node's reach", VERSION));
            reaches.put(from, new Reach(monotonicMs.getAsLong(), unheard));
        });
        for (Lane lane : Lane.values()) {
            direct.listen(lane.channel(VIA), (_, bytes) -> pass(lane, bytes));
        }
        direct.respond(VIA, (_, bytes) -> answer(VIA, bytes));
        direct.respond(NEWS_VIA, (_, bytes) -> answer(NEWS_VIA, bytes));
        direct.respondToReaders(READERS_VIA, (_, bytes) -> answer(READERS_VIA, bytes));
    }

    /**
     * Tells the neighbours whom this node hears, and chooses relays among them afresh. To be called with each heartbeat.
     *
     * @param neighbours some of the {@code others}, which have this node as their neighbour too
     */
    public void review(Set<Integer> others, Set<Integer> neighbours) {
        long nowMs = monotonicMs.getAsLong();
        Map<Integer, Reach> heard = reaches.entrySet().stream()
                .filter(reach -> nowMs - reach.getValue().atMs() < SILENT_AFTER_MS && connected.test(reach.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, HashMap::new));
        List<Integer> unheard = others.stream()
                .filter(node -> neighbours.contains(node) ? !heard.containsKey(node) : !connected.test(node))
                .toList();
        var out = new ByteWriter().putByte(VERSION);
        Lists.writeInts(out, unheard);
        neighbours.forEach(node -> direct.send(node, REACH, out.view()));

        heard.values().removeIf(reach -> reach.unheard().contains(self()));
        var chosen = new HashMap<Integer, Integer>();
        for (int node : others) {
            if (neighbours.contains(node) ? !heard.containsKey(node) : unheard.contains(node)) {
                List<Integer> able = heard.entrySet().stream()
                        .filter(relay -> !relay.getValue().unheard().contains(node))
                        .map(Map.Entry::getKey)
                        .sorted()
                        .toList();
                if (!able.isEmpty()) {
                    chosen.put(node, able.get((self() + node) % able.size()));
                }
            }
        }
        relays = Map.copyOf(chosen);
    }

    /** Whether every lane to a node works, or a third node stands in. */
    public boolean reaches(int node) {
        return node == self() || connected.test(node) || relays.containsKey(node);
    }

    @Override
    public int self() {
        return direct.self();
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        Integer relay = relays.get(node);
        if (relay == null) {
            direct.send(node, channel, message);
        } else {
            direct.send(relay, Lane.of(channel).channel(VIA), new Envelope(self(), node, channel, 0, message).encode());
        }
    }

    @Override
    public void offer(int node, String channel, ByteBuffer message) {
        if (relays.containsKey(node)) {
            send(node, channel, message);
        } else {
            direct.offer(node, channel, message);
        }
    }

    @Override
    public boolean hasRoom(int node, Lane lane) {
        return direct.hasRoom(relays.getOrDefault(node, node), lane);
    }

    @Override
    public void listen(String channel, Listener listener) {
        listeners.put(channel, listener);
        direct.listen(channel, listener);
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        Integer relay = relays.get(node);
        String via = readersChannels.contains(channel) ? READERS_VIA : VIA;
        return relay == null
                ? direct.request(node, channel, request, timeoutMs)
                : requestThrough(relay, via, new Envelope(self(), node, channel, timeoutMs, request));
    }

    @Override
    public CompletableFuture<ByteBuffer> requestNews(int node, String channel, ByteBuffer request, long timeoutMs) {
        Integer relay = relays.get(node);
        return relay == null
                ? direct.requestNews(node, channel, request, timeoutMs)
                : requestThrough(relay, NEWS_VIA, new Envelope(self(), node, channel, timeoutMs, request));
    }

    /** 0.14.0 knows only {@link #VIA}, as a relay or at the far end. What goes in the others only reads, so it may be asked twice. */
    private CompletableFuture<ByteBuffer> requestThrough(int relay, String via, Envelope envelope) {
        CompletableFuture<ByteBuffer> reply = direct.request(relay, via, envelope.encode(), envelope.timeoutMs());
        return via.equals(VIA)
                ? reply
                : reply.exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof TimeoutException
                        ? CompletableFuture.failedFuture(failure)
                        : requestThrough(relay, VIA, envelope));
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
        direct.respond(channel, responder);
    }

    @Override
    public void respondToReaders(String channel, Responder responder) {
        responders.put(channel, responder);
        readersChannels.add(channel);
        direct.respondToReaders(channel, responder);
    }

    private void pass(Lane lane, ByteBuffer bytes) {
        Envelope envelope = Envelope.decode(bytes);
        Listener listener = listeners.get(envelope.channel());
        if (envelope.to() != self()) {
            direct.send(envelope.to(), lane.channel(VIA), bytes);
        } else if (listener != null) {
            listener.onMessage(envelope.from(), envelope.body());
        }
    }

    private CompletableFuture<ByteBuffer> answer(String via, ByteBuffer bytes) {
        Envelope envelope = Envelope.decode(bytes);
        if (envelope.to() != self()) {
            return direct.request(envelope.to(), via, bytes, envelope.timeoutMs());
        }
        Responder responder = responders.get(envelope.channel());
        return responder == null
                ? CompletableFuture.failedFuture(new IOException("not ready for " + envelope.channel()))
                : responder.onRequest(envelope.from(), envelope.body());
    }
}
