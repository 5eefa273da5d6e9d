package harborwatch.storage.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection, which carries one request and its answer at a time. The thread that uses it blocks; an interrupt
 * or {@link #closeIfOverdue} frees it.
 */
public final class Link implements Closeable {
    private static final int VERSION = 1;
    private static final int MAX_BODY_BYTES = 8 << 20;
    private static final int SLOWEST_BYTES_PER_MS = 500;
    private static final Duration SIGN_OF_LIFE_EVERY = Duration.ofMillis(100);
    private static final int ANSWER = 0;
    private static final int REFUSAL = 1;
    private static final int STILL_WORKING = 2;

    /** The other node is there, and says no. The link can be used again. */
    static final class Refusal extends IOException {
        Refusal(String message) {
            super(message);
        }
    }

    private final SocketChannel channel;
    private volatile long deadlineNs;
    private volatile boolean timedOut;
    private volatile boolean callerWaits;
    private volatile long nextSignNs;
    private volatile long lastSignNs;
    private @Nullable X509Certificate peer;
    private @Nullable BufferedSocket wire;
    private @Nullable DataInputStream in;
    private @Nullable DataOutputStream out;

    Link(SocketChannel channel, Duration patience) {
        this.channel = channel;
        allow(patience);
    }

    void shakeHands(SSLContext tls, boolean asClient) throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        wire = new BufferedSocket(channel.socket());
        SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(wire, null, wire.getPort(), true);
        socket.setUseClientMode(asClient);
        socket.setNeedClientAuth(true);
        socket.setEnabledProtocols(new String[] {"TLSv1.3"});
        socket.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        socket.startHandshake();
        wire.startBuffering();
        peer = (X509Certificate) socket.getSession().getPeerCertificates()[0];
        in = new DataInputStream(socket.getInputStream());
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 16 << 10));
    }

    X509Certificate peer() {
        return Objects.requireNonNull(peer);
    }

    /** The other side may be silent for {@code patience} at a time. {@code onAlive} hears that it is still working. */
    Request.Body call(int self, int node, Request request, Duration patience, Runnable onAlive) throws IOException {
        allow(patience.plusMillis(size(request.body()) / SLOWEST_BYTES_PER_MS));
        out().writeByte(VERSION);
        out().writeInt(self);
        out().writeInt(node);
        out().writeByte(request.kind().ordinal());
        out().writeInt(request.group());
        out().writeLong(request.argument());
        write(request.body());
        int status = in().readUnsignedByte();
        for (; status == STILL_WORKING; status = in().readUnsignedByte()) {
            allow(patience);
            onAlive.run();
        }
        Request.Body body = readBody();
        if (status == REFUSAL) {
            throw new Refusal("node " + node + ": " + new String(body.encoded(), UTF_8));
        }
        return body;
    }

    Request.Incoming receive(int self) throws IOException {
        int version = in().readUnsignedByte();
        int from = in().readInt();
        int node = in().readInt();
        int kind = in().readUnsignedByte();
        if (version != VERSION || node != self || kind >= Request.Kind.values().length) {
            throw new IOException("a request of version " + version + " for node " + node + " is not for this node");
        }
        return new Request.Incoming(
                from, Request.Kind.values()[kind], in().readInt(), in().readLong(), readBody(), this);
    }

    synchronized void answer(ByteBuffer body) throws IOException {
        callerWaits = false;
        out().writeByte(ANSWER);
        write(List.of(body));
    }

    synchronized void refuse(String why) throws IOException {
        callerWaits = false;
        out().writeByte(REFUSAL);
        write(List.of(UTF_8.encode(why)));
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
                out().writeByte(STILL_WORKING);
                send();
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

    private void write(List<ByteBuffer> body) throws IOException {
        out().writeInt(size(body));
        for (ByteBuffer part : body) {
            Channels.newChannel(out()).write(part.duplicate());
        }
        send();
    }

    private void send() throws IOException {
        out().flush();
        Objects.requireNonNull(wire).send();
    }

    private Request.Body readBody() throws IOException {
        int length = in().readInt();
        if (length < 0 || length > MAX_BODY_BYTES) {
            throw new IOException("a message of " + length + " bytes is over the limit");
        }
        byte[] body = new byte[length];
        in().readFully(body);
        return new Request.Body(body);
    }

    private DataInputStream in() {
        return Objects.requireNonNull(in);
    }

    private DataOutputStream out() {
        return Objects.requireNonNull(out);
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
    }
}
