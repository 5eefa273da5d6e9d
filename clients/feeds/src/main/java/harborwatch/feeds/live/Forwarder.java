package harborwatch.feeds.live;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harborwatch.client.Receipt;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.live.Spool.Batch;
import harborwatch.feeds.live.Spool.Progress;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Numbers reports, spools them, and sends them until each is saved or logged as refused. Thread-safe. */
final class Forwarder {
    private static final Logger log = LoggerFactory.getLogger(Forwarder.class);
    /** Past this, readers wait, and TCP holds the sensor back. */
    private static final int MAX_UNSPOOLED_ROWS = 50_000;

    private static final int MAX_SENSORS = 100_000;
    private static final long OVERLOAD_RETRY_MS = 500;
    /** The cluster forgets a saved id a minute after its time. The rest allows for a difference in clocks. */
    private static final long SURELY_REMEMBERED_MS = Verdict.REPEAT_WINDOW_MS - 5_000;

    /** A report that is older as it comes is from a wrong clock or an old recording, and is only logged. */
    private static final long LONGEST_BACKLOG_MS = Units.HOUR / 2;
    /** By this much the cluster may find a report late before this feed does. */
    private static final long CLOCKS_DIFFER_MS = 5_000;

    /** What became of a row, as in a {@link Receipt}. */
    record Answer(@Nullable Verdict verdict, String detail) {
        static IntFunction<Answer> byRow(Receipt receipt) {
            return row -> new Answer(receipt.verdict(row), receipt.detail(row));
        }
    }

    /** {@code overdue} are its rows that are to be stored as late positions. */
    private record Pending(@Nullable Batch spooled, int rows, long elapsedMs, BitSet overdue) {
        Pending(@Nullable Batch spooled, int rows, long elapsedMs) {
            this(spooled, rows, elapsedMs, new BitSet(0));
        }
    }

    /** A batch that waits in the spool alone, until there is room for it in memory. */
    private record Parked(long number, long elapsedMs, boolean inDoubt) {}

    private final Spool spool;
    private final RandomGenerator random;
    private final Function<Observations, CompletableFuture<IntFunction<Answer>>> sender;
    private final Backfill backfill;
    private final RefusalLog refusals;
    private final CallForwarder calls;
    private final ClusterTime time;
    private final InstantSource machine;
    private final InstantSource clock;
    private final Consumer<Throwable> onFailure;
    private final Object spooling = new Object();
    private final Map<String, long[]> nextSeqBySensor = new Recent<>(MAX_SENSORS);
    private final LongAdder saved = new LongAdder();

    /** Those that have their answers, and may be the only copy of a call that the disk has not taken yet. */
    private final List<Batch> answered = new ArrayList<>();

    private final Queue<Parked> parked = new ConcurrentLinkedQueue<>();
    private final Queue<Parked> old = new ConcurrentLinkedQueue<>();
    private final AtomicLong rowsInMemory = new AtomicLong();
    private volatile boolean isLate;
    private volatile long mostInMemory = Long.MAX_VALUE;
    private Observations unspooled = new Observations();
    private BitSet unnumbered = new BitSet();
    private Progress progress;
    private boolean isDiskFull;
    private long unanswered;

    Forwarder(
            Spool spool,
            Progress start,
            Function<Observations, CompletableFuture<IntFunction<Answer>>> sender,
            Backfill backfill,
            RefusalLog refusals,
            CallForwarder calls,
            InstantSource machine,
            ClusterTime time,
            RandomGenerator random,
            Consumer<Throwable> onFailure) {
        this.spool = spool;
        this.progress = start;
        this.sender = sender;
        this.backfill = backfill;
        this.refusals = refusals;
        this.calls = calls;
        this.time = time;
        this.machine = machine;
        clock = time.orElse(machine);
        this.random = random;
        this.onFailure = onFailure;
    }

    /** For a sender that never gives up, and takes late positions. Further rows wait in the spool. */
    void holdAtMost(int rows) {
        isLate = true;
        mostInMemory = rows;
    }

    void resendRecovered() throws IOException {
        for (Spool.Recovered left : spool.takeRecovered()) {
            Batch batch = spool.read(left.number());
            synchronized (this) {
                unanswered += batch.rows().size();
            }
            var pending = new Pending(batch, batch.rows().size(), time.elapsedMs() - left.ageMs());
            if (isLate || left.ageMs() <= Verdict.REPEAT_WINDOW_MS) {
                sendOrPark(pending, batch.rows(), true);
            } else if (hasSignal(batch.rows())) {
                giveUpAsLate(batch, pending.elapsedMs);
            } else {
                old.add(new Parked(left.number(), pending.elapsedMs, true));
            }
        }
    }

