package harborwatch.picture.follow;

import harborwatch.picture.port.PictureContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One thread's view of the world. Whatever shares a loop shares its thread, and so needs no locks. */
public final class Loop {
    /** A pause of this process tells nothing about the others, so it counts for no more than this. */
    public static final long LONGEST_COUNTED_GAP_MS = 100;

    private final PictureContext context;
    private final Executor thread;
    private Runnable work = () -> {};
    private boolean workIsQueued;
    private long lastRunAtMs;
    private long awakeMs;

    public Loop(PictureContext context, Executor thread) {
        this.context = context;
        this.thread = thread;
    }

    public PictureContext context() {
        return context;
    }

    /** Sets what {@link #wake} runs. */
    public void setWork(Runnable work) {
        this.work = work;
    }

    /** From any thread: runs a task on this one, and the work after it. */
    public void post(Runnable task) {
        thread.execute(() -> {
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
        if (workIsQueued) {
            return;
        }
        workIsQueued = true;
        thread.execute(() -> {
            workIsQueued = false;
            long now = nowMs();
            awakeMs += Math.clamp(now - lastRunAtMs, 0, LONGEST_COUNTED_GAP_MS);
            lastRunAtMs = now;
            work.run();
        });
    }
}
