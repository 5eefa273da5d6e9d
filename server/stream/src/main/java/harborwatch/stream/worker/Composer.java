package harborwatch.stream.worker;

import harborwatch.alerts.AppliedRuleVersion;
import harborwatch.alerts.Turn;
import harborwatch.alerts.Watch;
import harborwatch.alerts.patrol.Beat;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TableChanges;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UnknownFormatException;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Fleet;
import harborwatch.stream.admission.Admission;
import harborwatch.stream.admission.Expiries;
import harborwatch.stream.admission.LateIds;
import harborwatch.stream.admission.LoadMeter;
import harborwatch.stream.cluster.ClusterTime;
import harborwatch.stream.commit.Arrival;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.SharedIds;
import harborwatch.stream.recovery.OwnershipCheck;
import harborwatch.stream.recovery.Rewrite;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.Repair;
import harborwatch.stream.shard.Salvage;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.ShardState;
import harborwatch.stream.shard.ShardTerritory;
import harborwatch.stream.shard.Slice;
import harborwatch.stream.shard.TableKeeper;
import harborwatch.stream.transfer.CellMove;
import harborwatch.stream.transfer.CellMoves;
import harborwatch.stream.transfer.RowShipping;
import harborwatch.stream.transfer.SharedCells;
import harborwatch.stream.transfer.StalledCalls;
import harborwatch.stream.transfer.TransferSender;
import harborwatch.tracking.Budget;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.SensorEstimate;
import harborwatch.tracking.Step;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.Work;
import harborwatch.tracking.track.Part;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a shard's next record: takes transfers, admits observations, runs the tracker and writes transfers. Its
 * state runs ahead of the log, and nothing here sends anything.
 */
final class Composer {
    private static final Logger log = LoggerFactory.getLogger(Composer.class);
    /** More births a millisecond than a worker sustains. */
    private static final long IDS_PER_SKIPPED_RECORD = 256;

    private static final int RENAMED_PER_STEP = 2_000;

    private final int shard;
    private final long epoch;
    private final ShardContext context;
    private final ShardState state;
    private final TransferSender outgoing;
    private final LoadMeter meter;
    private final ShardTerritory territory;
    private final CellMoves moves;
    private final Tables tables;
    private final TableKeeper keeper;
    private final RowShipping shipping;
    /** The log time at which an earlier tracker last ran. */
    private final long stoppedAt;

    private final Observations admitted = new Observations();
    private final SharedCells sharedCells;
    private final SegmentEncoder observations = new SegmentEncoder();
    private final ByteWriter scratch = new ByteWriter();
    private final LongLinkedOpenHashSet renamed = new LongLinkedOpenHashSet();
    /** What a repair has renumbered, until the tracker is told. */
    private Long2LongMap newIds = new Long2LongOpenHashMap(0);

    private @Nullable Watch watch;
    private @Nullable Tracking tracker;
    private @Nullable TrackRows onTrial;
    private Budget budget = Budget.AMPLE;
    private Work work = Work.NONE;
    private ShardCounters received;
    private CellMap recordedOwnership;
    private long logTime;
    private long tracksBorn;
    private ShardCounters dependencies;
    private boolean published;
    private boolean forgetsSensors;
    private boolean followsAFailure;

    Composer(int shard, long epoch, ShardState state, ShardContext context, TransferSender outgoing, LoadMeter meter) {

        this.shard = shard;
        this.epoch = epoch;
        this.context = context;
        this.state = state;
        this.outgoing = outgoing;
        moves = new CellMoves(outgoing);
        this.meter = meter;
        logTime = context.time().disproves(state.logTime) ? context.time().nowMs() : state.logTime;
        sharedCells = new SharedCells(logTime);
        stoppedAt = state.trackedUntilMs == 0 ? logTime : Math.min(state.trackedUntilMs, logTime);
        tracksBorn = state.tracksBorn;
        dependencies = state.dependencies;
        territory = new ShardTerritory(
                shard,
                state.ownership,
                other -> outgoing.isReachable(other) && !context.directory().isStopped(other),
                context.rules());
        territory.useHint(context.directory().cells());
        tables = new Tables(state.tables());
        tables.followOn(shard, state.newIds.heirsAmong(state.trackTable()));
        keeper = context.keepers().get();
        shipping = new RowShipping(tables, territory);
        received = state.received;
        recordedOwnership = state.ownership;
        outgoing.rollBack();
    }

