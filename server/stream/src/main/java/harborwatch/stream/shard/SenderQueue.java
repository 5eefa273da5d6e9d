package harborwatch.stream.shard;

import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Answered;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * One sender's batches, oldest first, and what its rows cost. Only the time that they have really waited counts as
 * overload. As in CoDel, a burst may fill a long queue, but one that stays full is kept short.
 */
final class SenderQueue {
    /** For a flush, or the pile that a takeover leaves. It leaves time, within the 3 s promised, to commit and forward. */
    private static final long BURST_DELAY_MS = 1_900;

    private static final long LIVE_DELAY_MS = 1_000;
    private static final long STANDING_DELAY_MS = 300;
    /** Credit aims at a delay. A row is refused once it has waited this much longer. */
    private static final long GRACE_MS = 400;
    /** A shorter wait limits no credit. */
    private static final long HARMLESS_DELAY_MS = 150;

    private static final long OLD_AFTER_MS = 1_000;
    private static final long MEMORY_MS = 1_000;
    private static final double OVERDRAFT = 1.25;
    private static final int FEWEST_ROWS = 32;
    /** A step's upkeep looks like the cost of its rows. With fewer than these, it would make them ever dearer, and fewer. */
    private static final int USEFUL_ROWS = 1_000;

    private static final long STANDING_FOR_MS = 3_000;
    /** Dear, since a step that is too short costs little. */
    private static final double FIRST_MS_PER_ROW = 0.5;

    private record Queued(Batch batch, long sinceMs, long targetDelayMs) {}

    private final Deque<Queued> queue = new ArrayDeque<>();
    private final List<Batch> beyondCredit = new ArrayList<>();
    private int waitingRows;
    private int takenRows;
    private double msPerRow = FIRST_MS_PER_ROW;
    private double usedMs;
    private long activeAtMs;
    private boolean inBurst;
    private long standingUntilMs;
    private boolean backlogged;
    private boolean limited;
    private int gateways = 1;
    private int credit = Answered.USUAL_CREDIT;
    // The rate at which it is served while it is backlogged. Both fade.
    private double servedRows;
    private double servedMs;

    void add(Batch batch, long logTime, double virtualMs, long nowMs) {
        if (queue.isEmpty()) {
            usedMs = Math.max(usedMs, virtualMs);
            activeAtMs = nowMs;
        }
        // A gateway cannot refuse unread a body that is also for other shards.
        if (limited && waitingRows > OVERDRAFT * credit && batch.rows() > 0) {
            beyondCredit.add(batch);
            return;
        }
        inBurst |= isMostlyOld(batch, logTime);
        queue.add(new Queued(batch, nowMs, targetDelayMs(nowMs)));
        waitingRows += batch.rows();
    }

    /** Refuses what is overdue. Not after a step that left nothing behind: then the worker was away, not overloaded. */
    void beginStep(List<Slice> slices, long nowMs) {
        takenRows = 0;
        for (Batch batch : beyondCredit) {
            slices.add(new Slice(batch, 0, batch.rows(), Verdict.OVERLOAD));
            batch.next = batch.rows();
        }
        beyondCredit.clear();
        while (backlogged && !queue.isEmpty() && isOverdue(queue.getFirst(), nowMs)) {
            slices.add(next(Integer.MAX_VALUE, Verdict.OVERLOAD));
        }
    }

    /** Returns how many rows it took. */
    int take(List<Slice> slices, Verdict ifNew, double budgetMs, int budgetRows) {
        double useful = Math.clamp(HARMLESS_DELAY_MS / msPerRow, FEWEST_ROWS, USEFUL_ROWS);
        int room = (int) Math.min(budgetRows, Math.max(useful, budgetMs / msPerRow));
        while (!queue.isEmpty() && takenRows < room) {
            slices.add(next(room - takenRows, ifNew));
            takenRows += slices.getLast().rows();
        }
        return takenRows;
    }

