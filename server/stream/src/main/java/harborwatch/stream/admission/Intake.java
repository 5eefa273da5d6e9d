package harborwatch.stream.admission;

import harborwatch.model.ObservationIds;
import harborwatch.model.TrackRows;
import harborwatch.stream.admission.Planner.Need;
import harborwatch.stream.admission.Triage.Plan;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.Batch;
import harborwatch.stream.shard.Slice;
import harborwatch.tracking.Budget;
import harborwatch.tracking.Work;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What waits for a worker, and how much each step takes on. A {@link Turn} fills a step by the worker's {@link Pace}. What it has to
 * refuse adds to the {@link Shortfall}, and while that lasts the {@link Planner} chooses what to refuse. See journal/one-deadline.md.
 */
public final class Intake {
    /** With more, reviews would end doubles too late. */
    private static final double MOST_OWED_MS = 2_000;
    /** By then gateways have given up and senders are resending old reports, so a refusal would make nothing timely. */
    private static final long OUTAGE_MS = 4_000;

    /** Upkeep goes on as if a step had so many, however few the links can carry. */
    private static final int LEAST_UPKEEP_ROWS = 50;

    private static final long SHED_FOR_MS = 500;
    private static final long PRESSED_FOR_MS = 2_000;

    /**
     * What lies beyond the next step.
     *
     * @param rows the most that the log has room for, besides distress
     * @param takesAny false if only distress may be admitted
     * @param commitMs from a record's append to its commit
     * @param screenMs from there to a screen
     */
    public record Ahead(
            int rows, boolean takesAny, boolean areLinksFull, boolean areDisksFull, long commitMs, long screenMs) {}

    private final Queues queues = new Queues();
    private final Transit transit = new Transit();
    private final Pace pace;
    private final Shortfall shortfall = new Shortfall();
    private final Planner planner;
    /** That of the step which is under way. */
    private @Nullable Turn turn;

    private double stepMs = Turn.SHORTEST_STEP_MS;
    private int fullRows;
    private boolean areLinksFull;
    private long steppedAtMs;
    /** For how long every step has left rows behind. */
    private long backloggedMs;

    private long questionedAtMs = Long.MIN_VALUE / 2;
    private long admittedAtLogTime;
    private long outageEndedAtMs = Long.MIN_VALUE;

    /**
     * @param logTime that of the shard's last commit
     * @param wasShort whether the last worker's shortage was lasting, so that this one need not wait for a long queue to tell it
     */
    public Intake(long nowMs, long logTime, Supplier<TrackRows> committedTracks, boolean wasShort) {
        pace = new Pace(!wasShort && committedTracks.get().size() > 0);
        planner = new Planner(committedTracks, pace, nowMs);
        steppedAtMs = nowMs;
        admittedAtLogTime = logTime;
        if (wasShort) {
            shortfall.onLasting(nowMs);
        }
    }

    public Batch add(Submit submit, ObservationIds found, long logTime, long nowMs) {
        long waitedMs = transit.waitedMs(submit, nowMs);
        var batch = new Batch(submit, found, nowMs - waitedMs, logTime - waitedMs);
        if (!batch.isExpired(nowMs)) {
            planner.onOffered(batch, nowMs);
        }
        queues.add(batch, nowMs);
        return batch;
    }

    /** Only those who are about to refuse reports ask for repeats. */
    public void onAskedForRepeats(long nowMs) {
        questionedAtMs = nowMs;
    }

    /** For each step that may admit. */
    public void onStepAt(long logTime, long nowMs) {
        outageEndedAtMs = logTime - admittedAtLogTime > OUTAGE_MS ? nowMs : outageEndedAtMs;
        admittedAtLogTime = logTime;
    }

    public boolean isEmpty() {
        return queues.batches == 0;
    }

    /** True if nothing is gained by waiting for more. After a very long step, its answers must not wait for another. */
    public boolean hasFullStep() {
        return pace.lastStepMs() <= Turn.STEP_OVER_ROWS * Turn.LONGEST_STEP_MS
                && !isEmpty()
                && (backloggedMs > 0 || queues.wantedRows >= Math.max(fullRows, Turn.USEFUL_STEP_ROWS));
    }

    /** Whether rows have lately had to wait for several steps. */
    public boolean isBehind() {
        return backloggedMs > Planner.EVERY_MS;
    }

    /** Whether it keeps having to refuse. */
    public boolean isShort() {
        return shortfall.isLasting();
    }

    public boolean owesUpkeep() {
        return pace.owedMs() > 0;
    }

    /** The rows that this step may save. */
    public int takenRows() {
        return turn == null ? 0 : turn.takenRows;
    }

    public Plan plan() {
        return planner.plan();
    }

    /** For the tracker's next step. */
    public Budget budget() {
        // Upkeep can wait for a queue that is passing, whereas a row that waits is refused.
        boolean putsRowsFirst = isBehind() && !isShort() && pace.owedMs() < MOST_OWED_MS;
        double work = pace.workOfRows(stepMs) * (putsRowsFirst ? 1 / 3.0 : Turn.STEP_OVER_ROWS);
        if (areLinksFull) {
            // Reviews make rows and ghosts too, and most when tracks starve. So they get only their share of the links.
            work = Math.min(work, Turn.STEP_OVER_ROWS * Work.REPORT * Math.max(takenRows(), LEAST_UPKEEP_ROWS));
        }
        var budget = Budget.of((long) work);
        return shortfall.isNone()
                ? budget
                : budget.losingScans(plan().thinning().closed());
    }

