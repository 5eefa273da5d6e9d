package harborwatch.clustersim;

import harborwatch.clustersim.Disk.Checkpoint;
import harborwatch.history.ShardHistory;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.LogReader.Entry;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.log.VoteGate;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import harborwatch.stream.log.VoteGate.Report;
import harborwatch.stream.log.VoteGate.Trust;
import harborwatch.stream.shard.CommitListener;
import harborwatch.stream.shard.ShardReplica;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A small Raft behind the real vote gate, as unhelpful as {@link ReplicatedLog} allows: an append can be lost, or
 * wait and then land in whatever term this replica leads next.
 */
final class SimulatedLog implements ReplicatedLog {
    private static final ByteBuffer NO_OP = ByteBuffer.allocate(0);
    private static final int ENTRIES_PER_READ = 30;
    private static final int HEARTBEAT_MS = 80;
    private static final int HEARTBEATS_PER_ANNOUNCEMENT = 8;
    private static final int CHECKPOINT_EVERY_ENTRIES = 150;

    final ShardReplica machine;

    private final SimulatedStore store = new SimulatedStore();
    private final LogMachine withHistory;
    private final NodeProcess process;
    private final int shard;
    private final List<Integer> members;
    private final Disk disk;
    private final Map<Integer, Report> gateReports = new HashMap<>();
    private final Set<Integer> votes = new HashSet<>();
    private final Map<Integer, Integer> nextIndex = new HashMap<>();
    private final Map<Integer, Integer> matchIndex = new HashMap<>();
    private @Nullable Progress target;
    private boolean leads;
    private int applied = -1;
    private long electionAtMs;
    private long pollAtMs;
    private int heartbeatsLed;
    private int appendsToLose;
    private @Nullable ByteBuffer straggler;

    SimulatedLog(
            NodeProcess process,
            int shard,
            Disk disk,
            BiFunction<ReplicatedLog, CommitListener, ShardReplica> machines) {
        this.process = process;
        this.shard = shard;
        this.disk = disk;
        members = process.cluster.replicasOf(shard);
        target = disk.marked ? disk.progress() : null;
        ShardHistory history = process.history.open(shard, store);
        machine = machines.apply(this, history);
        withHistory = history.around(machine);
    }

    void start() {
        if (disk.checkpoint != null) {
            restore(disk.checkpoint);
        }
        postponeElection();
        process.every(HEARTBEAT_MS, this::heartbeat);
    }

    @Override
    public String toString() {
        return "node %d shard %d: %s target=%s intact=%s applied=%d leads=%s"
                .formatted(process.node, shard, disk.progress(), target, disk.intact, applied, leads);
    }

    boolean leads() {
        return leads;
    }

    boolean isCaughtUp() {
        return target != null && VoteGate.admits(target, disk.end());
    }

    List<Entry> committedFrom(long index) {
        return disk.log.subList((int) Math.min(Math.max(index, 0), applied + 1), applied + 1).stream()
                .filter(entry -> entry.bytes().hasRemaining())
                .limit(ENTRIES_PER_READ)
                .toList();
    }

    /** The next append fails, and those queued behind it still land. */
    void loseNextAppend() {
        appendsToLose = 1;
    }

    /** Runs a task as the log's thread would, with the poll that must follow. */
    void call(Consumer<ShardReplica> task) {
        task.accept(machine);
        long dueAtMs = process.nowMs() + Math.max(1, machine.poll());
        if (pollAtMs <= process.nowMs() || dueAtMs < pollAtMs) {
            pollAtMs = dueAtMs;
            process.after(dueAtMs - process.nowMs(), () -> {
                if (pollAtMs == dueAtMs) {
                    call(_ -> {});
                }
            });
        }
    }

    @Override
    public void append(long term, ByteBuffer entry) {
        process.after(1, () -> {
            if (appendsToLose > 0) {
                appendsToLose--;
                process.after(100, () -> resign(term));
            } else if (leads) {
                store(entry);
            }
            straggler = entry;
        });
    }

    @Override
    public void resign(long term) {
        process.after(0, () -> {
            if (leads && disk.term == term) {
                follow();
            }
        });
    }

    private void heartbeat() {
        if (target == null) {
            askForTarget();
        } else if (leads) {
            peers().forEach(this::replicate);
            if (++heartbeatsLed % HEARTBEATS_PER_ANNOUNCEMENT == 0) {
                process.announce(shard, disk.term);
            }
            if (!process.contact.canServe()) {
                offerTheLead();
            }
        } else if (process.nowMs() >= electionAtMs && isCaughtUp()) {
            stand();
        }
    }

    private void offerTheLead() {
        long term = disk.term;
        tell(peers().get(heartbeatsLed % peers().size()), other -> {
            if (other.process.contact.canServe() && other.isCaughtUp() && other.disk.term == term) {
                other.stand();
            }
        });
    }

    private void noteCaughtUp() {
        disk.marked = isCaughtUp();
        disk.intact |= disk.marked;
    }

    private Report report() {
        Trust trust = isCaughtUp() ? Trust.CURRENT : disk.intact ? Trust.UNPROVEN : Trust.INCOMPLETE;
        return new Report(disk.progress(), trust, List.of(Set.copyOf(members)));
    }

    private void askForTarget() {
        VoteGate.catchUpTarget(report(), process.node, gateReports).ifPresent(proven -> {
            target = proven;
            disk.term = proven.term();
            disk.votedFor = process.node;
            noteCaughtUp();
        });
        for (int peer : peers()) {
            tell(peer, other -> {
                Report report = other.report();
                process.cluster.wires.send(Wires.Kind.LOG, peer, process.node, () -> gateReports.put(peer, report));
            });
        }
    }

