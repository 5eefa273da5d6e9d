package harborwatch.clustersim.raft;

import harborwatch.raft.DivergedException;
import harborwatch.raft.Effects;
import harborwatch.raft.Entry;
import harborwatch.raft.Eras;
import harborwatch.raft.LocalNode;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Mark;
import harborwatch.raft.Message;
import harborwatch.raft.Raft;
import harborwatch.raft.Read;
import harborwatch.raft.Status;
import harborwatch.raft.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one replica's {@link Raft} on a simulated disk and network, for the life of one process. */
public final class Driver implements Effects {
    private static final int MOST_ENTRIES_A_READ = 20;
    private static final long COPY_PINS_THE_LOG_MS = 2000;

    /** The process that the replica runs in. */
    public interface Surroundings {
        LocalNode localNode();

        long clockMs();

        /** Runs a task later still if the process is paused, and never if it has died. */
        void after(long delayMs, Runnable task);

        /** {@code bulkBytes} is 0 for a small message, which waits behind no large one. */
        void send(int to, Consumer<Driver> delivery, int bulkBytes);

        default boolean isReceivingFrom(int node) {
            return false;
        }

        default void onAppended(int follower, long tookMs) {}

        default void beforeFlush(Raft raft) {}

        /** How long a write that begins now takes. */
        long writeMs();

        /** The nodes that the log is known to be on. */
        List<Integer> members();

        default void onLeader(int node, long term) {}

        /** The replica's status may have changed. */
        default void onFlushed() {}

        default void onDiverged(DivergedException failure) {
            throw failure;
        }

        default void onMoment(Moment moment) {}

        default void trace(Object event) {}
    }

    /** The times at which a fault does most harm. */
    public enum Moment {
        VOTED,
        ELECTED,
        CONFIRMED,
        STORED_NEW_MEMBERS,
        COMMITTED,
        GATE_OPENED
    }

    /** What the log drives. */
    public interface Machine {
        void onCommitted(Entry.Data entry);

        void onLeader(long term);

        void onFollower();

        Object checkpoint();

        void restore(Object state);
    }

    /** A checkpoint is written every so many entries, and so many before it are kept. */
    public record Retention(int checkpointEvery, int kept) {}

    final int node;
    final Disk disk;

    private final int group;
    private final Surroundings process;
    private final Machine machine;
    private final Invariants invariants;
    private final Retention retention;
    private final SplittableRandom random;
    private Raft raft;
    private boolean stopped;
    private @Nullable Write writing;
    private long flushAtMs = Raft.NEVER;
    private long copyAtMs = Long.MIN_VALUE;
    private long pinnedUntilMs = Long.MIN_VALUE;
    private LogEnd applied = LogEnd.EMPTY;
    private List<Entry.Members> appliedMembers = List.of();
    private List<LogEnd> forks = List.of();
    private List<Integer> storedVoters = List.of();
    private boolean open;

    public Driver(
            int group,
            int node,
            Surroundings process,
            Disk disk,
            Machine machine,
            Invariants invariants,
            Retention retention,
            SplittableRandom random) {
        this.group = group;
        this.node = node;
        this.process = process;
        this.disk = disk;
        this.machine = machine;
        this.invariants = invariants;
        this.retention = retention;
        this.random = random;
        raft = newRaft();
    }

    private Raft newRaft() {
        return new Raft(
                group, process.localNode(), process.members(), disk.saved(), disk.mark, random.nextLong(), this);
    }

    public void start() {
        invariants.watch(node, disk);
        open = false;
        Disk.Checkpoint checkpoint = disk.checkpoint();
        if (checkpoint != null) {
            applied = checkpoint.end();
            appliedMembers = checkpoint.members();
            forks = checkpoint.forks();
            machine.restore(checkpoint.state());
        }
        flushAt(process.clockMs());
    }

    /** Any part of a write that is under way may have reached the disk. */
    public void stop() {
        stopped = true;
        tearWrite();
    }

    private void tearWrite() {
        if (writing != null) {
            store(writing, random.nextInt(Disk.steps(writing) + 1));
            writing = null;
        }
    }

    public Status status() {
        return raft.status();
    }

    public long roomBytes() {
        return raft.roomBytes();
    }

    public boolean areLinksFull() {
        return raft.areLinksFull();
    }

    public boolean isFed() {
        return raft.isFed();
    }

    public long appliedIndex() {
        return applied.index();
    }

    public boolean isOpen() {
        return open;
    }

    /** Gives Raft an input. Other inputs may come before the flush. */
    public void tell(Consumer<Raft> input) {
        if (!stopped) {
            try {
                input.accept(raft);
                flushAt(process.clockMs());
            } catch (DivergedException e) {
                process.onDiverged(e);
            }
        }
    }

    private void flushAt(long dueMs) {
        if (dueMs < flushAtMs) {
            flushAtMs = dueMs;
            process.after(Math.max(0, dueMs - process.clockMs()), () -> {
                if (flushAtMs == dueMs && !stopped) {
                    flushAtMs = Raft.NEVER;
                    flush();
                }
            });
        }
    }

    private void flush() {
        raft.onPlaced(process.members());
        process.beforeFlush(raft);
        long dueMs = raft.flush();
        Invariants.require(dueMs > process.clockMs(), Rule.RESTS, "node %d wants a flush at once", node);
        flushAt(dueMs);
        if (raft.commitIndex() > applied.index()) {
            invariants.onCommitted(node, raft.status().term(), disk, applied.index() + 1, raft.commitIndex());
            process.onMoment(Moment.COMMITTED);
        }
        while (applied.index() < raft.commitIndex() && !stopped) {
            apply(Objects.requireNonNullElseGet(raft.entry(applied.index() + 1), () -> disk.get(applied.index() + 1)));
        }
        if (!open && disk.incomplete.isEmpty() && raft.status().waitingFor().isEmpty()) {
            open = true;
            disk.harmed = false;
            process.onMoment(Moment.GATE_OPENED);
        }
        process.onFlushed();
    }

