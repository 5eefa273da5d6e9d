package harborwatch.peer.kafka;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.peer.streams.Input;
import harborwatch.peer.streams.TrackingApp;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Does a gateway's work inside the client, where the peer is not charged for it: judges times, routes and batches. */
final class Intake implements AutoCloseable {
    private static final int MAX_ROWS_PER_RECORD = 10_000;

    private final CellMap cells;
    private final InstantSource clock;
    private final Producer<Integer, byte[]> producer;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final ByteWriter scratch = new ByteWriter();
    private final SavedIds savedIds = new SavedIds();
    private Batch open;

    private record Part(int partition, Observations rows) {}

    private final class Batch {
        final List<Part> parts = new ArrayList<>();
        final @Nullable Part[] filling = new Part[cells.foundingShards()];
        final CompletableFuture<Boolean> saved = new CompletableFuture<>();

        void add(Observations rows, int row) {
            int partition = cells.ownerAt(rows.latE7[row], rows.lonE7[row]);
            Part part = filling[partition];
            if (part == null || part.rows.size() == MAX_ROWS_PER_RECORD) {
                part = new Part(partition, new Observations(1024));
                filling[partition] = part;
                parts.add(part);
            }
            part.rows.add(rows, row);
        }
    }

    Intake(Producer<Integer, byte[]> producer, long batchMs, CellMap cells, InstantSource clock) {
        this.producer = producer;
        this.cells = cells;
        this.clock = clock;
        open = new Batch();
        var _ = timer.scheduleAtFixedRate(this::flush, batchMs, batchMs, TimeUnit.MILLISECONDS);
    }

    synchronized CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
        long nowMs = clock.millis();
        var verdicts = new Verdict[rows.size()];
        for (int row = 0; row < rows.size(); row++) {
            verdicts[row] = verdictAtAge(nowMs - rows.time[row]);
            if (verdicts[row] == Verdict.SAVED) {
                open.add(rows, row);
            }
        }
        return open.saved.thenApply(saved -> row -> switch (verdicts[row]) {
            case SAVED -> saved ? Verdict.SAVED : null;
            case LATE -> savedIds.contains(rows, row) ? Verdict.SAVED : Verdict.LATE;
            default -> verdicts[row];
        });
    }

    @Override
    public void close() {
        timer.shutdownNow();
        producer.close(Duration.ZERO);
    }

    private static Verdict verdictAtAge(long ageMs) {
        if (ageMs > Verdict.LATE_AFTER_MS) {
            return Verdict.LATE;
        }
        return -ageMs > Verdict.FUTURE_AFTER_MS ? Verdict.FUTURE : Verdict.SAVED;
    }

    private synchronized Batch takeBatch() {
        Batch full = open;
        open = new Batch();
        return full;
    }

    private void flush() {
        Batch batch = takeBatch();
        var _ = CompletableFuture.allOf(batch.parts.stream().map(this::produce).toArray(CompletableFuture[]::new))
                .whenComplete((_, failure) -> batch.saved.complete(failure == null));
    }

    private CompletableFuture<Boolean> produce(Part part) {
        var acknowledged = new CompletableFuture<Boolean>();
        byte[] value = new Input.Reports(part.rows).toBytes(scratch);
        var record = new ProducerRecord<>(TrackingApp.OBSERVATIONS, part.partition, part.partition, value);
        var _ = producer.send(record, (_, failure) -> {
            if (failure == null) {
                savedIds.add(part.rows, clock.millis());
                acknowledged.complete(true);
            } else {
                acknowledged.completeExceptionally(failure);
            }
        });
        return acknowledged;
    }
}
