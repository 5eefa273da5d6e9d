package harborwatch.model;

import com.google.common.base.Suppliers;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A monotonic clock that stands still while the whole process does, as in a long collection or under SIGSTOP. What piles up in a
 * pause is no sign of overload, so waits are judged by this clock. A busy machine still wakes a sleeping thread promptly, so time
 * that the others spend waiting for a core does count. Thread-safe.
 */
public final class AwakeTime {
    public static final long TICK_MS = 25;
    /** The rest of a longer gap between ticks is a pause. */
    private static final long LONGEST_GAP_MS = 4 * TICK_MS;

    private static final Supplier<AwakeTime> OF_PROCESS = Suppliers.memoize(() -> {
        var time = new AwakeTime(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("awake").daemon().factory())
                .scheduleWithFixedDelay(time::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
        return time;
    });

    private record Tick(long atMs, long awakeMs) {
        long awakeMsAt(long nowMs) {
            return awakeMs + Math.min(nowMs - atMs, LONGEST_GAP_MS);
        }
    }

    private final LongSupplier monotonicMs;
    private volatile Tick last;

    /** The caller must {@link #tick} it. */
    public AwakeTime(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
        last = new Tick(monotonicMs.getAsLong(), 0);
    }

    /** The real one, which ticks by itself. */
    public static AwakeTime ofProcess() {
        return OF_PROCESS.get();
    }

    /** For one thread, which does nothing else, every {@link #TICK_MS}. */
    public void tick() {
        long nowMs = monotonicMs.getAsLong();
        last = new Tick(nowMs, last.awakeMsAt(nowMs));
    }

    /** It starts at 0. */
    public long nowMs() {
        return last.awakeMsAt(monotonicMs.getAsLong());
    }
}
