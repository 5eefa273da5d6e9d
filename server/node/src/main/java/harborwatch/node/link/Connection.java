package harborwatch.node.link;

import harborwatch.node.tls.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One mutually authenticated connection to a peer. It closes itself when the peer goes silent. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger log = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_FRAMES_PER_FLUSH = 64;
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
                        new IdleStateHandler(CLOSE_AFTER_S, PING_AFTER_S, 0),
                        tls,
                        // Small messages that are queued together then share one TLS record and one system call.
                        new FlushConsolidationHandler(MAX_FRAMES_PER_FLUSH, true),
                        new LengthFieldBasedFrameDecoder(Frame.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                        new Connection(channel, tls, owner));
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
        if (!channel.isWritable()) {
            return false;
        }
        var _ = channel.writeAndFlush(frame.encode());
        return true;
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

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        Frame frame = Frame.decode(bytes);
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
