package harborwatch.stream.admission;

import harborwatch.model.DistressLane;
import harborwatch.model.Observations;
import harborwatch.stream.shard.Batch;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The batches that wait for a worker, in a queue for each sender. */
final class Queues {
    private static final long SHORTEST_TIMEOUT_MS = 1_200;
    /** So a worker with no queue, and room on its links, still takes what a broken link has held up. Nobody would gain by a refusal. */
    private static final long MOST_AT_SENDER_MS = 2_000;

    private static final long FORGET_SENDER_AFTER_MS = 10_000;

    static final class Waiting {
        final Batch batch;
        final long order;
        /** A refusal would leave it in doubt. A plain sender does not say so, but its reports are then a timeout later than usual. */
        final boolean isResent;
        /** When it was first sent, as far as that can be told. */
        final long sinceMs;
        /** Once it is too late to refuse it unnoticed: by how much it was then expected to beat its deadline. */
        long promisedMs = -1;

        Waiting(Batch batch, long order) {
            this.batch = batch;
            this.order = order;
            boolean seemsResent = batch.heldUpMs > SHORTEST_TIMEOUT_MS && batch.heldUpMs < Demand.STALE_AFTER_MS;
            isResent = seemsResent || batch.submit.isResent();
            sinceMs = batch.arrivedAtMs
                    - (seemsResent && !batch.submit.isResent()
                            ? batch.heldUpMs
                            : Math.min(batch.submit.atSenderMs(), MOST_AT_SENDER_MS));
        }
    }

    static final class Queue {
        /** What is resent, and then the oldest. After a takeover they come in any order. */
        final NavigableSet<Waiting> batches = new TreeSet<>(Comparator.<Waiting, Boolean>comparing(one -> !one.isResent)
                .thenComparingLong(one -> one.sinceMs)
                .thenComparingLong(one -> one.order));

        final DistressLane distress = new DistressLane();
        /** For batches of distress alone. */
        private final DistressLane urgent = new DistressLane();

        private long addedAtMs;

        long waitMs(long nowMs) {
            long longestMs = 0;
            for (Waiting waiting : batches) {
                longestMs = Math.max(longestMs, nowMs - waiting.batch.arrivedAtMs);
                if (!waiting.isResent) {
                    break;
                }
            }
            return longestMs;
        }

        private boolean isUrgent(Observations rows, long nowMs) {
            for (int row = 0; row < rows.size(); row++) {
                if (!urgent.passes(rows, row, nowMs)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** The one that was served longest ago comes first. */
    final LinkedHashMap<Integer, Queue> bySender = new LinkedHashMap<>();

    /** Batches with no rows, or only distress, which wait for no turn. */
    final Deque<Batch> urgent = new ArrayDeque<>();

    int batches;
    // The sums of the batches' own.
    int wantedRows;
    int liveRows;
    long resentAtMs = Long.MIN_VALUE / 2;
    private long added;

    void add(Batch batch, long nowMs) {
        Queue queue = bySender.computeIfAbsent(batch.submit.sender(), _ -> new Queue());
        if (queue.isUrgent(batch.submit.observations(), nowMs)) {
            urgent.add(batch);
        } else {
            var waiting = new Waiting(batch, added++);
            queue.batches.add(waiting);
            resentAtMs = waiting.isResent ? nowMs : resentAtMs;
        }
        queue.addedAtMs = nowMs;
        count(batch, 1);
    }

    void count(Batch batch, int sign) {
        batches += sign;
        wantedRows += sign * batch.wantedRows;
        liveRows += sign * batch.liveRows;
    }

    void forgetSilentSenders(long nowMs) {
        bySender.values()
                .removeIf(queue -> queue.batches.isEmpty() && nowMs - queue.addedAtMs > FORGET_SENDER_AFTER_MS);
    }

    long longestWaitMs(long nowMs) {
        long longestMs = 0;
        for (Queue queue : bySender.values()) {
            longestMs = Math.max(longestMs, queue.waitMs(nowMs));
        }
        return longestMs;
    }

    /** The longest wait, as far as so much work explains it. The rest was spent elsewhere. */
    long queuedMs(double workMs, long nowMs) {
        return Math.min(longestWaitMs(nowMs), Math.round(2 * workMs));
    }

    Stream<Batch> stream() {
        return Stream.concat(
                urgent.stream(),
                bySender.values().stream()
                        .flatMap(queue -> queue.batches.stream())
                        .map(one -> one.batch));
    }
}
