package harborwatch.feeds.live;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends as a sensor does: a datagram for each message, or to whoever is connected. What nobody hears is lost. */
public final class Outlet implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(Outlet.class);
    private static final int MAX_UNSENT_MESSAGES = 200_000;

    /** Linux would hide megabytes, which are many minutes of a small area, from the check for slow peers. */
    private static final int UNSENT_IN_KERNEL_BYTES = 128 << 10;

    /** For the same reason, the kernel holds only one such part of a round. */
    private static final int PARTS_OF_A_ROUND = 8;

    /** A peer that has ended its sending may still listen. Only a write tells, and a quiet area has none. */
    private static final int MOST_HALF_CLOSED = 64;

    private final InetSocketAddress address;
    private final @Nullable DatagramSocket datagrams;
    private final Map<Socket, BlockingQueue<byte[]>> peers = new ConcurrentHashMap<>();
    private final FutureTask<Void> connecting;

    private final Queue<Socket> halfClosed = new ArrayDeque<>();
    private volatile Supplier<List<byte[]>> greeting = List::of;
    private volatile int kernelBytes = UNSENT_IN_KERNEL_BYTES;
    private int lastRoundSize;

    public Outlet(Endpoint endpoint) throws IOException {
        this(endpoint, null);
    }

    public Outlet(Endpoint endpoint, @Nullable MutualTls tls) throws IOException {
        if (tls != null && endpoint.isUdp()) {
            throw new IOException("TLS needs tcp:// or tcp-listen://, not " + endpoint);
        }
        address = endpoint.resolve();
        if (address.isUnresolved()) {
            throw new IOException("cannot find the host of " + endpoint);
        }
        datagrams = endpoint.isUdp() ? new DatagramSocket() : null;
        connecting = new FutureTask<>(() -> {
            endpoint.forEachConnection(
                    (socket, _) -> hold(socket, tls == null ? socket : tls.secure(socket, endpoint)));
            return null;
        });
        if (datagrams == null) {
            Thread.startVirtualThread(connecting);
        }
    }

    /** What each new connection is sent first, since it may have missed it. */
    void greetWith(Supplier<List<byte[]>> messages) {
        greeting = messages;
    }

    /** Does not wait for TCP peers. One that falls too far behind is cut off. */
    public void send(byte[] message) throws IOException {
        if (connecting.state() == Future.State.FAILED) {
            Throwable cause = connecting.exceptionNow();
            throw new UncheckedIOException(new IOException(cause.getMessage(), cause));
        }
        if (datagrams != null) {
            datagrams.send(new DatagramPacket(message, message.length, address));
        }
        for (Map.Entry<Socket, BlockingQueue<byte[]>> peer : peers.entrySet()) {
            if (!peer.getValue().offer(message)) {
                cutOff(peer.getKey());
            }
        }
    }

    /** For messages that replace the round before. A peer that has yet to begin on that one would show an old picture, and is cut off. */
    public void sendRound(List<byte[]> messages) {
        try {
            for (Map.Entry<Socket, BlockingQueue<byte[]>> peer : peers.entrySet()) {
                if (peer.getValue().size() > lastRoundSize) {
                    cutOff(peer.getKey());
                }
            }
            long bytes = messages.stream().mapToLong(message -> message.length).sum();
            kernelBytes = Math.clamp(bytes / PARTS_OF_A_ROUND, 1, UNSENT_IN_KERNEL_BYTES);
            lastRoundSize = messages.size();
            for (byte[] message : messages) {
                send(message);
            }
        } catch (IOException e) {
            log.warn("round-unsent detail=\"{}\"", e.getMessage());
        }
    }

    @Override
    public void close() {
        connecting.cancel(true);
        if (datagrams != null) {
            datagrams.close();
        }
    }

    /** By its plain socket, since closing TLS waits for a write that is stuck. What is unsent is old, and is dropped. */
    private void cutOff(Socket plain) {
        BlockingQueue<byte[]> unsent = peers.remove(plain);
        try (plain) {
            plain.setSoLinger(true, 0);
        } catch (IOException e) {
            log.debug("already-disconnected detail=\"{}\"", e.getMessage());
        }
        if (unsent != null) {
            // A writer that waits wakes, and fails.
            var _ = unsent.offer(new byte[1]);
        }
    }

    /** A peer that talks, as TAK does, would stall if nobody read it. */
    private void drain(Socket plain, Socket socket) {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            cutOff(plain);
            return;
        }
        synchronized (halfClosed) {
            halfClosed.removeIf(Socket::isClosed);
            halfClosed.add(plain);
            if (halfClosed.size() > MOST_HALF_CLOSED) {
                cutOff(halfClosed.remove());
            }
        }
    }

    private void hold(Socket plain, Socket socket) throws IOException {
        BlockingQueue<byte[]> unsent = new LinkedBlockingQueue<>(MAX_UNSENT_MESSAGES);
        peers.put(plain, unsent);
        Thread.startVirtualThread(() -> drain(plain, socket));
        try {
            for (byte[] message : greeting.get()) {
                socket.getOutputStream().write(message);
            }
            int allowedBytes = 0;
            while (true) {
                byte[] message = unsent.take();
                if (allowedBytes != kernelBytes) {
                    allowedBytes = kernelBytes;
                    plain.setSendBufferSize(allowedBytes);
                }
                socket.getOutputStream().write(message);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            peers.remove(plain);
        }
    }
}
