package harborwatch.client;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;

import harborwatch.model.FormatException;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One call's observations, until each has its verdict. Each row is in the hands of one thread at a time. */
final class Packet {
    /** Allows for an error in what a node told of the cluster's time. */
    private static final long CLOCK_MARGIN_MS = 5_000;

    /**
     * Rows that travel together.
     *
     * @param failedAttempts how many attempts had an unknown outcome; any of them may yet save the rows
     * @param refusedAttempts how many attempts since then were refused; with none failed, 1 marks repeats
     * @param isDistress whether they go ahead of all others, in a request of their own
     */
    record Part(Packet packet, IntList rows, int failedAttempts, int refusedAttempts, boolean isDistress) {
        /** Rows that the sender would have refused, had the cluster not saved their ids. */
        static Part ofRepeats(Packet packet, IntList rows) {
            return new Part(packet, rows, 0, 1, false);
        }

        boolean isFresh() {
            return failedAttempts + refusedAttempts == 0;
        }

        /** Whether only its worker can say what becomes of a row. */
        boolean needsWorker(int row) {
            return mayWait() || (!isFresh() && (failedAttempts == 0 || packet.isInDoubt(row)));
        }

        /** Whether it is sent only to learn what became of it. */
        boolean isInquiry() {
            return failedAttempts > 0 && !isDistress && packet.isOverdue() && !isBacklog();
        }

        /** See {@link Outage}. */
        boolean isBacklog() {
            return !isDistress && packet.outage.hasHeldUp(packet.sentAt, !isFresh());
        }

        /** Whether a refusal would only make a backlog of it. */
        boolean mayWait() {
            return !isDistress && packet.outage.hasHeldUp(packet.sentAt, true);
        }

        Part withRows(IntList others, boolean areDistress) {
            return new Part(packet, others, failedAttempts, refusedAttempts, areDistress);
        }
    }

    final Observations observations;
    final CompletableFuture<Receipt> result = new CompletableFuture<>();

    final long sentAt;
    /** One of its deadlines passed too soon, so a node has told a wrong time. */
    volatile boolean wasMistimed;

    private final Outage outage;
    private final Receipt receipt;
    private final AtomicInteger unsettled;
    private final BitSet mayHaveArrived = new BitSet(0);
    /** For each row, the attempts that may have saved it. */
    private short[] doubts = {};
    /** The latest deadline of any attempt that went unanswered. */
    private long doubtEndsAt;

    private boolean isOverdue;

    Packet(Observations source, long now, Outage outage) {
        this.outage = outage;
        observations = new Observations(source.size());
        observations.addAll(source);
        sentAt = now;
        receipt = new Receipt(source.size());
        unsettled = new AtomicInteger(source.size());
    }

    /** Settles the invalid rows, and returns the others. */
    Part validRows() {
        var valid = new IntArrayList(observations.size());
        var rules = new ObservationRules();
        for (int row = 0; row < observations.size(); row++) {
            try {
                rules.enforceNext(observations, row);
                valid.add(row);
            } catch (FormatException e) {
                record(row, Verdict.INVALID, e.getMessage());
            }
        }
        settled(observations.size() - valid.size());
        return new Part(this, valid, 0, 0, false);
    }

    void record(int row, @Nullable Verdict verdict, @Nullable String detail) {
        receipt.set(row, verdict == Verdict.EXPIRED ? Verdict.OVERLOAD : verdict, detail);
    }

    synchronized void noteArrival(int row) {
        mayHaveArrived.set(row);
    }

    /** Settles a row that some attempt left unanswered. The refusal is true if each of those failed to connect. */
    synchronized void giveUp(int row, Verdict refusal, String lastAnswer) {
        if (mayHaveArrived.get(row)) {
            record(row, null, "an unanswered attempt may have saved it; the last: " + lastAnswer);
        } else {
            record(row, refusal, lastAnswer);
        }
    }

    /** Takes 1 for an attempt that went unanswered, and -1 if it turns out to have been refused. */
    synchronized void addDoubt(int row, int attempts) {
        doubts = doubts.length == 0 ? new short[observations.size()] : doubts;
        doubts[row] += (short) attempts;
    }

    synchronized void noteUnanswered(long deadline) {
        doubtEndsAt = Math.max(doubtEndsAt, deadline);
    }

    synchronized long doubtEndsAt() {
        return doubtEndsAt;
    }

    /** What is not saved yet could no longer be published in time. */
    synchronized void noteOverdue() {
        isOverdue = true;
    }

    private synchronized boolean isOverdue() {
        return isOverdue && doubtEndsAt != NO_DEADLINE;
    }

    synchronized boolean isInDoubt(int row) {
        return doubts.length > 0 && doubts[row] > 0;
    }

    void settled(int rows) {
        if (unsettled.addAndGet(-rows) == 0) {
            result.complete(receipt);
        }
    }

    /** The cluster no longer knows these rows as repeats, so resending could tell nothing. */
    boolean isExpired(long now) {
        return now - sentAt > Verdict.REPEAT_WINDOW_MS;
    }

    /** After an attempt of unknown outcome: true if that attempt could still save a row that was just refused. */
    boolean mayYetBeSaved(int row, Verdict refusal, long deadline, long now) {
        return refusal == Verdict.OVERLOAD
                || (refusal == Verdict.EXPIRED && deadline < doubtEndsAt())
                || (refusal == Verdict.FUTURE && observations.time[row] - now < Verdict.REPEAT_WINDOW_MS);
    }

    /** After an attempt of unknown outcome: true if a refusal does not show that the row has no saved copy. */
    boolean mayHaveBeenSaved(int row, Verdict refusal, long now, OptionalLong clusterTime) {
        long waitedMs = now - sentAt;
        // This machine's clock may be wrong, so without the cluster's the row is as old as a saved one can be.
        long ageMs = clusterTime.isPresent()
                ? clusterTime.getAsLong() - observations.time[row]
                : waitedMs + Verdict.LATE_AFTER_MS;
        boolean forgotten = refusal == Verdict.LATE
                && ageMs - waitedMs < Verdict.LATE_AFTER_MS + CLOCK_MARGIN_MS
                && ageMs > Verdict.REPEAT_WINDOW_MS - CLOCK_MARGIN_MS;
        return forgotten || refusal.ignoresRepeats();
    }
}