    /** For one thread, after {@link #resendRecovered}. A long outage's batches take minutes, for which no source must wait. */
    void sortOutOld() throws IOException {
        for (Parked next = old.poll(); next != null && !Thread.currentThread().isInterrupted(); next = old.poll()) {
            giveUpAsLate(spool.read(next.number), next.elapsedMs);
        }
    }

    /** The cluster could only refuse it, and would keep new reports waiting meanwhile. */
    private void giveUpAsLate(Batch batch, long elapsedMs) {
        var pending = new Pending(batch, batch.rows().size(), elapsedMs);
        rowsInMemory.addAndGet(pending.rows);
        onReceipt(pending, batch.rows(), row -> row, _ -> new Answer(Verdict.LATE, ""), true);
    }

    private static boolean hasSignal(Observations rows) {
        return IntStream.range(0, rows.size()).anyMatch(row -> CallForwarder.signalIn(rows, row) != null);
    }

    /** For one thread. */
    void sendParked() throws IOException {
        while (hasRoom()) {
            Parked next = parked.poll();
            if (next == null) {
                return;
            }
            Batch batch = spool.read(next.number);
            rowsInMemory.addAndGet(batch.rows().size());
            send(new Pending(batch, batch.rows().size(), next.elapsedMs), batch.rows(), row -> row, next.inDoubt);
        }
    }

    private boolean hasRoom() {
        return rowsInMemory.get() < mostInMemory;
    }

    private void sendOrPark(Pending batch, Observations rows, boolean inDoubt) {
        if (hasRoom()) {
            rowsInMemory.addAndGet(batch.rows);
            send(batch, rows, row -> row, inDoubt);
            return;
        }
        calls.submitLate(rows);
        if (batch.spooled != null) {
            parked.add(new Parked(batch.spooled.number(), batch.elapsedMs, inDoubt));
            return;
        }
        for (int row = 0; row < rows.size(); row++) {
            refusals.addObservation(
                    Verdict.OVERLOAD.label(), "too many wait for the cluster, and the spool is full", rows, row);
        }
        synchronized (this) {
            unanswered -= batch.rows;
        }
    }

    /** Takes a copy of the rows. Unless they {@code haveIds} from their sender, they are given new numbers. */
    synchronized void submit(Observations rows, boolean haveIds) throws InterruptedException {
        while (unspooled.size() >= MAX_UNSPOOLED_ROWS) {
            wait();
        }
        if (!haveIds) {
            unnumbered.set(unspooled.size(), unspooled.size() + rows.size());
        }
        unspooled.addAll(rows);
        unanswered += rows.size();
    }

    /** Spools and sends what has been submitted. While the disk is full, it only sends. */
    void flush() {
        saveCalls();
        Batch batch;
        Observations rows;
        synchronized (spooling) {
            BitSet toNumber;
            synchronized (this) {
                if (unspooled.size() == 0) {
                    return;
                }
                rows = unspooled;
                toNumber = unnumbered;
                unspooled = new Observations();
                unnumbered = new BitSet();
                notifyAll();
            }
            progress = new Progress(progress.source(), progress.reports() + rows.size(), progress.nextSeq());
            number(rows, toNumber);
            boolean isByOwnClock = !isLate && OwnClock.mayStillDate(machine.millis(), time);
            batch = spool.append(progress, rows, isByOwnClock ? machine.millis() : 0);
            if (batch == null && !isDiskFull) {
                log.warn("spool-full detail=\"reports are sent unspooled, so a crash would lose the unanswered\"");
                // The next run goes on from the last number that was spooled, and must not meet these.
                nextSeqBySensor.clear();
                progress = new Progress(progress.source(), progress.reports(), Progress.firstSeq(random));
                number(rows, toNumber);
            }
            isDiskFull = batch == null;
        }
        sendOrPark(new Pending(batch, rows.size(), time.elapsedMs()), rows, false);
    }

    /** Records that the source was read to its end, so that the next run begins it anew. */
    void forgetPosition() {
        synchronized (spooling) {
            Batch empty = spool.append(new Progress("", 0, progress.nextSeq()), new Observations(0), 0);
            if (empty != null) {
                spool.settle(empty);
            }
        }
    }

    long saved() {
        return saved.sum();
    }

    synchronized long unanswered() {
        return unanswered;
    }

    private void number(Observations rows, BitSet which) {
        long firstFree = progress.nextSeq();
        long nextSeq = firstFree;
        for (int row = which.nextSetBit(0); row >= 0; row = which.nextSetBit(row + 1)) {
            long[] next = nextSeqBySensor.computeIfAbsent(rows.sensor[row], _ -> new long[] {firstFree});
            rows.seq[row] = next[0]++;
            nextSeq = Math.max(nextSeq, next[0]);
        }
        progress = new Progress(progress.source(), progress.reports(), nextSeq);
    }

