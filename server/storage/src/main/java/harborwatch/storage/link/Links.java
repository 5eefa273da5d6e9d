package harborwatch.storage.link;

import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking calls between the nodes' log servers. Each call has a connection to itself, from a pool, and a thread at
 * the other end, so a slow disk or a large copy delays no other log.
 */
public final class Links implements Closeable {
    private static final Logger log = LoggerFactory.getLogger(Links.class);
    private static final int MAX_LINKS = 2000;
    private static final Duration CONNECT = Duration.ofSeconds(2);
    private static final Duration HANDSHAKE = Duration.ofSeconds(30);
    private static final Duration CALLER_KEEPS_IDLE = Duration.ofMinutes(5);
    private static final Duration SERVER_KEEPS_IDLE = Duration.ofMinutes(6);

    /** May block. An exception is sent back as a refusal. */
    public interface Handler {
        ByteBuffer answer(Request.Incoming request) throws IOException;
    }

    private final int self;
    private final MutualTls tls;
    private final Predicate<X509Certificate> welcome;
    private final IntFunction<@Nullable InetSocketAddress> addresses;
    private final ServerSocketChannel listener;
    private final Set<Link> open = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Deque<Link>> idle = new ConcurrentHashMap<>();
    private final Map<Integer, Future<?>> dials = new ConcurrentHashMap<>();
    private volatile @Nullable Thread acceptor;

    /** {@code welcome} judges the other side's certificate for each request, since a link may outlast a membership. */
    public Links(
            int self,
            InetSocketAddress listen,
            IntFunction<@Nullable InetSocketAddress> addresses,
            MutualTls tls,
            Predicate<X509Certificate> welcome)
            throws IOException {
        this.self = self;
        this.tls = tls;
        this.welcome = welcome;
        this.addresses = addresses;
        listener = ServerSocketChannel.open().setOption(StandardSocketOptions.SO_REUSEADDR, true);
        try {
            listener.bind(listen, 256);
        } catch (IOException e) {
            listener.close();
            throw new IOException("the logs cannot listen on " + listen + ": " + e.getMessage(), e);
        }
    }

    /** Takes one thread from {@code acceptors}, to wait on the port. */
    public void serve(Handler handler, ThreadFactory acceptors) {
        Thread accepting = acceptors.newThread(() -> {
            while (listener.isOpen()) {
                try {
                    Link link = register(listener.accept(), tls.server(), HANDSHAKE);
                    if (open.size() > MAX_LINKS) {
                        link.close();
                    } else {
                        Thread.ofPlatform().name("log-link").daemon().start(() -> serve(link, handler));
                    }
                } catch (IOException e) {
                    log.debug("no link accepted", e);
                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                }
            }
        });
        acceptor = accepting;
        accepting.start();
    }

    private void serve(Link link, Handler handler) {
        try (link) {
            link.shakeHands();
            requireWelcome(link);
            while (listener.isOpen()) {
                link.allow(SERVER_KEEPS_IDLE);
                Request.Incoming request = link.receive(self);
                requireWelcome(link);
                try {
                    link.answer(handler.answer(request));
                } catch (IOException | RuntimeException e) {
                    link.refuse(String.valueOf(e.getMessage()));
                }
            }
        } catch (IOException e) {
            log.debug("link closed", e);
        }
    }

    public Request.Body call(int node, Request request, Duration patience) throws IOException {
        return call(node, request, patience, () -> {});
    }

    /** Fails if the node is silent for {@code patience}. {@code onAlive} hears that it is still working. */
    public Request.Body call(int node, Request request, Duration patience, Runnable onAlive) throws IOException {
        Deque<Link> pool = idle.computeIfAbsent(node, _ -> new ConcurrentLinkedDeque<>());
        Link link = borrow(node, pool, patience);
        try {
            requireWelcome(link);
            Request.Body answer = link.call(self, node, request, patience, onAlive);
            release(link, pool);
            return answer;
        } catch (Link.Refusal e) {
            release(link, pool);
            throw e;
        } catch (IOException | RuntimeException e) {
            link.close();
            boolean timedOut = link.hasTimedOut();
            // The node has probably restarted or been cut off, and each idle link would find that out in turn.
            while (!Thread.currentThread().isInterrupted() && (link = pool.pollFirst()) != null) {
                link.close();
            }
            if (timedOut) {
                throw new IOException("node " + node + " did not answer in time", e);
            }
            throw e;
        }
    }

    private void requireWelcome(Link link) throws IOException {
        if (!welcome.test(link.peer())) {
            throw new IOException("the certificate of " + link.peer().getSubjectX500Principal() + " is shut out");
        }
    }

    private static void release(Link link, Deque<Link> pool) {
        link.allow(CALLER_KEEPS_IDLE);
        pool.addFirst(link);
    }

    /**
     * New links are made one at a time, and outlast the call that wanted them. On a starved machine a handshake can
     * take longer than any caller waits, and beginning it again each time would never end.
     */
    private Link borrow(int node, Deque<Link> pool, Duration patience) throws IOException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        while (true) {
            Link link = pool.pollFirst();
            if (link == null) {
                await(
                        dials.compute(node, (_, dial) -> dial == null || dial.isDone() ? dial(node, pool) : dial),
                        deadlineNs);
            } else if (link.isOpen()) {
                return link;
            }
        }
    }

    private Future<?> dial(int node, Deque<Link> pool) {
        FutureTask<?> dial = new FutureTask<>(() -> {
            release(connect(node), pool);
            return null;
        });
        Thread.ofPlatform().name("log-dial").daemon().start(dial);
        return dial;
    }

    private static void await(Future<?> dial, long deadlineNs) throws IOException {
        try {
            dial.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("no link was made in time", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private Link connect(int node) throws IOException {
        InetSocketAddress address = addresses.apply(node);
        if (address == null || address.isUnresolved()) {
            throw new IOException("the address of node " + node + " is not known");
        }
        SocketChannel channel = SocketChannel.open();
        Link link = register(channel, tls.client(), CONNECT);
        try {
            channel.connect(address);
            link.allow(HANDSHAKE);
            link.shakeHands();
            return link;
        } catch (IOException e) {
            link.close();
            throw e;
        }
    }

    private Link register(SocketChannel channel, SslContext side, Duration patience) throws IOException {
        Link link = new Link(channel, side, patience);
        open.add(link);
        if (!listener.isOpen()) {
            link.close();
            throw new IOException("the log server has closed");
        }
        return link;
    }

    /** Must be called often: it ends the calls whose time is up, and keeps others' callers waiting. */
    public void watch() {
        long nowNs = System.nanoTime();
        for (Link link : open) {
            link.closeIfOverdue(nowNs);
            link.signIfDue(nowNs);
        }
        if (open.removeIf(link -> !link.isOpen())) {
            idle.values().forEach(pool -> pool.removeIf(link -> !link.isOpen()));
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        // The port stays bound until the thread that waits on it has woken.
        Thread accepting = acceptor;
        if (accepting != null) {
            try {
                accepting.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        open.forEach(Link::close);
    }
}
