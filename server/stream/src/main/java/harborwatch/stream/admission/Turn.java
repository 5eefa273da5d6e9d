package harborwatch.stream.admission;

import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.stream.admission.Intake.Ahead;
import harborwatch.stream.admission.Queues.Queue;
import harborwatch.stream.admission.Queues.Waiting;
import harborwatch.stream.admission.Triage.Plan;
import harborwatch.stream.shard.Batch;
import harborwatch.stream.shard.Slice;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Fills one step from the senders' queues, in turn. A row has one deadline, which counts from its first send and which {@link Shortfall}
 * sets. It is refused if it cannot be on the screens by then, or if {@link Triage} has thinned it out.
 *
 * <p>That is decided before its sender can have given up. A refusal that nobody hears leaves the row in doubt, so it would be sent
 * again and again, and saved late in the end. A refused row still needs a step, since only that can tell whether it is a repeat.
 */
final class Turn {
    // Each record has a fixed cost, so the longer rows wait anyway, the longer are the steps. Distress and refusals
    // wait for them too.
    static final double SHORTEST_STEP_MS = 40;
    static final double LONGEST_STEP_MS = 200;
    private static final double WAIT_OVER_STEP = 10;
    /** The tracker gives a third of its budget to upkeep, if it has so much. */
    static final double STEP_OVER_ROWS = 1.5;

    /** A step's fixed cost looks like that of its rows, so it has fewer only if these would make it very long. */
    static final int USEFUL_STEP_ROWS = 1_000;

    private static final int FEWEST_STEP_ROWS = 32;
    /** About 3 MB of record, and within the log's limit even if every row has the longest names. */
    private static final int MOST_STEP_ROWS = 16_000;

    /** However slow the way to the screens is, or a slow log would have all rows refused that wait for its next record. */
    private static final long LEAST_WAIT_MS = 600;
    /** Old backlogs and new objects have so much less time. So they keep the queue short of the others' deadline. */
    private static final long GIVING_WAY_MS = 500;
    /** A row whose cell has moved, or whose track is a neighbour's, waits in the links' queues twice more. */
    private static final long LONGEST_ON_FULL_LINKS_MS = 1_700;
    /** Fewer that a pause has made late are no load, and their sender must not be told that they are. */
    private static final int FEW_ROWS = 2_000;
    /** What an answer waits for on a node that is pressed: collections, sockets, and the slowest of its shards. */
    private static final long UNSEEN_MS = 500;

    /**
     * @param isPressed whether gateways shed or senders resend in a lasting shortage, or gateways shed in a takeover. All of a node is then slow, and all times are halved
     * @param excusedUntilMs what arrived by then has waited through an outage
     */
    record Conditions(Ahead ahead, boolean isPressed, long excusedUntilMs, long nowMs) {}

    final List<Slice> slices = new ArrayList<>();
    final double stepMs;
    final int fullRows;
    int takenRows;
    /** Those that are likely to start tracks. */
    int newRows;

    int refusedRows;

    private final Queues queues;
    private final Pace pace;
    private final Shortfall shortfall;
    private final Plan plan;
    private final Familiar familiar;
    private final Ahead ahead;
    private final boolean isPressed;
    private final long excusedUntilMs;
    private final long nowMs;
    private final long leastWaitMs;
    private final long givingWayMs;
    /** From now until this step's rows are answered. */
    private final long answerMs;
    /** Then nobody gains by a refusal, however long the rows have waited elsewhere. */
    private final boolean fitsAll;

    private final boolean areFew;
    /** Live rows are not refused for the time that they wait behind a backlog, which gives way soon enough. */
    private final double liveShare;
    /** In steady rows. */
    private double work;

    Turn(Queues queues, Pace pace, Shortfall shortfall, Planner planner, Conditions conditions) {
        this.queues = queues;
        this.pace = pace;
        this.shortfall = shortfall;
        plan = planner.plan();
        familiar = planner.familiar();
        ahead = conditions.ahead;
        isPressed = conditions.isPressed;
        excusedUntilMs = conditions.excusedUntilMs;
        nowMs = conditions.nowMs;
        leastWaitMs = LEAST_WAIT_MS / (isPressed ? 2 : 1);
        givingWayMs = GIVING_WAY_MS / (isPressed ? 2 : 1);

        double waitedMs = (double) queues.queuedMs(queues.wantedRows / pace.capacity(), nowMs);
        boolean isNearTheEnd = waitedMs > Shortfall.LONGEST_MS - 2 * LONGEST_STEP_MS;
        double longestMs = LONGEST_STEP_MS / (isPressed || isNearTheEnd ? 2 : 1);
        // A slow log takes fewer records, so a step may be as long as half a commit.
        stepMs = Math.clamp(
                ahead.commitMs() / 2.0,
                Math.min(SHORTEST_STEP_MS + waitedMs / WAIT_OVER_STEP, longestMs),
                LONGEST_STEP_MS);
        double rows = Math.max(pace.rowsIn(stepMs), Math.min(USEFUL_STEP_ROWS, pace.rowsIn(longestMs)));
        fullRows = Math.clamp(Math.round(rows), FEWEST_STEP_ROWS, MOST_STEP_ROWS);
        double likelyMs =
                Math.max(Math.clamp(pace.lastStepMs(), stepMs, 2 * stepMs), STEP_OVER_ROWS * pace.slowStepMs());
        answerMs = Math.round(likelyMs) + ahead.commitMs() + (isPressed ? UNSEEN_MS : 0);
        fitsAll = queues.wantedRows <= fullRows && pace.slowStepMs() == 0;
        areFew = queues.wantedRows <= Math.min(FEW_ROWS, LEAST_WAIT_MS * pace.expectedCapacity());
        liveShare = (queues.liveRows + 1.0) / (queues.wantedRows + 1);
    }

