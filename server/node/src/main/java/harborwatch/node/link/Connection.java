package harborwatch.node.link;

import harborwatch.node.tls.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One mutually authenticated connection to a peer. It closes itself when the peer goes silent. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger log = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int PING_AFTER_S = 1;
    private static final long SUSPECT_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(1300);
    // After a partition TCP's own retries can be minutes apart, whereas a new connection is up at once.
    private static final int CLOSE_AFTER_S = 4;

    /** Called on the connection's thread. */
    interface Owner {
        /** The peer has shown a certificate of this cluster. */
        void onOpen(Connection connection);

        void onFrame(Connection connection, Frame frame);
    }

    private final Channel channel;
    private final SslHandler tls;
    private final Owner owner;
    private final AtomicLong lastRequest = new AtomicLong();
    private final Map<Long, CompletableFuture<ByteBuffer>> awaited = new ConcurrentHashMap<>();
    private final byte[] length = new byte[Integer.BYTES];
    private List<Frame> unsent = new ArrayList<>();
    private volatile int unsentBytes;
    private byte @Nullable [] arriving;
    private int arrived;
    private volatile int peer;
    private volatile long heardAtNs;

    private Connection(Channel channel, SslHandler tls, Owner owner) {
        this.channel = channel;
        this.tls = tls;
        this.owner = owner;
    }

    static void attach(Channel channel, SslContext context, Owner owner) {
        SslHandler tls = context.newHandler(channel.alloc());
        tls.setCloseNotifyFlushTimeoutMillis(100);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES / 2, MAX_QUEUED_BYTES));
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(CLOSE_AFTER_S, PING_AFTER_S, 0), tls, new Connection(channel, tls, owner));
    }

    /** The node that the peer's certificate names. */
    int peer() {
        return peer;
    }

    /** Whether the peer has been heard here lately, as it is on any connection that works. */
    boolean isLive() {
        return channel.isActive() && System.nanoTime() - heardAtNs < SUSPECT_AFTER_NS;
    }

    /** False if the frame was dropped, because the connection is closed or its queue is full. */
    boolean send(Frame frame) {
        if (!channel.isWritable() || unsentBytes > MAX_QUEUED_BYTES) {
            return false;
        }
        if (enqueue(frame)) {
            try {
                channel.eventLoop().execute(this::flush);
            } catch (RejectedExecutionException stopped) {
                return false;
            }
        }
        return true;
    }

    /** True for the first frame since the last flush. */
    private synchronized boolean enqueue(Frame frame) {
        unsent.add(frame);
        int before = unsentBytes;
        unsentBytes = before + frame.roughBytes();
        return before == 0;
    }

    /** All that waits goes in one buffer, and so shares its TLS records and its system call. */
    private void flush() {
        List<Frame> frames;
        int bytes;
        synchronized (this) {
            frames = unsent;
            bytes = unsentBytes;
            unsent = new ArrayList<>();
            unsentBytes = 0;
        }
        ByteBuf out = channel.alloc().directBuffer(bytes);
        for (Frame frame : frames) {
            frame.writeTo(out);
        }
        var _ = channel.writeAndFlush(out);
    }

    CompletableFuture<ByteBuffer> request(String name, ByteBuffer body, long timeoutMs) {
        long id = lastRequest.incrementAndGet();
        var reply = new CompletableFuture<ByteBuffer>();
        awaited.put(id, reply);
        var _ = reply.orTimeout(timeoutMs, TimeUnit.MILLISECONDS).whenComplete((_, _) -> awaited.remove(id));
        if (!send(new Frame(Frame.Kind.REQUEST, id, name, body))) {
            reply.completeExceptionally(new IOException("the link to node " + peer + " is down or full"));
        }
        return reply;
    }

    void close() {
        var _ = channel.close();
    }

    /** Each frame is copied straight into an array of its own. Netty's decoder would first gather it in another. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        while (bytes.isReadable()) {
            byte[] into = arriving == null ? length : arriving;
            int count = Math.min(bytes.readableBytes(), into.length - arrived);
            bytes.readBytes(into, arrived, count);
            arrived += count;
            if (arrived < into.length) {
                return;
            }
            arrived = 0;
            if (arriving == null) {
                arriving = new byte[Objects.checkIndex(ByteBuffer.wrap(length).getInt(), Frame.MAX_BYTES)];
            } else {
                arriving = null;
                dispatch(Frame.decode(into));
            }
        }
    }

    private void dispatch(Frame frame) {
        switch (frame.kind()) {
            case REPLY, FAILURE -> answer(frame);
            case HELLO, MESSAGE, REQUEST, SHUT_OUT -> owner.onFrame(this, frame);
            case PING -> {}
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        heardAtNs = System.nanoTime();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            peer = Credentials.nodeOf(
                    (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
            heardAtNs = System.nanoTime();
            owner.onOpen(this);
        } else if (event instanceof IdleStateEvent idle && peer != 0) {
            if (idle.state() == IdleState.READER_IDLE) {
                close();
            } else {
                send(Frame.PING);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        var closed = new IOException("the link to node " + peer + " closed");
        awaited.values().forEach(reply -> reply.completeExceptionally(closed));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            log.warn("link-refused remote={} reason=\"{}\"", channel.remoteAddress(), cause.getMessage());
        }
        close();
    }

    private void answer(Frame frame) {
        CompletableFuture<ByteBuffer> reply = awaited.get(frame.request());
        if (reply == null) {
            return;
        }
        if (frame.kind() == Frame.Kind.REPLY) {
            reply.complete(frame.body());
        } else {
            reply.completeExceptionally(new IOException("node " + peer + ": " + frame.channel()));
        }
    }
}
