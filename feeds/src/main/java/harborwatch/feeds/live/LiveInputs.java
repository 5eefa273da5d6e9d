package harborwatch.feeds.live;

import harborwatch.feeds.Format;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.live.Feed.Input;
import harborwatch.model.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ways in which live reports arrive.
 *
 * @param format null to tell it from each connection or datagram
 */
public record LiveInputs(@Nullable Format format, DecodeOptions options) {
    private static final Logger log = LoggerFactory.getLogger(LiveInputs.class);
    private static final int CONNECT_TIMEOUT_MS = 5_000;
    /** A link that died without a goodbye looks just like a silent one. */
    private static final int SILENCE_TIMEOUT_MS = 300_000;

    private static final long FIRST_RETRY_MS = 100;
    private static final long LAST_RETRY_MS = 2_000;
    private static final int MAX_CONNECTIONS = 256;
    private static final int UDP_BUFFER_BYTES = 8 << 20;

    private static final Pattern ADDRESS =
            Pattern.compile("(?<scheme>tcp|tcp-listen|udp)://(?<host>[^/]+):(?<port>\\d{1,5})");

    private record Endpoint(String text, String host, int port) {
        /** Looked up at each attempt, since a receiver's address can change. */
        InetSocketAddress resolve() {
            return new InetSocketAddress(host, port);
        }
    }

    /** Reads {@code tcp://HOST:PORT}, {@code tcp-listen://HOST:PORT} or {@code udp://HOST:PORT}. */
    public Input at(String address) {
        Matcher parts = ADDRESS.matcher(address);
        if (!parts.matches() || Integer.parseInt(parts.group("port")) > 0xffff) {
            throw new FormatException(address + " is not tcp://HOST:PORT, tcp-listen://HOST:PORT or udp://HOST:PORT");
        }
        var endpoint = new Endpoint(address, parts.group("host"), Integer.parseInt(parts.group("port")));
        return switch (parts.group("scheme")) {
            case "tcp" -> feed -> connect(feed, endpoint);
            case "udp" -> feed -> receiveDatagrams(feed, endpoint);
            default -> feed -> listen(feed, endpoint);
        };
    }

    public Input stream(String origin, InputStream in) {
        return feed -> new Receiver(feed, origin, format, options).readStream(in);
    }

    private void connect(Feed feed, Endpoint endpoint) throws InterruptedException {
        long retryMs = FIRST_RETRY_MS;
        while (true) {
            try (var socket = new Socket()) {
                socket.connect(endpoint.resolve(), CONNECT_TIMEOUT_MS);
                retryMs = FIRST_RETRY_MS;
                read(feed, endpoint.text, socket);
            } catch (IOException e) {
                if (retryMs == FIRST_RETRY_MS) {
                    log.warn("cannot connect, will keep trying to={} detail=\"{}\"", endpoint.text, e.toString());
                }
            }
            retryMs = Math.min(LAST_RETRY_MS, 2 * retryMs);
            Thread.sleep(retryMs);
        }
    }

    private void listen(Feed feed, Endpoint endpoint) throws IOException, InterruptedException {
        var room = new Semaphore(MAX_CONNECTIONS);
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
        try (var server = new ServerSocket()) {
            server.bind(endpoint.resolve());
            log.info("listening at={}", endpoint.text);
            while (true) {
                room.acquire();
                Socket socket = server.accept();
                readers.execute(() -> {
                    try {
                        read(feed, String.valueOf(socket.getRemoteSocketAddress()), socket);
                    } finally {
                        room.release();
                    }
                });
            }
        } catch (SocketException e) {
            throw new IOException("cannot listen at " + endpoint.text + ": " + e.getMessage(), e);
        } finally {
            readers.shutdownNow();
        }
    }

    private void receiveDatagrams(Feed feed, Endpoint endpoint) throws IOException {
        InetSocketAddress address = endpoint.resolve();
        boolean multicast = !address.isUnresolved() && address.getAddress().isMulticastAddress();
        try (var socket = new DatagramSocket(null)) {
            socket.setReuseAddress(multicast);
            socket.setReceiveBufferSize(UDP_BUFFER_BYTES);
            socket.bind(address);
            if (multicast) {
                socket.joinGroup(address, null);
            }
            log.info("listening at={}", endpoint.text);
            new Receiver(feed, endpoint.text, format, options).readDatagrams(socket);
        } catch (SocketException e) {
            throw new IOException("cannot listen at " + endpoint.text + ": " + e.getMessage(), e);
        }
    }

    /** What goes wrong on one connection ends only that one. */
    private void read(Feed feed, String origin, Socket socket) {
        try (socket) {
            socket.setSoTimeout(SILENCE_TIMEOUT_MS);
            socket.setKeepAlive(true);
            new Receiver(feed, origin, format, options).readStream(socket.getInputStream());
            log.info("disconnected from={}", origin);
        } catch (IOException | UncheckedIOException | FormatException e) {
            log.warn("disconnected from={} detail=\"{}\"", origin, e.getMessage());
        }
    }
}
