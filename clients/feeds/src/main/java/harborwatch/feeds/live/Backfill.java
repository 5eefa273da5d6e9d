package harborwatch.feeds.live;

import com.google.common.util.concurrent.RateLimiter;
import harborwatch.feeds.live.Forwarder.Answer;
import harborwatch.feeds.live.Spool.Batch;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores reports that missed their time, as in an outage, as late positions. They wait in the spool, and go at a pace that leaves
 * a recovering cluster room for the present. Thread-safe.
 */
final class Backfill {
    static final long INTERVAL_MS = 250;

    private static final Logger log = LoggerFactory.getLogger(Backfill.class);
    private static final double WARNINGS_A_SECOND = 1.0 / 60;
    private static final int ROWS_AN_INTERVAL = 500;
    /** Those of a shard that is down must not hold up the others at once. */
    private static final int MOST_ROWS_IN_MEMORY = 50_000;
    /** Each is a file. A busy feed makes so many in half an hour. */
    private static final int MOST_BATCHES = 100_000;

    private record Waiting(
            long number, BitSet rows, @Nullable OwnClock datedBy, Consumer<Batch> onAnswered) {}

    private final Spool spool;
    private final Function<Observations, CompletableFuture<IntFunction<Answer>>> sender;
    private final RefusalLog refusals;
    private final ClusterTime time;
    private final Queue<Waiting> waiting = new LinkedBlockingQueue<>();
    private final AtomicLong rowsInMemory = new AtomicLong();
    private final AtomicLong stored = new AtomicLong();
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_A_SECOND);
    private int allowance;

    Backfill(
            Spool spool,
            Function<Observations, CompletableFuture<IntFunction<Answer>>> sender,
            RefusalLog refusals,
            ClusterTime time) {
        this.time = time;
        this.spool = spool;
        this.sender = sender;
        this.refusals = refusals;
    }

    boolean hasRoom() {
        return waiting.size() < MOST_BATCHES;
    }

    /** The batch must stay in the spool until {@code onAnswered} is told that each of those rows is stored or logged. */
    void add(long number, BitSet rows, @Nullable OwnClock datedBy, Consumer<Batch> onAnswered) {
        waiting.add(new Waiting(number, rows, datedBy, onAnswered));
    }

    /** A sensor whose clock is slow has nothing refused, and yet no ship on the screen. */
    void warnIfItCameLate(String sensor, long ageMs) {
        if (ageMs > Verdict.LATE_AFTER_MS && warnings.tryAcquire()) {
            log.warn(
                    "came-late sensor={} age_s={} detail=\"it is stored, but moves no track; if this goes on, check the sensor's clock\"",
                    sensor,
                    ageMs / 1000);
        }
    }

    long stored() {
        return stored.get();
    }

    /** For one thread, once in each interval. Nothing goes until the cluster's time is known, since a stored time is for good. */
    void sendSome() throws IOException {
        allowance = Math.min(0, allowance) + ROWS_AN_INTERVAL;
        while (time.isKnown() && allowance > 0 && rowsInMemory.get() < MOST_ROWS_IN_MEMORY && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            Batch batch = spool.read(next.number);
            var rows = new Observations();
            next.rows.stream().forEach(row -> rows.add(batch.rows(), row));
            if (next.datedBy != null) {
                next.datedBy.correct(rows, time);
            }
            allowance -= rows.size();
            rowsInMemory.addAndGet(batch.rows().size());
            var _ = sender.apply(rows).thenAccept(answers -> {
                note(rows, answers);
                rowsInMemory.addAndGet(-batch.rows().size());
                next.onAnswered.accept(batch);
            });
        }
    }

    private void note(Observations rows, IntFunction<Answer> answers) {
        for (int row = 0; row < rows.size(); row++) {
            Answer answer = answers.apply(row);
            if (answer.verdict() == Verdict.SAVED) {
                stored.incrementAndGet();
            } else {
                refusals.addObservation(
                        Verdict.LATE.label(), "nor was it stored as late: " + answer.detail(), rows, row);
            }
        }
    }
}
