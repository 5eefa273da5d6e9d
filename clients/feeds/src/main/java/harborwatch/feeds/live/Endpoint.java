package harborwatch.feeds.live;

import harborwatch.model.FormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A socket as the user names it: {@code tcp://HOST:PORT}, {@code tcp-listen://HOST:PORT} or {@code udp://HOST:PORT}. */
public record Endpoint(String scheme, String host, int port) {
    private static final Logger log = LoggerFactory.getLogger(Endpoint.class);
    private static final Pattern FORM = Pattern.compile("(tcp|tcp-listen|udp)://([^/]+):(\\d{1,5})");
    private static final int CONNECT_TIMEOUT_MS = 5_000;
    private static final long FIRST_RETRY_MS = 100;
    private static final long LAST_RETRY_MS = 2_000;
    private static final int MAX_CONNECTIONS = 2_048;
    // A peer that has rebooted resets the first probe. One that is only cut off keeps its backlog for two minutes.
    private static final int KEEP_ALIVE_IDLE_S = 5;
    private static final int KEEP_ALIVE_INTERVAL_S = 5;
    private static final int KEEP_ALIVE_PROBES = 24;

    public interface Conversation {
        /** The socket is closed afterwards. {@code peer} names the other end, for messages. */
        void hold(Socket socket, String peer) throws IOException;
    }

    public static Endpoint parse(String text) {
        Matcher parts = FORM.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        if (port < 1 || port > 0xffff) {
            throw new FormatException(text + " is not tcp://HOST:PORT, tcp-listen://HOST:PORT or udp://HOST:PORT");
        }
        return new Endpoint(parts.group(1), parts.group(2), port);
    }

    public boolean isUdp() {
        return scheme.equals("udp");
    }

    public boolean isListening() {
        return scheme.equals("tcp-listen");
    }

    /** Looked up anew each time, since a host's address can change. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /**
     * Connects again and again, or accepts connections, until the thread is interrupted. What goes wrong on one
     * connection ends only that one. Only a virtual thread can be interrupted while it waits on a socket.
     */
    public void forEachConnection(Conversation conversation) throws IOException, InterruptedException {
        forEachConnection(_ -> true, conversation);
    }

    /** The same, but it hangs up on those who call and are not allowed, before they count toward its limit. */
    void forEachConnection(Predicate<InetAddress> isAllowed, Conversation conversation)
            throws IOException, InterruptedException {
        if (isListening()) {
            listen(isAllowed, conversation, MAX_CONNECTIONS);
        } else {
            connect(conversation);
        }
    }

    @Override
    public String toString() {
        return scheme + "://" + host + ":" + port;
    }

    private void connect(Conversation conversation) throws InterruptedException {
        long retryMs = FIRST_RETRY_MS;
        while (true) {
            try (var socket = new Socket()) {
                socket.connect(resolve(), CONNECT_TIMEOUT_MS);
                converse(conversation, socket, toString());
                retryMs = FIRST_RETRY_MS;
            } catch (IOException e) {
                if (retryMs <= 2 * FIRST_RETRY_MS) {
                    log.warn("cannot-connect to={} detail=\"{}; trying again\"", this, e.toString());
                }
                retryMs = Math.min(LAST_RETRY_MS, 3 * retryMs);
            }
            Thread.sleep(retryMs);
        }
    }

    void listen(Predicate<InetAddress> isAllowed, Conversation conversation, int maxConnections) throws IOException {
        var room = new Semaphore(maxConnections);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try (var server = new ServerSocket()) {
            server.bind(resolve(), MAX_CONNECTIONS);
            log.info("listening at={}", this);
            while (true) {
                Socket socket = server.accept();
                if (!isAllowed.test(socket.getInetAddress())) {
                    socket.close();
                    continue;
                }
                if (!room.tryAcquire()) {
                    log.warn(
                            "connection-refused peer={} detail=\"{} has its {} connections already; use a second port\"",
                            socket.getRemoteSocketAddress(),
                            this,
                            maxConnections);
                    socket.close();
                    continue;
                }
                threads.execute(() -> {
                    try {
                        converse(conversation, socket, String.valueOf(socket.getRemoteSocketAddress()));
                    } finally {
                        room.release();
                    }
                });
            }
        } catch (SocketException e) {
            throw new IOException("cannot listen at " + this + ": " + e.getMessage(), e);
        } finally {
            threads.shutdownNow();
        }
    }

    private static void converse(Conversation conversation, Socket socket, String peer) {
        try (socket) {
            socket.setKeepAlive(true);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_S);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEP_ALIVE_INTERVAL_S);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEP_ALIVE_PROBES);
            log.info("connected peer={}", peer);
            conversation.hold(socket, peer);
            log.info("disconnected peer={}", peer);
        } catch (IOException | UncheckedIOException | FormatException e) {
            log.warn("disconnected peer={} detail=\"{}\"", peer, e.getMessage());
        }
    }
}
