package harborwatch.storage;

import harborwatch.storage.copy.Copies;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.ProgressMark;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.gate.LocalVoteGate;
import harborwatch.storage.gate.Reports;
import harborwatch.storage.link.Request;
import harborwatch.storage.machine.Delivery;
import harborwatch.storage.machine.MachineThread;
import harborwatch.storage.raft.Leadership;
import harborwatch.storage.raft.RaftMember;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** This node's copy of one log, and the machine that it drives. Thread-safe; only {@link #read} blocks. */
public final class Replica<M extends LogMachine> implements LogReader {
    private final int group;
    private final List<Integer> membersHint;
    private final ReplicaFolder folder;
    private final ProgressMark mark;
    private final LocalVoteGate gate;
    private final ExecutorService appender;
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
        this.mark = mark;
        membersHint = List.copyOf(members);
        gate = new LocalVoteGate(
                group, services.self(), membersHint, folder, mark, services.reports(), System::nanoTime);
        appender = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("log-" + group + "-append").daemon().factory());
        Optional<Checkpoint> checkpoint = folder.open();
        thread = new MachineThread<>("log-" + group + "-machine", factory.apply(new Log(), folder.store()), failure -> {
            requestStop();
            services.listener().onFatal(group, failure);
        });
        Delivery delivery = new Delivery(thread, folder.store());
        checkpoint.ifPresent(saved -> {
            var _ = delivery.restore(saved, () -> {});
        });
        keeper = new Keeper(group, membersHint, services, folder, gate, delivery);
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
        RaftMember raft = keeper.member();
        if (raft == null) {
            return new ReplicaStatus(
                    false, 0, 0, folder.checkpointEnd().index(), membersHint, List.of(), gate.waitingFor());
        }
        long term = raft.term();
        return new ReplicaStatus(
                raft.leadership().leads(term),
                raft.leader(),
                term,
                raft.entries().commitIndex(),
                List.copyOf(raft.voters().getFirst()),
                raft.leadership().caughtUp(),
                keeper.room() == DiskRoom.Level.FULL ? "its disk is full" : gate.waitingFor());
    }

    /** On the leader. Newcomers must be hosting the log; they vote only once they have caught up. */
    public CompletableFuture<Void> setMembers(List<Integer> nodes) {
        return asLeader(leadership -> leadership.setMembers(nodes));
    }

    /** On the leader. Fails at once, and changes nothing, unless that node is caught up and the members are settled. */
    public CompletableFuture<Void> transferLeader(int node) {
        return asLeader(leadership -> leadership.transferTo(node));
    }

    private CompletableFuture<Void> asLeader(Function<Leadership, CompletableFuture<Void>> action) {
        RaftMember raft = keeper.member();
        return raft == null ? CompletableFuture.failedFuture(notRunning()) : action.apply(raft.leadership());
    }

    @Override
    public List<Entry> read(long fromIndex, int maxBytes) throws IOException {
        return running().entries().read(fromIndex, maxBytes);
    }

    private RaftMember running() throws IOException {
        RaftMember raft = keeper.member();
        if (raft == null) {
            throw notRunning();
        }
        return raft;
    }

    private IOException notRunning() {
        return new IOException("log " + group + " is not running here: " + gate.waitingFor());
    }

    LocalVoteGate gate() {
        return gate;
    }

    /** Answers another replica of this log. May block. */
    ByteBuffer answer(Request.Incoming request) throws IOException {
        gate.onCallFrom(request.from());
        return switch (request.kind()) {
            case REPORT -> Reports.answer(gate);
            case COPY_BEGIN -> Copies.answerBegin(keeper.exports(), request.argument());
            case COPY_READ ->
                Copies.answerRead(
                        keeper.exports(), request.argument(), request.body().bytes());
            case EXTEND, APPEND, VOTE, LEAD, TAKEOVER, FITNESS -> running().answer(request);
        };
    }

    void watch(boolean afterPause) {
        RaftMember raft = keeper.member();
        if (raft != null) {
            raft.watch(afterPause);
        }
    }

    /** Completes once another leads, or the attempt has failed. */
    CompletableFuture<Void> retire() {
        RaftMember raft = keeper.member();
        return raft == null
                ? CompletableFuture.completedFuture(null)
                : raft.retire().exceptionally(_ -> null);
    }

    void requestStop() {
        folder.store().stopWaitingForRoom();
        keeper.requestStop();
    }

    void awaitStop() throws IOException, InterruptedException {
        keeper.awaitStop();
        thread.stop();
        appender.close();
        folder.close();
        mark.close();
    }

    private final class Log implements ReplicatedLog {
        @Override
        public void append(long term, ByteBuffer entry) {
            if (entry.remaining() > MAX_ENTRY_BYTES) {
                throw new IllegalArgumentException("an entry of " + entry.remaining() + " bytes is over the limit");
            }
            Leadership leadership = keeper.leadership();
            ByteBuffer bytes = entry.slice();
            appender.execute(() -> leadership.append(term, bytes));
        }

        @Override
        public boolean hasRoom() {
            return keeper.leadership().hasRoom();
        }

        @Override
        public void resign(long term) {
            keeper.leadership().resign(term, "its machine asked to");
        }
    }
}
