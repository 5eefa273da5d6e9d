package harborwatch.clustersim;

import harborwatch.clustersim.raft.Driver;
import harborwatch.control.LocalReplicas;
import harborwatch.raft.Entry;
import harborwatch.raft.LocalNode;
import harborwatch.raft.Status;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the real Raft, and its machine. Between them it is as unhelpful as {@link ReplicatedLog} allows: an
 * append can be lost, or wait and then land in whatever term this replica leads next.
 */
final class SimulatedReplica implements ReplicatedLog, LocalReplicas.Replica, Driver.Surroundings, Driver.Machine {

    /** A machine, and whatever else its checkpoints must hold. */
    interface Driven {
        LogMachine machine();

        default void onCommitted(Entry.Data entry) {}

        default Object checkpoint() {
            return machine().checkpoint();
        }

        default void restore(Object state) {
            machine().restore((byte[]) state);
        }
    }

    private record Awaited(Predicate<Status> isOver, Predicate<Status> hasWorked, CompletableFuture<Void> outcome) {}

    final Driver driver;

    private final NodeProcess process;
    private final LocalNode localNode;
    private final int group;
    private List<Integer> members;
    private final List<Awaited> awaited = new ArrayList<>();
    private @Nullable Driven driven;
    private boolean dropped;
    private long pollAtMs;
    private long appendAtMs;
    private long electedAtMs;
    private boolean losesAnAppend;
    private @Nullable ByteBuffer straggler;

    SimulatedReplica(NodeProcess process, LocalNode localNode, int group, List<Integer> members) {
        this.process = process;
        this.localNode = localNode;
        this.group = group;
        this.members = members;
        SimulatedCluster cluster = process.cluster;
        driver = new Driver(
                group,
                process.node,
                this,
                cluster.host(process.node).disk(group),
                this,
                cluster.invariants(group),
                cluster.retention,
                cluster.random.split());
    }

    void start(Driven machine) {
        driven = machine;
        driver.start();
    }

    void stop() {
        dropped = true;
        driver.stop();
    }

    boolean isOpen() {
        return driver.isOpen();
    }

    /** If it leads, the next append fails, and those queued behind it still land. */
    void loseNextAppend() {
        losesAnAppend = driver.status().leads();
    }

    /** Runs a task as the machine's thread would, with the poll that must follow. */
    void call(Runnable task) {
        process.cluster.machineThread.accept(this, () -> runAndPoll(task));
    }

    private void runAndPoll(Runnable task) {
        task.run();
        long dueAtMs = process.nowMs() + Math.max(1, driven().machine().poll());
        if (pollAtMs <= process.nowMs() || dueAtMs < pollAtMs) {
            pollAtMs = dueAtMs;
            after(dueAtMs - process.nowMs(), () -> {
                if (pollAtMs == dueAtMs) {
                    call(() -> {});
                }
            });
        }
    }

    private Driven driven() {
        return Objects.requireNonNull(driven);
    }

    @Override
    public void append(long term, ByteBuffer entry) {
        // Appends keep their order, also when the starving ends.
        appendAtMs = Math.max(appendAtMs, process.nowMs() + process.waitForACore());
        after(appendAtMs - process.nowMs(), () -> {
            if (losesAnAppend) {
                losesAnAppend = false;
                after(100, () -> resign(term));
            } else {
                propose(entry);
            }
            straggler = entry;
        });
    }

    private void propose(ByteBuffer entry) {
        driver.tell(raft -> raft.propose(raft.status().term(), 0, entry));
    }

    @Override
    public void resign(long term) {
        after(0, () -> driver.tell(raft -> raft.resign(term, "its machine asked to")));
    }

    @Override
    public Optional<LocalReplicas.Lead> lead() {
        return Optional.of(driver.status())
                .filter(Status::leads)
                .map(status -> new LocalReplicas.Lead(status.term(), status.voters(), status.caughtUp()));
    }

    @Override
    public CompletableFuture<Void> setMembers(List<Integer> nodes) {
        driver.tell(raft -> raft.setMembers(nodes));
        return await(
                status -> !status.leads() || !status.changingMembers(),
                status -> status.leads() && Set.copyOf(status.voters()).equals(Set.copyOf(nodes)));
    }

    @Override
    public CompletableFuture<Void> transferLeader(int node) {
        driver.tell(raft -> raft.transferTo(node));
        return await(_ -> true, status -> !status.leads());
    }

    private CompletableFuture<Void> await(Predicate<Status> isOver, Predicate<Status> hasWorked) {
        awaited.add(new Awaited(isOver, hasWorked, new CompletableFuture<>()));
        return awaited.getLast().outcome;
    }

    @Override
    public void onFlushed() {
        awaited.removeIf(next -> {
            Status status = driver.status();
            return next.isOver.test(status)
                    && (next.hasWorked.test(status)
                            ? next.outcome.complete(null)
                            : next.outcome.completeExceptionally(new IOException("it is left at " + status)));
        });
    }

    @Override
    public LocalNode localNode() {
        return localNode;
    }

    @Override
    public long clockMs() {
        return process.nowMs();
    }

    @Override
    public void after(long delayMs, Runnable task) {
        process.after(delayMs, () -> {
            if (!dropped) {
                task.run();
            }
        });
    }

    @Override
    public void send(int to, Consumer<Driver> delivery, int bulkBytes) {
        process.send(
                Wires.Kind.LOG,
                to,
                bulkBytes == 0 ? Wires.Size.SMALL : new Wires.Size(Lane.STREAM, bulkBytes),
                other -> other.replicas.find(group).ifPresent(peer -> delivery.accept(peer.driver)));
    }

    @Override
    public boolean isReceivingFrom(int node) {
        return process.cluster.wires.isAmidAMessage(node, process.node, Lane.STREAM);
    }

    @Override
    public void onAppended(int follower, long tookMs) {
        if (process.cluster.relievesSlowNodes) {
            process.gossip.pace().onAppended(follower, (double) tookMs);
        }
    }

    @Override
    public long roomBytes() {
        return driver.roomBytes();
    }

    @Override
    public long writeMs() {
        return process.cluster.random.nextInt(2);
    }

    @Override
    public void onPlaced(List<Integer> nodes) {
        members = nodes;
    }

    @Override
    public void onHolders(List<Integer> nodes) {
        driver.tell(raft -> raft.onHolders(nodes));
    }

    @Override
    public List<Integer> members() {
        return members;
    }

    @Override
    public long ledForMs() {
        return process.nowMs() - electedAtMs;
    }

    @Override
    public void onLeader(int node, long term) {
        electedAtMs = process.nowMs();
        after(0, () -> {
            process.gossip.onElected(group, node, term);
            if (node == process.node) {
                announce(term);
                Optional.ofNullable(straggler).ifPresent(this::propose);
            }
        });
    }

    private void announce(long term) {
        Status status = driver.status();
        if (status.leads() && status.term() == term) {
            process.announce(group, term);
            after(640, () -> announce(term));
        }
    }

    @Override
    public void onCommitted(Entry.Data entry) {
        driven().onCommitted(entry);
        call(() -> driven().machine().onCommitted(entry.index(), entry.term(), entry.payload()));
    }

    @Override
    public void onLeader(long term) {
        call(() -> driven().machine().onLeader(term));
    }

    @Override
    public void onFollower() {
        call(driven().machine()::onFollower);
    }

    @Override
    public Object checkpoint() {
        return driven().checkpoint();
    }

    @Override
    public void restore(Object state) {
        call(() -> driven().restore(state));
    }

    @Override
    public String toString() {
        return "node %d log %d: %s".formatted(process.node, group, driver.status());
    }
}
