package harborwatch.client;

import harborwatch.model.UpdateFrame;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Follows the update stream on a thread of its own, and moves to another node when one fails or falls silent. A
 * batch is handed over only when its cursor has come, so each update is seen exactly once, in order.
 */
public final class UpdateReader implements AutoCloseable {
    /** A new stream waits for every shard, which can take an election. */
    private static final Duration OPENING_PATIENCE = Duration.ofSeconds(5);
    /** A node sends a cursor every 250 ms. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    interface Batches {
        UpdateBatch next() throws IOException;
    }

    private record Connection(URI node, InputStream stream, Batches batches, UpdateBatch first) {}

    private final Nodes nodes;
    private final Consumer<UpdateBatch> consumer;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Thread thread;
    private UpdateQuery query;

    UpdateReader(Nodes nodes, UpdateQuery query, Consumer<UpdateBatch> consumer) throws IOException {
        this.nodes = nodes;
        this.query = query;
        this.consumer = consumer;
        Connection first = nodes.firstToAnswer(this::connect);
        thread = Thread.ofPlatform().name("harbor-updates").daemon().start(() -> run(first));
    }

    /**
     * Completes on {@link #close}. Fails with what the consumer threw, or with a {@link RefusedException} if the
     * token is revoked or the cursor has expired. While no node can be reached, the reader keeps trying.
     */
    public CompletableFuture<Void> done() {
        return done;
    }

    /** Returns once the consumer has had its last batch. */
    @Override
    public void close() {
        done.complete(null);
        if (!thread.equals(Thread.currentThread())) {
            thread.interrupt();
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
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
        try {
            follow(nodes.firstToAnswer(this::connect));
        } catch (RefusedException e) {
            throw e;
        } catch (IOException e) {
            Thread.sleep(RETRY_DELAY);
        }
    }

    private void follow(Connection connection) {
        try (InputStream _ = connection.stream) {
            for (UpdateBatch batch = connection.first; !done.isDone(); batch = connection.batches.next()) {
                consumer.accept(batch);
                query = query.resumingAfter(batch.cursor());
            }
        } catch (IOException e) {
            nodes.onFailure(connection.node);
        }
    }

    private Connection connect(URI node) throws IOException, InterruptedException {
        Nodes.Endless reply = nodes.open(node, query.toPath(), OPENING_PATIENCE);
        InputStream stream = reply.body();
        try {
            Batches batches = query.format() == Format.JSON ? new JsonBatches(stream) : () -> nextBinary(stream);
            UpdateBatch first = batches.next();
            reply.wire().setPatience(PATIENCE);
            return new Connection(node, stream, batches, first);
        } catch (IOException | RuntimeException e) {
            stream.close();
            throw e;
        }
    }

    private static UpdateBatch nextBinary(InputStream stream) throws IOException {
        var updates = new ArrayList<UpdateFrame.Updates>();
        while (true) {
            switch (UpdateFrame.read(stream)) {
                case UpdateFrame.Updates commit -> updates.add(commit);
                case UpdateFrame.Cursor cursor -> {
                    return new UpdateBatch(updates, cursor.text());
                }
            }
        }
    }
}