    void fill() {
        while (!queues.urgent.isEmpty() && takenRows < MOST_STEP_ROWS / 4) {
            Batch batch = queues.urgent.remove();
            batch.next = batch.rows();
            slices.add(new Slice(batch, 0, batch.rows(), Verdict.SAVED));
            takenRows += batch.rows();
            queues.count(batch, -1);
        }
        work = takenRows;
        queues.bySender.forEach((sender, queue) -> {
            if (plan.spared().contains((int) sender)) {
                serve(queue, Math.min(2 * fullRows, MOST_STEP_ROWS / 2));
            }
        });
        // The others fill the step up. They always get some of it, since their distress waits in line.
        double fullWork = Math.min(Math.max(fullRows, work + fullRows / 4.0), MOST_STEP_ROWS);
        for (int before = -1; slices.size() > before && queues.batches > queues.urgent.size() && work < fullWork; ) {
            before = slices.size();
            var turns = queues.bySender.entrySet().stream()
                    .filter(sender -> !sender.getValue().batches.isEmpty())
                    .toList();
            double share = Math.max(FEWEST_STEP_ROWS, (fullWork - work) / turns.size());
            for (int i = 0; i < turns.size() && work < fullWork; i++) {
                queues.bySender.putLast(turns.get(i).getKey(), turns.get(i).getValue());
                serve(turns.get(i).getValue(), Math.min(work + share, fullWork));
            }
        }
        long behind = queues.bySender.values().stream()
                .filter(queue -> !queue.batches.isEmpty())
                .count();
        queues.bySender.values().forEach(queue -> promiseOrRefuse(queue, behind));
    }

    /** A step of repeats is quick, and must not make the next step of new rows long. */
    int takeIdleRows() {
        int rows = 0;
        for (Slice slice : slices) {
            rows += slice.batch().idleRows;
            slice.batch().idleRows = 0;
        }
        return rows;
    }

    /** Takes from a queue until the step has so much work. */
    private void serve(Queue queue, double untilWork) {
        while (!queue.batches.isEmpty() && work < untilWork) {
            Waiting first = queue.batches.first();
            long spareMs = spareMs(first, 0);
            if ((spareMs >= 0 && takenRows >= ahead.rows()) || !take(queue, first, untilWork, spareMs)) {
                return;
            }
            queue.batches.removeFirst();
        }
    }

    /** For the batches that are left over, and whose senders may give up before the next step has answered. */
    private void promiseOrRefuse(Queue queue, long sendersBehind) {
        double rowsAhead = 0;
        for (Iterator<Waiting> inOrder = queue.batches.iterator(); inOrder.hasNext(); ) {
            Waiting next = inOrder.next();
            Batch batch = next.batch;
            double rows = batch.wantedRows * (1 - (double) batch.next / batch.rows());
            boolean isDue = next.promisedMs < 0 && !next.isResent;
            boolean isYoung = nowMs - next.sinceMs
                    < Math.max(leastWaitMs, Shortfall.SHORTEST_MS - answerMs - Math.round(STEP_OVER_ROWS * stepMs));
            if (isDue && isYoung && !isPressed) {
                return;
            }
            double rowsBefore = Math.min((double) sendersBehind * (rowsAhead + rows / 2), queues.wantedRows);
            long spareMs = spareMs(
                    next,
                    Math.round(
                            isDue
                                    ? rowsBefore / pace.expectedCapacity()
                                    : Math.max(stepMs / 2 + 1, pace.slowStepMs())));
            boolean isKept = isDue ? rows > 0 && spareMs >= (batch.liveRows > 0 ? 0 : givingWayMs) : spareMs >= 0;
            if (!isKept && take(queue, next, Double.MAX_VALUE, -1)) {
                inOrder.remove();
                continue;
            }
            next.promisedMs = isDue && !isYoung ? spareMs : next.promisedMs;
            rowsAhead += rows;
        }
    }

