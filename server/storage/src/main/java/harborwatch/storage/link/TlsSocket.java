package harborwatch.storage.link;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * TLS on a blocking socket. The JDK's own makes a system call for each record of 16 KiB, and cannot use another engine.
 * This makes one for a whole message, and copies each byte once on either side of the cipher. One thread reads.
 */
final class TlsSocket {
    private static final int RECORD_BYTES = 16 << 10;
    private static final int SEALED_RECORD_BYTES = RECORD_BYTES + 1024;
    private static final int WIRE_BYTES = 256 << 10;

    private final SocketChannel channel;
    private final SSLEngine engine;
    // Small and on the heap until the handshake is over, so that a stranger costs little memory.
    private ByteBuffer plainOut = ByteBuffer.allocate(0);
    private ByteBuffer wireOut = ByteBuffer.allocate(2 * SEALED_RECORD_BYTES);
    private ByteBuffer wireIn = ByteBuffer.allocate(2 * SEALED_RECORD_BYTES).flip();
    private ByteBuffer plainIn = ByteBuffer.allocate(2 * SEALED_RECORD_BYTES).flip();

    TlsSocket(SocketChannel channel, SslContext side) {
        this.channel = channel;
        engine = side.newEngine(UnpooledByteBufAllocator.DEFAULT);
    }

    /** Returns the other side's certificate. */
    X509Certificate shakeHands() throws IOException {
        engine.beginHandshake();
        while (serveEngine() == HandshakeStatus.NEED_UNWRAP) {
            // After a task the engine may hold the rest of the handshake already, so it is asked before the socket.
            SSLEngineResult result = unwrap();
            if (result.bytesConsumed() == 0 && result.getHandshakeStatus() == HandshakeStatus.NEED_UNWRAP) {
                fill();
            }
        }
        synchronized (this) {
            plainOut = ByteBuffer.allocateDirect(RECORD_BYTES);
            wireOut = ByteBuffer.allocateDirect(WIRE_BYTES);
        }
        wireIn = ByteBuffer.allocateDirect(WIRE_BYTES).put(wireIn).flip();
        plainIn = ByteBuffer.allocateDirect(plainIn.capacity()).put(plainIn).flip();
        return (X509Certificate) engine.getSession().getPeerCertificates()[0];
    }

    /** Does what TLS wants for itself, short of reading: during the handshake, and when keys are renewed. */
    private synchronized HandshakeStatus serveEngine() throws IOException {
        while (true) {
            HandshakeStatus status = engine.getHandshakeStatus();
            switch (status) {
                case NEED_TASK -> {
                    for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                        task.run();
                    }
                }
                case NEED_WRAP -> seal(ByteBuffer.allocate(0));
                default -> {
                    drain();
                    return status;
                }
            }
        }
    }

    /** Sends the parts as one message, and leaves them as they are. */
    synchronized void send(ByteBuffer head, Iterable<ByteBuffer> parts) throws IOException {
        plainOut.put(head);
        for (ByteBuffer part : parts) {
            for (int from = part.position(); from < part.limit(); ) {
                int length = Math.min(part.limit() - from, plainOut.remaining());
                plainOut.put(plainOut.position(), part, from, length).position(plainOut.position() + length);
                from += length;
                if (!plainOut.hasRemaining()) {
                    sealWhatWaits();
                }
            }
        }
        sealWhatWaits();
        drain();
    }

    private void sealWhatWaits() throws IOException {
        for (plainOut.flip(); plainOut.hasRemaining(); ) {
            seal(plainOut);
        }
        plainOut.clear();
    }

    private void seal(ByteBuffer plain) throws IOException {
        if (wireOut.remaining() < SEALED_RECORD_BYTES) {
            drain();
        }
        SSLEngineResult.Status status = engine.wrap(plain, wireOut).getStatus();
        if (status == SSLEngineResult.Status.BUFFER_OVERFLOW && wireOut.position() > 0) {
            drain();
        } else if (status != SSLEngineResult.Status.OK) {
            throw new SSLException("nothing can be sent: " + status);
        }
    }

    private void drain() throws IOException {
        for (wireOut.flip(); wireOut.hasRemaining(); ) {
            channel.write(wireOut);
        }
        wireOut.clear();
    }

    byte[] receive(int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; ) {
            while (!plainIn.hasRemaining()) {
                if (open() != HandshakeStatus.NOT_HANDSHAKING) {
                    serveEngine();
                }
            }
            int count = Math.min(length - at, plainIn.remaining());
            plainIn.get(bytes, at, count);
            at += count;
        }
        return bytes;
    }

    /** Deciphers a record, or else reads more of one. */
    private HandshakeStatus open() throws IOException {
        if (!wireIn.hasRemaining()) {
            fill();
        }
        SSLEngineResult result = unwrap();
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
            fill();
        }
        return result.getHandshakeStatus();
    }

    private SSLEngineResult unwrap() throws IOException {
        SSLEngineResult result = engine.unwrap(wireIn, plainIn.compact());
        plainIn.flip();
        return switch (result.getStatus()) {
            case OK, BUFFER_UNDERFLOW -> result;
            case CLOSED -> throw new EOFException("the link has closed");
            case BUFFER_OVERFLOW -> throw new SSLException("a record is too long");
        };
    }

    private void fill() throws IOException {
        if (channel.read(wireIn.compact()) <= 0) {
            throw new EOFException("the link has closed");
        }
        wireIn.flip();
    }

    /** Frees the engine's memory outside the heap. Once only, from any thread. */
    void release() {
        ReferenceCountUtil.release(engine);
    }
}
