package harborwatch.api.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that wait to be read, in a queue for each sender, served in turn. Most reading is kept off the event loops, so that they
 * always have time to publish and to refuse. As in CoDel, a burst may wait, but a queue that stays long is kept short.
 * The bodies of a sender whose queue stands are read only in spare time, since the logs, the workers and the streams need the same
 * cores for what has been read. Thread-safe.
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

    // A flood rests for some times as long as its reading has waited for a core, beyond what is usual on a busy
    // machine.
    // It always gets one part in so many of a core, so an ordinary load is taken again however busy that is.
    private static final int USUAL_WAIT_OVER_READING = 1;
    private static final int REST_OVER_WAIT = 10;
    private static final int MOST_REST_OVER_READING = 200;
    private static final long SAVED_UP_REST_MS = 200;

    /** A sender stays a flood while it offers enough to keep a reader busy for one part in so many of the time. */
    private static final int TIME_OVER_FLOOD = 2;

    private static final double WEIGHT_OF_LAST_READ = 0.125;

    /** A sender whose bodies have queued up lately, or would have but for its rests. */
    private static final class Flood {
        long queuedAtMs;
        long restsUntilMs;
        /** What a body takes to read, with the waits for a core. */
        double bodyMs = Double.NaN;
        /** When the bodies that its rests refused would all have been read. */
        double busyUntilMs;
    }

    /** Exactly one of the two is run. */
    private record Job(long sinceMs, Runnable read, Runnable refuse) {}

    private final Executor readers;
    private final LongSupplier nanoTime;
    private final LongSupplier waitedNanos;
    private final Map<Integer, Flood> floods = new HashMap<>();
    private long nextOnTheSpotNanos;
    private final LinkedHashMap<Integer, Deque<Job>> bySender = new LinkedHashMap<>();
    private long standingUntilMs = Long.MIN_VALUE;
    private long lastAddedAtMs;
    /** Leaves out the pauses of this process, in which nothing came. */
    private long awakeMs;

    /** {@code waitedNanos} is {@link harborwatch.model.SpareTime#waitedNanos}. */
    ReadingQueue(Executor readers, LongSupplier nanoTime, LongSupplier waitedNanos) {
        this.waitedNanos = waitedNanos;
        this.readers = readers;
        this.nanoTime = nanoTime;
        nextOnTheSpotNanos = nanoTime.getAsLong();
    }

    /** False, with nothing done, if the body must be {@link #add}ed. */
    boolean readOnTheSpot(int sender, int bytes, Runnable read) {
        long fromNanos = nanoTime.getAsLong();
        synchronized (this) {
            if (bytes > MOST_BYTES_ON_THE_SPOT
                    || !bySender.isEmpty()
                    || floodOf(sender) != null
                    || fromNanos - nextOnTheSpotNanos < 0) {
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

    /** For a sender that has too much waiting, here or before it gets here. */
    synchronized void onFlood(int sender) {
        long nowMs = nowMs();
        floods.values().removeIf(flood -> nowMs - flood.queuedAtMs > STANDING_FOR_MS);
        Flood flood = floods.computeIfAbsent(sender, _ -> new Flood());
        flood.queuedAtMs = nowMs;
        flood.busyUntilMs = (double) (nowMs + BURST_MS);
    }

    private void dispatch(List<Job> overdue) {
        overdue.forEach(job -> job.refuse().run());
        // One task is queued for each job that waits.
        if (overdue.isEmpty()) {
            readers.execute(() -> next().run());
        }
    }

    private synchronized List<Job> enqueue(int sender, boolean areRepeats, Runnable read, Runnable refuse) {
        long nowMs = nowMs();
        awakeMs += Math.clamp(nowMs - lastAddedAtMs, 0, STANDING_MS);
        lastAddedAtMs = nowMs;
        var job = new Job(awakeMs, read, refuse);
        if (!areRepeats && mustRest(sender)) {
            return new ArrayList<>(List.of(job));
        }
        Deque<Job> queue = bySender.computeIfAbsent(sender, _ -> new ArrayDeque<>());
        queue.add(job);
        var overdue = new ArrayList<Job>(0);
        while (awakeMs - queue.getFirst().sinceMs()
                > (areRepeats ? REPEATS_MS : nowMs < standingUntilMs ? STANDING_MS : BURST_MS)) {
            overdue.add(queue.removeFirst());
            standingUntilMs = nowMs + STANDING_FOR_MS;
        }
        if (!areRepeats && !overdue.isEmpty()) {
            onFlood(sender);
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
        Flood flood = floodOf(first.getKey());
        return flood == null ? job.read() : mustRest(first.getKey()) ? job.refuse() : () -> readAndRest(job, flood);
    }

    private void readAndRest(Job job, Flood flood) {
        long fromNanos = nanoTime.getAsLong();
        long waitedBefore = waitedNanos.getAsLong();
        job.read().run();
        long waited = waitedNanos.getAsLong() - waitedBefore;
        long reading = Math.max(0, nanoTime.getAsLong() - fromNanos - waited);
        long restNanos = Math.clamp(
                REST_OVER_WAIT * (waited - USUAL_WAIT_OVER_READING * reading), 0, MOST_REST_OVER_READING * reading);
        double tookMs = (double) (reading + waited) / 1e6;
        synchronized (this) {
            flood.bodyMs =
                    Double.isNaN(flood.bodyMs) ? tookMs : flood.bodyMs + WEIGHT_OF_LAST_READ * (tookMs - flood.bodyMs);
            flood.restsUntilMs =
                    Math.max(flood.restsUntilMs, nowMs() - SAVED_UP_REST_MS) + TimeUnit.NANOSECONDS.toMillis(restNanos);
        }
    }

    private boolean mustRest(int sender) {
        Flood flood = floodOf(sender);
        long nowMs = nowMs();
        if (flood == null || nowMs >= flood.restsUntilMs || Double.isNaN(flood.bodyMs)) {
            return false;
        }
        // That a rest refuses a body shows no flood, or the rests would keep themselves going.
        if (flood.busyUntilMs > (double) (nowMs + BURST_MS)) {
            flood.queuedAtMs = nowMs;
        } else {
            flood.busyUntilMs = Math.max(flood.busyUntilMs, (double) nowMs) + TIME_OVER_FLOOD * flood.bodyMs;
        }
        return true;
    }

    private @Nullable Flood floodOf(int sender) {
        Flood flood = floods.get(sender);
        return flood != null && nowMs() - flood.queuedAtMs <= STANDING_FOR_MS ? flood : null;
    }

    private long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
    }
}
