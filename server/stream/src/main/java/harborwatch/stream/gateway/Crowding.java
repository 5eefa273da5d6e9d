package harborwatch.stream.gateway;

import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * How many times longer a task takes on this node than it would on a core of its own. It is 1 with cores to spare, whatever else is
 * slow, and rises whether the node's own threads, other programs or a quota take them. Timing a task costs CPU, so that is done only
 * while someone asks, and less often the less there is to spare. Thread-safe.
 */
public final class Crowding implements DoubleSupplier {
    private static final long TIMED_EVERY_MS = 100;
    private static final long TIMED_AT_LEAST_EVERY_MS = 800;
    private static final long FORGET_AFTER_MS = 3_000;
    /** A longer task may have met a collection. */
    private static final double MOST = 8;

    private final DoubleSupplier timedTask;
    private final Executor thread;
    private final LongSupplier awakeMs;
    private double stretch = 1;
    private long timedAtMs = Long.MIN_VALUE / 2;
    private boolean isTiming;

    /** {@code timedTask} runs a task on {@code thread}, and gives its length over its CPU time. */
    public Crowding(DoubleSupplier timedTask, Executor thread, LongSupplier awakeMs) {
        this.timedTask = timedTask;
        this.thread = thread;
        this.awakeMs = awakeMs;
    }

    /** It does not wait for the task. */
    @Override
    public synchronized double getAsDouble() {
        long ageMs = awakeMs.getAsLong() - timedAtMs;
        if (!isTiming && (double) ageMs >= Math.min(TIMED_EVERY_MS * stretch * stretch, TIMED_AT_LEAST_EVERY_MS)) {
            stretch = ageMs > FORGET_AFTER_MS ? 1 : stretch;
            isTiming = true;
            thread.execute(() -> onTimed(timedTask.getAsDouble()));
        }
        return stretch;
    }

    private synchronized void onTimed(double sample) {
        stretch = Math.sqrt(stretch * Math.clamp(sample, 1, MOST));
        timedAtMs = awakeMs.getAsLong();
        isTiming = false;
    }
}
