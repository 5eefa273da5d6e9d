package harborwatch.feeds.live;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harborwatch.client.Receipt;
import harborwatch.client.Sender;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.live.Spool.Batch;
import harborwatch.feeds.live.Spool.Progress;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Numbers reports, spools them, and sends them until each is saved or logged as refused. Thread-safe. */
final class Forwarder {
    /** Past this, readers wait, and TCP holds the sensor back. */
    private static final int MAX_UNSPOOLED_ROWS = 50_000;

    private static final int MAX_SENSORS = 100_000;
    private static final long OVERLOAD_RETRY_MS = 500;
    /** The cluster forgets a saved id a minute after its time. The rest allows for a difference in clocks. */
    private static final long SURELY_REMEMBERED_MS = Verdict.REPEAT_WINDOW_MS - 5_000;

    private final Spool spool;
    private final Sender sender;
    private final RefusalLog refusals;
    private final InstantSource clock;
    private final Consumer<Throwable> onFailure;
    private final Object spooling = new Object();
    private final Map<String, long[]> nextSeqBySensor = new Recent<>(MAX_SENSORS);
    private final LongAdder saved = new LongAdder();
    private Observations unspooled = new Observations();
    private Progress progress;
    private long unanswered;

    Forwarder(
            Spool spool,
            Progress start,
            Sender sender,
            RefusalLog refusals,
            InstantSource clock,
            Consumer<Throwable> onFailure) {
        this.spool = spool;
        this.progress = start;
        this.sender = sender;
        this.refusals = refusals;
        this.clock = clock;
        this.onFailure = onFailure;
    }

    void resendRecovered() {
        for (Batch batch : spool.takeRecovered()) {
            synchronized (this) {
                unanswered += batch.rows().size();
            }
            send(batch, batch.rows(), true);
        }
    }

    /** Takes a copy of the rows. Unless they {@code haveIds} from their sender, they are given new numbers. */
    synchronized void submit(Observations rows, boolean haveIds) throws InterruptedException {
        while (unspooled.size() >= MAX_UNSPOOLED_ROWS) {
            wait();
        }
        int first = unspooled.size();
        unspooled.addAll(rows);
        long nextSeq = progress.nextSeq();
        for (int row = first; row < unspooled.size() && !haveIds; row++) {
            long[] next = nextSeqBySensor.computeIfAbsent(unspooled.sensor[row], _ -> new long[] {progress.nextSeq()});
            unspooled.seq[row] = next[0]++;
            nextSeq = Math.max(nextSeq, next[0]);
        }
        progress = new Progress(progress.source(), progress.reports() + rows.size(), nextSeq);
        unanswered += rows.size();
    }

    /** Spools and sends what has been submitted. */
    void flush() throws IOException {
        Batch batch;
        synchronized (spooling) {
            Observations rows;
            Progress reached;
            synchronized (this) {
                if (unspooled.size() == 0) {
                    return;
                }
                rows = unspooled;
                reached = progress;
                unspooled = new Observations();
                notifyAll();
            }
            batch = spool.append(reached, rows);
        }
        send(batch, batch.rows(), false);
    }

    /** Records that the source was read to its end, so that the next run begins it anew. */
    void forgetPosition() throws IOException {
        synchronized (spooling) {
            spool.settle(spool.append(new Progress("", 0, nextSeq()), new Observations(0)));
        }
    }

    long saved() {
        return saved.sum();
    }

    synchronized long unanswered() {
        return unanswered;
    }

    private synchronized long nextSeq() {
        return progress.nextSeq();
    }

    /** {@code inDoubt} if an earlier run may have sent the rows. */
    private void send(Batch batch, Observations rows, boolean inDoubt) {
        var _ = sender.send(rows)
                .thenAccept(receipt -> onReceipt(batch, rows, receipt, inDoubt))
                .exceptionally(failure -> {
                    onFailure.accept(failure.getCause());
                    return null;
                });
    }

    private void onReceipt(Batch batch, Observations rows, Receipt receipt, boolean inDoubt) {
        var again = new Observations();
        long now = clock.millis();
        for (int row = 0; row < rows.size(); row++) {
            Verdict verdict = receipt.verdict(row);
            long ageMs = now - rows.time[row];
            if (verdict == Verdict.SAVED) {
                saved.increment();
            } else if (verdict == Verdict.OVERLOAD && Math.abs(ageMs) < Verdict.LATE_AFTER_MS) {
                again.add(rows, row);
            } else if (verdict == null) {
                refusals.addObservation("unknown", receipt.detail(row), rows, row);
            } else if (inDoubt && (verdict == Verdict.OVERLOAD || ageMs > SURELY_REMEMBERED_MS)) {
                refusals.addObservation("unknown", "it may have been saved before this feed restarted", rows, row);
            } else {
                refusals.addObservation(verdict.label(), receipt.detail(row), rows, row);
            }
        }
        if (again.size() > 0) {
            CompletableFuture.delayedExecutor(OVERLOAD_RETRY_MS, MILLISECONDS)
                    .execute(() -> send(batch, again, inDoubt));
        } else {
            settle(batch);
        }
    }

    private void settle(Batch batch) {
        try {
            refusals.flush();
            spool.settle(batch);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        synchronized (this) {
            unanswered -= batch.rows().size();
        }
    }
}