    /** Corrects the cost of a row by normalised least mean squares, in logarithms. */
    void endStep(double stepMs, double predictedStepMs, double sumOfSquares, long nowMs) {
        if (takenRows > 0) {
            double share = predictedMs() / predictedStepMs;
            double error = Math.clamp(stepMs / predictedStepMs, 1.0 / 8, 64);
            // A pause that fell in its step must not cost a sender its next many turns.
            usedMs += share * Math.min(predictedStepMs * error, Math.max(predictedStepMs, HARMLESS_DELAY_MS));
            // Slowly, since steps are noisy, unless the others have been kept waiting.
            double gain = stepMs > 2 * HARMLESS_DELAY_MS ? 1 : 0.5;
            msPerRow = Math.max(
                    msPerRow * StrictMath.pow(error, gain * predictedMs() * predictedStepMs / sumOfSquares), 1e-4);
        }
        double fading = backlogged ? StrictMath.exp((double) (activeAtMs - nowMs) / MEMORY_MS) : 0;
        servedRows = servedRows * fading + takenRows;
        servedMs = servedMs * fading + (backlogged ? (double) (nowMs - activeAtMs) : stepMs);
        activeAtMs = nowMs;
        backlogged = !queue.isEmpty();
        inBurst &= backlogged;
        setCredit(backlogged ? nowMs - queue.getFirst().sinceMs() : 0, nowMs);
    }

    void allowBurst() {
        inBurst = true;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** True if the last step left some of its rows behind. */
    boolean isBacklogged() {
        return backlogged && !queue.isEmpty();
    }

    boolean isIdleSince(long timeMs) {
        return queue.isEmpty() && activeAtMs < timeMs;
    }

    double usedMs() {
        return usedMs;
    }

    double waitingMs() {
        return waitingRows * msPerRow;
    }

    /** Of the rows in this step. */
    double predictedMs() {
        return takenRows * msPerRow;
    }

    int credit() {
        return credit / gateways;
    }

    Stream<Batch> waiting() {
        return Stream.concat(queue.stream().map(Queued::batch), beyondCredit.stream());
    }

    private void setCredit(long delayMs, long nowMs) {
        if (delayMs > targetDelayMs(nowMs) * (nowMs < standingUntilMs ? 0.5 : 1)) {
            standingUntilMs = nowMs + STANDING_FOR_MS;
        }
        limited = backlogged && (delayMs > HARMLESS_DELAY_MS || nowMs < standingUntilMs) && servedRows > 0;
        credit = limited
                ? (int) (servedRows / servedMs * (double) (targetDelayMs(nowMs) + HARMLESS_DELAY_MS))
                : (int) Math.max(Answered.USUAL_CREDIT, BURST_DELAY_MS / msPerRow);
        gateways = limited
                ? Math.max(1, (int) waiting()
                        .mapToInt(batch -> batch.submit.replyNode())
                        .distinct()
                        .count())
                : 1;
    }

    private boolean isOverdue(Queued head, long nowMs) {
        return nowMs - head.sinceMs() > Math.max(head.targetDelayMs(), targetDelayMs(nowMs)) + GRACE_MS;
    }

    private long targetDelayMs(long nowMs) {
        if (nowMs < standingUntilMs) {
            return STANDING_DELAY_MS;
        }
        return inBurst ? BURST_DELAY_MS : LIVE_DELAY_MS;
    }

    private Slice next(int mostRows, Verdict ifNew) {
        Batch batch = queue.getFirst().batch();
        var slice = new Slice(batch, batch.next, batch.next + Math.min(mostRows, batch.rows() - batch.next), ifNew);
        batch.next = slice.to();
        waitingRows -= slice.rows();
        if (slice.isLast()) {
            queue.removeFirst();
        }
        return slice;
    }

    private static boolean isMostlyOld(Batch batch, long logTime) {
        long[] times = batch.submit.observations().time;
        int old = 0;
        for (int row = 0; row < batch.rows(); row++) {
            old += times[row] < logTime - OLD_AFTER_MS ? 1 : 0;
        }
        return 3 * old > batch.rows();
    }
}
