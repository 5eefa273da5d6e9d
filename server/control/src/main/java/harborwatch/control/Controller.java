package harborwatch.control;

import harborwatch.control.plan.Health;
import harborwatch.control.plan.Placer;
import harborwatch.control.plan.Probation;
import harborwatch.control.plan.WorkerSpread;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.state.StateCopy;
import harborwatch.control.state.TopologyEdit;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of the controller. Each applies the log to its state and passes that on to its node. The leader also
 * decides: one change at a time, each fenced by the version that it was decided on.
 */
public final class Controller implements LogMachine {
    private static final Logger logger = LoggerFactory.getLogger(Controller.class);
    private static final String LOST_ENTRIES = "the controller's disks have lost changes that the nodes know of, so"
            + " nothing more can be changed; make a new cluster with harbor-watch init";
    private static final long LEADER_POLL_MS = 100;
    private static final long FOLLOWER_POLL_MS = 1000;
    private static final long PLACE_EVERY_MS = 300;
    private static final long SPREAD_EVERY_MS = 1500;
    private static final long STALL_MS = 5000;
    private static final int MAX_WAITING_REQUESTS = 1000;

    /**
     * The world outside the log.
     *
     * @param founding the first topology, should this replica lead an empty log
     */
    public record Context(
            Topology founding,
            Function<Topology, Placer.Policy> policy,
            StateCopy copy,
            Supplier<Health> health,
            Workers workers,
            LongSupplier monotonicMs) {}

    private record Waiting(Request request, CompletableFuture<Long> version) {}

    private record Appended(ByteBuffer entry, long atMs, CompletableFuture<Long> version) {}

    private final ReplicatedLog log;
    private final Context context;
    private ClusterState state;
    private @Nullable Term leading;

    public Controller(ReplicatedLog log, Context context) {
        this.log = log;
        this.context = context;
        state = ClusterState.initial(context.founding());
    }

    /** On the log's thread. Gives the version that has the change, or fails: with {@link Refusal} if for good. */
    public CompletableFuture<Long> submit(Request request) {
        if (leading == null || leading.waiting.size() >= MAX_WAITING_REQUESTS) {
            return CompletableFuture.failedFuture(new IOException("the controller is not taking requests here"));
        }
        var version = new CompletableFuture<Long>();
        leading.waiting.add(new Waiting(request, version));
        return version;
    }

    @Override
    public void onCommitted(long index, long term, ByteBuffer bytes) {
        Entry entry = Entry.read(new ByteReader(bytes));
        if (entry.follows() != state.version()) {
            return;
        }
        state = state.after(entry);
        context.copy().apply(entry);
        context.copy().install(state);
        if (leading != null) {
            leading.onApplied(bytes);
        }
    }

    @Override
    public void onLeader(long term) {
        onFollower();
        leading = new Term(term);
    }

    @Override
    public void onFollower() {
        if (leading != null) {
            leading.end();
            leading = null;
        }
    }

    @Override
    public long poll() {
        if (leading == null) {
            return FOLLOWER_POLL_MS;
        }
        leading.poll(context.monotonicMs().getAsLong());
        return LEADER_POLL_MS;
    }

    @Override
    public byte[] checkpoint() {
        return state.toBytes();
    }

    @Override
    public void restore(byte[] checkpoint) {
        state = ClusterState.read(new ByteReader(checkpoint));
        context.copy().install(state);
    }

    /** What the leader holds for one term. */
    private final class Term {
        private final long term;
        private final Queue<Waiting> waiting = new ArrayDeque<>();
        private final Probation probation = new Probation();
        private CellMover cellMover;
        private @Nullable Appended appended;
        private long placedAtMs;
        private long spreadAtMs;
        private long behindSinceMs = Long.MAX_VALUE;
        private boolean toldOfLoss;

        Term(long term) {
            this.term = term;
            placedAtMs = spreadAtMs = context.monotonicMs().getAsLong();
            cellMover = newCellMover();
        }

        void poll(long nowMs) {
            if (appended != null) {
                if (nowMs - appended.atMs() > STALL_MS) {
                    onFollower();
                    log.resign(term);
                }
                return;
            }
            if (context.copy().get().version() > state.version()) {
                refuseIfStillBehind(nowMs);
                return;
            }
            Topology next = plan(nowMs);
            if (state.version() == 0 || !next.equals(state.topology())) {
                append(new Change.NewTopology(next), new CompletableFuture<>(), nowMs);
            }
            for (Waiting first; appended == null && (first = waiting.poll()) != null; ) {
                try {
                    append(first.request().decide(state), first.version(), nowMs);
                } catch (Refusal refusal) {
                    first.version().completeExceptionally(refusal);
                }
            }
        }

        /** A deposed leader is behind for a moment. One that stays so has lost entries, and nodes would ignore it. */
        private void refuseIfStillBehind(long nowMs) {
            behindSinceMs = Math.min(behindSinceMs, nowMs);
            if (nowMs - behindSinceMs > STALL_MS) {
                if (!toldOfLoss) {
                    logger.error("controller-lost-entries why=\"{}\"", LOST_ENTRIES);
                    toldOfLoss = true;
                }
                waiting.forEach(request -> request.version().completeExceptionally(new Refusal(LOST_ENTRIES)));
                waiting.clear();
            }
        }

        void onApplied(ByteBuffer entry) {
            if (state.version() == 1) {
                // It may be an earlier leader's, with another number of shards.
                cellMover = newCellMover();
            }
            if (appended != null && appended.entry().equals(entry)) {
                appended.version().complete(state.version());
            } else if (appended != null) {
                appended.version().completeExceptionally(new IOException("an earlier leader's change came first"));
            }
            appended = null;
        }

        void end() {
            var deposed = new IOException("the controller's leader changed");
            waiting.forEach(request -> request.version().completeExceptionally(deposed));
            if (appended != null) {
                appended.version().completeExceptionally(deposed);
            }
        }

        private CellMover newCellMover() {
            return new CellMover(
                    context.workers(),
                    context.health(),
                    state.topology().cells(),
                    context.monotonicMs().getAsLong());
        }

        private Topology plan(long nowMs) {
            Topology next = state.topology();
            var cells = cellMover.step(next, nowMs);
            if (!cells.equals(next.cells())) {
                next = next.with(cells);
            }
            if (nowMs - placedAtMs >= PLACE_EVERY_MS) {
                placedAtMs = nowMs;
                next = Placer.next(
                        next, context.health().get(), context.policy().apply(next));
            }
            if (nowMs - spreadAtMs >= SPREAD_EVERY_MS) {
                spreadAtMs = nowMs;
                Health health = context.health().get();
                var handovers = WorkerSpread.plan(next, health, probation.review(health, nowMs));
                probation.expect(handovers);
                handovers.forEach(context.workers()::handOver);
            }
            return next;
        }

        private void append(Change change, CompletableFuture<Long> version, long nowMs) {
            var out = new ByteWriter();
            // Until the first entry, each node has a topology of its own, so that one must be whole.
            Change entered = change instanceof Change.NewTopology(Topology next) && state.version() > 0
                    ? TopologyEdit.between(state.topology(), next)
                    : change;
            new Entry(state.version(), entered).write(out);
            appended = new Appended(out.view(), nowMs, version);
            log.append(term, out.view());
        }
    }
}