    /** The tracker is restored from committed state at the first step, so no record may be pending then. */
    boolean hasTracker() {
        return tracker != null;
    }

    /** True while this node has yet to get rules that the shard has promised to judge by. */
    boolean lacksRules() {
        return context.rules().get().version() < AppliedRuleVersion.of(shard, tables);
    }

    /** True while alerts have changes that no record has had room for. */
    boolean hasUnsavedAlerts() {
        return watch != null && watch.hasUnsaved();
    }

    /** The log entry of a record that has no step. Only before the first step. */
    ByteBuffer compose(Pending record, long clusterTimeMs, Rewrite rewrite) {
        begin(record, clusterTimeMs);
        record.savedIds.addAll(rewrite.savedIds());
        Repair.Part repair = record.repair.new Part(this::newTrackId);
        Step step = Step.of(rewrite.renumbers() ? repair.renumber(rewrite.rows()) : rewrite.rows());
        repair.finish(step);
        repair.listNewIds(newIds);
        finishTables(record, step);
        // These went to another shard in records that are lost, and their rows with them.
        rewrite.released().forEach((long track) -> shipping.takeOn(track));
        return encode(record, step, rewrite.released().toLongArray());
    }

    /**
     * Fills in {@code record}, and returns its log entry. If it throws, this composer is of no more use.
     *
     * @param earlierIds every id that was saved before this record
     */
    ByteBuffer compose(Pending record, long clusterTimeMs, StepInput input, List<IdSet> earlierIds) {
        return compose(record, clusterTimeMs, input, earlierIds, null);
    }

    /** The same, with what has been taken out of the input's transfer, since the tracker fails on it. */
    ByteBuffer compose(
            Pending record, long clusterTimeMs, StepInput input, List<IdSet> earlierIds, @Nullable Handoff faulty) {
        begin(record, clusterTimeMs);
        Tracking tracking = tracker();
        if (!newIds.isEmpty()) {
            newIds.forEach(tracking::noteNewId);
            newIds = new Long2LongOpenHashMap(0);
        }
        territory.useHint(context.directory().cells());
        for (Ghosts update : input.ghosts()) {
            tracking.acceptGhosts(update.fromShard(), update.ghosts(), logTime);
        }
        Repair.Part repair = record.repair.new Part(this::newTrackId);
        for (Delivery delivery : input.deliveries()) {
            take(record, delivery, earlierIds, repair, handoff -> {
                Handoff screened = repair.screen(delivery, handoff);
                watch().patrol().noteArriving(screened.tracks());
                tracking.acceptHandoff(delivery.fromShard(), screened, logTime);
            });
        }
        admit(record, input.slices(), earlierIds);
        tracking.observe(admitted, logTime);
        for (int left = Math.min(renamed.size(), RENAMED_PER_STEP); left > 0; left--) {
            tracking.restate(renamed.removeFirstLong(), logTime);
        }
        List<CellMove> releasing = advanceMoves(record);
        Step step = tracking.finishStep(logTime, budget);
        work = step.work();
        if (faulty != null) {
            Salvage.add(faulty, step, this::newTrackId);
        }
        repair.finish(step);
        repair.listNewIds(newIds);
        finishTables(record, step);
        long[] released = writeToNeighbours(record, step);
        for (CellMove move : releasing) {
            List<TableRow> rows = shipping.takeIn(move.cells);
            record.transfers.add(move.release(
                    outgoing,
                    logTime,
                    Expiries.addedTo(rows, tables, move.receiver),
                    causesOf(record, !rows.isEmpty())));
        }
        shipping.takeStrays().forEach((receiver, rows) -> {
            Handoff empty = Handoff.bare(new TrackRows(0), new Observations(0));
            record.transfers.add(outgoing.compose(receiver, new Cargo.Tracks(empty, causesOf(record, true), rows)));
        });
        return encode(record, step, released);
    }

