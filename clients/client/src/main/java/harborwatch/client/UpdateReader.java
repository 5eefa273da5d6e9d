package harborwatch.client;

import harborwatch.model.UpdateFrame;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Follows the update stream from node to node. A batch is handed over only when its cursor has come, so each update is
 * seen exactly once, in order.
 */
public final class UpdateReader implements AutoCloseable {
    /** A node sends a cursor every 100 ms. */
    private static final Duration PATIENCE = Duration.ofMillis(300);

    interface Batches {
        UpdateBatch next() throws IOException;
    }

    private final Follower follower;

    UpdateReader(Nodes nodes, UpdateQuery query, Consumer<UpdateBatch> consumer) throws IOException {
        follower = new Follower(nodes, new Source(query, consumer), PATIENCE);
    }

    /** See {@link Follower#done}. */
    public CompletableFuture<Void> done() {
        return follower.done();
    }

    /** Returns once the consumer has had its last batch. */
    @Override
    public void close() {
        follower.close();
    }

    private static final class Source implements Follower.Source {
        private final Consumer<UpdateBatch> consumer;
        private UpdateQuery query;

        Source(UpdateQuery query, Consumer<UpdateBatch> consumer) {
            this.query = query;
            this.consumer = consumer;
        }

        @Override
        public String path() {
            return query.toPath();
        }

        @Override
        public Follower.Messages read(InputStream stream) {
            Batches batches = query.format() == Format.JSON ? new JsonBatches(stream) : () -> nextBinary(stream);
            return () -> {
                UpdateBatch batch = batches.next();
                return new Follower.Message(batch.logTime(), () -> {
                    consumer.accept(batch);
                    query = query.resumingAfter(batch.cursor());
                });
            };
        }

        private static UpdateBatch nextBinary(InputStream stream) throws IOException {
            var updates = new ArrayList<UpdateFrame.Updates>();
            while (true) {
                switch (UpdateFrame.read(stream)) {
                    case UpdateFrame.Updates commit -> updates.add(commit);
                    case UpdateFrame.Cursor cursor -> {
                        return new UpdateBatch(updates, cursor.text(), cursor.logTime());
                    }
                }
            }
        }
    }
}
