package harborwatch.feeds.live;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends as a sensor does: a datagram for each message, or to whoever is connected. What nobody hears is lost. */
public final class Outlet implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(Outlet.class);
    private static final int MAX_UNSENT_MESSAGES = 200_000;

    /** Linux would hide megabytes, which are many minutes of a small area, from the check for slow peers. */
    private static final int UNSENT_IN_KERNEL_BYTES = 128 << 10;

    private final InetSocketAddress address;
    private final @Nullable DatagramSocket datagrams;
    private final Map<Socket, BlockingQueue<byte[]>> peers = new ConcurrentHashMap<>();
    private final FutureTask<Void> connecting;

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
                peer.getKey().close();
            }
        }
    }

    /** For messages that replace the round before. A peer that has yet to begin on that one would show an old picture, and is cut off. */
    public void sendRound(List<byte[]> messages) {
        try {
            for (Map.Entry<Socket, BlockingQueue<byte[]>> peer : peers.entrySet()) {
                if (peer.getValue().size() > lastRoundSize) {
                    peer.getKey().close();
                }
            }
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

    /** A peer is cut off by its plain socket, since closing TLS waits for a write that is stuck. */
    private void hold(Socket plain, Socket socket) throws IOException {
        plain.setSendBufferSize(UNSENT_IN_KERNEL_BYTES);
        BlockingQueue<byte[]> unsent = new LinkedBlockingQueue<>(MAX_UNSENT_MESSAGES);
        peers.put(plain, unsent);
        // A peer that talks, as TAK does, would stall if nobody read it.
        Thread.startVirtualThread(
                new FutureTask<>(() -> socket.getInputStream().transferTo(OutputStream.nullOutputStream())));
        try {
            while (true) {
                socket.getOutputStream().write(unsent.take());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            peers.remove(plain);
        }
    }
}
