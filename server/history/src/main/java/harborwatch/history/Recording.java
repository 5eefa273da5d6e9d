package harborwatch.history;

import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.Backlog;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.Turns;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one replica's commits into its open minutes. A worker records them and sends a {@link Summary}, which a standby
 * waits for. Either would hold up the replica's thread for many milliseconds, so that only queues the steps. They are run
 * in order under {@link #lock}: in the background, or by a reader that needs them done.
 */
final class Recording {
    private static final Duration COMMIT_WAIT = Duration.ofMillis(300);

    private static final int TURNS_A_SUMMARY = 3;

    /** Beyond this, as in a replay, the replica's thread waits. */
    private static final int MAX_RUNS_WAITING = 32;

    final OpenMinutes open;

    private final Object lock;

    private final Backlog unrecorded;
    private final Executor background;
    private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
    private final AtomicInteger runsWaiting = new AtomicInteger();
    private volatile @Nullable Throwable failure;

    /** Empty while a checkpoint has it, and once a full heap has needed its room. */
    private volatile SoftReference<@Nullable ByteWriter> spareState = new SoftReference<>(null);

    // The replica's thread changes these.
    private final Turns turns = new Turns(0.5);
    private final Object arrivals = new Object();
    private long sequence;
    private long logTime;
    private @Nullable Consumer<Summary> standbys;

    Recording(OpenMinutes open, Object lock, Executor background) {
        this.lock = lock;
        this.open = open;
        this.background = background;
        unrecorded = new Backlog(Summary.Kind.TRAILS, open);
        sequence = open.sequence();
        logTime = open.logTime();
    }

    void lead(Consumer<Summary> summaries) {
        standbys = summaries;
        steps.add(this::beginSummary);
    }

    void follow() {
        standbys = null;
        steps.add(open::stopSummarising);
    }

    void add(Commit commit) {
        throwIfFailed();
        boolean endsTurn = turns.endsWith(commit);
        boolean endsMinute = OpenMinutes.lastFinalAt(commit.logTime()) != OpenMinutes.lastFinalAt(logTime);
        boolean stepsBack = commit.logTime() < logTime;
        Consumer<Summary> summaries = standbys;
        logTime = commit.logTime();
        steps.add(() -> unrecorded.add(commit));
        synchronized (arrivals) {
            sequence = commit.position().sequence();
            arrivals.notifyAll();
        }
        // A summary spans no step back in time, and nothing of a release whose rows were not rounded.
        if (stepsBack || ((endsTurn || endsMinute) && (turns.isLight() || commit.isOld()))) {
            steps.add(summaries == null ? unrecorded::flush : this::beginSummary);
            runSteps();
        } else if (summaries != null && (endsTurn || endsMinute)) {
            steps.add(unrecorded::flush);
            if (endsTurn && turns.completesSummary(TURNS_A_SUMMARY)) {
                steps.add(() -> summaries.accept(open.takeSummary()));
            }
            runStepsSoon();
        } else if (endsTurn || (summaries == null && commit.summaryPiece().hasRemaining())) {
            steps.add(unrecorded::setAside);
            runStepsSoon();
        }
    }

    /** On any thread. Records all the commits so far. */
    void flush() {
        steps.add(unrecorded::flush);
        runSteps();
    }

    /** Writes the open minutes as of the commits so far, on any thread. */
    Consumer<ByteWriter> capture() {
        ByteWriter state = Objects.requireNonNullElseGet(spareState.get(), ByteWriter::new);
        spareState.clear();
        steps.add(() -> {
            unrecorded.flush();
            state.clear();
            open.write(state);
        });
        return out -> {
            runSteps();
            out.putBytes(state.view());
            spareState = new SoftReference<>(state);
        };
    }

    /** On any thread. Waits briefly for a commit, since a worker answers a barrier just before its listeners hear of it. */
    boolean awaits(long wanted) {
        long deadline = System.nanoTime() + COMMIT_WAIT.toNanos();
        synchronized (arrivals) {
            try {
                while (sequence < wanted && System.nanoTime() < deadline) {
                    TimeUnit.NANOSECONDS.timedWait(arrivals, deadline - System.nanoTime());
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            return sequence >= wanted;
        }
    }

    private void beginSummary() {
        unrecorded.flush();
        open.beginSummary();
    }

    private void runStepsSoon() {
        if (runsWaiting.get() >= MAX_RUNS_WAITING) {
            runSteps();
            return;
        }
        runsWaiting.incrementAndGet();
        background.execute(() -> {
            runsWaiting.decrementAndGet();
            runSteps();
        });
    }

    private void runSteps() {
        synchronized (lock) {
            throwIfFailed();
            try {
                for (Runnable step = steps.poll(); step != null; step = steps.poll()) {
                    step.run();
                }
            } catch (RuntimeException | Error e) {
                failure = e;
                throw e;
            }
        }
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw new IllegalStateException("a commit could not be recorded in history", failure);
        }
    }
}
