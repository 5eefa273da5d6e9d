package harborwatch.stream.worker;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellSet;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.CommitListener;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardReport;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.shard.ShardState;
import harborwatch.tracking.SensorEstimate;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard. It always applies commits, and while it leads it also runs the {@link Worker}. Every method
 * must be called on the log's thread, with a {@link #poll} afterwards.
 *
 * <ul>
 *   <li>State changes only by a record that passed the fence in {@link Commit#accept}.
 *   <li>A worker starts from committed state alone, and no epoch gets a second one.
 *   <li>A worker is dropped, with all that it computed, as soon as one of its records may have failed.
 * </ul>
 */
public final class ShardReplica implements LogMachine {
    private static final long STANDBY_POLL_MS = 1_000;

    private final ShardConfig config;
    private final ReplicatedLog log;
    private final ShardContext context;
    private final CommitListener listener;
    private ShardState state;
    private volatile @Nullable Worker worker;
    private volatile long lastEpochLed;

    public ShardReplica(ShardConfig config, ReplicatedLog log, ShardContext context, CommitListener listener) {
        this.config = config;
        this.log = log;
        this.context = context;
        this.listener = listener;
        state = new ShardState(config.foundingCells());
    }

    @Override
    public void onCommitted(long index, long term, ByteBuffer entry) {
        Commit commit = Commit.accept(config.shard(), state.position, index, term, entry);
        if (worker != null && term != worker.epoch) {
            resign();
        }
        if (commit == null) {
            // A stray from an earlier epoch harms nobody. If it was this worker's, the stall ends the epoch.
            return;
        }
        if (state.position.sequence() > 0 && ReplicatedLog.hasUnsafeRecoveryBetween(state.epoch, commit.epoch())) {
            listener.onLoss(state.logTime);
        }
        boolean wasProven = state.doubt != null && state.doubt.isProven();
        state.apply(commit);
        if (state.doubt != null && state.doubt.isProven() && !wasProven) {
            listener.onLoss(state.doubt.logTime());
        }
        context.directory().level().raiseTo(state.level);
        listener.onCommit(commit);
        if (worker != null) {
            worker.onCommit(commit);
        }
    }

    @Override
    public void onLeader(long term) {
        if (term > lastEpochLed) {
            onFollower();
            lastEpochLed = term;
            worker = new Worker(term, config, state, log, context);
        }
    }

    @Override
    public void onFollower() {
        if (worker != null) {
            worker.abandon();
            worker = null;
        }
    }

    @Override
    public long poll() {
        if (worker != null && (worker.isStalled() || worker.isAheadOfTime())) {
            resign();
        }
        return worker == null ? STANDBY_POLL_MS : worker.poll();
    }

    @Override
    public byte[] checkpoint() {
        return ByteWriter.bytesOf(capture());
    }

    @Override
    public Consumer<ByteWriter> capture() {
        return state.capture();
    }

    @Override
    public void restore(byte[] checkpoint) {
        resign();
        state = ShardState.restore(config.foundingCells(), checkpoint);
        context.directory().level().raiseTo(state.level);
        listener.onRestore(state.position);
    }

    /** How long a message may be left for a poll that is due anyway, since it would only wait for that tick. Any thread. */
    public long patienceMs() {
        return Math.min(2 * config.tickMs(), Worker.IDLE_TICK_MS / 2);
    }

    public void receive(Message.ToShard message) {
        receive(message, context.nanoTime().getAsLong());
    }

    /** On any thread, as the message comes. Returns the task that receives it. */
    public Runnable onArrival(Message.ToShard message) {
        long arrivedAtNanos = context.nanoTime().getAsLong();
        return () -> receive(message, arrivedAtNanos);
    }

    private void receive(Message.ToShard message, long arrivedAtNanos) {
        if (worker != null && !(message instanceof Submit stale && stale.epoch() < worker.epoch)) {
            worker.receive(message, arrivedAtNanos);
        } else if (message instanceof Submit submit) {
            context.network().send(submit.replyNode(), submit.declined());
        }
    }

    /**
     * Starts giving cells to another shard. Returns false unless this is the worker, owns them all and is moving none of
     * them. The move may still be dropped, whole or in part; it is done when the receiver's {@link #report} shows the cells as its own.
     */
    public boolean moveCells(CellSet cells, int toShard) {
        return worker != null && worker.moveCells(cells, toShard);
    }

    /** Has the worker put a part of a backup into a record, for history to read. After a failure it may be there or not. */
    public CompletableFuture<Void> commitRestored(byte[] part) {
        return worker == null
                ? CompletableFuture.failedFuture(new IOException("shard " + config.shard() + " has no worker here"))
                : worker.commitRestored(part);
    }

    /**
     * Completes once the transfers of all commits up to this one are committed by their receivers. A worker that is dropped
     * meanwhile says nothing.
     */
    public CompletableFuture<Void> whenDelivered(long sequence) {
        return worker == null || state.position.sequence() < sequence
                ? CompletableFuture.failedFuture(new IOException("shard " + config.shard() + " has no worker here"))
                : worker.whenDelivered();
    }

    /** On any thread. Has the worker, if there is one, send a listener's summary through the log. */
    public void offer(Summary summary) {
        Worker current = worker;
        if (current != null) {
            current.summaries.add(summary);
        }
    }

    /** On any thread. */
    public long lastEpochLed() {
        return lastEpochLed;
    }

    public ShardSnapshot snapshot() {
        return state.snapshot(config.shard());
    }

    public ShardReport report() {
        return new ShardReport(
                config.shard(),
                worker == null ? state.epoch : worker.epoch,
                state.position,
                state.logTime,
                state.liveTracks(),
                state.outbox.transfers().size(),
                worker == null ? state.ownership : worker.claimedCells(),
                worker == null ? null : worker.load());
    }

    /**
     * Has the worker publish these objects' tracks again. Readers get a name only with a new version, and a ship at anchor
     * can go for minutes without one.
     */
    public void onRenamed(LongList identities) {
        if (worker != null) {
            worker.onRenamed(identities);
        }
    }

    /** Empty on a standby. */
    public List<SensorEstimate> sensorEstimates() {
        return worker == null ? List.of() : worker.sensorEstimates();
    }

    private void resign() {
        if (worker != null) {
            long epoch = worker.epoch;
            onFollower();
            log.resign(epoch);
        }
    }
}
