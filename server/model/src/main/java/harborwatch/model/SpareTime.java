package harborwatch.model;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes heavy reads give way to observations. Time that a task took beyond its own CPU time was spent waiting, mostly for a
 * core, so its thread then rests for some times as long. On a machine with room to spare, it hardly rests at all.
 */
public final class SpareTime {
    private static final int REST_OVER_WAIT = 6;
    /** Else many light tasks, each of which has waited once, would queue until their callers had given up. */
    private static final int REST_OVER_WORK = 20;

    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int WAITING_TASKS = 16_384;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private SpareTime() {}

    /** Has a thread for every four cores. */
    public static ExecutorService pool(String name) {
        int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(WAITING_TASKS),
                Thread.ofPlatform().name(name, 1).daemon().factory()) {
            @Override
            public void execute(Runnable task) {
                super.execute(() -> {
                    long waitedBefore = waitedNanos();
                    long workedBefore = THREADS.getCurrentThreadCpuTime();
                    task.run();
                    long worked = THREADS.getCurrentThreadCpuTime() - workedBefore;
                    LockSupport.parkNanos(Math.min(restNanos(waitedNanos() - waitedBefore), REST_OVER_WORK * worked));
                });
            }
        };
    }

    /**
     * Fails with a {@link RejectedExecutionException} if the work has not begun in time, and then never does it. Else a queue
     * fills with work that nobody waits for any more, and all that comes later is given up in its turn.
     */
    public static <T> CompletableFuture<T> beginWithin(long patienceMs, Executor threads, Supplier<T> work) {
        var begins = new CompletableFuture<Boolean>();
        CompletableFuture<T> result;
        try {
            result = CompletableFuture.supplyAsync(() -> begins.complete(true) ? work.get() : null, threads);
        } catch (RejectedExecutionException full) {
            return CompletableFuture.failedFuture(full);
        }
        return begins.completeOnTimeout(false, patienceMs, TimeUnit.MILLISECONDS)
                .thenCompose(isBegun -> isBegun
                        ? result
                        : CompletableFuture.failedFuture(new RejectedExecutionException("no thread had time for it")));
    }

    /** A clock that runs only while the calling thread does not. */
    public static long waitedNanos() {
        return System.nanoTime() - THREADS.getCurrentThreadCpuTime();
    }

    public static long restNanos(long waitedNanos) {
        return Math.clamp(REST_OVER_WAIT * waitedNanos, 0, LONGEST_REST_NANOS);
    }
}
