package harborwatch.stream.shard;

import harborwatch.model.CellMap;
import harborwatch.model.ObservationIds;
import harborwatch.model.Thinning;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Submit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/** A {@link Submit} at its worker. It may take several steps, and is answered when the last is committed. */
public final class Batch {
    public final Submit submit;
    /** When it reached its gateway's socket, by this node's monotonic clock. */
    public final long arrivedAtMs;
    /** The same by the cluster's clock. */
    public final long logTime;
    /** The rows that are late by their sensor's standard. */
    public final BitSet stale = new BitSet(0);
    /** The rows of a sensor in water that it has only just begun to report, which are likely to start tracks. */
    public final BitSet fresh = new BitSet(0);
    /** The first row that no step has taken. */
    public int next;
    /** How many of its rows would have been admitted as it came. */
    public int wantedRows;
    /** How many of those had not been held up before they were sent. */
    public int liveRows;
    /** By how much its newest row had been held up, by its sensor's standard. */
    public long heldUpMs = Long.MAX_VALUE;
    /** How many that this step took needed no work, such as repeats. */
    public int idleRows;

    private final ObservationIds found;
    private final IntArrayList unsavedRows = new IntArrayList();
    private final IntArrayList answers = new IntArrayList();

    public Batch(Submit submit, ObservationIds found, long arrivedAtMs, long logTime) {
        this.found = found;
        this.submit = submit;
        this.arrivedAtMs = arrivedAtMs;
        this.logTime = logTime;
    }

    public int rows() {
        return submit.observations().size();
    }

    public boolean isExpired(long nowMs) {
        return logTime + nowMs - arrivedAtMs > submit.deadline();
    }

    /** Has the answer to a question name the other owners of its areas, each after its area. */
    public void referToOwners(CellMap ownership) {
        ownership.forOwners(submit.sought().areas(), (area, owner) -> {
            if (owner != submit.shard()) {
                unsavedRows.add((int) area);
                answers.add(Answered.redirectTo(owner));
            }
        });
    }

    public void noteCommitted(IntList rows, IntList theirAnswers) {
        unsavedRows.addAll(rows);
        answers.addAll(theirAnswers);
    }

    public Answered answer(long sequence, long answeredAt, Thinning thinning) {
        return new Answered(
                submit.requestId(),
                sequence,
                answeredAt,
                thinning,
                unsavedRows.toIntArray(),
                answers.toIntArray(),
                found);
    }

    public Dropped dropped() {
        return new Dropped(submit.requestId(), next > 0);
    }
}