    /** {@code inDoubt} if an earlier run may have sent the rows. {@code places} gives each one's row in the batch. */
    private void send(Pending batch, Observations rows, IntUnaryOperator places, boolean inDoubt) {
        var _ = sender.apply(rows)
                .thenAccept(receipt -> onReceipt(batch, rows, places, receipt, inDoubt))
                .exceptionally(failure -> {
                    onFailure.accept(failure.getCause());
                    return null;
                });
    }

    private void onReceipt(
            Pending batch, Observations rows, IntUnaryOperator places, IntFunction<Answer> answers, boolean inDoubt) {
        var again = new Observations();
        var againPlaces = new IntArrayList();
        boolean knowsAges = time.isKnown();
        long now = clock.millis();
        long ownClockMs = batch.spooled == null ? 0 : batch.spooled.ownClockMs();
        boolean isByOwnClock = ownClockMs != 0;
        boolean mayBeSaved = inDoubt;
        for (int row = 0; row < rows.size(); row++) {
            Answer answer = answers.apply(row);
            Verdict verdict = answer.verdict;
            long ageMs = now - rows.time[row];
            if (verdict == Verdict.SAVED) {
                saved.increment();
            } else if (verdict == Verdict.OVERLOAD
                    && Math.abs(time.isKnown() ? ageMs : time.elapsedMs() - batch.elapsedMs) < Verdict.LATE_AFTER_MS) {
                again.add(rows, row);
                againPlaces.add(places.applyAsInt(row));
            } else if ((verdict == null || verdict == Verdict.LATE || verdict == Verdict.OVERLOAD)
                    && canBeStoredLate(batch, rows, row, ageMs)) {
                mayBeSaved |= verdict == null;
                batch.overdue.set(places.applyAsInt(row));
                backfill.warnIfItCameLate(
                        rows.sensor[row], isByOwnClock ? ownClockMs - rows.time[row] : ageAsItCameMs(batch, ageMs));
            } else if (verdict == Verdict.LATE && isByOwnClock && !knowsAges && ageMs < Verdict.LATE_AFTER_MS) {
                // This clock seems slow. The cluster's time, which is asked for meanwhile, will tell.
                again.add(rows, row);
                againPlaces.add(places.applyAsInt(row));
            } else if (verdict == null) {
                refusals.addObservation("unknown", answer.detail, rows, row);
            } else if (inDoubt && (verdict.ignoresRepeats() || ageMs > SURELY_REMEMBERED_MS)) {
                refusals.addObservation(
                        "unknown",
                        "it may have been saved before this feed restarted; now it is " + verdict.label(),
                        rows,
                        row);
            } else {
                refusals.addObservation(verdict.label(), answer.detail, rows, row);
            }
            // A report may be too late or too early to be an observation, but its distress is still news.
            if (verdict != Verdict.SAVED && verdict != Verdict.FORBIDDEN && verdict != Verdict.MUTED) {
                calls.submit(rows, row, batch.elapsedMs);
            }
        }
        if (again.size() > 0) {
            CompletableFuture.delayedExecutor(OVERLOAD_RETRY_MS, MILLISECONDS)
                    .execute(() -> send(batch, again, againPlaces::getInt, inDoubt));
            return;
        }
        rowsInMemory.addAndGet(-batch.rows);
        if (batch.spooled == null || batch.overdue.isEmpty()) {
            settle(batch.spooled, batch.rows);
        } else {
            backfill.add(
                    batch.spooled.number(),
                    batch.overdue,
                    isByOwnClock ? new OwnClock(ownClockMs, batch.elapsedMs, mayBeSaved) : null,
                    done -> settle(done, done.rows().size()));
        }
    }

    private boolean canBeStoredLate(Pending batch, Observations rows, int row, long ageMs) {
        return !isLate
                && batch.spooled != null
                && rows.identity[row] != Identity.NONE
                && !UntrackedReport.is(rows, row)
                && ageMs > Verdict.LATE_AFTER_MS - CLOCKS_DIFFER_MS
                && ageAsItCameMs(batch, ageMs) < LONGEST_BACKLOG_MS
                && backfill.hasRoom();
    }

    private long ageAsItCameMs(Pending batch, long ageMs) {
        return ageMs - (time.elapsedMs() - batch.elapsedMs);
    }

    private void settle(@Nullable Batch spooled, int count) {
        refusals.flush();
        if (spooled != null) {
            if (!hasSignal(spooled.rows())) {
                spool.settle(spooled);
            } else {
                synchronized (answered) {
                    answered.add(spooled);
                }
            }
        }
        saveCalls();
        synchronized (this) {
            unanswered -= count;
        }
    }

    void saveCalls() {
        synchronized (answered) {
            if (calls.save()) {
                answered.forEach(spool::settle);
                answered.clear();
            }
        }
    }
}
