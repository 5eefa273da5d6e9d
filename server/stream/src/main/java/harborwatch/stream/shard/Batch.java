package harborwatch.stream.shard;

import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Dropped;
import harborwatch.stream.message.Message.Submit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** A {@link Submit} at its worker. It may take several steps, and is answered when the last is committed. */
final class Batch {
    final Submit submit;
    final long arrivedAtMs;
    /** The first row that no step has taken. */
    int next;

    private final IntArrayList unsavedRows = new IntArrayList();
    private final IntArrayList answers = new IntArrayList();

    Batch(Submit submit, long arrivedAtMs) {
        this.submit = submit;
        this.arrivedAtMs = arrivedAtMs;
    }

    int rows() {
        return submit.observations().size();
    }

    void noteCommitted(IntList rows, IntList theirAnswers) {
        unsavedRows.addAll(rows);
        answers.addAll(theirAnswers);
    }

    Answered answer(long sequence, long logTime, int credit) {
        return new Answered(
                submit.requestId(), sequence, logTime, credit, unsavedRows.toIntArray(), answers.toIntArray());
    }

    Dropped dropped() {
        return new Dropped(submit.requestId(), next > 0);
    }
}
