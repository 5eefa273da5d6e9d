package harborwatch.node.link;

import harborwatch.node.tls.Credentials;
import harborwatch.storage.link.MutualTls;
import harborwatch.stream.cluster.Peers;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Peers} over TCP with mutual TLS. A node sends on the connections that it dialled, or, if those fail, on the
 * ones that the peer did. It dials back any node of the cluster that it has not heard of, which lets newcomers in.
 */
public final class PeerLinks implements Peers, AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(PeerLinks.class);
    private static final int CONNECT_TIMEOUT_MS = 1000;
    // The same transport as the HTTP server's, so that only one is compiled.
    private static final boolean EPOLL = Epoll.isAvailable();

    private record Way(int node, Lane lane) {}

    private final int self;
    private final Address advertised;
    private final MutualTls tls;
    private final EventLoopGroup threads;
    private final Executor localDelivery;
    private final Bootstrap dialler;
    private final Map<Integer, List<Link>> links = new ConcurrentHashMap<>();
    private final Map<Way, Connection> accepted = new ConcurrentHashMap<>();
    private final Inbound inbound = new Inbound();
    private final Set<Integer> shutOut = ConcurrentHashMap.newKeySet();
    private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
    private final Map<String, Responder> responders = new ConcurrentHashMap<>();
    private final LongAdder dropped = new LongAdder();
    private volatile boolean unwelcome;
    private boolean closed;

    public PeerLinks(Credentials credentials, Address advertised, int threadCount) throws IOException {
        self = Credentials.nodeOf(credentials.certificate());
        this.advertised = advertised;
        tls = MutualTls.of(credentials.key(), credentials.certificate(), credentials.authority());
        threads = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("peers", true),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        localDelivery = threads.next();
        dialler = new Bootstrap()
                .group(threads)
                .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    /** For the logs, whose threads wait on connections of their own. */
    public MutualTls tls() {
        return tls;
    }

    public void bind(Address address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Connection.attach(channel, tls.server(), inbound);
                    }
                })
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for peers on " + address + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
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
                        .map(lane -> new Frame(
                                Frame.Kind.HELLO, lane.ordinal(), advertised.toString(), ByteBuffer.allocate(0)))
                        .map(hello -> new Link(node, address, hello, dialler, tls.client(), inbound::onFrame))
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
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void send(int node, String channel, ByteBuffer message) {
        if (node == self) {
            localDelivery.execute(() -> deliver(self, channel, message.slice()));
            return;
        }
        Connection connection = connection(node, Lane.of(channel));
        if (connection == null || !connection.send(new Frame(Frame.Kind.MESSAGE, 0, channel, message))) {
            dropped.increment();
        }
    }

    @Override
    public void listen(String channel, Listener listener) {
        listeners.put(channel, listener);
    }

    @Override
    public CompletableFuture<ByteBuffer> request(int node, String channel, ByteBuffer request, long timeoutMs) {
        if (node == self) {
            return CompletableFuture.supplyAsync(request::slice, localDelivery)
                    .thenCompose(body -> answer(self, channel, body))
                    .orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
        }
        Connection connection = connection(node, Lane.of(channel));
        return connection == null
                ? CompletableFuture.failedFuture(new IOException("the link to node " + node + " is down"))
                : connection.request(channel, request, timeoutMs);
    }

    @Override
    public void respond(String channel, Responder responder) {
        responders.put(channel, responder);
    }

    @Override
    public synchronized void close() {
        closed = true;
        nodes().forEach(this::disconnect);
        // With no quiet period, a thread that is busy at this moment ends without closing its sockets.
        var _ = threads.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
    }

    private void disconnect(int node) {
        List<Link> old = links.remove(node);
        if (old != null) {
            old.forEach(Link::close);
        }
    }

    private @Nullable Connection connection(int node, Lane lane) {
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

    private final class Inbound implements Connection.Owner {
        @Override
        public void onOpen(Connection connection) {}

        @Override
        public void onFrame(Connection connection, Frame frame) {
            int from = connection.peer();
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
                case HELLO -> {
                    accepted.put(new Way(from, Lane.values()[(int) frame.request()]), connection);
                    if (!links.containsKey(from)) {
                        connect(from, Address.parse(frame.channel()));
                    }
                }
                case SHUT_OUT -> unwelcome = true;
                default -> throw new IllegalStateException("a connection passed on a " + frame.kind());
            }
        }

        private void reply(Connection connection, Frame request) {
            var _ = answer(connection.peer(), request.channel(), request.body())
                    .thenApply(reply -> new Frame(Frame.Kind.REPLY, request.request(), "", reply))
                    .exceptionally(failure -> Frame.failure(request.request(), failure))
                    .thenAccept(connection::send);
        }
    }
}