    /** The log entry of a record that takes one transfer without the tracker, and perhaps without the tables' keepers. Only before the first step. */
    ByteBuffer salvage(Pending record, long clusterTimeMs, Delivery delivery, List<IdSet> earlierIds, boolean isKept) {
        begin(record, clusterTimeMs);
        Step step = Step.of(new TrackRows());
        try {
            Repair.Part repair = Repair.NONE.new Part(this::newTrackId);
            take(record, delivery, earlierIds, repair, handoff -> Salvage.add(handoff, step, this::newTrackId));
        } catch (UnknownFormatException later) {
            throw later;
        } catch (RuntimeException unreadable) {
            // The quarantine has its bytes. Holding it back would stop all later transfers from its shard.
            log.error("transfer-unreadable shard={} from={}", shard, delivery.fromShard(), unreadable);
        }
        if (isKept) {
            finishTables(record, step);
        } else {
            tables.follow(step.changes(), step.successions());
        }
        return encode(record, step, new long[0]);
    }

    /** For state that no tracker can be restored from. Returns the records that end the tracks at fault. */
    List<Rewrite> startWithout(TrackRows faulty) {
        forgetsSensors = true;
        return Rewrite.of(faulty, LongSets.emptySet(), 1, _ -> Status.ENDED);
    }

    /** Has every track read at once, so that a faulty one fails the first step, and no report is blamed for it. */
    Composer afterAFailure() {
        followsAFailure = true;
        return this;
    }

    /** For a trial of some of the committed tracks. Only before the first step. */
    Composer restoringOnly(TrackRows tracks) {
        forgetsSensors = true;
        onTrial = tracks;
        return this;
    }

    /** For rows that their keeper fails on. They stay as they are. Only before the first step. */
    Composer withholding(List<TableRow> rows) {
        rows.forEach(row -> tables.withhold(row.key()));
        return this;
    }

    /** Does nothing if the map has changed since, or is about to. */
    void correct(OwnershipCheck.Correction correction) {
        if (moves.isEmpty() && territory.ownership().equals(correction.replaces())) {
            territory.replace(correction.corrected());
        }
    }

    /** A record with updates is followed promptly. Without that, readers waited longer at a takeover. */
    boolean wantsRecord() {
        return published || moves.wantsRecord();
    }

    /** It takes no steps while it waits to begin, so they expire here too. */
    void receive(SharedIds shared) {
        sharedCells.expire(context.time().nowMs());
        sharedCells.receive(shared.ids());
    }

    void receive(Message.NeighbourSummary neighbourSummary) {
        if (watch != null) {
            watch.patrol().receive(neighbourSummary.fromShard(), neighbourSummary.content());
        }
    }

    /** The tracker's, in the last step. */
    Work work() {
        return work;
    }

    /** For the next step. */
    void budget(Budget next) {
        budget = next;
    }

    long tracksBorn() {
        return tracksBorn;
    }

    long logTime() {
        return logTime;
    }

    /** By sender, the last transfer that a record has consumed. */
    ShardCounters received() {
        return received;
    }

    boolean isMovingCells() {
        return !moves.isEmpty();
    }

    boolean startMove(CellSet cells, int receiver, List<IdSet> pendingIds) {
        return territory.ownership().belongsTo(cells, shard)
                && moves.start(cells, receiver, state, tables, pendingIds, context.monotonicMs());
    }

    void onRenamed(LongList identities) {
        renamed.addAll(identities);
    }

    List<SensorEstimate> sensorEstimates() {
        return tracker == null ? List.of() : tracker.sensorEstimates();
    }

    private Tracking tracker() {
        if (tracker == null) {
            tracker = context.trackers().apply(territory, this::newTrackId);
            TrackRows tracks = onTrial == null ? state.tracks() : onTrial;
            watch().resume(tracks);
            if (followsAFailure) {
                tracker.restore(tracks, forgetsSensors ? new byte[0] : state.sensorModels, stoppedAt, logTime);
            } else {
                tracker.takeOver(state.trackTable(), state.sensorModels, stoppedAt, logTime);
            }
            state.newIds.tell(tracker);
        }
        return tracker;
    }

    /** Made within a step, since it reads the tables and may fail on them. */
    private Watch watch() {
        if (watch == null) {
            var beat = new Beat(context.rules(), context.directory()::cells, state::trackTable, () -> state.level);
            watch = new Watch(
                    shard,
                    tables,
                    state.logTime,
                    context.directory()::shardCount,
                    this::newTrackId,
                    this::mayDrop,
                    beat);
        }
        return watch;
    }

