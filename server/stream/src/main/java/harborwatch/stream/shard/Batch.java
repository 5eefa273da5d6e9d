package harborwatch.stream.shard;

import harborwatch.model.ClosedAreas;
import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Submit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/** A {@link Submit} at its worker. It may take several steps, and is answered when the last is committed. */
final class Batch {
    final Submit submit;
    final long arrivedAtMs;
    /** When it came, by the cluster's clock. */
    final long logTime;
    /** The first row that no step has taken. */
    int next;

    private final BitSet shed = new BitSet(0);
    private final IntArrayList unsavedRows = new IntArrayList();
    private final IntArrayList answers = new IntArrayList();

    Batch(Submit submit, long arrivedAtMs, long logTime) {
        this.submit = submit;
        this.arrivedAtMs = arrivedAtMs;
        this.logTime = logTime;
    }

    int rows() {
        return submit.observations().size();
    }

    /** The row keeps its place in the queue, since only a step can tell whether it is a repeat. */
    void shed(int row) {
        shed.set(row);
    }

    /** The first row from this one on that is not shed. */
    int nextWanted(int row) {
        return shed.nextClearBit(row);
    }

    /** How many rows are neither taken nor shed. */
    int wantedRows() {
        return rows() - next - shed.cardinality();
    }

    /** Takes the next run of shed rows, or else of at most {@code mostRows} others. */
    Slice take(int mostRows, Verdict ifNew) {
        int from = next;
        if (shed.get(from)) {
            next = shed.nextClearBit(from);
            shed.clear(from, next);
            return new Slice(this, from, next, Verdict.OVERLOAD);
        }
        int nextShed = shed.nextSetBit(from);
        next += Math.min(mostRows, (nextShed < 0 ? rows() : nextShed) - from);
        return new Slice(this, from, next, ifNew);
    }

    void noteCommitted(IntList rows, IntList theirAnswers) {
        unsavedRows.addAll(rows);
        answers.addAll(theirAnswers);
    }

    Answered answer(long sequence, long answeredAt, int credit, ClosedAreas closed) {
        return new Answered(
                submit.requestId(),
                sequence,
                answeredAt,
                credit,
                closed,
                unsavedRows.toIntArray(),
                answers.toIntArray());
    }

    Dropped dropped() {
        return new Dropped(submit.requestId(), next > 0);
    }
}
