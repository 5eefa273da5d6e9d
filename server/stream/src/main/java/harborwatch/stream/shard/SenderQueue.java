package harborwatch.stream.shard;

import harborwatch.model.ClosedAreas;
import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Answered;
import java.util.ArrayDeque;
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
    /** Whatever its rank, a row is refused once it has waited this much longer than a live queue or a burst may be. */
    private static final long GRACE_MS = 400;
    /** A shorter wait limits no credit. */
    private static final long HARMLESS_DELAY_MS = 150;

    private static final long OLD_AFTER_MS = 1_000;
    private static final long MEMORY_MS = 1_000;
    /** A queue that is too long is trimmed to this much work. Less would cut into every radar's burst. */
    private static final long TRIMMED_MS = 500;
    /** No queue holds more work than this many times its longest delay. */
    private static final double HOPELESS = 1.5;
    /** A gateway refuses blindly. So it lets this many times more through than is served, for the worker to choose from. */
    private static final int ROOM_TO_CHOOSE = 6;

    private static final int FEWEST_ROWS = 32;
    /** A step's upkeep looks like the cost of its rows. With fewer than these, it would make them ever dearer, and fewer. */
    private static final int USEFUL_ROWS = 1_000;

    private static final long STANDING_FOR_MS = 3_000;
    /** Dear, since a step that is too short costs little. */
    private static final double FIRST_MS_PER_ROW = 0.5;

    private record Queued(Batch batch, long sinceMs, long longestDelayMs) {}

    private final Deque<Queued> queue = new ArrayDeque<>();
    private final Triage triage = new Triage();
    private int waitingRows;
    private int takenRows;
    private double msPerRow = FIRST_MS_PER_ROW;
    private double usedMs;
    private double recentMs;
    private long activeAtMs;
    private boolean inBurst;
    private long standingUntilMs;
    private boolean backlogged;
    private int gateways = 1;
    private int credit = Answered.USUAL_CREDIT;
    // The rate at which it is served while it is backlogged. Both fade.
    private double servedRows;
    private double servedMs;

    void add(Batch batch, double virtualMs, long nowMs) {
        if (queue.isEmpty()) {
            usedMs = Math.max(usedMs, virtualMs);
            activeAtMs = nowMs;
        }
        triage.screen(batch);
        inBurst |= isMostlyOld(batch);
        queue.add(new Queued(batch, nowMs, longestDelayMs()));
        waitingRows += batch.wantedRows();
    }

    /** Refuses what is overdue. Not after a step that left nothing behind: then the worker was away, not overloaded. */
    void beginStep(List<Slice> slices, long nowMs, long realMs) {
        takenRows = 0;
        while (backlogged && !queue.isEmpty() && isOverdue(queue.getFirst(), nowMs, realMs)) {
            addNext(slices, Integer.MAX_VALUE, Verdict.OVERLOAD);
        }
    }

    /** Returns how many rows it took. */
    int take(List<Slice> slices, Verdict ifNew, double budgetMs, int budgetRows) {
        double useful = Math.clamp(HARMLESS_DELAY_MS / msPerRow, FEWEST_ROWS, USEFUL_ROWS);
        int room = (int) Math.min(budgetRows, Math.max(useful, budgetMs / msPerRow));
        while (!queue.isEmpty() && takenRows < room) {
            takenRows += addNext(slices, room - takenRows, ifNew);
        }
        return takenRows;
    }

    /** Corrects the cost of a row by normalised least mean squares, in logarithms. */
    void charge(double stepMs, double predictedStepMs, double sumOfSquares, double fading) {
        // A step with no rows is all upkeep, which no sender could have used.
        recentMs = recentMs * fading + stepMs * (predictedStepMs > 0 ? predictedMs() / predictedStepMs : 1);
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
    }

    /** The sender has lately left {@code spareMs} unused, beside its {@link #recentMs}. */
    void endStep(double stepMs, double elapsedMs, double spareMs, long nowMs) {
        double fading =
                backlogged || triage.isClosing() ? StrictMath.exp((double) (activeAtMs - nowMs) / MEMORY_MS) : 0;
        servedRows = servedRows * fading + takenRows;
        servedMs = servedMs * fading + (backlogged ? (double) (nowMs - activeAtMs) : stepMs);
        activeAtMs = nowMs;
        backlogged = !queue.isEmpty();
        inBurst &= backlogged;
        long delayMs = backlogged ? nowMs - queue.getFirst().sinceMs() : 0;
        double spare = !backlogged && spareMs > 0 ? spareMs / (spareMs + recentMs) : 0;
        triage.steer(Math.min(delayMs, TRIMMED_MS) - HARMLESS_DELAY_MS, spare, elapsedMs);
        limit(delayMs, nowMs);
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

    double recentMs() {
        return recentMs;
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

    boolean isClosing() {
        return triage.isClosing();
    }

    ClosedAreas closed() {
        return triage.closed();
    }

    Stream<Batch> waiting() {
        return queue.stream().map(Queued::batch);
    }

    private void limit(long delayMs, long nowMs) {
        boolean tooLong = delayMs > targetDelayMs(nowMs);
        if (tooLong || triage.isClosing() || (nowMs < standingUntilMs && delayMs > HARMLESS_DELAY_MS)) {
            standingUntilMs = nowMs + STANDING_FOR_MS;
        }
        boolean limited = servedRows > 0
                && (triage.isClosing() || (backlogged && (delayMs > HARMLESS_DELAY_MS || nowMs < standingUntilMs)));
        if (!limited) {
            credit = (int) Math.max(Answered.USUAL_CREDIT, BURST_DELAY_MS / msPerRow);
            gateways = 1;
            return;
        }
        double rowsPerMs = servedRows / Math.max(servedMs, 1);
        int keptRows = (int) (rowsPerMs * (tooLong ? TRIMMED_MS : HOPELESS * (double) longestDelayMs()));
        // The rate at which the first rows are served is too gloomy to go by.
        if (2 * delayMs > targetDelayMs(nowMs) && waitingRows > keptRows) {
            triage.trim(waiting().toList(), keptRows, rowsPerMs * (double) delayMs);
            waitingRows = waiting().mapToInt(Batch::wantedRows).sum();
        }
        credit = (int) (rowsPerMs * (double) creditMs(delayMs, nowMs));
        gateways = Math.max(1, (int)
                waiting().mapToInt(batch -> batch.submit.replyNode()).distinct().count());
    }

    /** Enough for a queue to pass its limit. One that stands is held at its limit, unless there is something to choose. */
    private long creditMs(long delayMs, long nowMs) {
        if (triage.hasChoice()) {
            return targetDelayMs(nowMs) + ROOM_TO_CHOOSE * (Math.min(delayMs, LIVE_DELAY_MS) + HARMLESS_DELAY_MS);
        }
        return nowMs < standingUntilMs ? STANDING_DELAY_MS : longestDelayMs() + HARMLESS_DELAY_MS;
    }

    /** {@code nowMs} leaves out pauses, and {@code realMs} does not. */
    private boolean isOverdue(Queued head, long nowMs, long realMs) {
        // A node that is short of CPU seems to pause all the time.
        if (triage.isClosing() && realMs - head.batch().arrivedAtMs > LIVE_DELAY_MS + GRACE_MS) {
            return true;
        }
        return nowMs - head.sinceMs() > Math.max(head.longestDelayMs(), longestDelayMs()) + GRACE_MS;
    }

    private long targetDelayMs(long nowMs) {
        return nowMs < standingUntilMs ? STANDING_DELAY_MS : longestDelayMs();
    }

    private long longestDelayMs() {
        return inBurst ? BURST_DELAY_MS : LIVE_DELAY_MS;
    }

    /** Returns how many rows it took that were not shed. */
    private int addNext(List<Slice> slices, int mostRows, Verdict ifNew) {
        Batch batch = queue.getFirst().batch();
        boolean wanted = batch.nextWanted(batch.next) == batch.next;
        Slice slice = batch.take(mostRows, ifNew);
        slices.add(slice);
        if (slice.isLast()) {
            queue.removeFirst();
        }
        int rows = wanted ? slice.rows() : 0;
        waitingRows -= rows;
        return rows;
    }

    private static boolean isMostlyOld(Batch batch) {
        long[] times = batch.submit.observations().time;
        int old = 0;
        for (int row = 0; row < batch.rows(); row++) {
            old += times[row] < batch.logTime - OLD_AFTER_MS ? 1 : 0;
        }
        return 3 * old > batch.rows();
    }
}