    private boolean mayDrop(Alert alert) {
        if (!context.mayDropAlert().test(alert)) {
            return false;
        }
        // A caller's words or a note must not begin a line of the log.
        log.warn(
                "closed-alert-dropped shard={} alert={}",
                shard,
                alert.toString().replaceAll("\\p{Cntrl}", " "));
        return true;
    }

    private long newTrackId() {
        return ++tracksBorn << ShardConfig.SHARD_BITS | shard;
    }

    private void begin(Pending record, long clusterTimeMs) {
        logTime = Math.max(logTime, clusterTimeMs);
        sharedCells.expire(logTime);
        tracksBorn += (record.sequence - record.previous - 1) * IDS_PER_SKIPPED_RECORD;
        if (record.restored != null || record.restoresAnAlert()) {
            // No cluster can have given out more ids than this by now, so none of the backup's is used again.
            tracksBorn = Math.max(tracksBorn, logTime * IDS_PER_SKIPPED_RECORD);
        }
        outgoing.beginRecord(record.sequence);
        shipping.beginRecord();
        received = received.raise(record.repair.confirmed());
    }

    private void finishTables(Pending record, Step step) {
        tables.follow(step.changes(), step.successions());
        var turn = new Turn(
                record.sequence,
                logTime,
                step.changes(),
                step.observations(),
                step.successions(),
                tracker == null ? List.of() : StalledCalls.after(record.queries(), outgoing.takeStalled(), logTime),
                record.repair.versionSkip());
        record.findings.addAll(watch().step(turn, tracker == null ? Fleet.UNKNOWN : tracker.fleet()));
        watch().patrol()
                .post((content, receiver) ->
                        record.notices.add(new Message.NeighbourSummary(receiver, shard, content)));
        keeper.step(tables, step, logTime);
    }

    /** What has no published past, such as a forwarded observation, need not hold the receiver's updates back. */
    private ShardCounters causesOf(Pending record, boolean hasPast) {
        return hasPast ? dependencies.raise(shard, record.sequence) : ShardCounters.ZERO;
    }

    private ByteBuffer encode(Pending record, Step step, long[] released) {
        if (watch != null) {
            watch.patrol().noteReleased(released);
        }
        TableChanges tableChanges = tables.takeChanges();
        published = step.changes().size() > 0 || !tableChanges.isEmpty();
        CellMap ownership = territory.ownership().equals(recordedOwnership) ? null : territory.ownership();
        recordedOwnership = territory.ownership();
        var ledger = new Ledger(
                tracksBorn,
                record.savedIds,
                record.transfers,
                received,
                outgoing.delivered(),
                ownership,
                step.sensorModels(),
                record.doubt,
                record.relays,
                record.overlaps,
                Math.max(state.level, context.directory().level().get()),
                record.arrivals,
                tracker == null ? stoppedAt : 0,
                record.isOwnershipChecked);
        return new Commit.Draft(
                        epoch,
                        record.previous,
                        record.sequence,
                        logTime,
                        dependencies,
                        step.changes(),
                        released,
                        step.lineage(),
                        observations.encode(
                                step.observations(),
                                logTime,
                                record.restored == null ? new byte[0] : record.restored.part()),
                        step.revisions(),
                        record.summaryPiece,
                        ledger,
                        tableChanges)
                .toEntry(scratch, record.electedAt);
    }

