package harborwatch.stream.shard;

import harborwatch.stream.shard.Backlog.Waiting;
import harborwatch.stream.shard.Shedding.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** One sender's batches, in the order in which they came. */
final class SenderQueue {
    private static final int ROWS_PER_TURN = 500;

    /** The longest queue that a sender may have, in rows and in time. */
    record Limit(double rows, long waitMs) {}

    private final List<Waiting> arrivals = new ArrayList<>();
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private final Shedding shedding = new Shedding();
    private long arrivedRows;
    private long queuedRows;
    private long credit = ROWS_PER_TURN;

    void add(Waiting batch) {
        arrivals.add(batch);
        arrivedRows += batch.keptRows();
    }

    boolean isEmpty() {
        return arrivals.isEmpty() && queue.isEmpty();
    }

    long wantedRows() {
        return queuedRows + arrivedRows;
    }

    Stream<Waiting> waiting() {
        return Stream.concat(queue.stream(), arrivals.stream());
    }

    /** Marks the rows that cannot be published in time, and lets the arrivals join. */
    void queueArrivals(Function<Priority, Limit> limits, double rowsPerMs, long logTime, long nowMs) {
        if (arrivedRows > room(limits.apply(Priority.OLD_BEYOND_SHARE), nowMs)) {
            shedding.mark(arrivals, logTime, rowsPerMs, priority -> room(limits.apply(priority), nowMs));
        }
        for (Waiting arrival : arrivals) {
            queuedRows += arrival.keptRows();
            queue.add(arrival);
        }
        arrivals.clear();
        arrivedRows = 0;
    }

    void giveUpOnOlderThan(long arrivedAtMs) {
        for (Waiting batch : queue) {
            if (batch.arrivedAtMs() >= arrivedAtMs) {
                return;
            }
            queuedRows -= batch.keptRows();
            batch.shed().set(0, batch.submit().observations().size());
        }
    }

    int nextRows() {
        return queue.getFirst().keptRows();
    }

    /** A large batch has to save up over several turns. */
    boolean canAffordNext() {
        return nextRows() <= credit;
    }

    void endTurn() {
        credit += ROWS_PER_TURN;
    }

    Waiting takeNext() {
        credit -= nextRows();
        queuedRows -= nextRows();
        return queue.removeFirst();
    }

    private long room(Limit limit, long nowMs) {
        // The rows are only a forecast. A queue that has already waited too long has no room, whatever it says.
        boolean overdue = !queue.isEmpty() && nowMs - queue.getFirst().arrivedAtMs() > limit.waitMs();
        return overdue ? 0 : (long) Math.max(0, limit.rows() - queuedRows);
    }
}
