package harborwatch.node.link;

import harborwatch.node.tls.Credentials;
import harborwatch.node.tls.MutualTls;
import harborwatch.storage.driver.LogLinks;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Peers} over TCP with mutual TLS. A node sends on the connections that it dialled, or, if those fail, on the
 * ones that the peer did. It dials back any node of the cluster that it has not heard of, which lets newcomers in.
 * A peer is the node that its certificate names, whoever dialled. Each {@link Lane} has one thread.
 */
public final class PeerLinks implements LogLinks, AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(PeerLinks.class);
    private static final Duration WATCH_EVERY = Duration.ofMillis(250);
    /** By then their gateway has given up. */
    private static final Duration FORWARDED_WITHIN = Duration.ofSeconds(4);

    private static final int MAX_CONNECTIONS = 8000;
    // RFC 8446 (5.5) allows AES-GCM 2^24.5 full records under one key, which is about 390 GB.
    private static final long BYTES_UNDER_ONE_KEY = 64L << 30;

    private record Way(int node, Lane lane) {}

    private final int self;
    private final Address advertised;
    private final MutualTls tls;
    private final long bytesUnderOneKey;
    private final Map<Lane, Loop> loops = new EnumMap<>(Lane.class);
    private final ServerSocketChannel port = ServerSocketChannel.open();
    private final Set<Connection> open = ConcurrentHashMap.newKeySet();
    private final Map<Integer, List<Link>> links = new ConcurrentHashMap<>();
    private final Map<Way, Connection> accepted = new ConcurrentHashMap<>();
    private final Map<Integer, LinkBudget> budgets = new ConcurrentHashMap<>();
    private final Inbound inbound = new Inbound();
    private final Set<Integer> shutOut = ConcurrentHashMap.newKeySet();
    private final Doorkeeper doorkeeper;
    private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
    private final Map<String, Responder> responders = new ConcurrentHashMap<>();
    private final Set<String> readersChannels = ConcurrentHashMap.newKeySet();
    private final LongAdder dropped = new LongAdder();
    private final Map<String, LongAdder> sentBytes = new ConcurrentHashMap<>();
    private final Map<Integer, LongAdder> sentToNode = new ConcurrentHashMap<>();
    private volatile IntConsumer onLost = _ -> {};
    private volatile boolean unwelcome;
    private volatile boolean displaced;
    private volatile boolean closed;

    public PeerLinks(Credentials credentials, Address advertised) throws IOException {
        this(credentials, advertised, BYTES_UNDER_ONE_KEY);
    }

    PeerLinks(Credentials credentials, Address advertised, long bytesUnderOneKey) throws IOException {
        self = Credentials.nodeOf(credentials.certificate());
        doorkeeper = new Doorkeeper(self);
        this.advertised = advertised;
        this.bytesUnderOneKey = bytesUnderOneKey;
        tls = MutualTls.of(credentials.key(), credentials.certificate(), credentials.authority());
        for (Lane lane : Lane.values()) {
            loops.put(lane, new Loop("peers-" + lane.name().toLowerCase(Locale.ROOT)));
        }
        Thread.ofPlatform().name("peers-watch").daemon().start(this::watch);
    }

    public void bind(Address address) throws IOException {
        try {
            port.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address.resolve(), 1024);
        } catch (IOException | UnresolvedAddressException e) {
            throw new IOException("cannot listen for peers on " + address + ": " + e.getMessage(), e);
        }
        loop(Lane.BULK).register(port, SelectionKey.OP_ACCEPT, _ -> accept());
    }

    /** Handshakes, a stranger's too, stay off the urgent lanes' threads. */
    private void accept() {
        try {
            SocketChannel socket = port.accept();
            if (socket != null) {
                begin(socket, tls.server(), Lane.BULK, inbound);
            }
        } catch (IOException e) {
            log.debug("no link accepted", e);
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }

    private Connection begin(SocketChannel socket, SslContext side, Lane lane, Connection.Owner owner)
            throws IOException {
        Connection connection;
        try {
            connection = new Connection(socket, side, loop(lane), owner);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        open.add(connection);
        var _ = connection.closed().thenRun(() -> open.remove(connection));
        if (closed || open.size() > MAX_CONNECTIONS) {
            connection.close();
        } else {
            connection.runOn(loop(lane));
        }
        return connection;
    }

    private Loop loop(Lane lane) {
        return Objects.requireNonNull(loops.get(lane));
    }

    private void watch() {
        while (!closed) {
            LockSupport.parkNanos(WATCH_EVERY.toNanos());
            try (var _ = burst()) {
                long nowNs = System.nanoTime();
                open.forEach(connection -> connection.watch(nowNs));
                budgets.keySet().forEach(node -> tellWhatIsOverdue(node, nowNs));
            }
            links.forEach(this::renewWhatIsWorn);
        }
    }

    /** BoringSSL never renews a connection's keys, nor TCP what it has learnt of a {@link PathChange path}. */
    private void renewWhatIsWorn(int node, List<Link> lanes) {
        Connection stream = lanes.get(Lane.STREAM.ordinal()).connection();
        boolean hasMoved = stream != null && stream.isOnALongerPath();
        if (hasMoved) {
            budget(node).onPathChanged();
        }
        for (Link link : lanes) {
            Connection current = link.connection();
            if (hasMoved || (current != null && current.bytes() > bytesUnderOneKey)) {
                link.renew();
            }
        }
    }

    private void tellWhatIsOverdue(int node, long nowNs) {
        Connection heartbeats = connection(node, Lane.HEARTBEAT);
        for (Lane lane : Lane.values()) {
            for (int dialled = 0; dialled <= 1 && heartbeats != null && heartbeats.knowsPieces(); dialled++) {
                Connection connection = dialled == 1 ? dialled(node, lane) : accepted.get(new Way(node, lane));
                if (connection != null && connection.isOverdue(nowNs)) {
                    heartbeats.send(new Frame(Frame.Kind.OVERDUE, 2L * lane.ordinal() + dialled, ""));
                }
            }
        }
    }

    private void onOverdue(int node, long which) {
        Lane lane = Lane.values()[(int) which / 2];
        Connection connection = which % 2 == 1 ? accepted.get(new Way(node, lane)) : dialled(node, lane);
        if (connection != null) {
            connection.onOverdue();
        }
    }

    private @Nullable Connection dialled(int node, Lane lane) {
        List<Link> lanes = links.get(node);
        return lanes == null ? null : lanes.get(lane.ordinal()).connection();
    }

    /** Keeps links to a node open from now on, in place of any to another address. */
    public synchronized void connect(int node, Address address) {
        List<Link> old = links.get(node);
        boolean unchanged = old != null && old.getFirst().address().equals(address);
        if (closed || node == self || unchanged || shutOut.contains(node)) {
            return;
        }
        disconnect(node);
        links.put(
                node,
                Arrays.stream(Lane.values())
                        .map(lane -> new Link(node, address, lane, inbound))
                        .toList());
    }

    /** Ignores a node for good, although its certificate is valid. */
    public synchronized void shutOut(int node) {
        shutOut.add(node);
        disconnect(node);
    }

    /** Whether a peer has shut this node out. */
    public boolean isShutOut() {
        return unwelcome;
    }

    /** From now on only the holder of this key is that node. */
    public void admitOnly(int node, String key) {
        if (doorkeeper.setKey(node, key)) {
            open.stream()
                    .filter(connection -> !doorkeeper.holdsItsId(connection))
                    .forEach(Connection::close);
        }
    }

    /** Whether a peer has said that this node's id is another's. */
    public boolean isDisplaced() {
        return displaced;
    }

    /** With a new founding, or the news that one is under way, every link is made again with a new greeting. */
    public synchronized void setOrigin(Origin origin) {
        Origin before = doorkeeper.origin();
        boolean isNew = origin.stage() == Origin.Stage.UNDER_WAY
                ? !origin.equals(before)
                : !origin.founding().equals(before.founding());
        doorkeeper.setOrigin(origin);
        if (isNew) {
            open.forEach(Connection::close);
            Map.copyOf(links).forEach((node, lanes) -> {
                disconnect(node);
                connect(node, lanes.getFirst().address());
            });
        }
    }

    public void setLevel(ClusterLevel level) {
        doorkeeper.setLevel(level);
    }

    /** What each node said in its last greeting, whether or not it was let in. */
    public Map<Integer, Origin> origins() {
        return doorkeeper.origins();
    }

    /** Why this node cannot talk to that one, if their levels or their foundings differ. */
    public Optional<String> mismatch(int node) {
        return doorkeeper.mismatch(node);
    }

    /** The other nodes that this one keeps links to. */
    public Set<Integer> nodes() {
        return Set.copyOf(links.keySet());
    }

    /** Whether every lane to another node works. */
    public boolean isConnected(int node) {
        return Arrays.stream(Lane.values())
                .map(lane -> connection(node, lane))
                .allMatch(connection -> connection != null && connection.isLive());
    }

    public void register(PrometheusRegistry metrics) {
        CounterWithCallback.builder()
                .name("harborwatch_peer_messages_dropped_total")
                .help("Messages to other nodes that met a link which was down or full.")
                .callback(counter -> counter.call((double) dropped.sum()))
                .register(metrics);
        CounterWithCallback.builder()
                .name("harborwatch_peer_sent_bytes_total")
                .help("Bytes of messages and answers to other nodes, without TLS and TCP.")
                .labelNames("channel")
                .callback(counter -> sentBytes.forEach((channel, bytes) -> counter.call((double) bytes.sum(), channel)))
                .register(metrics);
    }

    public void registerSites(PrometheusRegistry metrics, IntFunction<String> siteOf) {
        CounterWithCallback.builder()
                .name("harborwatch_site_sent_bytes_total")
                .help("Bytes of messages and answers to the nodes of each site, without TLS and TCP.")
                .labelNames("site")
                .callback(counter -> {
                    var bySite = new TreeMap<String, Double>();
                    sentToNode.forEach(
                            (node, bytes) -> bySite.merge(siteOf.apply(node), bytes.doubleValue(), Double::sum));
                    bySite.forEach((site, bytes) -> counter.call(bytes, site));
                })
                .register(metrics);
    }

    private void count(int node, String channel, Frame frame) {
        sentToNode.computeIfAbsent(node, _ -> new LongAdder()).add(frame.bodyBytes());
        sentBytes.computeIfAbsent(channel, _ -> new LongAdder()).add(frame.bodyBytes());
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        if (node == self) {
            loop(Lane.of(channel)).execute(() -> deliver(self, channel, message.slice()));
            return;
        }
        send(node, channel, List.of(message));
    }

    @Override
    public void send(int node, String channel, List<ByteBuffer> parts) {
        send(node, channel, Traffic.of(Lane.of(channel)), parts);
    }

    @Override
    public void offer(int node, String channel, ByteBuffer message) {
        send(node, channel, Traffic.RENEWED, List.of(message));
    }

    private void send(int node, String channel, Traffic traffic, List<ByteBuffer> parts) {
        Lane lane = Lane.of(channel);
        Connection connection = connection(node, lane);
        var frame = new Frame(Frame.VERSION, Frame.Kind.MESSAGE, 0, channel, parts);
        long sentAtNs = System.nanoTime();
        BooleanSupplier isWanted =
                () -> lane != Lane.FORWARD || System.nanoTime() - sentAtNs < FORWARDED_WITHIN.toNanos();
        if (connection != null
                && connection.canSend()
                && budget(node).add(traffic, new Outgoing(connection, frame, traffic, isWanted))) {
            count(node, channel, frame);
        } else {
            dropped.increment();
        }
    }

    private LinkBudget budget(int node) {
        return budgets.computeIfAbsent(
                node, _ -> new LinkBudget(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
    }

    /** See {@link LinkBudget#areMostTight}. */
    public boolean areMostTight() {
        return LinkBudget.areMostTight(budgets.values());
    }

    /** See {@link LinkBudget#isNewlyTight}. */
    public boolean isNewlyTight(int node) {
        return budget(node).isNewlyTight();
    }

    @Override
    public boolean hasRoom(int node, Lane lane) {
        return budget(node).hasRoom(Traffic.of(lane));
    }

    @Override
    public Burst burst() {
        return ThreadsBurst.begin();
    }

    @Override
    public boolean isReceiving(int node, Lane lane) {
        // The peer sends on the connection that it dialled, unless that has failed.
        Connection theirs = accepted.get(new Way(node, lane));
        Connection connection = theirs != null && theirs.isLive() ? theirs : connection(node, lane);
        return connection != null && connection.isReceiving();
    }

    @Override
    public void onLost(IntConsumer listener) {
        onLost = listener;
    }

    private void noticeLoss(int node) {
        Connection left = connection(node, Lane.HEARTBEAT);
        if (!closed && (left == null || !left.isOpen())) {
            onLost.accept(node);
        }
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
        if (node == self) {
            return CompletableFuture.supplyAsync(request::slice, loop(Lane.of(channel)))
                    .thenCompose(body -> answer(self, channel, body))
                    .orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
        }
        Traffic traffic = Traffic.ofRequest(lane, request.remaining());
        Connection connection = connection(node, lane);
        return connection == null
                ? CompletableFuture.failedFuture(new IOException("the link to node " + node + " is down"))
                : connection.request(channel, request, timeoutMs, traffic, budget(node));
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }

    @Override
    public void respondToReaders(String channel, Responder responder) {
        readersChannels.add(channel);
        respond(channel, responder);
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            closed = true;
            nodes().forEach(this::disconnect);
        }
        try (port) {
            open.forEach(Connection::close);
        } finally {
            loops.values().forEach(Loop::stop);
        }
    }

    private void disconnect(int node) {
        List<Link> old = links.remove(node);
        if (old != null) {
            old.forEach(Link::close);
        }
    }

    @Nullable
    Connection connection(int node, Lane lane) {
        List<Link> lanes = links.get(node);
        if (lanes == null) {
            return null;
        }
        Connection dialled = lanes.get(lane.ordinal()).connection();
        if (dialled != null && dialled.isLive()) {
            return dialled;
        }
        Connection theirs = accepted.get(new Way(node, lane));
        return theirs != null && theirs.isLive() ? theirs : dialled;
    }

    private void deliver(int from, String channel, ByteBuffer message) {
        Listener listener = listeners.get(channel);
        try {
            if (listener != null) {
                listener.onMessage(from, message);
            }
        } catch (RuntimeException e) {
            log.error("message-failed from={} channel={}", from, channel, e);
        }
    }

    private CompletableFuture<ByteBuffer> answer(int from, String channel, ByteBuffer request) {
        Responder responder = responders.get(channel);
        if (responder == null) {
            return CompletableFuture.failedFuture(new IOException("not ready for " + channel));
        }
        return CompletableFuture.completedFuture(request).thenCompose(body -> responder.onRequest(from, body));
    }

    private final class Inbound implements Link.Dialler {
        @Override
        public Connection begin(SocketChannel socket, Lane lane, Connection.Owner owner) throws IOException {
            return PeerLinks.this.begin(socket, tls.client(), lane, owner);
        }

        @Override
        public Frame hello(Lane lane) {
            return new Frame(Frame.Kind.HELLO, lane.ordinal(), advertised.toString(), doorkeeper.greeting());
        }

        @Override
        public boolean understands(Connection connection, Frame hello) {
            return doorkeeper.admits(connection, hello);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            int from = connection.peer();
            if (!connection.isOpen()) {
                return;
            }
            if (shutOut.contains(from)) {
                // Two removed nodes would answer each other for ever.
                if (frame.kind() != Frame.Kind.SHUT_OUT) {
                    connection.send(Frame.SHUT_OUT);
                }
                return;
            }
            switch (frame.kind()) {
                case MESSAGE -> deliver(from, frame.channel(), frame.body());
                case REQUEST -> reply(connection, frame);
                case HELLO -> greet(connection, frame);
                case SHUT_OUT -> unwelcome = true;
                case OVERDUE -> onOverdue(from, frame.request());
                case ID_TAKEN -> displaced = true;
                default -> throw new IllegalStateException("a connection passed on a " + frame.kind());
            }
        }

        @Override
        public void onGreeted(Connection connection, Lane lane) {
            connection.setLane(lane);
            if (lane == Lane.HEARTBEAT) {
                var _ = connection.closed().thenRunAsync(() -> noticeLoss(connection.peer()), loop(lane));
            }
        }

        private void greet(Connection connection, Frame hello) {
            int from = connection.peer();
            if (!understands(connection, hello)) {
                connection.send(hello(Lane.BULK));
                connection.flush();
                connection.close();
                return;
            }
            Lane lane = Lane.values()[(int) hello.request()];
            connection.runOn(loop(lane));
            onGreeted(connection, lane);
            connection.send(hello(lane));
            accepted.put(new Way(from, lane), connection);
            if (!links.containsKey(from)) {
                connect(from, Address.parse(hello.channel()));
            }
        }

        private void reply(Connection connection, Frame request) {
            int node = connection.peer();
            Lane lane = connection.lane();
            boolean isForReaders =
                    readersChannels.contains(request.channel()) && connection.hasStreamFor(Traffic.CATCHING_UP);
            var _ = answer(node, request.channel(), request.body())
                    .thenApply(reply -> new Frame(Frame.Kind.REPLY, request.request(), "", reply))
                    .exceptionally(failure -> Frame.failure(request.request(), failure))
                    .thenAccept(reply -> {
                        count(node, request.channel(), reply);
                        Traffic traffic = Traffic.ofReply(lane, reply.bodyBytes(), isForReaders);
                        budget(node).add(traffic, connection.reply(reply, traffic));
                    });
        }
    }
}