    private void take(
            Pending record, Delivery delivery, List<IdSet> earlierIds, Repair.Part repair, Consumer<Handoff> taker) {
        received = received.raise(delivery.fromShard(), delivery.transfer().number());
        Cargo cargo = Cargo.decode(delivery.transfer().cargo());
        dependencies = dependencies.raise(cargo.causes());
        repair.screenRows(delivery, cargo).forEach(tables::adopt);
        switch (cargo) {
            case Cargo.Tracks(Handoff handoff, var _, var _) -> {
                for (int row = 0; row < handoff.tracks().size(); row++) {
                    record.arrivals.add(
                            new Arrival(delivery.fromShard(), handoff.tracks().id(row)));
                    tables.forgetDeparture(handoff.tracks().id(row));
                }
                taker.accept(handoff);
                noteForwarded(record, delivery, handoff.forwarded());
            }
            case Cargo.Relayed(ShardCounters taken) -> record.relays = record.relays.raise(delivery.fromShard(), taken);
            case Cargo.Ids(IdSet savedIds) -> record.savedIds.addUnknown(savedIds, earlierIds.toArray(IdSet[]::new));
            case Cargo.Cell(CellSet cells, IdSet newestIds, long releasedAt, var _, var _) -> {
                record.savedIds.addUnknown(newestIds, earlierIds.toArray(IdSet[]::new));
                // From further ahead, it is a wrong clock's, or this shard's own clock is about to jump.
                if (releasedAt - logTime <= ClusterTime.LONGEST_WAIT_MS) {
                    logTime = Math.max(logTime, releasedAt);
                }
                territory.assign(cells, shard);
            }
        }
    }

    /** Should their sender lose its records, this shard can tell it that they are saved. */
    private void noteForwarded(Pending record, Delivery delivery, Observations forwarded) {
        long[] leaves = Cells.leavesOf(forwarded);
        for (int row = 0; row < forwarded.size(); row++) {
            long baseCell = Cells.parent(leaves[row], territory.ownership().baseLevel());
            var group = new IdSet.Group(baseCell, IdSet.Group.sliceOf(forwarded.time[row]), forwarded.sensor[row]);
            record.savedIds.add(group, forwarded.seq[row], IdSet.fingerprint(forwarded, row));
            record.forwardedSeqs.add(forwarded.seq[row]);
            record.forwardedIn = record.forwardedIn.raise(
                    delivery.fromShard(), delivery.transfer().number());
        }
    }

    private void admit(Pending record, List<Slice> slices, List<IdSet> earlierIds) {
        admitted.clear();
        var expiries = new Expiries(shard, tables, logTime);
        var lateIds = new LateIds(tables);
        var admission = new Admission(
                territory,
                logTime,
                earlierIds,
                record.savedIds,
                sharedCells,
                admitted,
                expiries,
                lateIds,
                meter,
                tracker());
        slices.forEach(slice -> record.replies.add(admission.judge(slice)));
        expiries.save();
        lateIds.trim(logTime);
        record.notices.addAll(sharedCells.takeNotices(
                shard, territory.ownership(), context.directory().cells()));
    }

    /** Returns the moves whose cells this record releases. */
    private List<CellMove> advanceMoves(Pending record) {
        List<CellMove> releasing = moves.advance(record, context.monotonicMs());
        for (CellMove move : releasing) {
            territory.assign(move.cells, move.receiver);
            tracker().releaseCells(move.cells, move.receiver, logTime);
        }
        return releasing;
    }

    /** Whether the step forwards a report that was forwarded to it. Two sensors' numbers may coincide, which does no harm. */
    private static boolean mayPassOn(Pending record, TrackedObservations all) {
        return !record.forwardedSeqs.isEmpty()
                && IntStream.range(0, all.size())
                        .anyMatch(row -> all.track(row) == TrackedObservations.NO_TRACK
                                && record.forwardedSeqs.contains(all.rows().seq[row]));
    }

    /** Turns the tracker's handoffs into transfers and its ghosts into notices. Returns the tracks that leave. */
    private long[] writeToNeighbours(Pending record, Step step) {
        var released = new LongArrayList();
        boolean passesOn = mayPassOn(record, step.observations());
        step.handoffs().forEach((neighbour, handoff) -> {
            if (passesOn) {
                record.transfers.add(outgoing.compose(neighbour, new Cargo.Relayed(record.forwardedIn)));
            }
            for (int row = 0; row < handoff.tracks().size(); row++) {
                released.add(handoff.tracks().id(row));
            }
            ShardCounters causes = causesOf(record, handoff.tracks().size() > 0);
            record.transfers.add(outgoing.compose(
                    neighbour, new Cargo.Tracks(handoff, causes, shipping.takeOn(handoff.tracks(), neighbour))));
        });
        step.ghosts()
                .forEach((neighbour, ghosts) ->
                        record.notices.add(new Ghosts(neighbour, shard, record.sequence, ghosts)));
        return released.toLongArray();
    }
}
