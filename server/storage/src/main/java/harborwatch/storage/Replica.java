package harborwatch.storage;

import harborwatch.storage.copy.Exports;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.ProgressMark;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.driver.RunningLog;
import harborwatch.storage.machine.Delivery;
import harborwatch.storage.machine.MachineThread;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** This node's copy of one log, and the machine that it drives. Thread-safe; only {@link #read} blocks. */
public final class Replica<M extends LogMachine> implements LogReader {
    private final int group;
    private final ReplicaFolder folder;
    private final MachineThread<M> thread;
    private final Keeper keeper;

    Replica(
            int group,
            List<Integer> members,
            BiFunction<ReplicatedLog, KeyValueStore, M> factory,
            ReplicaFolder folder,
            ProgressMark mark,
            Services services)
            throws IOException {
        this.group = group;
        this.folder = folder;
        Optional<Checkpoint> checkpoint = folder.open();
        thread = new MachineThread<>("log-" + group + "-machine", factory.apply(new Log(), folder.store()), failure -> {
            requestStop();
            services.listener().onFatal(group, failure);
        });
        Delivery delivery = new Delivery(
                thread,
                folder.store(),
                services.stateBuffer(),
                services.driver().links()::inOneBurst);
        checkpoint.ifPresent(saved -> {
            var _ = delivery.restore(saved, () -> {});
        });
        keeper = new Keeper(new RunningLog.Parts(group, List.copyOf(members), folder, mark, delivery), services);
        thread.start();
        keeper.start();
    }

    /** Runs a task on the machine's thread. False if it was dropped, because too many are waiting. */
    public boolean post(Consumer<M> task) {
        return thread.post(task);
    }

    /** Like {@link #post(Consumer)}, for a task that can wait this long for the machine's next poll. */
    public boolean post(Consumer<M> task, long patienceMs) {
        return thread.post(task, patienceMs);
    }

    /** Answers on the machine's thread. The future fails if the question throws, or too many are waiting. */
    public <T> CompletableFuture<T> ask(Function<M, T> question) {
        return thread.ask(question);
    }

    /** For its thread-safe parts only. */
    public M machine() {
        return thread.machine();
    }

    public KeyValueStore store() {
        return folder.store();
    }

    public ReplicaStatus status() {
        return keeper.status();
    }

    /** Says where the log is now, for a replica that is still waiting to hear from its peers. To be repeated. */
    public void onPlaced(List<Integer> members) {
        RunningLog run = keeper.current();
        if (run != null) {
            run.onPlaced(members);
        }
    }

    /** Says which nodes are meant to hold the log. Others are not heard, unless they are its voters. To be repeated. */
    public void onHolders(List<Integer> nodes) {
        RunningLog run = keeper.current();
        if (run != null) {
            run.onHolders(nodes);
        }
    }

    /** On the leader. Newcomers must be hosting the log; they vote only once they have caught up. */
    public CompletableFuture<Void> setMembers(List<Integer> nodes) {
        return asLeader(run -> run.setMembers(nodes));
    }

    /** On the leader. Fails at once, and changes nothing, unless that node is caught up and the members are settled. */
    public CompletableFuture<Void> transferLeader(int node) {
        return asLeader(run -> run.transferTo(node));
    }

    private CompletableFuture<Void> asLeader(Function<RunningLog, CompletableFuture<Void>> action) {
        RunningLog run = keeper.current();
        return run == null ? CompletableFuture.failedFuture(notRunning()) : action.apply(run);
    }

    @Override
    public List<Entry> read(long fromIndex, int maxBytes) throws IOException {
        RunningLog run = keeper.current();
        if (run == null) {
            throw notRunning();
        }
        List<Entry> entries = run.entries().read(fromIndex, maxBytes);
        // A replica that has lost entries must not say that the log ends here.
        if (entries.isEmpty() && !run.status().waitingFor().isEmpty()) {
            throw notRunning();
        }
        return entries;
    }

    private IOException notRunning() {
        return new IOException("log " + group + " is not running here: " + status().gate());
    }

    /** False if it was not waiting at its vote gate. */
    boolean recoverUnsafely() {
        RunningLog run = keeper.current();
        return run != null && run.recoverUnsafely();
    }

    boolean hasCompared() {
        return keeper.hasCompared();
    }

    Exports exports() {
        return keeper.exports();
    }

    /** Completes once another leads, or the attempt has failed. */
    CompletableFuture<Void> retire() {
        RunningLog run = keeper.current();
        return run == null ? CompletableFuture.completedFuture(null) : run.retire();
    }

    /** See {@link MachineThread#waitedMs}. */
    public long waitedMs() {
        return thread.waitedMs();
    }

    /** See {@link harborwatch.raft.Raft#isFed}. */
    public boolean isFed() {
        RunningLog run = keeper.current();
        return run != null && run.isFed();
    }

    /** False while other replicas may have been told of a commit that the machine here has yet to take. */
    public boolean hasAppliedAllCommits() {
        RunningLog run = keeper.current();
        return run != null && run.hasAppliedAllCommits();
    }

    void requestStop() {
        folder.store().stopWaitingForRoom();
        keeper.requestStop();
    }

    void awaitStop() throws IOException, InterruptedException {
        keeper.awaitStop();
        thread.stop();
        folder.close();
    }

    private final class Log implements ReplicatedLog {
        @Override
        public void append(long term, ByteBuffer entry) {
            if (entry.remaining() > MAX_ENTRY_BYTES) {
                throw new IllegalArgumentException("an entry of " + entry.remaining() + " bytes is over the limit");
            }
            RunningLog run = keeper.current();
            if (run != null) {
                run.append(term, entry);
            }
        }

        @Override
        public boolean hasRoom() {
            RunningLog run = keeper.current();
            return run == null || run.hasRoom();
        }

        @Override
        public long roomBytes() {
            RunningLog run = keeper.current();
            return run == null ? 0 : run.roomBytes();
        }

        @Override
        public boolean areLinksFull() {
            RunningLog run = keeper.current();
            return run != null && run.areLinksFull();
        }

        @Override
        public long ledForMs() {
            RunningLog run = keeper.current();
            return run == null ? 0 : run.ledForMs();
        }

        @Override
        public void resign(long term) {
            RunningLog run = keeper.current();
            if (run != null) {
                run.resign(term, "its machine asked to");
            }
        }
    }
}
