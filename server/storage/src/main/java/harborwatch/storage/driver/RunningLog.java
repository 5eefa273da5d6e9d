package harborwatch.storage.driver;

import harborwatch.raft.DivergedException;
import harborwatch.raft.Effects;
import harborwatch.raft.Entry;
import harborwatch.raft.Mark;
import harborwatch.raft.Message;
import harborwatch.raft.Raft;
import harborwatch.raft.Read;
import harborwatch.raft.Status;
import harborwatch.raft.Write;
import harborwatch.storage.disk.ProgressMark;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.machine.Delivery;
import harborwatch.stream.cluster.Lane;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of a replica's {@link Raft}, from a look at its disk until it stops or fails. Raft has no thread here either:
 * whichever thread has news, from a socket, the disk, the machine or the clock, takes the lock and does a {@link #step}.
 *
 * <ul>
 *   <li>Nothing blocks under the lock. Messages are only queued there, and written once it is free.
 *   <li>After any failure, Raft is never called again, so nothing more is promised.
 * </ul>
 */
public final class RunningLog implements Closeable {
    private static final Duration HAND_OVER_WITHIN = Duration.ofSeconds(1);

    /** Calls come on any thread, and must not block. */
    public interface Owner {
        void onLeader(int node, long term);

        void onAppended(int follower, long tookMs);

        /** The leader can carry on only from a checkpoint as of this index or later. */
        void onTooFarBehind(long leastIndex);

        /** This run must be closed, and the disk looked at. */
        void onFailure(Throwable cause);
    }

    /** What a replica lends to each of its runs. The {@code members} serve until the log names its own. */
    public record Parts(int group, List<Integer> members, ReplicaFolder folder, ProgressMark mark, Delivery delivery) {}

    private record Waiter(Predicate<Status> test, CompletableFuture<Status> met) {}

    private final Parts parts;
    private final Driver driver;
    private final Owner owner;
    private final DiskWriter writer;
    private final Entries entries;
    private final Object lock = new Object();
    private volatile long dueMs = Raft.NEVER;
    private volatile boolean stopped;
    private volatile boolean writing;
    private volatile long electedAtNanos;

    // Under the lock.
    private final Raft raft;
    private final Commits commits;
    private final List<Waiter> waiters = new ArrayList<>();
    private List<Runnable> afterwards = List.of();
    private long proposals;

    public RunningLog(Parts parts, ReplicaFolder.Contents disk, Driver driver, Owner owner) {
        this.parts = parts;
        this.driver = driver;
        this.owner = owner;
        writer = new DiskWriter(parts.group, parts.folder, disk.files(), driver, this);
        entries = new Entries(parts.group, parts.folder, disk.files(), this);
        commits = new Commits(parts.delivery, entries, driver.workers, this);
        driver.measureRoom();
        raft = new Raft(
                parts.group,
                driver.node,
                parts.members,
                disk.saved(),
                parts.mark.get().orElse(null),
                ThreadLocalRandom.current().nextLong(),
                new Doing());
    }

    public void start() {
        writer.start();
        driver.add(parts.group, this);
        step(_ -> {});
    }

    /** Gives Raft an input, and does all that follows from it. Nothing happens once the run has stopped. */
    void step(Consumer<Raft> input) {
        try (var _ = driver.links.burst()) {
            List<Runnable> due;
            synchronized (lock) {
                if (stopped) {
                    return;
                }
                try {
                    raft.onApplied(parts.delivery.appliedIndex());
                    input.accept(raft);
                    dueMs = raft.flush();
                    commits.handOnWhatIsAtHand(raft);
                    releaseWaiters();
                } catch (RuntimeException e) {
                    fail(e);
                }
                due = afterwards;
                afterwards = List.of();
            }
            // Each write sets a deadline, and is as a rule over long before it. If not, the clock's next round will do.
            if (!writing && !writer.isCurrentThread()) {
                driver.onDeadline(dueMs);
            }
            due.forEach(Runnable::run);
        }
    }

    /** For a question that changes nothing. */
    <T extends @Nullable Object> T ask(Function<Raft, T> question) {
        synchronized (lock) {
            return question.apply(raft);
        }
    }

    /** For what takes other locks. */
    private void afterTheLock(Runnable task) {
        afterwards = afterwards.isEmpty() ? new ArrayList<>() : afterwards;
        afterwards.add(task);
    }

    private void releaseWaiters() {
        if (!waiters.isEmpty()) {
            Status status = raft.status();
            waiters.removeIf(waiter -> {
                boolean met = waiter.met.isDone() || waiter.test.test(status);
                if (met) {
                    afterTheLock(() -> waiter.met.complete(status));
                }
                return met;
            });
        }
    }

    /** Begins something, unless {@code begin} gives a reason why not, and waits until the status shows its end. */
    private CompletableFuture<Status> run(Function<Raft, Optional<String>> begin, Predicate<Status> isOver) {
        var waiter = new Waiter(isOver, new CompletableFuture<>());
        step(core -> begin.apply(core)
                .ifPresentOrElse(
                        why -> waiter.met.completeExceptionally(new IOException(why)), () -> waiters.add(waiter)));
        if (stopped) {
            waiter.met.completeExceptionally(hasStopped());
        }
        return waiter.met;
    }

    void onWritten() {
        step(core -> {
            writing = false;
            core.onWritten();
        });
    }

    long dueMs() {
        return stopped ? Raft.NEVER : dueMs;
    }

    public Entries entries() {
        return entries;
    }

    public Status status() {
        return ask(Raft::status);
    }

    public boolean hasRoom() {
        return ask(Raft::hasRoom);
    }

    public long roomBytes() {
        return ask(Raft::roomBytes);
    }

    public boolean areLinksFull() {
        return ask(Raft::areLinksFull);
    }

    public long ledForMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - electedAtNanos);
    }

    public boolean isFed() {
        return !stopped && ask(Raft::isFed);
    }

    public boolean hasAppliedAllCommits() {
        return !stopped && ask(Raft::commitIndex) <= parts.delivery.appliedIndex();
    }

    boolean leads(long term) {
        return !stopped && ask(core -> core.leads(term));
    }

    public void append(long term, ByteBuffer entry) {
        step(core -> Pieces.split(++proposals, entry, (tag, piece) -> core.propose(term, tag, piece)));
    }

    public void resign(long term, String why) {
        step(core -> core.resign(term, why));
    }

    public void onPlaced(List<Integer> members) {
        step(core -> core.onPlaced(members));
    }

    public void onHolders(List<Integer> nodes) {
        step(core -> core.onHolders(nodes));
    }

    /** False if the vote gate was open. */
    public boolean recoverUnsafely() {
        var waited = new CompletableFuture<Boolean>();
        step(core -> waited.complete(core.recoverUnsafely()));
        return waited.getNow(false);
    }

    /** Fails if this replica stops leading first, as it does when it is itself to leave. */
    public CompletableFuture<Void> setMembers(List<Integer> nodes) {
        String refusal = "log " + parts.group + " is not led from here";
        return run(
                        core -> core.setMembers(nodes) ? Optional.empty() : Optional.of(refusal),
                        status -> !status.leads() || !status.changingMembers())
                .thenCompose(
                        status -> status.leads() && Set.copyOf(status.voters()).equals(Set.copyOf(nodes))
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(new IOException(
                                        "the members of log " + parts.group + " stay " + status.voters())));
    }

    public CompletableFuture<Void> transferTo(int node) {
        return run(core -> core.transferTo(node), this::isLedByAnother)
                .orTimeout(HAND_OVER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(_ -> {});
    }

    /** Gives up leading for good. Completes once another leads, or is unlikely to. Its vote may be needed until then. */
    public CompletableFuture<Void> retire() {
        Status before = status();
        boolean hasHeir = before.leads() && !before.caughtUp().isEmpty();
        return run(
                        core -> {
                            core.retire();
                            return Optional.empty();
                        },
                        status -> hasHeir ? isLedByAnother(status) : status.leader() != driver.links.self())
                .orTimeout(HAND_OVER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, _) -> null);
    }

    private boolean isLedByAnother(Status status) {
        return status.leader() != 0 && status.leader() != driver.links.self();
    }

    boolean isStopped() {
        return stopped;
    }

    IOException hasStopped() {
        return new IOException("log " + parts.group + " has stopped");
    }

    void fail(Throwable cause) {
        synchronized (lock) {
            if (!stopped) {
                stop();
                owner.onFailure(cause);
            }
        }
    }

    private void stop() {
        stopped = true;
        parts.delivery.follower();
    }

    /** After this, the files and the machine are left alone. Waits for a write that is under way. */
    @Override
    public void close() throws IOException {
        List<Waiter> left;
        synchronized (lock) {
            stop();
            left = List.copyOf(waiters);
        }
        driver.remove(parts.group);
        left.forEach(waiter -> waiter.met.completeExceptionally(hasStopped()));
        writer.close();
    }

    /** Under the lock. */
    private final class Doing implements Effects {
        @Override
        public void mark(Mark mark) {
            parts.mark.set(mark);
        }

        @Override
        public void write(Write write) {
            // The machine outlives a run, so it may know of commits that this Raft has not yet heard of.
            if (!write.entries().isEmpty() && write.entries().getFirst().index() <= parts.delivery.lastIndex()) {
                throw new DivergedException(write.entries().getFirst().index());
            }
            writing = true;
            writer.begin(write);
        }

        @Override
        public void read(Read read) {
            driver.workers.execute(() -> {
                List<Entry> found = entries.forAFollower(read);
                step(core -> core.onRead(read, found));
            });
        }

        @Override
        public void send(int to, Message message) {
            driver.send(to, parts.group, message);
        }

        @Override
        public void needsCheckpoint(int leader, long leastIndex) {
            owner.onTooFarBehind(leastIndex);
        }

        @Override
        public void onLeader(int node, long term) {
            electedAtNanos = System.nanoTime();
            afterTheLock(() -> owner.onLeader(node, term));
        }

        @Override
        public void onStoppedLeading() {
            parts.delivery.follower();
        }

        @Override
        public boolean isReceivingFrom(int node) {
            return driver.links.isReceiving(node, Lane.STREAM);
        }

        @Override
        public void onAppended(int follower, long tookMs) {
            afterTheLock(() -> owner.onAppended(follower, tookMs));
        }
    }
}
