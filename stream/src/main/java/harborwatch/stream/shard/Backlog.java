package harborwatch.stream.shard;

import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.Shedding.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The batches that wait for a worker, bounded by how long they would wait. Rows that do not fit are only marked:
 * a marked row that turns out to be a repeat is still answered as saved.
 */
final class Backlog {
    private static final int MAX_STEP_ROWS = 20_000;
    private static final int MIN_STEP_ROWS = 1_000;
    // However slow it has been, a worker with nothing queued takes the largest request.
    private static final int ROOM_WHEN_IDLE = 10_000;
    private static final double STEP_MS = 60;
    private static final double FIRST_GUESS_ROWS_PER_MS = 100;
    private static final double PACE_MEMORY_MS = 500;
    // A new worker meets what piled up during the takeover, or runs code that is not compiled yet. Both pass.
    private static final long SETTLING_MS = 10_000;
    private static final double SETTLING_PATIENCE = 1.7;

    /** A batch, and which of its rows there is no room for. */
    record Waiting(Submit submit, long arrivedAtMs, BitSet shed) {
        int keptRows() {
            return submit.observations().size() - shed.cardinality();
        }
    }

    private final List<Waiting> arrivals = new ArrayList<>();
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private final Shedding shedding = new Shedding();
    private long queuedRows;
    private long settledAtMs = Long.MAX_VALUE;
    private double rowsPerMs = FIRST_GUESS_ROWS_PER_MS;

    void add(Submit submit, long nowMs) {
        if (submit.observations().size() > 0) {
            settledAtMs = Math.min(settledAtMs, nowMs + SETTLING_MS);
        }
        arrivals.add(new Waiting(submit, nowMs, new BitSet(0)));
    }

    boolean isEmpty() {
        return arrivals.isEmpty() && queue.isEmpty();
    }

    /** True if the last step left batches behind. */
    boolean isBehind() {
        return !queue.isEmpty();
    }

    /** The batches for one step, oldest first. */
    List<Waiting> takeStep(long logTime, long nowMs) {
        queueArrivals(logTime, nowMs);
        long budget = Math.clamp((long) (rowsPerMs * STEP_MS), MIN_STEP_ROWS, MAX_STEP_ROWS);
        var taken = new ArrayList<Waiting>();
        long rows = 0;
        while (!queue.isEmpty() && (rows == 0 || rows + queue.getFirst().keptRows() <= budget)) {
            rows += queue.getFirst().keptRows();
            taken.add(queue.removeFirst());
        }
        queuedRows -= rows;
        return taken;
    }

    /** Learns the worker's pace. Small steps are mostly fixed cost, and say nothing about it. */
    void notePace(int rows, double elapsedMs) {
        if (rows >= MIN_STEP_ROWS / 2 && elapsedMs > 0) {
            // One long pause, such as a collection, must not make the worker refuse what it could do.
            double weight = Math.min(0.2, elapsedMs / PACE_MEMORY_MS);
            rowsPerMs += weight * (rows / elapsedMs - rowsPerMs);
        }
    }

    Stream<Submit> waiting() {
        return Stream.concat(queue.stream(), arrivals.stream()).map(Waiting::submit);
    }

    private void queueArrivals(long logTime, long nowMs) {
        long offered = arrivals.stream().mapToLong(Waiting::keptRows).sum();
        if (offered > roomWithin(Priority.OLD_BEYOND_SHARE.waitMs, nowMs)) {
            shedding.mark(arrivals, logTime, rowsPerMs, priority -> roomWithin(priority.waitMs, nowMs));
        }
        for (Waiting arrival : arrivals) {
            queuedRows += arrival.keptRows();
            queue.add(arrival);
        }
        arrivals.clear();
    }

    private long roomWithin(long usualWaitMs, long nowMs) {
        long waitMs = nowMs < settledAtMs ? Math.round(usualWaitMs * SETTLING_PATIENCE) : usualWaitMs;
        long byPace = (long) (rowsPerMs * waitMs);
        if (queue.isEmpty()) {
            return Math.max(ROOM_WHEN_IDLE, byPace);
        }
        // The pace is only a forecast. A queue that has already waited too long has no room, whatever it says.
        return nowMs - queue.getFirst().arrivedAtMs() > waitMs ? 0 : byPace - queuedRows;
    }
}