    private void stand() {
        long term = ++disk.term;
        LogEnd end = disk.end();
        disk.votedFor = process.node;
        votes.clear();
        votes.add(process.node);
        postponeElection();
        peers().forEach(peer -> tell(peer, other -> other.onVoteRequest(process.node, term, end)));
    }

    private void onVoteRequest(int candidate, long term, LogEnd end) {
        if (target != null && noteTerm(term) && disk.votedFor == 0) {
            if (!end.isBefore(disk.end()) && VoteGate.admits(target, end)) {
                disk.votedFor = candidate;
                postponeElection();
                tell(candidate, other -> other.onVote(process.node, term));
            }
        }
    }

    private void onVote(int voter, long term) {
        if (term == disk.term && !votes.isEmpty() && votes.add(voter) && votes.size() == members.size() / 2 + 1) {
            leads = true;
            matchIndex.clear();
            peers().forEach(peer -> nextIndex.put(peer, disk.log.size()));
            process.announce(shard, term);
            store(NO_OP);
            if (straggler != null) {
                store(straggler);
            }
        }
    }

    private void store(ByteBuffer entry) {
        disk.log.add(new Entry(disk.log.size(), disk.term, entry));
        peers().forEach(this::replicate);
    }

    private void replicate(int peer) {
        int next = nextIndex.getOrDefault(peer, 0);
        Checkpoint checkpoint =
                disk.checkpoint != null && next <= disk.checkpoint.index() - 20 ? disk.checkpoint : null;
        int previous = checkpoint == null ? next - 1 : -1;
        long previousTerm = disk.termAt(previous);
        List<Entry> entries = List.copyOf(disk.log.subList(previous + 1, disk.log.size()));
        var batch = new Batch(process.node, disk.term, previous, previousTerm, entries, applied, checkpoint);
        nextIndex.put(peer, disk.log.size());
        tell(peer, other -> other.onBatch(batch));
    }

    private record Batch(
            int leader,
            long term,
            int previous,
            long previousTerm,
            List<Entry> entries,
            int committed,
            @Nullable Checkpoint checkpoint) {}

    private void onBatch(Batch batch) {
        if (target == null) {
            return;
        }
        boolean current = noteTerm(batch.term());
        boolean fits =
                current && batch.previous() < disk.log.size() && disk.termAt(batch.previous()) == batch.previousTerm();
        if (current) {
            votes.clear();
            postponeElection();
        }
        int last = batch.previous() + batch.entries().size();
        if (fits) {
            batch.entries().forEach(this::overwrite);
            noteCaughtUp();
            if (batch.checkpoint() != null && batch.checkpoint().index() > applied) {
                disk.checkpoint = batch.checkpoint();
                restore(batch.checkpoint());
            }
            applyUpTo(Math.min(batch.committed(), last));
        }
        long term = disk.term;
        int reached = fits ? last : applied;
        tell(batch.leader(), other -> other.onBatchReply(process.node, term, fits, reached));
    }

    private void overwrite(Entry entry) {
        int index = (int) entry.index();
        if (index < disk.log.size() && disk.termAt(index) != entry.term()) {
            Promise.require(index > applied, Promise.DURABLE, "shard %d lost committed entry %d", shard, index);
            disk.log.subList(index, disk.log.size()).clear();
        }
        if (index == disk.log.size()) {
            disk.log.add(entry);
        }
    }

    private void onBatchReply(int peer, long term, boolean fitted, int reached) {
        if (!noteTerm(term) || !leads) {
            return;
        }
        if (!fitted) {
            nextIndex.put(peer, Math.min(reached + 1, disk.log.size()));
            return;
        }
        matchIndex.merge(peer, reached, Math::max);
        long holders = 1
                + matchIndex.values().stream().filter(index -> index >= reached).count();
        if (holders > members.size() / 2 && reached >= 0 && disk.termAt(reached) == disk.term) {
            applyUpTo(reached);
        }
    }

    private void applyUpTo(int committed) {
        while (applied < committed) {
            Entry entry = disk.log.get(++applied);
            if (entry.bytes().hasRemaining()) {
                call(target -> target.onCommitted(entry.index(), entry.term(), entry.bytes()));
            } else if (leads && entry.term() == disk.term) {
                call(target -> target.onLeader(entry.term()));
            }
            if (applied % CHECKPOINT_EVERY_ENTRIES == 0) {
                disk.checkpoint = new Checkpoint(applied, withHistory.checkpoint(), new TreeMap<>(store.entries));
            }
        }
    }

    private void restore(Checkpoint checkpoint) {
        applied = checkpoint.index();
        store.entries.clear();
        store.entries.putAll(checkpoint.store());
        call(_ -> withHistory.restore(checkpoint.state()));
    }

    /** Adopts a higher term, and says whether the term is the current one. */
    private boolean noteTerm(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = 0;
            follow();
        }
        return term == disk.term;
    }

    private void follow() {
        if (leads) {
            postponeElection();
        }
        leads = false;
        votes.clear();
        call(LogMachine::onFollower);
    }

    private void postponeElection() {
        electionAtMs = process.nowMs() + process.cluster.random.nextInt(300, 700);
    }

    private List<Integer> peers() {
        return members.stream().filter(node -> node != process.node).toList();
    }

    private void tell(int peer, Consumer<SimulatedLog> message) {
        process.send(Wires.Kind.LOG, peer, other -> message.accept(Objects.requireNonNull(other.logs.get(shard))));
    }
}
