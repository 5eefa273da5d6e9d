package harborwatch.control;

import harborwatch.control.plan.Health;
import harborwatch.control.plan.Placer;
import harborwatch.control.plan.Probation;
import harborwatch.control.plan.WorkerSpread;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.Assembly;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.state.Leaps;
import harborwatch.control.state.Piece;
import harborwatch.control.state.StateCopy;
import harborwatch.control.state.TopologyEdit;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Topology;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of the controller. Each applies the log to its state and passes that on to its node. The leader also
 * decides: one change at a time, each fenced by the version that it was decided on.
 */
public final class Controller implements LogMachine {
    private static final Logger logger = LoggerFactory.getLogger(Controller.class);
    private static final long LEADER_POLL_MS = 100;
    private static final long FOLLOWER_POLL_MS = 1000;
    private static final long PLACE_EVERY_MS = 300;
    private static final long SPREAD_EVERY_MS = 1500;
    private static final long STALL_MS = 5000;
    private static final int MAX_WAITING_REQUESTS = 1000;

    /** Any later, and the caller would have given up on the reply, and sent the request again. */
    private static final long DECIDE_WITHIN_MS = 1500;

    /** An unsafe recovery skips at least so many terms, and so begins a new era. */
    private static final long TERMS_IN_AN_ERA = 100_000;

    /** A version's high bits hold the second of its last leap, and these count the changes since. */
    private static final int CHANGE_BITS = 30;

    /** However wrong the clock, a version keeps to 62 bits. */
    private static final long LAST_SECOND = (1L << 32) - 1;

    /** For a clock that is behind the last leap: more changes than a node that is away can be ahead by. */
    private static final long LEAP = 1 << 24;

    /** A leap lands anywhere within so many versions, so that two from one old disk differ whatever the clocks say. */
    private static final long SCATTER = 1L << 32;

    /**
     * The world outside the log.
     *
     * @param founding the first topology, should this replica lead an empty log
     * @param gatherOn completes once enough of some nodes have all the files that no log holds
     */
    public record Context(
            Topology founding,
            Function<ClusterState, Placer.Policy> policy,
            StateCopy copy,
            Supplier<Health> health,
            Workers workers,
            Function<List<Integer>, CompletableFuture<Void>> gatherOn,
            LongSupplier monotonicMs,
            LongSupplier epochMs) {}

    private record Waiting(Request request, long sinceMs, CompletableFuture<Long> version) {}

    private record Appended(ByteBuffer entry, long atMs, CompletableFuture<Long> version) {}

    private final ReplicatedLog log;
    private final Context context;
    private final Assembly assembly = new Assembly();
    private final Receipts receipts = new Receipts();
    private ClusterState state;
    private @Nullable Term leading;
    /** Only a restart or an unsafe recovery can rewind the log, so it is known to be whole while this era lasts. */
    private long wholeInEra = -1;

    public Controller(ReplicatedLog log, Context context) {
        this.log = log;
        this.context = context;
        state = ClusterState.initial(context.founding());
    }

    /** On the log's thread. Gives the version that has the change, or fails: with {@link Refusal} if for good. */
    public CompletableFuture<Long> submit(Request request) {
        Queue<Waiting> queue = leading == null ? null : leading.queueFor(request);
        if (queue == null || queue.size() >= MAX_WAITING_REQUESTS) {
            return CompletableFuture.failedFuture(new IOException("the controller is not taking requests here"));
        }
        var version = new CompletableFuture<Long>();
        queue.add(new Waiting(request, context.monotonicMs().getAsLong(), version));
        return version;
    }