    private void apply(Entry entry) {
        invariants.onApplied(node, entry);
        if (applied.index() >= 0 && Eras.of(entry.term()) > Eras.of(applied.term())) {
            forks = Stream.concat(forks.stream(), Stream.of(applied)).toList();
        }
        applied = entry.end();
        switch (entry) {
            case Entry.Data data -> machine.onCommitted(data);
            case Entry.Members members -> {
                boolean firstOfTerm =
                        appliedMembers.isEmpty() || appliedMembers.getFirst().term() < entry.term();
                appliedMembers = List.of(members);
                if (firstOfTerm && raft.leads(entry.term())) {
                    machine.onLeader(entry.term());
                }
            }
        }
        raft.onApplied(applied.index());
        if (applied.index() - disk.checkpointEnd().index() >= retention.checkpointEvery) {
            disk.install(capture());
            if (process.clockMs() >= pinnedUntilMs) {
                disk.cutBefore(applied.index() - retention.kept);
                raft.onCut(disk.firstIndex());
            }
        }
    }

    private Disk.Checkpoint capture() {
        return new Disk.Checkpoint(applied, appliedMembers, forks, machine.checkpoint());
    }

    @Override
    public void mark(Mark mark) {
        disk.mark = mark;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // The next run may begin an equal write.
    public void write(Write write) {
        Invariants.require(writing == null, Rule.RESTS, "node %d began a second write", node);
        writing = write;
        process.after(process.writeMs(), () -> {
            if (writing == write) {
                writing = null;
                store(write, Disk.steps(write));
                tell(Raft::onWritten);
            }
        });
    }

    private void store(Write write, int steps) {
        process.trace(Map.entry(steps, write));
        disk.write(write, steps);
        for (Entry entry : write.entries().subList(0, Math.max(0, steps - 2))) {
            long before = entry.index() - 1;
            invariants.onLogged(
                    before < disk.firstIndex()
                            ? disk.checkpointEnd()
                            : disk.get(before).end(),
                    entry);
            if (entry instanceof Entry.Members members
                    && !members.voters().encode().equals(storedVoters)) {
                storedVoters = members.voters().encode();
                process.onMoment(Moment.STORED_NEW_MEMBERS);
            }
        }
    }

    @Override
    public void read(Read read) {
        Raft asker = raft;
        process.after(random.nextInt(5), () -> {
            List<Entry> found = new ArrayList<>();
            long last = Math.min(read.last(), read.first() + random.nextInt(MOST_ENTRIES_A_READ));
            if (read.first() >= disk.firstIndex() && last <= disk.end().index()) {
                LongStream.rangeClosed(read.first(), last).mapToObj(disk::get).forEach(found::add);
            }
            if (asker.equals(raft)) {
                tell(_ -> asker.onRead(read, found));
            }
        });
    }

    @Override
    public void send(int to, Message message) {
        process.trace(Map.entry(to, message));
        invariants.onSent(node, disk, message);
        process.send(to, peer -> peer.tell(its -> its.onMessage(node, message)), bulkBytes(message));
        if (message instanceof Message.Vote) {
            process.onMoment(Moment.VOTED);
        } else if (message instanceof Message.Ack ack && ack.stored() > raft.commitIndex()) {
            process.onMoment(Moment.CONFIRMED);
        }
    }

    private static int bulkBytes(Message message) {
        return message instanceof Message.Append append
                ? 1
                        + append.entries().stream()
                                .mapToInt(entry -> entry instanceof Entry.Data data
                                        ? data.payload().remaining()
                                        : 0)
                                .sum()
                : 0;
    }

    @Override
    public void needsCheckpoint(int leader, long leastIndex) {
        if (process.clockMs() >= copyAtMs) {
            copyAtMs = process.clockMs() + 500;
            Status asked = raft.status();
            process.send(leader, source -> source.export(node, leastIndex, asked), 1);
        }
    }

    private void export(int to, long leastIndex, Status asked) {
        if (open && applied.index() >= leastIndex) {
            Disk.Checkpoint copy = capture();
            pinnedUntilMs = process.clockMs() + COPY_PINS_THE_LOG_MS;
            process.send(to, peer -> peer.install(copy, node, asked), 1);
        }
    }

    private void install(Disk.Checkpoint copy, int source, Status asked) {
        if (!stopped && copy.end().index() > applied.index() && asked.trustsCopy(source, copy.end(), raft.status())) {
            tearWrite();
            disk.install(copy);
            disk.mark = disk.mark == null ? null : disk.mark.raisedTo(copy.end());
            invariants.copies++;
            machine.onFollower();
            raft = newRaft();
            start();
        }
    }

    @Override
    public void onLeader(int leader, long term) {
        invariants.onLeader(leader, term);
        process.onLeader(leader, term);
        if (leader == node) {
            invariants.onElected(term, disk.end());
            process.onMoment(Moment.ELECTED);
        }
    }

    @Override
    public boolean isReceivingFrom(int peer) {
        return process.isReceivingFrom(peer);
    }

    @Override
    public void onAppended(int follower, long tookMs) {
        process.onAppended(follower, tookMs);
    }

    @Override
    public void onStoppedLeading() {
        process.after(0, machine::onFollower);
    }
}
