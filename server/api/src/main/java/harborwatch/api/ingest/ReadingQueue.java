package harborwatch.api.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The bodies that wait to be read, in a queue for each sender, served in turn. Most reading is kept off the event loops, so that they
 * always have time to publish and to refuse. As in CoDel, a burst may wait, but a queue that stays long is kept short.
 * Thread-safe.
 */
final class ReadingQueue {
    private static final long BURST_MS = 400;
    private static final long STANDING_MS = 100;
    private static final long STANDING_FOR_MS = 1_000;
    /** A flood keeps its own queue standing, which must not cut the wait of the few bodies that hold repeats. */
    private static final long REPEATS_MS = 800;

    // Waking a reader costs as much as reading a usual body. So the caller reads one itself, for up to a quarter of the
    // time.
    private static final int MOST_BYTES_ON_THE_SPOT = 512 << 10;
    private static final int TIME_OVER_READING = 4;
    private static final long SAVED_UP_NANOS = 40_000_000;

    /** Exactly one of the two is run. */
    private record Job(long sinceMs, Runnable read, Runnable refuse) {}

    private final Executor readers;
    private final LongSupplier nanoTime;
    private long nextOnTheSpotNanos;
    private final LinkedHashMap<Integer, Deque<Job>> bySender = new LinkedHashMap<>();
    private long standingUntilMs = Long.MIN_VALUE;
    private long lastAddedAtMs;
    /** Leaves out the pauses of this process, in which nothing came. */
    private long awakeMs;

    ReadingQueue(Executor readers, LongSupplier nanoTime) {
        this.readers = readers;
        this.nanoTime = nanoTime;
        nextOnTheSpotNanos = nanoTime.getAsLong();
    }

    /** False, with nothing done, if the body must be {@link #add}ed. */
    boolean readOnTheSpot(int bytes, Runnable read) {
        long fromNanos = nanoTime.getAsLong();
        synchronized (this) {
            if (bytes > MOST_BYTES_ON_THE_SPOT || !bySender.isEmpty() || fromNanos - nextOnTheSpotNanos < 0) {
                return false;
            }
        }
        read.run();
        long tookNanos = nanoTime.getAsLong() - fromNanos;
        synchronized (this) {
            nextOnTheSpotNanos =
                    Math.max(nextOnTheSpotNanos, fromNanos - SAVED_UP_NANOS) + TIME_OVER_READING * tookNanos;
        }
        return true;
    }

    /** The caller's thread refuses what this sender has had waiting for too long. */
    void add(int sender, Runnable read, Runnable refuse) {
        dispatch(enqueue(sender, false, read, refuse));
    }

    /** For what is likely to hold repeats. These take turns as a sender of their own. */
    void addRepeats(int sender, Runnable read, Runnable refuse) {
        dispatch(enqueue(~sender, true, read, refuse));
    }

    private void dispatch(List<Job> overdue) {
        overdue.forEach(job -> job.refuse().run());
        // One task is queued for each job that waits.
        if (overdue.isEmpty()) {
            readers.execute(() -> next().run());
        }
    }

    private synchronized List<Job> enqueue(int sender, boolean areRepeats, Runnable read, Runnable refuse) {
        long nowMs = TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
        awakeMs += Math.clamp(nowMs - lastAddedAtMs, 0, STANDING_MS);
        lastAddedAtMs = nowMs;
        Deque<Job> queue = bySender.computeIfAbsent(sender, _ -> new ArrayDeque<>());
        queue.add(new Job(awakeMs, read, refuse));
        var overdue = new ArrayList<Job>(0);
        while (awakeMs - queue.getFirst().sinceMs()
                > (areRepeats ? REPEATS_MS : nowMs < standingUntilMs ? STANDING_MS : BURST_MS)) {
            overdue.add(queue.removeFirst());
            standingUntilMs = nowMs + STANDING_FOR_MS;
        }
        return overdue;
    }

    private synchronized Runnable next() {
        Map.Entry<Integer, Deque<Job>> first = bySender.pollFirstEntry();
        if (first == null) {
            return () -> {};
        }
        Job job = first.getValue().removeFirst();
        if (!first.getValue().isEmpty()) {
            bySender.put(first.getKey(), first.getValue());
        }
        return job.read();
    }
}
