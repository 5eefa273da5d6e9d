package harborwatch.storage.machine;

import harborwatch.model.ByteWriter;
import harborwatch.raft.Entry;
import harborwatch.raft.Eras;
import harborwatch.raft.LogEnd;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.RocksStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a log's events into calls of its machine, as {@link LogMachine} promises them. It outlives restarts of the
 * log, which deliver entries again.
 */
public final class Delivery {
    private static final int MAX_WAITING_BYTES = 64 << 20;
    private static final int BYTES_PER_ENTRY = 1024;
    private static final Duration LOOK_FOR_ROOM_EVERY = Duration.ofMillis(5);

    private final MachineThread<?> thread;
    private final LogMachine machine;
    private final RocksStore store;
    private final StateBuffer buffer;
    private final Consumer<Runnable> inOneBurst;
    private final AtomicInteger waitingBytes = new AtomicInteger();
    private volatile long lastIndex = -1;
    private volatile Entry.@Nullable Members heldMembers;

    // Written on the machine's thread.
    private volatile LogEnd applied = LogEnd.EMPTY;
    private Entry.@Nullable Members members;
    private List<LogEnd> forks = List.of();
    private long ledTerm;

    /** A commit frees answers, transfers and ghosts. {@code inOneBurst} has them leave together, for each peer. */
    public Delivery(MachineThread<?> thread, RocksStore store, StateBuffer buffer, Consumer<Runnable> inOneBurst) {
        this.buffer = buffer;
        this.inOneBurst = inOneBurst;
        this.thread = thread;
        this.store = store;
        machine = thread.machine();
    }

    /** The last index handed to the machine's thread. */
    public long lastIndex() {
        return lastIndex;
    }

    /** The last index that the machine has taken. */
    public long appliedIndex() {
        return applied.index();
    }

    /** False while the machine is far behind, and should be given no more. */
    public boolean hasRoom() {
        return waitingBytes.get() < MAX_WAITING_BYTES || !thread.isRunning();
    }

    public void awaitRoom() throws InterruptedException {
        while (!hasRoom()) {
            Thread.sleep(LOOK_FOR_ROOM_EVERY);
        }
    }

    public void committed(LogReader.Entry entry) {
        if (entry.index() <= lastIndex || !thread.isRunning()) {
            return;
        }
        int bytes = entry.bytes().remaining() + BYTES_PER_ENTRY;
        waitingBytes.addAndGet(bytes);
        lastIndex = entry.index();
        Entry.Members held = heldMembers;
        heldMembers = null;
        thread.enqueue(() -> {
            waitingBytes.addAndGet(-bytes);
            members = held == null ? members : held;
            applied = new LogEnd(entry.term(), entry.index());
            inOneBurst.accept(() -> thread.call(() -> machine.onCommitted(entry.index(), entry.term(), entry.bytes())));
        });
    }

    /**
     * A committed membership entry, which the machine does not see but its checkpoints hold.
     *
     * @param amidPieces it lies between the pieces of a large entry. A replay from here would lack the earlier pieces,
     *     so it takes effect with the next entry.
     */
    public void committedMembers(Entry.Members entry, boolean amidPieces) {
        LogEnd position = entry.end();
        if (position.index() <= lastIndex) {
            return;
        }
        heldMembers = amidPieces ? entry : null;
        if (!amidPieces) {
            lastIndex = position.index();
            thread.enqueue(() -> {
                if (applied.index() >= 0 && Eras.of(position.term()) > Eras.of(applied.term())) {
                    forks = Stream.concat(forks.stream(), Stream.of(applied)).toList();
                }
                applied = position;
                members = entry;
            });
        }
    }

    /** Leading can end before the machine's turn comes, and the two events arrive on different threads. */
    public void leader(long term, BooleanSupplier stillLeads) {
        thread.enqueue(() -> {
            if (term > ledTerm && stillLeads.getAsBoolean()) {
                ledTerm = term;
                thread.call(() -> machine.onLeader(term));
            }
        });
    }

    public void follower() {
        thread.enqueue(() -> thread.call(machine::onFollower));
    }

    /** A checkpoint's bytes last only until this returns. */
    public interface Saver {
        void save(Checkpoint checkpoint) throws IOException;
    }

    /** Waits for the state after all that has been delivered, and has it saved. The store's part is not yet durable. */
    public void capture(Saver saver) throws IOException {
        record Captured(
                LogEnd end,
                Entry.@Nullable Members members,
                List<LogEnd> forks,
                long storeWrites,
                Consumer<ByteWriter> state) {}
        CompletableFuture<Captured> captured = new CompletableFuture<>();
        thread.enqueue(() -> {
            try {
                captured.complete(new Captured(applied, members, forks, store.writes(), machine.capture()));
            } catch (IOException e) {
                captured.completeExceptionally(e);
            }
        });
        // The caller also cuts the log, which may be what makes room.
        Captured moment = await(captured, store::isOutOfRoom);
        buffer.lendTo(state -> {
            moment.state.accept(state);
            saver.save(new Checkpoint(moment.end, moment.members, moment.forks, moment.storeWrites, state.view()));
        });
    }

    /** Replaces the machine's state, just after a step that readies its store. A failure of either is fatal. */
    public CompletableFuture<Void> restore(Checkpoint checkpoint, Runnable readyStore) {
        CompletableFuture<Void> restored = new CompletableFuture<>();
        lastIndex = checkpoint.end().index();
        heldMembers = null;
        thread.enqueue(() -> {
            readyStore.run();
            applied = checkpoint.end();
            members = checkpoint.members();
            forks = checkpoint.forks();
            byte[] state = new byte[checkpoint.state().remaining()];
            checkpoint.state().duplicate().get(state);
            thread.restore(state);
            restored.complete(null);
        });
        return restored;
    }

    /** Waits for something that the machine's thread completes, unless that thread ends first. */
    public <T> T await(CompletableFuture<T> result) throws IOException {
        return await(result, () -> false);
    }

    private <T> T await(CompletableFuture<T> result, BooleanSupplier isOutOfRoom) throws IOException {
        while (thread.isRunning()) {
            try {
                return result.get(100, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                if (isOutOfRoom.getAsBoolean()) {
                    throw new IOException("the store is waiting for room on the disk", e);
                }
            } catch (ExecutionException | InterruptedException e) {
                throw new IOException(e.getMessage(), e);
            }
        }
        throw new IOException("the machine has stopped");
    }
}