    public Stream<Batch> waiting() {
        return queues.stream();
    }

    /** Takes the rows for the next step, and those that it is to refuse. */
    public List<Slice> takeStep(Ahead ahead, long nowMs) {
        boolean wasShort = isShort();
        areLinksFull = ahead.areLinksFull;
        if (ahead.areDisksFull || (!pace.isTakingOver() && isFlooded(nowMs))) {
            shortfall.onLasting(nowMs);
        }
        if (planner.isDue(nowMs) || isShort() != wasShort) {
            replan(ahead, nowMs);
        }
        boolean isPressed = isShort()
                ? nowMs - Math.max(questionedAtMs, queues.resentAtMs) < PRESSED_FOR_MS
                : pace.isTakingOver() && isShed(nowMs);
        long excusedUntilMs = isShed(nowMs) ? Long.MIN_VALUE : outageEndedAtMs;
        turn = new Turn(queues, pace, shortfall, planner, new Turn.Conditions(ahead, isPressed, excusedUntilMs, nowMs));
        turn.fill();
        stepMs = turn.stepMs;
        fullRows = turn.fullRows;
        return turn.slices;
    }

    /** {@code tookMs} is NaN for a step whose time went on something else than its rows. */
    public void onStepDone(Work work, long tracksBorn, double tookMs, long nowMs) {
        long elapsedMs = nowMs - steppedAtMs;
        steppedAtMs = nowMs;
        if (turn == null || Double.isNaN(tookMs)) {
            // The worker was not ready to admit, which is a pause and no backlog.
            backloggedMs = 0;
        } else {
            int rows = Math.max(0, turn.takenRows - turn.takeIdleRows());
            pace.onStep(new Pace.Step(rows, turn.newRows, tracksBorn, work, tookMs), elapsedMs, backloggedMs > 0);
            long gapMs = Math.clamp(elapsedMs, 1, Pace.LONGEST_GAP_MS);
            backloggedMs = !isEmpty() ? backloggedMs + (backloggedMs > 0 ? gapMs : 1) : 0;
            if (turn.refusedRows > 0 && !pace.isTakingOver()) {
                shortfall.onRefused(turn.refusedRows / Math.min(pace.bestCapacity(), 2 * pace.steadyCapacity()), nowMs);
            } else if (plan().thinning().isEmpty() && !isBehind()) {
                shortfall.onCalm(gapMs);
            }
        }
        turn = null;
    }

    private void replan(Ahead ahead, long nowMs) {
        queues.forgetSilentSenders(nowMs);
        boolean areTurnsUnfair = backloggedMs > 0
                && queues.bySender.size() > 1
                && (pace.mostlyStartsTracks() || !plan().spared().isEmpty());
        Need need = ahead.areDisksFull
                ? Need.CLOSING_ALL
                : isShort() ? Need.THINNING : areTurnsUnfair ? Need.ORDER : Need.NOTHING;
        boolean areSparedBehind = queues.bySender.entrySet().stream()
                .anyMatch(queue -> plan().spared().contains((int) queue.getKey())
                        && queue.getValue().waitMs(nowMs) > Shortfall.SHORTEST_MS);
        long delayMs = queues.queuedMs(queues.liveRows / pace.capacity(), nowMs)
                + Math.min(ahead.commitMs + ahead.screenMs, Pace.LONGEST_GAP_MS);
        planner.replan(
                need, new Planner.Queue(isBehind(), areSparedBehind, delayMs, shortfall.lastingForMs(nowMs)), nowMs);
    }

    /** Whether the queue is unlikely to pass by itself. A backlog may well, and a new worker's pace tells little, so they get more time. */
    private boolean isFlooded(long nowMs) {
        double waitMs = (double) queues.longestWaitMs(nowMs);
        // Gateways that shed keep the queue from growing.
        if (isShed(nowMs) && ((pace.isWarm() && isBehind()) || (backloggedMs > 0 && waitMs > SHED_FOR_MS))) {
            return true;
        }
        double workMs = queues.wantedRows / pace.capacity();
        // By how much more work has come than the worker's best pace could have done meanwhile.
        double excessMs = queues.wantedRows / pace.bestCapacity() - waitMs;
        double liveExcessMs = queues.liveRows / pace.bestCapacity() - waitMs;
        if (waitMs <= Shortfall.SHORTEST_MS - Turn.LONGEST_STEP_MS * Turn.STEP_OVER_ROWS) {
            boolean isShedAndGrows = isShed(nowMs) && waitMs > SHED_FOR_MS && excessMs > 0;
            return pace.isWarm() && (isShedAndGrows || (isBehind() && liveExcessMs > pace.doubtMs()));
        }
        // What is resent for want of an answer takes time from a queue that is too long already.
        boolean feedsItself = nowMs - queues.resentAtMs < SHED_FOR_MS && waitMs > Shortfall.SHORTEST_MS;
        return ((isShed(nowMs) || feedsItself) && workMs > waitMs)
                || (isBehind() && Math.max(liveExcessMs, excessMs / 2) > pace.doubtMs());
    }

    private boolean isShed(long nowMs) {
        return nowMs - questionedAtMs < SHED_FOR_MS;
    }
}
