package harborwatch.storage.machine;

import harborwatch.model.SpareTime;
import harborwatch.storage.disk.DamageException;
import harborwatch.stream.log.LogMachine;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one thread that calls a machine: it runs tasks in order, and polls after them and when the machine asks. A call
 * that throws is fatal, unless it met a damaged store: then the machine gets no more calls until it is restored.
 */
public final class MachineThread<M extends LogMachine> {
    private static final int MAX_POSTED_TASKS = 10_000;
    private static final long USUAL_RUN_OF_TASKS_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final M machine;
    private final Consumer<Throwable> onFatal;
    private final Thread thread;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger posted = new AtomicInteger();
    private final LongAdder waitedNs = new LongAdder();
    private volatile boolean running = true;
    private boolean awaitsRestore;
    private volatile long pollInMs;

    public MachineThread(String name, M machine, Consumer<Throwable> onFatal) {
        this.machine = machine;
        this.onFatal = onFatal;
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    public void start() {
        thread.start();
    }

    public M machine() {
        return machine;
    }

    /** For how long, in all, the thread has stood still in the midst of a poll. */
    public long waitedMs() {
        return TimeUnit.NANOSECONDS.toMillis(waitedNs.sum());
    }

    /** False if the task was dropped, because too many are waiting or the machine has stopped. */
    public boolean post(Consumer<M> task) {
        return post(task, 0);
    }

    /** A machine that has asked to be polled within {@code patienceMs} is not woken: the task runs before that poll. */
    public boolean post(Consumer<M> task, long patienceMs) {
        if (!running || posted.get() >= MAX_POSTED_TASKS) {
            return false;
        }
        posted.incrementAndGet();
        Runnable counted = () -> {
            posted.decrementAndGet();
            call(() -> task.accept(machine));
        };
        enqueue(counted, patienceMs);
        return true;
    }

    /** The future fails if the question throws, or cannot be asked. That does not stop the machine. */
    public <T> CompletableFuture<T> ask(Function<M, T> question) {
        Question<T> task = new Question<>(question);
        if (posted.get() >= MAX_POSTED_TASKS) {
            task.refuse("too much work is waiting for " + thread.getName());
        } else {
            posted.incrementAndGet();
            enqueue(task);
        }
        return task.answer;
    }

    /** For the log's own calls, which are never dropped while the machine runs. The caller bounds them. */
    void enqueue(Runnable task) {
        enqueue(task, 0);
    }

    private void enqueue(Runnable task, long patienceMs) {
        tasks.add(task);
        // The thread sets its sleep before it looks for tasks, so it either sees this one or has its sleep seen here.
        if (pollInMs > patienceMs) {
            LockSupport.unpark(thread);
        }
        if (!running) {
            refuseWaiting();
        }
    }

    /** On this thread. */
    void call(Runnable onMachine) {
        try {
            if (!awaitsRestore) {
                onMachine.run();
            }
        } catch (UncheckedIOException e) {
            if (!(e.getCause() instanceof DamageException)) {
                throw e;
            }
            awaitsRestore = true;
        }
    }

    /** On this thread. */
    void restore(byte[] checkpoint) {
        if (awaitsRestore) {
            awaitsRestore = false;
            call(machine::onFollower);
        }
        call(() -> machine.restore(checkpoint));
    }

    boolean isRunning() {
        return running;
    }

    private void run() {
        try {
            // A checkpoint may be waiting to be restored, and that comes before the first poll.
            long polledForNs = 0;
            for (runWaiting(0); running; runWaiting(polledForNs)) {
                long startNs = System.nanoTime();
                long waitedBeforeNs = SpareTime.waitedNanos();
                call(() -> pollInMs = machine.poll());
                waitedNs.add(SpareTime.waitedNanos() - waitedBeforeNs);
                polledForNs = System.nanoTime() - startNs;
                if (awaitsRestore) {
                    pollInMs = Long.MAX_VALUE;
                }
                if (tasks.isEmpty()) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pollInMs));
                }
            }
        } catch (Throwable failure) {
            running = false;
            onFatal.accept(failure);
        }
        refuseWaiting();
    }

    /** Tasks may take as long as the poll before them, or a slow machine would queue them where it cannot see them. */
    private void runWaiting(long polledForNs) {
        long endNs = System.nanoTime() + Math.max(USUAL_RUN_OF_TASKS_NS, polledForNs);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
            if (!running || System.nanoTime() - endNs > 0) {
                return;
            }
        }
    }

    private void refuseWaiting() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            if (task instanceof MachineThread<?>.Question<?> question) {
                question.refuse(thread.getName() + " has stopped");
            }
        }
    }

    /** Runs what is waiting, then ends the thread. */
    public void stop() throws InterruptedException {
        enqueue(() -> running = false);
        if (!thread.equals(Thread.currentThread())) {
            thread.join();
        }
    }

    private final class Question<T> implements Runnable {
        private final Function<M, T> question;
        private final CompletableFuture<T> answer = new CompletableFuture<>();

        Question(Function<M, T> question) {
            this.question = question;
        }

        @Override
        public void run() {
            posted.decrementAndGet();
            if (awaitsRestore) {
                refuse(thread.getName() + " is waiting for its damaged store to be replaced");
                return;
            }
            try {
                answer.complete(question.apply(machine));
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        }

        void refuse(String why) {
            answer.completeExceptionally(new RejectedExecutionException(why));
        }
    }
}
