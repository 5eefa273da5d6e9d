package harborwatch.stream.admission;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.DistressLane;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.IdSet.Group;
import harborwatch.stream.commit.IdSet.Match;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.ShardTerritory;
import harborwatch.stream.shard.Slice;
import harborwatch.stream.transfer.SharedCells;
import harborwatch.tracking.Tracking;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Judges the observations of one record. A repeat is answered with this record too, so it is never acknowledged
 * before its original is committed.
 */
public final class Admission {
    private static final class Sensor {
        /** No higher number of its is known here, so most reports are new without a search. */
        long highestSeq = Long.MAX_VALUE;
    }

    private final int shard;
    private final CellMap ownership;
    private final long logTime;
    private final IdSet[] earlierIds;
    private final IdSet recordIds;
    private final SharedCells sharedCells;
    private final Observations admitted;
    private final Expiries expiries;
    private final LateIds lateIds;
    private final LoadMeter meter;
    private final Tracking tracker;
    private final List<ToLongFunction<String>> highestSeqs = new ArrayList<>();
    private final Map<String, Sensor> sensors = new HashMap<>();
    private Sensor sensor = new Sensor();
    private Group group = new Group(0, 0, "");
    private boolean isCellShared;
    // The newest admitted rows of the slice, which are copied together.
    private int runFrom;
    private int runTo;

    /**
     * Admits into {@code admitted} and {@code recordIds}.
     *
     * @param earlierIds the ids of the committed state, and of the records on their way to the log
     */
    public Admission(
            ShardTerritory territory,
            long logTime,
            List<IdSet> earlierIds,
            IdSet recordIds,
            SharedCells sharedCells,
            Observations admitted,
            Expiries expiries,
            LateIds lateIds,
            LoadMeter meter,
            Tracking tracker) {
        shard = territory.self();
        ownership = territory.ownership();
        this.logTime = logTime;
        this.earlierIds = earlierIds.toArray(IdSet[]::new);
        this.recordIds = recordIds;
        this.sharedCells = sharedCells;
        this.admitted = admitted;
        this.expiries = expiries;
        this.lateIds = lateIds;
        this.meter = meter;
        this.tracker = tracker;
        earlierIds.forEach(ids -> highestSeqs.add(ids.highestSeqs()));
        highestSeqs.add(recordIds.highestSeqs());
        highestSeqs.add(sharedCells.highestSeqs());
    }

    public Pending.Reply judge(Slice slice) {
        Submit submit = slice.batch().submit;
        var rows = new IntArrayList();
        var answers = new IntArrayList();
        int admittedBefore = admitted.size();
        for (int row = slice.from(); row < slice.to(); row++) {
            long leaf = submit.leaves()[row];
            int owner = ownership.ownerOf(leaf);
            int answer =
                    owner == shard ? judge(submit, row, leaf, slice.ifNew()).code() : Answered.redirectTo(owner);
            if (answer != Verdict.SAVED.code()) {
                rows.add(row);
                answers.add(answer);
            }
        }
        startRun(submit.observations(), 0);
        if (slice.ifNew() == Verdict.SAVED) {
            slice.batch().idleRows += slice.rows() - (admitted.size() - admittedBefore);
        }
        return new Pending.Reply(slice, rows, answers);
    }

    private Verdict judge(Submit submit, int row, long leaf, Verdict ifNew) {
        Observations batch = submit.observations();
        long time = batch.time[row];
        if (time > logTime + Verdict.FUTURE_AFTER_MS) {
            return Verdict.FUTURE;
        }
        if (time < logTime - Verdict.REPEAT_WINDOW_MS) {
            return Verdict.LATE;
        }
        boolean isLate = UntrackedReport.isLate(batch, row);
        if (isLate && lateIds.has(batch, row)) {
            return Verdict.SAVED;
        }
        enterGroup(Cells.parent(leaf, ownership.baseLevel()), Group.sliceOf(time), batch.sensor[row]);
        long fingerprint = IdSet.fingerprint(batch, row);
        boolean mayBeKnown = batch.seq[row] <= sensor.highestSeq;
        Match match = mayBeKnown ? recordIds.find(group, batch.seq[row], fingerprint, earlierIds) : Match.NEW;
        if (match != Match.NEW) {
            return match == Match.REPEAT ? Verdict.SAVED : Verdict.REUSED;
        }
        if (time < logTime - Verdict.LATE_AFTER_MS || mayHaveExpired(batch.seq[row])) {
            return Verdict.LATE;
        }
        if (mayBeKnown && isUsedElsewhere(batch.seq[row], fingerprint)) {
            return Verdict.REUSED;
        }
        if (expiries.refuses(submit.deadline(), batch, row) && !DistressLane.isDistress(batch, row)) {
            return Verdict.EXPIRED;
        }
        meter.noteOffered(leaf);
        if (ifNew != Verdict.SAVED) {
            return ifNew;
        }
        if (!tracker.hasRoomFor(batch, row)) {
            return Verdict.FULL;
        }
        if (isLate) {
            lateIds.add(batch, row, leaf);
        }
        recordIds.add(group, batch.seq[row], fingerprint);
        sensor.highestSeq = Math.max(sensor.highestSeq, batch.seq[row]);
        if (isCellShared) {
            sharedCells.noteSaved(group, batch.seq[row], fingerprint);
        }
        if (row != runTo) {
            startRun(batch, row);
        }
        runTo++;
        return Verdict.SAVED;
    }

    private void startRun(Observations batch, int row) {
        admitted.addAll(batch, runFrom, runTo);
        runFrom = row;
        runTo = row;
    }

    private void enterGroup(long baseCell, long slice, String name) {
        boolean isSameSensor = name.equals(group.sensor());
        if (!isSameSensor) {
            sensor = sensors.computeIfAbsent(name, this::lookUp);
        }
        if (baseCell != group.baseCell() || slice != group.slice() || !isSameSensor) {
            isCellShared = baseCell == group.baseCell() ? isCellShared : ownership.ownerOfWhole(baseCell) != shard;
            group = new Group(baseCell, slice, name);
        }
    }

    private Sensor lookUp(String name) {
        var found = new Sensor();
        found.highestSeq = -1;
        for (ToLongFunction<String> highest : highestSeqs) {
            found.highestSeq = Math.max(found.highestSeq, highest.applyAsLong(name));
        }
        return found;
    }

    /** At another time, or in another shard's part of the cell. */
    private boolean isUsedElsewhere(long seq, long fingerprint) {
        for (IdSet ids : earlierIds) {
            if (ids.hasInAnotherSlice(group, seq)) {
                return true;
            }
        }
        return recordIds.hasInAnotherSlice(group, seq)
                || (isCellShared && sharedCells.isReused(group, seq, fingerprint));
    }

    /** Only after log time has stepped back. */
    private boolean mayHaveExpired(long seq) {
        for (IdSet ids : earlierIds) {
            if (ids.mayHaveExpired(group, seq)) {
                return true;
            }
        }
        return recordIds.mayHaveExpired(group, seq);
    }
}
