package harborwatch.node.link;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * TLS on a socket that never blocks. Unlike in Netty's pipeline, any thread may write, so a thread that has just
 * fsynced an entry need not wake another to say so. One thread reads at a time, and one writes.
 */
final class TlsChannel {
    private static final int RECORD_BYTES = 16_000;
    private static final int SEALED_RECORD_BYTES = 17 << 10;
    private static final int WIRE_BYTES = 256 << 10;
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    // The buffers are the threads', so they are warm, and an idle connection holds none.
    private static final ThreadLocal<Buffers> READING = ThreadLocal.withInitial(Buffers::new);
    private static final ThreadLocal<Buffers> WRITING = ThreadLocal.withInitial(Buffers::new);

    private static final class Buffers {
        final ByteBuffer wire = ByteBuffer.allocateDirect(WIRE_BYTES);
        final ByteBuffer plain = ByteBuffer.allocateDirect(2 * SEALED_RECORD_BYTES);
    }

    private final SocketChannel socket;
    private final SSLEngine engine;
    private final AtomicLong bytes = new AtomicLong();
    private ByteBuffer partOfARecord = NOTHING;
    private ByteBuffer unsent = NOTHING;
    private volatile boolean established;
    private volatile boolean engineWantsToWrite = true;

    TlsChannel(SocketChannel socket, SslContext side) throws SSLException {
        this.socket = socket;
        engine = side.newEngine(UnpooledByteBufAllocator.DEFAULT);
        engine.beginHandshake();
    }

    boolean isEstablished() {
        return established;
    }

    boolean engineWantsToWrite() {
        return engineWantsToWrite;
    }

    X509Certificate peer() throws SSLException {
        return (X509Certificate) engine.getSession().getPeerCertificates()[0];
    }

    /** What has passed, in both directions. */
    long bytes() {
        return bytes.get();
    }

    /** Makes one system call, and returns its bytes. The reader must take all of each buffer that it is given. */
    int read(Consumer<ByteBuffer> reader) throws IOException {
        Buffers buffers = READING.get();
        ByteBuffer wire = buffers.wire.clear().put(partOfARecord.duplicate());
        int count = socket.read(wire);
        if (count < 0) {
            throw new EOFException("the peer has closed the link");
        }
        bytes.addAndGet(count);
        wire.flip();
        // After a task the engine may hold the rest of the handshake already, so it is asked even without bytes.
        for (boolean more = true; more && (wire.hasRemaining() || !established); ) {
            SSLEngineResult result = engine.unwrap(wire, buffers.plain.clear());
            more = (serve(result) || result.bytesConsumed() > 0) && (established || !engineWantsToWrite);
            if (buffers.plain.flip().hasRemaining()) {
                reader.accept(buffers.plain);
            }
        }
        partOfARecord = rest(wire);
        return count;
    }

    /** Whether bytes have arrived that the engine would not take until it had written. */
    boolean hasUnreadBytes() {
        return partOfARecord.hasRemaining();
    }

    /** Makes one system call, for as much of the parts as fills a buffer. True if nothing is left to write. */
    boolean write(Queue<ByteBuffer> parts) throws IOException {
        Buffers buffers = WRITING.get();
        ByteBuffer wire = buffers.wire.clear().put(unsent.duplicate());
        while (engineWantsToWrite && wire.remaining() >= SEALED_RECORD_BYTES) {
            engineWantsToWrite = false;
            serve(engine.wrap(NOTHING, wire));
        }
        while (!parts.isEmpty() && wire.remaining() >= 2 * SEALED_RECORD_BYTES) {
            ByteBuffer plain = buffers.plain.clear().limit(RECORD_BYTES);
            for (ByteBuffer part = parts.peek(); part != null && plain.hasRemaining(); part = parts.peek()) {
                int length = Math.min(part.remaining(), plain.remaining());
                plain.put(plain.position(), part, part.position(), length).position(plain.position() + length);
                if (!part.position(part.position() + length).hasRemaining()) {
                    parts.remove();
                }
            }
            for (plain.flip(); plain.hasRemaining(); ) {
                SSLEngineResult result = engine.wrap(plain, wire);
                if (!serve(result) && result.bytesProduced() == 0) {
                    throw new SSLException("nothing can be sent: " + result);
                }
            }
        }
        if (wire.flip().hasRemaining()) {
            bytes.addAndGet(socket.write(wire));
        }
        unsent = rest(wire);
        return parts.isEmpty() && !unsent.hasRemaining();
    }

    /** Does what the engine wants for itself, in the handshake and when it renews keys. True if it had a task. */
    private boolean serve(SSLEngineResult result) throws IOException {
        switch (result.getStatus()) {
            case OK, BUFFER_UNDERFLOW -> {}
            case CLOSED -> throw new EOFException("the peer has closed the link");
            case BUFFER_OVERFLOW -> throw new SSLException("a record is too long");
        }
        HandshakeStatus status = result.getHandshakeStatus();
        boolean hasTask = status == HandshakeStatus.NEED_TASK;
        if (hasTask) {
            for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                task.run();
            }
            status = engine.getHandshakeStatus();
        }
        if (status == HandshakeStatus.NEED_WRAP) {
            engineWantsToWrite = true;
        } else if (status == HandshakeStatus.FINISHED) {
            established = true;
        }
        return hasTask;
    }

    private static ByteBuffer rest(ByteBuffer wire) {
        return wire.hasRemaining()
                ? ByteBuffer.allocate(wire.remaining()).put(wire).flip()
                : NOTHING;
    }

    /** Closes beneath TLS, whose own goodbye a frozen peer would not take. Once only, from any thread. */
    void close() {
        try {
            socket.close();
        } catch (IOException e) {
            // It is closed all the same.
        }
        ReferenceCountUtil.release(engine);
    }
}
