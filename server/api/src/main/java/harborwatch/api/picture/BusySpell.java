package harborwatch.api.picture;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Times how long a pool's threads have had next to no rest. Thread-safe. */
final class BusySpell {
    /** Tasks come in rounds, so even a pool that limits the pace rests now and then. It may for one part in this many. */
    private static final int WORK_OVER_REST = 4;

    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final int threads;
    private final LongSupplier nanoTime;
    private int tasks;
    private long countedAtNanos;
    private long lastedNanos;

    BusySpell(int threads, LongSupplier nanoTime) {
        this.threads = threads;
        this.nanoTime = nanoTime;
        countedAtNanos = nanoTime.getAsLong();
    }

    /** Takes 1 for a task that is queued, and -1 for one that is done. */
    synchronized void count(int change) {
        long nowNanos = nanoTime.getAsLong();
        int weight = tasks >= threads ? 1 : -WORK_OVER_REST;
        lastedNanos = Math.clamp(lastedNanos + weight * (nowNanos - countedAtNanos), 0, LONGEST_NANOS);
        countedAtNanos = nowNanos;
        tasks += change;
    }

    synchronized long lastedMs() {
        count(0);
        return TimeUnit.NANOSECONDS.toMillis(lastedNanos);
    }
}
