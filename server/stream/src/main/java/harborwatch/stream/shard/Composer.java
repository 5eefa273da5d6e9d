package harborwatch.stream.shard;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Observations;
import harborwatch.stream.cluster.ClusterTime;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.shard.Backlog.Waiting;
import harborwatch.tracking.Parcel;
import harborwatch.tracking.SensorEstimate;
import harborwatch.tracking.Step;
import harborwatch.tracking.Tracking;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes a shard's next record: takes transfers, admits observations, runs the tracker and writes transfers. Its
 * state runs ahead of the log, and nothing here sends anything.
 */
final class Composer {
    private final int shard;
    private final long epoch;
    private final ShardContext context;
    private final TransferReceiver incoming;
    private final TransferSender outgoing;
    private final LoadMeter meter;
    private final ShardTerritory territory;
    private final Tracking tracker;
    private final Observations admitted = new Observations();
    private final SegmentEncoder observations = new SegmentEncoder();
    private final ByteWriter scratch = new ByteWriter();
    private long logTime;
    private long tracksBorn;
    private ShardCounters dependencies;
    private @Nullable CellMove move;
    private boolean published;

    Composer(
            int shard,
            long epoch,
            ShardState state,
            ShardContext context,
            TransferReceiver incoming,
            TransferSender outgoing,
            LoadMeter meter) {
        this.shard = shard;
        this.epoch = epoch;
        this.context = context;
        this.incoming = incoming;
        this.outgoing = outgoing;
        this.meter = meter;
        logTime = context.time().disproves(state.logTime) ? context.time().nowMs() : state.logTime;
        tracksBorn = state.tracksBorn;
        dependencies = state.dependencies;
        territory = new ShardTerritory(shard, state.ownership, outgoing::isReachable);
        territory.useHint(context.directory().cells());
        tracker = context.trackers().apply(territory, () -> ++tracksBorn << ShardConfig.SHARD_BITS | shard);
        tracker.restore(state.tracks(), state.lessons, logTime);
    }

    /**
     * Fills in {@code record}, and returns its log entry.
     *
     * @param earlierIds every id that was saved before this record
     */
    ByteBuffer compose(Pending record, long majorityTimeMs, Backlog backlog, List<IdSet> earlierIds) {
        logTime = Math.max(logTime, majorityTimeMs);
        CellMap ownershipBefore = territory.ownership();
        territory.useHint(context.directory().cells());

        readIncoming(record);
        admit(record, backlog.takeStep(logTime, context.monotonicMs()), earlierIds);
        tracker.observe(admitted, logTime);
        CellMove releasing = advanceMove(record);
        Step step = tracker.finishStep(logTime);
        long[] released = writeToNeighbours(record, step);
        if (releasing != null) {
            record.transfers.add(releasing.release(outgoing, logTime));
        }

        published = step.changes().size() > 0;
        CellMap ownership = territory.ownership().equals(ownershipBefore) ? null : territory.ownership();
        var ledger = new Ledger(
                tracksBorn,
                record.savedIds,
                record.transfers,
                incoming.consumed(),
                outgoing.delivered(),
                ownership,
                step.lessons());
        return new Commit.Draft(
                        epoch,
                        record.sequence,
                        logTime,
                        dependencies,
                        step.changes(),
                        released,
                        step.lineage(),
                        observations.encode(step.observations(), logTime),
                        step.revisions(),
                        ledger)
                .toEntry(scratch);
    }

    /** How many observations the last record admitted. */
    int admittedRows() {
        return admitted.size();
    }

    /** Standbys learn of a commit from the append after it, so a record with updates is followed promptly. */
    boolean wantsRecord() {
        return published || (move != null && !move.awaitsReceipt(outgoing));
    }

    long logTime() {
        return logTime;
    }

    boolean owns(long cell) {
        return territory.ownership().ownerOfWhole(cell) == shard;
    }

    boolean isMovingCell() {
        return move != null;
    }

    void startMove(CellMove newMove) {
        move = newMove;
    }

    List<SensorEstimate> sensorEstimates() {
        return tracker.sensorEstimates();
    }

    private void readIncoming(Pending record) {
        for (Ghosts update : incoming.takeGhosts()) {
            tracker.acceptGhosts(update.fromShard(), update.ghosts(), logTime);
        }
        for (Delivery delivery : incoming.takeTransfers()) {
            switch (Cargo.decode(delivery.transfer().cargo())) {
                case Cargo.Tracks(Parcel parcel, ShardCounters causes) -> {
                    dependencies = dependencies.raise(causes);
                    tracker.acceptParcel(delivery.fromShard(), parcel, logTime);
                }
                case Cargo.Ids(IdSet savedIds) -> record.savedIds.addAll(savedIds);
                case Cargo.Cell(long cell, IdSet newestIds, long releasedAt) -> {
                    record.savedIds.addAll(newestIds);
                    // From further ahead, it is a wrong clock's, or this shard's own clock is about to jump.
                    if (releasedAt - logTime <= ClusterTime.LONGEST_WAIT_MS) {
                        logTime = Math.max(logTime, releasedAt);
                    }
                    territory.assign(cell, shard);
                }
            }
        }
        for (int sender : incoming.takeOwedReceipts()) {
            record.notices.add(new Receipt(sender, shard, incoming.consumed().get(sender)));
        }
    }

    private void admit(Pending record, List<Waiting> batches, List<IdSet> earlierIds) {
        admitted.clear();
        var admission = new Admission(territory, logTime, earlierIds, record.savedIds, admitted, meter);
        for (Waiting batch : batches) {
            record.replies.add(new Pending.Reply(
                    batch.submit().replyNode(), admission.judge(batch, record.sequence), batch.arrivedAtMs()));
        }
    }

    /** Takes the cell move one step further, and returns it if this record releases the cell. */
    private @Nullable CellMove advanceMove(Pending record) {
        CellMove current = move;
        if (current == null || current.isOverdue(context.monotonicMs())) {
            move = null;
            return null;
        }
        current.noteSaved(record.savedIds);
        if (current.awaitsReceipt(outgoing)) {
            return null;
        }
        if (current.hasChunks()) {
            record.transfers.add(current.nextChunk(outgoing));
            return null;
        }
        move = null;
        territory.assign(current.cell, current.receiver);
        tracker.releaseCell(current.cell, current.receiver, logTime);
        return current;
    }

    /** Turns the tracker's parcels into transfers and its ghosts into notices. Returns the tracks that leave. */
    private long[] writeToNeighbours(Pending record, Step step) {
        var released = new LongArrayList();
        step.parcels().forEach((neighbour, parcel) -> {
            for (int row = 0; row < parcel.tracks().size(); row++) {
                released.add(parcel.tracks().id(row));
            }
            // Forwarded observations have no published past, so they need not hold the receiver's updates back.
            ShardCounters causes =
                    parcel.tracks().size() == 0 ? ShardCounters.ZERO : dependencies.raise(shard, record.sequence);
            record.transfers.add(outgoing.compose(neighbour, new Cargo.Tracks(parcel, causes)));
        });
        step.ghosts()
                .forEach((neighbour, ghosts) ->
                        record.notices.add(new Ghosts(neighbour, shard, record.sequence, ghosts)));
        return released.toLongArray();
    }
}