    @Override
    public void onCommitted(long index, long term, ByteBuffer bytes) {
        var in = new ByteReader(bytes);
        Entry entry = Entry.read(in);
        if (entry.follows() != state.version()) {
            return;
        }
        if (entry.change() instanceof Piece piece) {
            entry = assembly.add(piece).map(ByteReader::new).map(Entry::read).orElse(entry);
        }
        if (entry.change() instanceof Change.Barrier || entry.change() instanceof Piece) {
            if (leading != null && leading.awaits(bytes)) {
                leading.onApplied(bytes, entry.change());
            }
            return;
        }
        assembly.clear();
        state = state.after(entry);
        if (in.remaining() == 0) {
            receipts.knowNothingUpTo(state.version());
        } else {
            receipts.add(in.getLong(), state.version());
        }
        context.copy().apply(entry);
        context.copy().install(state);
        if (leading != null) {
            if (state.version() == 1 || entry.change() instanceof Change.Resume) {
                // The state may have another number of shards than this leader began with.
                leading.cellMover = leading.newCellMover();
            }
            leading.onApplied(bytes, entry.change());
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
        return ByteWriter.bytesOf(capture());
    }

    @Override
    public Consumer<ByteWriter> capture() {
        ClusterState captured = state;
        Optional<Piece> begun = assembly.begun();
        return out -> {
            byte[] bytes = captured.toBytes();
            out.putBytes(bytes, bytes.length);
            begun.ifPresent(piece -> piece.write(out));
        };
    }

    @Override
    public void restore(byte[] checkpoint) {
        var in = new ByteReader(checkpoint);
        state = ClusterState.read(in);
        receipts.knowNothingUpTo(state.version());
        assembly.clear();
        if (in.remaining() > 0) {
            var _ = assembly.add((Piece) Change.read(in));
        }
        context.copy().install(state);
    }

    /** What the leader holds for one term. */
    private final class Term {
        private final long term;
        private final Queue<Waiting> syncs = new ArrayDeque<>();
        private final Queue<Waiting> urgent = new ArrayDeque<>();
        private final Queue<Waiting> others = new ArrayDeque<>();
        private final Queue<Piece> pieces = new ArrayDeque<>();
        private final Probation probation = new Probation();
        private final Departures departures = new Departures(context.gatherOn());
        private CellMover cellMover;
        private @Nullable Appended appended;
        private long placedAtMs;
        private long spreadAtMs;
        private long barriers;
        private boolean barrierWasLast;

        Term(long term) {
            this.term = term;
            placedAtMs = spreadAtMs = context.monotonicMs().getAsLong();
            cellMover = newCellMover();
        }

        Queue<Waiting> queueFor(Request request) {
            if (request instanceof Request.Once once) {
                return queueFor(once.request());
            }
            if (request instanceof Request.EditTable table) {
                return Tables.URGENT.contains(table.edit().table()) ? urgent : others;
            }
            return request instanceof Request.Sync ? syncs : urgent;
        }

        void poll(long nowMs) {
            if (appended != null) {
                if (nowMs - appended.atMs() > STALL_MS + SlowLink.msFor(appended.entry())) {
                    onFollower();
                    log.resign(term);
                }
                return;
            }
            if (!pieces.isEmpty()) {
                append(pieces.remove(), new CompletableFuture<>(), nowMs);
                return;
            }
            boolean mayBeRewound = state.version() > 0 && wholeInEra != era();
            if (context.copy().highestVersionMet() > state.version() || mayBeRewound) {
                append(resume(nowMs), new CompletableFuture<>(), nowMs);
                return;
            }
            Topology next = plan(nowMs);
            if (state.version() == 0) {
                append(new Change.Resume(Upgrade.founded(next)), new CompletableFuture<>(), nowMs);
            } else if (!next.equals(state.topology())) {
                append(new Change.NewTopology(next), new CompletableFuture<>(), nowMs);
            }
            // Barriers take turns with changes, since anyone who sends a wrong token causes one.
            if (!barrierWasLast) {
                answerSyncs(nowMs);
            }
            decideFirst(urgent, nowMs);
            decideFirst(others, nowMs);
            answerSyncs(nowMs);
        }

        private void decideFirst(Queue<Waiting> queue, long nowMs) {
            for (Waiting first; appended == null && (first = queue.poll()) != null; ) {
                if (nowMs - first.sinceMs() > DECIDE_WITHIN_MS) {
                    first.version().completeExceptionally(new IOException("the controller is busy"));
                    continue;
                }
                try {
                    decide(first, nowMs);
                } catch (Refusal refusal) {
                    first.version().completeExceptionally(refusal);
                }
            }
        }

        private void decide(Waiting waiting, long nowMs) {
            if (!(waiting.request() instanceof Request.Once once)) {
                append(waiting.request().decide(state), waiting.version(), nowMs);
            } else if (receipts.has(once)) {
                waiting.version().complete(state.version());
            } else if (receipts.mayLack(once)) {
                waiting.version().completeExceptionally(new IOException("an earlier leader may have made this change"));
            } else {
                append(once.decide(state), once.id(), waiting.version(), nowMs);
            }
        }

        private void answerSyncs(long nowMs) {
            if (appended == null && !syncs.isEmpty()) {
                var version = new CompletableFuture<Long>();
                for (Waiting sync : syncs) {
                    var _ = version.whenComplete((reached, failure) -> {
                        var _ = failure == null
                                ? sync.version().complete(reached)
                                : sync.version().completeExceptionally(failure);
                    });
                }
                syncs.clear();
                append(new Change.Barrier(term, barriers++), version, nowMs);
            }
        }

        /**
         * A log that may have lost entries goes on from the newest state at hand. Its version leaps, so that a node which
         * returns with what was lost takes this state whole, and never adds new entries to its own. No vouch need show
         * the loss: all replicas may have started from old disks. A leader that is behind only because it was deposed
         * cannot commit this. A state of another history is leapt over, however high its version.
         */
        private Change resume(long nowMs) {
            ClusterState known = context.copy().get();
            long highest = Math.max(state.version(), context.copy().highestVersionMet());
            long second = Math.clamp(context.epochMs().getAsLong() / 1000, 0, LAST_SECOND);
            // No two histories share a term.
            long version = Math.max(second << CHANGE_BITS, highest + LEAP)
                    + new SplittableRandom(term ^ Long.reverse(nowMs)).nextLong(SCATTER);
            boolean isBehind = known.version() > state.version() && new Leaps(known).descendFrom(state);
            if (highest > state.version()) {
                logger.warn(
                        "controller-resuming log_version={} known_version={} same_history={}",
                        state.version(),
                        highest,
                        isBehind);
            }
            if (!isBehind) {
                return new Change.Leap(version);
            }
            var whole = new Change.Resume(new Leaps(known).to(version));
            byte[] bytes = ByteWriter.bytesOf(new Entry(state.version(), whole)::write);
            for (int offset = 0; offset < bytes.length; offset += Piece.BYTES) {
                pieces.add(Piece.of(version, bytes, offset));
            }
            return pieces.remove();
        }

        private long era() {
            return term / TERMS_IN_AN_ERA;
        }

        boolean awaits(ByteBuffer entry) {
            return appended != null && appended.entry().equals(entry);
        }

        void onApplied(ByteBuffer entry, Change change) {
            if (!(change instanceof Piece)) {
                pieces.clear();
            }
            if (appended != null && appended.entry().equals(entry)) {
                wholeInEra = change instanceof Piece ? wholeInEra : era();
                appended.version().complete(state.version());
            } else if (appended != null) {
                appended.version().completeExceptionally(new IOException("an earlier leader's change came first"));
            }
            appended = null;
        }

        void end() {
            var deposed = new IOException("the controller's leader changed");
            Stream.of(syncs, urgent, others)
                    .flatMap(Queue::stream)
                    .forEach(request -> request.version().completeExceptionally(deposed));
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
            Placer.Policy policy = context.policy().apply(state);
            var cells = cellMover.step(next, nowMs);
            if (!cells.equals(next.cells())) {
                next = next.with(cells);
            }
            if (nowMs - placedAtMs >= PLACE_EVERY_MS) {
                placedAtMs = nowMs;
                next = Placer.next(
                        next, context.health().get(), policy, _ -> departures.areSafe(state.topology(), nowMs));
            }
            if (nowMs - spreadAtMs >= SPREAD_EVERY_MS) {
                spreadAtMs = nowMs;
                Health health = context.health().get();
                var barred = new HashSet<>(probation.review(health, nowMs));
                barred.addAll(Placer.awaitingShards(state.topology(), health, policy));
                var handovers = WorkerSpread.plan(next, health, barred);
                probation.expect(handovers);
                handovers.forEach(context.workers()::handOver);
            }
            return next;
        }

        private void append(Change change, CompletableFuture<Long> version, long nowMs) {
            append(change, 0, version, nowMs);
        }

        /** The request's id follows the entry. */
        private void append(Change change, long requestId, CompletableFuture<Long> version, long nowMs) {
            var out = new ByteWriter();
            // Until the first entry, each node has a topology of its own, so that one must be whole.
            Change entered = change instanceof Change.NewTopology(Topology next) && state.version() > 0
                    ? TopologyEdit.between(state.topology(), next)
                    : change;
            new Entry(state.version(), entered).write(out);
            out.putLong(requestId);
            barrierWasLast = change instanceof Change.Barrier;
            appended = new Appended(out.view(), nowMs, version);
            log.append(term, out.view());
        }
    }
}