    /** By how much a batch is in time for the promise of 3 s, if it is taken in so long. */
    private long timelyByMs(Waiting waiting, long inMs) {
        Batch batch = waiting.batch;
        if (!ahead.takesAny() || batch.isExpired(nowMs)) {
            return -1;
        }
        if (shortfall.isNone() && !ahead.areLinksFull() && (areFew || batch.arrivedAtMs <= excusedUntilMs)) {
            return Shortfall.LONGEST_MS;
        }
        long longestMs = ahead.areLinksFull() ? LONGEST_ON_FULL_LINKS_MS : Shortfall.LONGEST_MS - ahead.screenMs();
        return Math.max(leastWaitMs, longestMs - answerMs) - (nowMs + inMs - waiting.sinceMs);
    }

    /** The same for its deadline. */
    private long spareMs(Waiting waiting, long inMs) {
        Batch batch = waiting.batch;
        long waitMs = nowMs + inMs - batch.arrivedAtMs;
        long spareMs = timelyByMs(waiting, inMs);
        if (waiting.promisedMs >= 0) {
            return spareMs < 0 ? spareMs : waiting.promisedMs;
        }
        if (shortfall.isNone() || fitsAll || waiting.isResent || plan.spared().contains(batch.submit.sender())) {
            return spareMs;
        }
        long allowedMs = Math.max(leastWaitMs, shortfall.limitMs() - answerMs);
        long leftMs = allowedMs - waitMs;
        boolean isOnlyBehindBacklog = batch.liveRows > 0 && allowedMs >= liveShare * (double) waitMs;
        return Math.min(spareMs, isOnlyBehindBacklog ? Math.max(0, leftMs) : leftMs);
    }

    /** A sensor that need not be thinned is not refused for the queue that the others have made. */
    private boolean overtakes(Observations rows, int row, Thinning thinning) {
        return work < Math.min(STEP_OVER_ROWS * fullRows, MOST_STEP_ROWS)
                && takenRows < ahead.rows()
                && !thinning.halvings().containsKey(Thinning.sourceOf(rows, row));
    }

    /** True if that was the last of the batch. */
    private boolean take(Queue queue, Waiting waiting, double untilWork, long spareMs) {
        Batch batch = waiting.batch;
        Observations rows = batch.submit.observations();
        Thinning thinning = plan.forSender(batch.submit.sender());
        boolean isSpared = waiting.isResent || plan.spared().contains(batch.submit.sender());
        boolean takesStale = isSpared || spareMs >= givingWayMs;
        // A new object is on the screen only after the upkeep that is owed.
        boolean takesNew = isSpared || !shortfall.isLasting() || (double) spareMs >= givingWayMs + pace.owedMs();
        boolean isThinned = !isSpared && !thinning.isEmpty();
        boolean mayOvertake = spareMs < 0 && isThinned && timelyByMs(waiting, 0) >= 0;
        int untilRows = spareMs >= 0 ? ahead.rows() : Integer.MAX_VALUE;
        double newWeight =
                1 + pace.extraOfNewRow() * Math.max(1, fullRows / Math.max(FEWEST_STEP_ROWS, pace.rowsIn(stepMs)));
        int from = batch.next;
        Verdict run = Verdict.SAVED;
        for (; batch.next < batch.rows() && work < untilWork && takenRows < untilRows; batch.next++) {
            int row = batch.next;
            long leaf = batch.submit.leaves()[row];
            boolean isWanted = (spareMs >= 0 || (mayOvertake && overtakes(rows, row, thinning)))
                    && (takesStale || !batch.stale.get(row))
                    && !(isThinned && familiar.isThinnedOut(rows, row, leaf, thinning));
            boolean isStranger = isWanted && shortfall.isLasting() && familiar.isStranger(rows.identity[row], leaf);
            boolean isTaken = (isWanted && (takesNew || !isStranger)) || queue.distress.passes(rows, row, nowMs);
            Verdict verdict = isTaken ? Verdict.SAVED : Verdict.OVERLOAD;
            if (verdict != run && row > from) {
                slices.add(new Slice(batch, from, row, run));
                from = row;
            }
            run = verdict;
            if (isTaken) {
                boolean isNew = isStranger || batch.fresh.get(row);
                work += isNew ? newWeight : 1;
                newRows += isNew ? 1 : 0;
                takenRows++;
            } else if (!batch.isExpired(areFew ? nowMs : batch.arrivedAtMs)) {
                // A row whose own deadline has passed with no queue says nothing of the worker's load.
                refusedRows++;
            }
        }
        slices.add(new Slice(batch, from, batch.next, run));
        if (batch.next == batch.rows()) {
            queues.count(batch, -1);
        }
        return batch.next == batch.rows();
    }
}
