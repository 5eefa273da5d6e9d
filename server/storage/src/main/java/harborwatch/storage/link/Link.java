package harborwatch.storage.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection, which carries one request and its answer at a time. The thread that uses it blocks; an interrupt
 * or {@link #closeIfOverdue} frees it.
 */
public final class Link implements Closeable {
    private static final byte VERSION = 2;
    private static final int REQUEST_HEAD_BYTES = 26;
    private static final int ANSWER_HEAD_BYTES = 5;
    private static final Request.Kind[] KINDS = Request.Kind.values();
    private static final int MAX_BODY_BYTES = 8 << 20;
    private static final int SLOWEST_BYTES_PER_MS = 500;
    private static final Duration SIGN_OF_LIFE_EVERY = Duration.ofMillis(100);
    private static final byte ANSWER = 0;
    private static final byte REFUSAL = 1;
    private static final byte STILL_WORKING = 2;

    /** The other node is there, and says no. The link can be used again. */
    static final class Refusal extends IOException {
        Refusal(String message) {
            super(message);
        }
    }

    private final SocketChannel channel;
    private final TlsSocket socket;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile long deadlineNs;
    private volatile boolean timedOut;
    private volatile boolean callerWaits;
    private volatile long nextSignNs;
    private volatile long lastSignNs;
    private @Nullable X509Certificate peer;

    Link(SocketChannel channel, SslContext side, Duration patience) {
        this.channel = channel;
        socket = new TlsSocket(channel, side);
        allow(patience);
    }

    void shakeHands() throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        peer = socket.shakeHands();
    }

    X509Certificate peer() {
        return Objects.requireNonNull(peer);
    }

    /** The other side may be silent for {@code patience} at a time. {@code onAlive} hears that it is still working. */
    Request.Body call(int self, int node, Request request, Duration patience, Runnable onAlive) throws IOException {
        int length = size(request.body());
        allow(patience.plusMillis(length / SLOWEST_BYTES_PER_MS));
        ByteBuffer head = ByteBuffer.allocate(REQUEST_HEAD_BYTES)
                .put(VERSION)
                .putInt(self)
                .putInt(node)
                .put((byte) request.kind().ordinal())
                .putInt(request.group())
                .putLong(request.argument())
                .putInt(length);
        socket.send(head.flip(), request.body());
        while (true) {
            ByteBuffer answer = ByteBuffer.wrap(socket.receive(ANSWER_HEAD_BYTES));
            byte status = answer.get();
            Request.Body body = readBody(answer.getInt());
            if (status == ANSWER) {
                return body;
            }
            if (status != STILL_WORKING) {
                throw new Refusal("node " + node + ": " + new String(body.encoded(), UTF_8));
            }
            allow(patience);
            onAlive.run();
        }
    }

    Request.Incoming receive(int self) throws IOException {
        ByteBuffer head = ByteBuffer.wrap(socket.receive(REQUEST_HEAD_BYTES));
        int version = head.get();
        int from = head.getInt();
        int node = head.getInt();
        int kind = head.get() & 0xff;
        if (version != VERSION || node != self || kind >= KINDS.length) {
            throw new IOException("a request of version " + version + " for node " + node + " is not for this node");
        }
        return new Request.Incoming(from, KINDS[kind], head.getInt(), head.getLong(), readBody(head.getInt()), this);
    }

    synchronized void answer(ByteBuffer body) throws IOException {
        callerWaits = false;
        reply(ANSWER, List.of(body));
    }

    synchronized void refuse(String why) throws IOException {
        callerWaits = false;
        reply(REFUSAL, List.of(UTF_8.encode(why)));
    }

    /** Until the answer, and for so long at most, the caller hears that this node lives. */
    public void keepCallerWaiting(Duration most) {
        nextSignNs = System.nanoTime() + SIGN_OF_LIFE_EVERY.toNanos();
        lastSignNs = System.nanoTime() + most.toNanos();
        callerWaits = true;
    }

    /** The sign goes from another thread, since a write can block. */
    void signIfDue(long nowNs) {
        if (callerWaits && nowNs - nextSignNs >= 0 && nowNs - lastSignNs < 0) {
            nextSignNs = nowNs + SIGN_OF_LIFE_EVERY.toNanos();
            Thread.ofPlatform().name("log-sign").daemon().start(this::sign);
        }
    }

    private synchronized void sign() {
        try {
            if (callerWaits) {
                reply(STILL_WORKING, List.of());
            }
        } catch (IOException e) {
            close();
        }
    }

    private static int size(List<ByteBuffer> parts) {
        int size = 0;
        for (ByteBuffer part : parts) {
            size += part.remaining();
        }
        return size;
    }

    private void reply(byte status, List<ByteBuffer> body) throws IOException {
        socket.send(
                ByteBuffer.allocate(ANSWER_HEAD_BYTES)
                        .put(status)
                        .putInt(size(body))
                        .flip(),
                body);
    }

    private Request.Body readBody(int length) throws IOException {
        if (length < 0 || length > MAX_BODY_BYTES) {
            throw new IOException("a message of " + length + " bytes is over the limit");
        }
        return new Request.Body(socket.receive(length));
    }

    void allow(Duration time) {
        deadlineNs = System.nanoTime() + time.toNanos();
    }

    void closeIfOverdue(long nowNs) {
        if (nowNs - deadlineNs > 0) {
            timedOut = true;
            close();
        }
    }

    boolean hasTimedOut() {
        return timedOut;
    }

    public boolean isOpen() {
        return channel.isOpen();
    }

    /** Closes beneath TLS, whose own goodbye would block on a frozen peer. */
    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            // It is closed all the same.
        }
        if (!closed.getAndSet(true)) {
            socket.release();
        }
    }
}
