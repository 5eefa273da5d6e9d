package harborwatch.storage.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Ratis makes the reply to each append, even an empty one, on a pool, while the link's thread only waits for it. This
 * lets that thread do the pool's work, and saves waking two threads in turn.
 */
final class ReplyPool extends AbstractExecutorService {
    private final ExecutorService pool;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int lent;

    ReplyPool(ExecutorService pool) {
        this.pool = pool;
    }

    /** Before the server starts. */
    static ReplyPool installIn(RaftServer.Division division) {
        ReplyPool replies = new ReplyPool((ExecutorService) RatisField.REPLY_POOL.get(division));
        RatisField.REPLY_POOL.set(division, replies);
        return replies;
    }

    /** Until it calls {@link #leave}, tasks are kept for this thread to run in {@link #workUntil}. */
    synchronized void join() {
        lent++;
    }

    void leave() {
        synchronized (this) {
            lent--;
        }
        for (Runnable task = next(); task != null; task = next()) {
            task.run();
        }
    }

    /** False if the time ran out first. */
    boolean workUntil(CompletableFuture<?> result, Duration time) throws InterruptedException {
        long endNs = System.nanoTime() + time.toNanos();
        var _ = result.whenComplete((_, _) -> wake());
        for (Runnable task = await(result, endNs); task != null; task = await(result, endNs)) {
            task.run();
        }
        return result.isDone();
    }

    private synchronized @Nullable Runnable await(CompletableFuture<?> result, long endNs) throws InterruptedException {
        while (tasks.isEmpty() && !result.isDone() && endNs - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, endNs - System.nanoTime());
        }
        return tasks.poll();
    }

    private synchronized @Nullable Runnable next() {
        return tasks.poll();
    }

    private synchronized void wake() {
        notifyAll();
    }

    @Override
    public synchronized void execute(Runnable task) {
        if (lent == 0 || pool.isShutdown()) {
            pool.execute(task);
        } else {
            tasks.add(task);
            notifyAll();
        }
    }

    @Override
    public void shutdown() {
        pool.shutdown();
    }

    @Override
    public List<Runnable> shutdownNow() {
        return pool.shutdownNow();
    }

    @Override
    public boolean isShutdown() {
        return pool.isShutdown();
    }

    @Override
    public boolean isTerminated() {
        return pool.isTerminated();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return pool.awaitTermination(timeout, unit);
    }
}
