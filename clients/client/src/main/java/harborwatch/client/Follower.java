package harborwatch.client;

import harborwatch.model.Bbox;
import harborwatch.model.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Reads an endless reply on a thread of its own, and moves to another node when one fails, falls silent or lags. */
public final class Follower implements AutoCloseable {
    /** A new reply waits for every shard, which can take an election. */
    private static final Duration OPENING_PATIENCE = Duration.ofSeconds(5);

    /** The next node may have frozen with the last, so it is waited for only this long before a third is asked too. */
    private static final Duration HEAD_START = Duration.ofMillis(300);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final long MOST_PATIENCE_MS = 2_000;
    /** An interrupt would close any channel that the consumer is writing, so its last call gets this long to end. */
    private static final long LAST_CALL_S = 5;

    /** What is followed. */
    interface Source {
        /** For the next connection. */
        String path();

        /** That of a view. */
        default @Nullable Bbox box() {
            return null;
        }

        Messages read(InputStream stream);
    }

    interface Messages {
        Message next() throws IOException;
    }

    /** @param logTime how far the reply has come, or 0 if that says nothing about the node */
    record Message(long logTime, Runnable delivery) {}

    private record Connection(URI node, Nodes.Endless reply, Messages messages, Message first) {}

    private final Nodes nodes;
    private final Source source;
    private final Patience patience;
    private final LagWatch lag = new LagWatch();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Lock delivering = new ReentrantLock();
    private final Thread thread;
    private CompletableFuture<URI> fresher = new CompletableFuture<>();

    Follower(Nodes nodes, Source source, Duration leastPatience) throws IOException {
        this.nodes = nodes;
        this.source = source;
        patience = new Patience(leastPatience.toMillis(), MOST_PATIENCE_MS);
        Connection first =
                source.box() == null ? nodes.firstToAnswer(node -> connect(node, "")) : connect(null, OPENING_PATIENCE);
        thread = Thread.ofPlatform().name("harbor-follower").daemon().start(() -> run(first));
    }

    /**
     * Completes on {@link #close}. Fails with what the consumer threw, or with a {@link RefusedException} if the
     * token is revoked or the cursor has expired. While no node can be reached, it keeps trying.
     */
    public CompletableFuture<Void> done() {
        return done;
    }

    /** Returns once the consumer has had its last call. */
    @Override
    public void close() {
        done.complete(null);
        if (!thread.equals(Thread.currentThread())) {
            try {
                interruptBetweenCalls();
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void interruptBetweenCalls() throws InterruptedException {
        try {
            if (delivering.tryLock(LAST_CALL_S, TimeUnit.SECONDS)) {
                delivering.unlock();
            }
        } finally {
            thread.interrupt();
        }
    }

    private void deliver(Message message) {
        delivering.lock();
        try {
            if (!done.isDone()) {
                message.delivery.run();
            }
        } finally {
            delivering.unlock();
        }
    }

    private void run(Connection first) {
        try {
            follow(first);
            while (!done.isDone()) {
                reconnect();
            }
        } catch (RefusedException | InterruptedException | RuntimeException | Error e) {
            done.completeExceptionally(e);
        }
    }

    private void reconnect() throws RefusedException, InterruptedException {
        URI preferred = fresher.getNow(null);
        fresher = new CompletableFuture<>();
        try {
            follow(connect(preferred, HEAD_START));
        } catch (RefusedException e) {
            throw e;
        } catch (IOException e) {
            nodes.spares.turnTo();
            Thread.sleep(RETRY_DELAY);
        }
    }

    private void follow(Connection connection) {
        ImpatientStream wire = connection.reply.wire();
        nodes.spares.learnDuring(connection.reply);
        try (InputStream _ = connection.reply.body()) {
            for (Message message = connection.first; !done.isDone(); message = connection.messages.next()) {
                deliver(message);
                long nowMs = nowMs();
                if (lag.shouldLeave(message.logTime, wire.takeWaitedMs(), nowMs)) {
                    fresher = nodes.seekFresher(connection.node, lag.betterLagMs());
                }
                if (fresher.isDone()) {
                    break;
                }
                wire.setPatience(Duration.ofMillis(nodes.hasSeveral() ? patience.ms(nowMs) : MOST_PATIENCE_MS));
            }
        } catch (IOException e) {
            if (e instanceof HttpTimeoutException) {
                patience.onRanOut(nowMs());
            }
        }
        nodes.onFailure(connection.node);
    }

    private Connection connect(@Nullable URI preferred, Duration headStart) throws IOException {
        Bbox box = source.box();
        if (box != null && preferred == null) {
            return nodes.soonestToShow(box, this::connect, headStart, Connection::reply);
        }
        Connection connection = nodes.soonestToAnswer(
                preferred,
                node -> connect(node, ""),
                headStart,
                late -> late.reply.wire().close());
        if (box != null) {
            nodes.bringHome(box, connection.reply, Set.of());
        }
        return connection;
    }

    private Connection connect(URI node, String options) throws IOException, InterruptedException {
        Nodes.Endless reply = nodes.open(node, source.path() + options, OPENING_PATIENCE);
        try {
            Messages messages = source.read(reply.body());
            return new Connection(node, reply, messages, messages.next());
        } catch (FormatException | JacksonException e) {
            reply.body().close();
            throw new IOException("the reply is not from Harbor Watch: " + e.getMessage(), e);
        } catch (IOException | RuntimeException e) {
            reply.body().close();
            throw e;
        }
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
