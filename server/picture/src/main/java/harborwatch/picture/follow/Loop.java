package harborwatch.picture.follow;

import harborwatch.picture.port.PictureContext;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One thread's view of the world. Whatever shares a loop shares its thread, and so needs no locks. */
public final class Loop {
    /** A pause of this process tells nothing about the others, so it counts for no more than this. */
    public static final long LONGEST_COUNTED_GAP_MS = 100;

    private static final long NO_NEWS = Long.MAX_VALUE;
    /** About half a millisecond of work. More would hold up what is waiting for the last commit. */
    private static final int MOST_QUEUED_ROWS = 2_000;

    /** What the work waits for. */
    public enum Need {
        NOTHING,
        POLLS,
        EACH_COMMIT
    }

    private record News(int rows, Runnable task) {}

    private final PictureContext context;
    private final Executor thread;
    private final Queue<News> news = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedRows = new AtomicInteger();
    private final AtomicLong newsSinceMs = new AtomicLong(NO_NEWS);
    private Supplier<Need> work = () -> Need.NOTHING;
    private volatile Need need = Need.EACH_COMMIT;
    private volatile int awaitedCommits = 1;
    private volatile long workingSinceMs = NO_NEWS;
    private boolean workIsQueued;
    private long lastRunAtMs;
    private long awakeMs;
    private long restMs;

    public Loop(PictureContext context, Executor thread) {
        this.context = context;
        this.thread = thread;
    }

    public PictureContext context() {
        return context;
    }

    /** Sets what {@link #wake} runs. */
    public void setWork(Supplier<Need> work) {
        this.work = work;
    }

    /** What is posted so soon after the work has begun leaves it to a later task, which is the next poll at the latest. */
    void restFor(long ms) {
        restMs = ms;
    }

    /** From any thread. */
    public boolean isIdle() {
        return need == Need.NOTHING;
    }

    /**
     * For the work to call: it has no use for fewer commits than these, until it says otherwise. Waking a thread costs as much as a
     * few hundred rows do.
     */
    public void awaitCommits(int count) {
        awaitedCommits = Math.max(1, count);
    }

    /** Like {@link #post}, for a commit with so many rows. Unless the work is waiting for it, it runs only before whatever is posted next. */
    public void postNews(int rows, Runnable task) {
        queuedRows.addAndGet(rows);
        news.add(new News(rows, task));
        if (need == Need.EACH_COMMIT) {
            newsSinceMs.compareAndSet(NO_NEWS, context.awakeMs().getAsLong());
            wakeIfNewsSuffices();
        }
    }

    /** From any thread: for how long news has waited for the work to be done with it, but for pauses of the process. */
    public long lagMs() {
        long sinceMs = Math.min(newsSinceMs.get(), workingSinceMs);
        return sinceMs == NO_NEWS ? 0 : context.awakeMs().getAsLong() - sinceMs;
    }

    /** From any thread: runs a task on this one, and the work after it. */
    public void post(Runnable task) {
        thread.execute(() -> {
            for (News item = news.poll(); item != null; item = news.poll()) {
                queuedRows.addAndGet(-item.rows);
                item.task.run();
            }
            task.run();
            wake();
        });
    }

    /** Posts one of the two handlers when the result comes. */
    public <T> void when(CompletableFuture<T> result, Consumer<T> onValue, Consumer<Throwable> onFailure) {
        var _ = result.whenComplete((value, failure) -> post(() -> {
            if (failure == null) {
                onValue.accept(value);
            } else {
                onFailure.accept(
                        failure instanceof CompletionException && failure.getCause() != null
                                ? failure.getCause()
                                : failure);
            }
        }));
    }

    /** Monotonic. */
    public long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(context.nanoTime().getAsLong());
    }

    /** A clock that starts at 0, and stands still while this process does. For judging others' silence. */
    public long awakeMs() {
        return awakeMs;
    }

    /** The work goes behind all waiting tasks and runs once for them, so a busy thread batches and never queues. */
    private void wake() {
        if (workIsQueued || (restMs > 0 && nowMs() - lastRunAtMs < restMs)) {
            return;
        }
        workIsQueued = true;
        thread.execute(() -> {
            workIsQueued = false;
            long now = nowMs();
            awakeMs += Math.clamp(now - lastRunAtMs, 0, LONGEST_COUNTED_GAP_MS);
            lastRunAtMs = now;
            workingSinceMs = newsSinceMs.getAndSet(NO_NEWS);
            try {
                need = work.get();
            } finally {
                workingSinceMs = NO_NEWS;
            }
            if (need == Need.EACH_COMMIT) {
                wakeIfNewsSuffices();
            }
        });
    }

    private void wakeIfNewsSuffices() {
        if (news.size() >= awaitedCommits || queuedRows.get() >= MOST_QUEUED_ROWS) {
            post(() -> {});
        }
    }
}
