package harborwatch.stream.shard;

import harborwatch.model.ClosedAreas;
import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Shares a worker's time among senders, by fair queueing: each step serves first those who have had least of it. A step
 * has a budget of time and of bytes, and what does not fit is carried over. This is the cluster's only control of load.
 */
final class FairQueue {
    private static final double STEP_MS = 40;
    /** About 3 MB of record, and within the log's limit even if every row has the longest names. */
    private static final int STEP_ROWS = 16_000;
    /** A longer step, or gap between steps, was a pause of the process or the log, which is no sign of overload. */
    private static final long LONGEST_GAP_MS = 400;

    /** A new worker runs code that is not compiled yet, which doing the work cures. */
    private static final long COLD_FOR_MS = 10_000;

    private static final double RECENT_MS = 300;
    private static final long FORGET_SENDER_AFTER_MS = 10_000;

    private final Map<Integer, SenderQueue> senders = new TreeMap<>();
    private final List<SenderQueue> served = new ArrayList<>();
    /** The time that the sender who was served last had had. One who was idle starts from here, and saves none up. */
    private double virtualMs;

    private double predictedMs;
    private double recentIdleMs;
    private long lastEventMs;
    private long awakeMs;
    private long gapMs;
    private long warmAtMs = Long.MAX_VALUE;
    private long stepEndedAtMs;

    FairQueue(long nowMs) {
        lastEventMs = nowMs;
    }

    void add(Submit submit, long logTime, long nowMs) {
        advanceTo(nowMs);
        SenderQueue queue = senders.computeIfAbsent(submit.sender(), _ -> new SenderQueue());
        warmAtMs = submit.observations().size() > 0 ? Math.min(warmAtMs, awakeMs + COLD_FOR_MS) : warmAtMs;
        if (awakeMs < warmAtMs) {
            queue.allowBurst();
        }
        queue.add(new Batch(submit, nowMs, logTime), virtualMs, awakeMs);
    }

    boolean isEmpty() {
        return senders.values().stream().allMatch(SenderQueue::isEmpty);
    }

    /** True while any sender has areas closed. */
    boolean isClosing() {
        return senders.values().stream().anyMatch(SenderQueue::isClosing);
    }

    /** True if nothing is gained by waiting for more. */
    boolean hasFullStep() {
        double waitingMs = 0;
        for (SenderQueue queue : senders.values()) {
            waitingMs += queue.isBacklogged() ? STEP_MS : queue.waitingMs();
        }
        return waitingMs >= STEP_MS;
    }

    /** A slow log takes fewer records, so a step may be as long as half the wait before it. */
    List<Slice> takeStep(Verdict ifNew, long nowMs) {
        advanceTo(nowMs);
        gapMs = 0;
        senders.values().removeIf(queue -> queue.isIdleSince(awakeMs - FORGET_SENDER_AFTER_MS));
        var slices = new ArrayList<Slice>();
        served.clear();
        for (SenderQueue queue : senders.values()) {
            queue.beginStep(slices, awakeMs, nowMs);
            served.add(queue);
        }
        served.sort(Comparator.comparingDouble(queue -> queue.usedMs() + Math.min(queue.waitingMs(), STEP_MS)));
        double budgetMs = Math.clamp((double) (awakeMs - stepEndedAtMs) / 2, STEP_MS, LONGEST_GAP_MS / 2.0);
        int rows = 0;
        predictedMs = 0;
        for (SenderQueue queue : served) {
            // A sliver would say little of what its sender costs, and the others would be charged for the error.
            if (!queue.isEmpty()
                    && rows < STEP_ROWS
                    && budgetMs - predictedMs >= Math.min(queue.waitingMs(), budgetMs / 2)) {
                virtualMs = Math.max(virtualMs, queue.usedMs());
                rows += queue.take(slices, ifNew, budgetMs - predictedMs, STEP_ROWS - rows);
                predictedMs += queue.predictedMs();
            }
        }
        return slices;
    }

    /** Charges the step to its senders, in proportion to what their rows were expected to cost. */
    void onStepDone(double tookMs, long nowMs) {
        advanceTo(nowMs);
        gapMs = 0;
        double elapsedMs = (double) (awakeMs - stepEndedAtMs);
        double fading = StrictMath.exp(-elapsedMs / RECENT_MS);
        recentIdleMs = recentIdleMs * fading + Math.max(0, elapsedMs - tookMs);
        double sumOfSquares = 0;
        for (SenderQueue queue : served) {
            sumOfSquares += queue.predictedMs() * queue.predictedMs();
        }
        double mostMs = 0;
        for (SenderQueue queue : served) {
            queue.charge(tookMs, predictedMs, sumOfSquares, fading);
            mostMs = Math.max(mostMs, queue.recentMs());
        }
        for (SenderQueue queue : served) {
            // It could have had the idle time, and drawn level with the sender who had most.
            queue.endStep(tookMs, elapsedMs, recentIdleMs + (mostMs - queue.recentMs()) / 2, awakeMs);
        }
        served.clear();
        stepEndedAtMs = awakeMs;
    }

    /** The answer also says how much more its sender may send, and from where. */
    Answered answer(Batch batch, long sequence, long logTime) {
        SenderQueue queue = senders.get(batch.submit.sender());
        return queue == null
                ? batch.answer(sequence, logTime, Answered.USUAL_CREDIT, ClosedAreas.NONE)
                : batch.answer(sequence, logTime, queue.credit(), queue.closed());
    }

    Stream<Batch> waiting() {
        return senders.values().stream().flatMap(SenderQueue::waiting);
    }

    private void advanceTo(long nowMs) {
        long awakeForMs = Math.clamp(nowMs - lastEventMs, 0, LONGEST_GAP_MS - gapMs);
        if (awakeForMs < nowMs - lastEventMs) {
            senders.values().stream().filter(queue -> !queue.isEmpty()).forEach(SenderQueue::allowBurst);
        }
        gapMs += awakeForMs;
        awakeMs += awakeForMs;
        lastEventMs = nowMs;
    }
}
