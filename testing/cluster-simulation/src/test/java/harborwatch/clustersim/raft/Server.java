package harborwatch.clustersim.raft;

import harborwatch.raft.DivergedException;
import harborwatch.raft.Entry;
import harborwatch.raft.LocalNode;
import harborwatch.raft.Raft;
import harborwatch.raft.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine, which may hold a replica. Its clock has an offset and a rate of its own. */
final class Server implements Driver.Surroundings {
    private static final boolean TRACE = Boolean.getBoolean("trace");

    final int node;

    /** Null while it holds no replica. */
    @Nullable
    Disk disk;

    Disk backup = new Disk();
    long stalledUntilMs;

    private final RaftSimulation simulation;
    private final long clockOffsetMs;
    private final long gainsOneMsEvery;
    private final int slowestWriteMs;
    private final List<Runnable> heldByPause = new ArrayList<>();
    private LocalNode localNode;
    private @Nullable Driver driver;
    private boolean paused;

    Server(RaftSimulation simulation, int node) {
        this.simulation = simulation;
        this.node = node;
        clockOffsetMs = simulation.random.nextLong(-1L << 42, 1L << 42);
        gainsOneMsEvery = simulation.random.nextLong(10, 1000);
        slowestWriteMs = simulation.drawsSlow(3) ? 60 : 4;
        localNode = new LocalNode(node, this::clockMs);
    }

    @Nullable
    Driver driver() {
        return driver;
    }

    void start() {
        if (driver == null && disk != null) {
            localNode = new LocalNode(node, this::clockMs);
            localNode.setAllowsJointVoters(simulation.allowsJointVoters);
            driver = new Driver(
                    0,
                    node,
                    this,
                    disk,
                    new Digest(),
                    simulation.invariants,
                    simulation.retention,
                    simulation.random.split());
            driver.start();
        }
    }

    /** Its peers see its links close. */
    void kill() {
        stop();
        for (Server peer : simulation.servers) {
            send(peer.node, its -> its.tell(raft -> raft.onLinkClosed(node)), 0);
        }
    }

    void cutPower() {
        stop();
        if (disk != null) {
            disk.reboot();
        }
    }

    private void stop() {
        trace("stops");
        if (driver != null) {
            driver.stop();
        }
        driver = null;
        paused = false;
        heldByPause.clear();
    }

    void setDisk(@Nullable Disk next) {
        trace("gets another disk");
        disk = next;
        simulation.invariants.watch(node, next);
    }

    void pause() {
        paused = driver != null;
    }

    void resume() {
        paused = false;
        List<Runnable> held = List.copyOf(heldByPause);
        heldByPause.clear();
        held.forEach(Runnable::run);
    }

    void tell(Consumer<Raft> input) {
        deliver(running -> running.tell(input));
    }

    private void deliver(Consumer<Driver> task) {
        Driver running = driver;
        if (running != null && paused) {
            heldByPause.add(() -> task.accept(running));
        } else if (running != null) {
            task.accept(running);
        }
    }

    /** Null unless it runs, and is not paused. */
    @Nullable
    Status status() {
        return driver == null || paused ? null : driver.status();
    }

    boolean isOpen() {
        return driver != null && driver.isOpen();
    }

    @Override
    public LocalNode localNode() {
        return localNode;
    }

    @Override
    public long clockMs() {
        long nowMs = simulation.scheduler.nowMs();
        return clockOffsetMs + nowMs + nowMs / gainsOneMsEvery;
    }

    @Override
    public void onDiverged(DivergedException failure) {
        if (simulation.onDiverged == null) {
            throw failure;
        }
        simulation.onDiverged.accept(this);
    }

    @Override
    public void after(long delayMs, Runnable task) {
        Driver owner = driver;
        simulation.scheduler.after(delayMs, () -> {
            if (Objects.equals(owner, driver)) {
                deliver(_ -> task.run());
            }
        });
    }

    @Override
    public void send(int to, Consumer<Driver> delivery, int bulkBytes) {
        simulation.network.send(node, to, bulkBytes, () -> simulation.server(to).deliver(delivery));
    }

    @Override
    public boolean isReceivingFrom(int peer) {
        return simulation.network.isCarrying(peer, node);
    }

    @Override
    public long writeMs() {
        return Math.max(0, stalledUntilMs - simulation.scheduler.nowMs()) + simulation.random.nextInt(slowestWriteMs);
    }

    @Override
    public void beforeFlush(Raft raft) {
        raft.onHolders(simulation.operator.holders());
    }

    @Override
    public List<Integer> members() {
        return simulation.operator.settled();
    }

    @Override
    public void onMoment(Driver.Moment moment) {
        simulation.faults.onMoment(this, moment);
    }

    @Override
    public void trace(Object event) {
        if (TRACE) {
            System.out.printf("%6d node %d: %s%n", simulation.scheduler.nowMs() % 1_000_000, node, event);
        }
    }

    @Override
    public String toString() {
        return "%nnode %d: %s, disk ends at %s"
                .formatted(node, driver == null ? "down" : driver.status(), disk == null ? "-" : disk.end());
    }

    /** A hash of all entries so far, which must be the same wherever it is made, through any checkpoints. */
    private final class Digest implements Driver.Machine {
        private long hash;

        @Override
        public void onCommitted(Entry.Data entry) {
            hash = hash * 1_000_003 + entry.tag();
            simulation.onApplied(entry, hash);
            simulation.onServed.accept(Server.this, entry);
        }

        @Override
        public void onLeader(long term) {}

        @Override
        public void onFollower() {}

        @Override
        public Object checkpoint() {
            return hash;
        }

        @Override
        public void restore(Object state) {
            hash = (Long) state;
        }
    }
}
