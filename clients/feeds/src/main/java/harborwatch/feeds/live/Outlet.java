package harborwatch.feeds.live;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Sends as a sensor does: a datagram for each message, or to whoever is connected. What nobody hears is lost. */
public final class Outlet implements AutoCloseable {
    private static final int MAX_UNSENT_MESSAGES = 200_000;

    private final InetSocketAddress address;
    private final @Nullable DatagramSocket datagrams;
    private final Map<Socket, BlockingQueue<byte[]>> peers = new ConcurrentHashMap<>();
    private final FutureTask<Void> connecting;

    public Outlet(Endpoint endpoint) throws IOException {
        address = endpoint.resolve();
        if (address.isUnresolved()) {
            throw new IOException("cannot find the host of " + endpoint);
        }
        datagrams = endpoint.isUdp() ? new DatagramSocket() : null;
        connecting = new FutureTask<>(() -> {
            endpoint.forEachConnection(this::hold);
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

    @Override
    public void close() {
        connecting.cancel(true);
        if (datagrams != null) {
            datagrams.close();
        }
    }

    private void hold(Socket socket, String peer) throws IOException {
        BlockingQueue<byte[]> unsent = new LinkedBlockingQueue<>(MAX_UNSENT_MESSAGES);
        peers.put(socket, unsent);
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
            peers.remove(socket);
        }
    }
}
