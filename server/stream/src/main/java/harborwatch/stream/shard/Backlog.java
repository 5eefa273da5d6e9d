package harborwatch.stream.shard;

import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.SenderQueue.Limit;
import harborwatch.stream.shard.Shedding.Priority;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The batches that wait for a worker, bounded by how long they would wait. Senders take turns, row for row, so a
 * flood delays only itself. Rows that do not fit are only marked: a marked row that turns out to be a repeat is still
 * answered as saved.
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
    // Where the forecast was wrong, a batch is refused once its wait leaves no time to commit, forward and publish.
    private static final long HOPELESS_AFTER_MS = 2_200;
    private static final int COMMITS_TO_PUBLISH = 5;

    /** A batch, which of its rows there is no room for, and which would make the tracker fail. */
    record Waiting(Submit submit, long arrivedAtMs, BitSet shed, BitSet poisonous) {
        int rows() {
            return submit.observations().size();
        }

        int keptRows() {
            return submit.observations().size() - shed.cardinality();
        }
    }

    private final SequencedMap<Integer, SenderQueue> sendersInTurn = new LinkedHashMap<>();
    private boolean behind;
    private long longestWaitMs = HOPELESS_AFTER_MS;
    private long settledAtMs = Long.MAX_VALUE;
    private double rowsPerMs = FIRST_GUESS_ROWS_PER_MS;

    void add(Submit submit, long nowMs) {
        if (submit.observations().size() > 0) {
            settledAtMs = Math.min(settledAtMs, nowMs + SETTLING_MS);
        }
        sendersInTurn
                .computeIfAbsent(submit.sender(), _ -> new SenderQueue())
                .add(new Waiting(submit, nowMs, new BitSet(0), new BitSet(0)));
    }

    boolean isEmpty() {
        return sendersInTurn.isEmpty();
    }

    /** True if the last step left batches behind. */
    boolean isBehind() {
        return behind;
    }

    /** The batches for one step, each sender's oldest first. */
    List<Waiting> takeStep(long logTime, long nowMs) {
        queueArrivals(logTime, nowMs);
        long budget = Math.clamp((long) (rowsPerMs * STEP_MS), MIN_STEP_ROWS, MAX_STEP_ROWS);
        var taken = new ArrayList<Waiting>();
        long rows = 0;
        while (!sendersInTurn.isEmpty() && rows < budget) {
            int sender = sendersInTurn.firstEntry().getKey();
            SenderQueue queue = sendersInTurn.firstEntry().getValue();
            if (!queue.canAffordNext()) {
                queue.endTurn();
                sendersInTurn.putLast(sender, queue);
            } else if (rows > 0 && rows + queue.nextRows() > MAX_STEP_ROWS) {
                break;
            } else {
                rows += queue.nextRows();
                taken.add(queue.takeNext());
                if (queue.isEmpty()) {
                    sendersInTurn.remove(sender);
                }
            }
        }
        behind = !sendersInTurn.isEmpty();
        return taken;
    }

    /** Learns the worker's pace. Small steps are mostly fixed cost, and say nothing about it. */
    void notePace(int rows, double elapsedMs) {
        if (rows >= MIN_STEP_ROWS / 2 && elapsedMs > 0) {
            // One long pause, such as a collection, must not make the worker refuse what it could do.
            double weight = Math.min(0.4, elapsedMs / PACE_MEMORY_MS);
            rowsPerMs += weight * (rows / elapsedMs - rowsPerMs);
        }
    }

    void noteCommitTime(double usualMs) {
        longestWaitMs = HOPELESS_AFTER_MS - Math.round(COMMITS_TO_PUBLISH * usualMs);
    }

    Stream<Submit> waiting() {
        return sendersInTurn.values().stream().flatMap(SenderQueue::waiting).map(Waiting::submit);
    }

    private void queueArrivals(long logTime, long nowMs) {
        // Only what an earlier step had no room for. A worker that was merely paused is not overloaded.
        sendersInTurn.values().forEach(queue -> queue.giveUpOnOlderThan(nowMs - longestWaitMs));
        double[] demands = sendersInTurn.values().stream()
                .mapToDouble(SenderQueue::wantedRows)
                .toArray();
        var limits = new EnumMap<Priority, Limit>(Priority.class);
        for (Priority priority : Priority.values()) {
            long waitMs = nowMs < settledAtMs ? Math.round(priority.waitMs * SETTLING_PATIENCE) : priority.waitMs;
            double room = Math.max(behind ? 0 : ROOM_WHEN_IDLE, rowsPerMs * waitMs);
            limits.put(priority, new Limit(FairShare.of(demands, room), waitMs));
        }
        for (SenderQueue queue : sendersInTurn.values()) {
            queue.queueArrivals(limits::get, rowsPerMs / demands.length, logTime, nowMs);
        }
    }
}
