package harborwatch.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A node's periodic tasks. Each has its own thread, so that one which waits for a disk delays no other. */
final class Timers implements AutoCloseable {
    private final Consumer<Throwable> onFatal;
    private final List<ScheduledExecutorService> threads = new ArrayList<>();

    Timers(Consumer<Throwable> onFatal) {
        this.onFatal = onFatal;
    }

    static long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    void every(long intervalMs, String name, Runnable task) {
        every(intervalMs, 0, name, task);
    }

    void every(long intervalMs, long firstAfterMs, String name, Runnable task) {
        var thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
        threads.add(thread);
        var _ = thread.scheduleWithFixedDelay(() -> run(task), firstAfterMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    /** Waits for tasks that are running. */
    @Override
    public void close() {
        threads.forEach(ScheduledExecutorService::close);
    }

    private void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFatal.accept(e);
        }
    }
}
