package harborwatch.clustersim;

import harborwatch.history.ShardHistory;
import harborwatch.raft.Entry;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.worker.ShardReplica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One replica of a shard, with its history. Cursors can read all its entries, since a run is shorter than retention. */
final class SimulatedShard implements SimulatedReplica.Driven {
    private static final int ENTRIES_PER_READ = 30;

    private record State(byte[] machine, SortedMap<byte[], byte[]> store, List<LogReader.Entry> entries) {}

    private record Log(SimulatedReplica replica, WrongClocks clocks) implements ReplicatedLog {
        @Override
        public void append(long term, ByteBuffer entry) {
            clocks.onAppend(entry);
            replica.append(term, entry);
        }

        @Override
        public long roomBytes() {
            return replica.roomBytes();
        }

        @Override
        public boolean areLinksFull() {
            return replica.driver.areLinksFull();
        }

        @Override
        public long ledForMs() {
            return replica.ledForMs();
        }

        @Override
        public void resign(long term) {
            replica.resign(term);
        }
    }

    final SimulatedReplica replica;
    final ShardReplica machine;

    private final SimulatedStore store = new SimulatedStore();
    private final LogMachine withHistory;
    private List<LogReader.Entry> entries = new ArrayList<>();

    SimulatedShard(NodeProcess process, int shard, SimulatedReplica replica) {
        this.replica = replica;
        ShardHistory history = process.history.open(shard, store, Runnable::run);
        machine = process.newShard(shard, new Log(replica, process.cluster.clocks), history);
        withHistory = history.around(machine, machine::offer);
    }

    void call(Consumer<ShardReplica> task) {
        replica.call(() -> task.accept(machine));
    }

    List<LogReader.Entry> committedFrom(long index) {
        return entries.stream()
                .dropWhile(entry -> entry.index() < index)
                .limit(ENTRIES_PER_READ)
                .toList();
    }

    @Override
    public LogMachine machine() {
        return withHistory;
    }

    @Override
    public void onCommitted(Entry.Data entry) {
        entries.add(new LogReader.Entry(entry.index(), entry.term(), entry.payload()));
    }

    @Override
    public Object checkpoint() {
        return new State(withHistory.checkpoint(), new TreeMap<>(store.entries), List.copyOf(entries));
    }

    @Override
    public void restore(Object checkpoint) {
        State state = (State) checkpoint;
        entries = new ArrayList<>(state.entries);
        store.entries.clear();
        store.entries.putAll(state.store);
        withHistory.restore(state.machine);
    }

    @Override
    public String toString() {
        return replica.toString();
    }
}
