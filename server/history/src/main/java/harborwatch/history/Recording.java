package harborwatch.history;

import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.Backlog;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.Turns;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one replica's commits into its open minutes. A worker records them and sends a {@link Summary}, which a standby
 * waits for. Either would hold up the replica's thread for many milliseconds, so that only queues the steps. They are run
 * in order under {@link #lock}: in the background, or by a reader that needs them done.
 */
final class Recording {
    private static final Duration COMMIT_WAIT = Duration.ofMillis(300);

    /** Beyond this, as in a replay, the replica's thread waits. */
    private static final int MAX_RUNS_WAITING = 32;

    final OpenMinutes open;

    private final Object lock;

    private final Backlog unrecorded;
    private final Executor background;
    private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
    private final AtomicInteger runsWaiting = new AtomicInteger();
    private volatile @Nullable Throwable failure;

    // The replica's thread changes these.
    private final Turns turns = new Turns(0.5);
    private final Object arrivals = new Object();
    private long sequence;
    private long logTime;
    /** Standbys store a minute only once a summary has shown it to be final. */
    private boolean owesAFinalMinute;

    private @Nullable Consumer<Summary> standbys;

    Recording(OpenMinutes open, Object lock, Executor background) {
        this.lock = lock;
        this.open = open;
        this.background = background;
        unrecorded = new Backlog(Summary.Kind.TRAILS, open);
        sequence = open.sequence();
        logTime = open.logTime();
    }

    /** For the commits that a checkpoint has held. Recording them can take seconds, for which the replica need not wait. */
    void resume(List<Commit> commits) {
        if (!commits.isEmpty()) {
            sequence = commits.getLast().position().sequence();
            logTime = commits.getLast().logTime();
            steps.add(() -> open.apply(commits));
            runStepsSoon();
        }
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
        owesAFinalMinute |= endsMinute;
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
            if (endsTurn && turns.completesSummary(Summary.Kind.TRAILS, owesAFinalMinute)) {
                owesAFinalMinute = false;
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

    /** Writes the open minutes as of the commits so far, on any thread. They may be followed by a section of commits to record. */
    Consumer<ByteWriter> capture(boolean withCommits) {
        // As a rule the checkpoint's own buffer. If later steps cannot wait for that, it is one for the meantime.
        var target = new AtomicReference<ByteWriter>();
        steps.add(() -> {
            target.compareAndSet(null, new ByteWriter());
            ByteWriter state = Objects.requireNonNull(target.get());
            if (!withCommits) {
                unrecorded.flush();
            }

            open.write(state);
            if (withCommits) {
                int section = state.beginSection();
                unrecorded.captureUnapplied().accept(state);
                state.endSection(section);
            }
        });
        return out -> {
            ByteWriter earlier = target.compareAndExchange(null, out);
            runSteps();
            if (earlier != null) {
                out.putBytes(earlier.view());
            }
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
