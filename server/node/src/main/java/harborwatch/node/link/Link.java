package harborwatch.node.link;

import harborwatch.stream.cluster.Lane;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one outgoing connection to a peer open, by dialling again whenever it closes or is to be renewed. */
final class Link implements Connection.Owner {
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final long REDIAL_MS = 100;
    // A peer that accepts and then refuses us costs both sides a handshake each time.
    private static final long REDIAL_AFTER_REFUSAL_MS = 1000;
    /** How long a connection stays beside the one that has replaced it, for the answers that are still to come. */
    private static final Duration OVERLAP = Duration.ofMinutes(2);

    /** What all of a node's links share. */
    interface Dialler extends Connection.Owner {
        Connection begin(SocketChannel socket, Lane lane, Connection.Owner owner) throws IOException;

        Frame hello(Lane lane);

        /** Whether a peer's greeting shows that it can be talked to. */
        boolean understands(Connection connection, Frame hello);

        void onGreeted(Connection connection, Lane lane);
    }

    private final int node;
    private final Address address;
    private final Lane lane;
    private final Dialler dialler;
    private final Thread thread;
    private volatile @Nullable Connection connection;
    private volatile CompletableFuture<Void> greeted = new CompletableFuture<>();
    private volatile CompletableFuture<Void> worn = new CompletableFuture<>();

    Link(int node, Address address, Lane lane, Dialler dialler) {
        this.node = node;
        this.address = address;
        this.lane = lane;
        this.dialler = dialler;
        thread = Thread.ofVirtual().name("link-" + node).start(this::keepOpen);
    }

    Address address() {
        return address;
    }

    /** The last one whose greeting was answered. It may have closed since. */
    @Nullable
    Connection connection() {
        return connection;
    }

    /** Has a new connection take the place of this one, which stays for the answers that are still to come. */
    void renew() {
        worn.complete(null);
    }

    void close() {
        thread.interrupt();
    }

    @Override
    public void onSecured(Connection secured) {
        if (secured.peer() != node) {
            throw new IllegalStateException("expected node " + node + " here, but found node " + secured.peer());
        }
        secured.send(dialler.hello(lane));
    }

    @Override
    public void onFrame(Connection from, Frame frame) {
        if (frame.kind() != Frame.Kind.HELLO) {
            dialler.onFrame(from, frame);
        } else if (dialler.understands(from, frame)) {
            Connection old = connection;
            connection = from;
            worn = new CompletableFuture<>();
            dialler.onGreeted(from, lane);
            greeted.complete(null);
            if (old != null && old.isOpen()) {
                CompletableFuture.delayedExecutor(OVERLAP.toSeconds(), TimeUnit.SECONDS)
                        .execute(old::close);
            }
        } else {
            from.close();
        }
    }

    private void keepOpen() {
        try {
            while (true) {
                Thread.sleep(holdOneConnection());
            }
        } catch (InterruptedException closed) {
            Connection last = connection;
            if (last != null) {
                last.close();
            }
        }
    }

    /** Returns how long to wait before the next. */
    private long holdOneConnection() throws InterruptedException {
        greeted = new CompletableFuture<>();
        Connection attempt = dial();
        if (attempt == null) {
            return REDIAL_MS;
        }
        try {
            CompletableFuture.anyOf(greeted, attempt.closed()).get();
            if (!greeted.isDone()) {
                return REDIAL_AFTER_REFUSAL_MS;
            }
            CompletableFuture.anyOf(worn, attempt.closed()).get();
            return REDIAL_MS;
        } catch (InterruptedException e) {
            attempt.close();
            throw e;
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    private @Nullable Connection dial() {
        try {
            SocketChannel socket = SocketChannel.open();
            try {
                socket.socket().connect(address.resolve(), CONNECT_TIMEOUT_MS);
                return dialler.begin(socket, lane, this);
            } catch (IOException e) {
                socket.close();
                throw e;
            }
        } catch (IOException unreachable) {
            return null;
        }
    }
}
