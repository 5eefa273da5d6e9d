package harborwatch.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/** A node's periodic tasks. Each has its own thread, so that one which waits for a disk delays no other. */
final class Timers implements AutoCloseable {
    private final Consumer<Throwable> onFatal;
    private final List<ScheduledExecutorService> threads = new ArrayList<>();

    Timers(Consumer<Throwable> onFatal) {
        this.onFatal = onFatal;
    }

    static long monotonicMs() {
        return BootClock.millis();
    }

    void every(long intervalMs, String name, Runnable task) {
        every(intervalMs, 0, name, task);
    }

    void every(long intervalMs, long firstAfterMs, String name, Runnable task) {
        var _ = thread(name).scheduleWithFixedDelay(() -> run(task), firstAfterMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    /** The interval is asked for after each run. */
    void every(LongSupplier intervalMs, String name, Runnable task) {
        repeat(once(name), intervalMs, task);
    }

    /** Returns a call for any thread, after which the task starts within the delay. Calls meanwhile share that run. */
    Runnable onDemand(long delayMs, String name, Runnable task) {
        ObjLongConsumer<Runnable> timer = once(name);
        var isDue = new AtomicBoolean();
        Runnable whenDue = () -> {
            isDue.set(false);
            task.run();
        };
        return () -> {
            if (!isDue.get() && isDue.compareAndSet(false, true)) {
                timer.accept(whenDue, delayMs);
            }
        };
    }

    /** Returns a call for any thread, which has a task run after so many milliseconds. */
    ObjLongConsumer<Runnable> once(String name) {
        ScheduledExecutorService thread = thread(name);
        return (task, delayMs) -> {
            var _ = thread.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
        };
    }

    /** Waits for tasks that are running. */
    @Override
    public void close() {
        threads.forEach(ScheduledExecutorService::close);
    }

    private ScheduledExecutorService thread(String name) {
        var thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        threads.add(thread);
        return thread;
    }

    private static void repeat(ObjLongConsumer<Runnable> timer, LongSupplier intervalMs, Runnable task) {
        Runnable round = () -> {
            task.run();
            repeat(timer, intervalMs, task);
        };
        timer.accept(round, intervalMs.getAsLong());
    }

    private void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFatal.accept(e);
        }
    }
}
