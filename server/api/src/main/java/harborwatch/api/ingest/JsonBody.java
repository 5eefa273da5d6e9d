package harborwatch.api.ingest;

import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import io.vertx.core.buffer.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** JSON Lines, parsed piece by piece so that the text is never held whole. */
final class JsonBody implements Body, ObservationLines.Listener {
    private final MemoryBudget.Claim memory;
    private final Observations batch = new Observations();
    private final IntList lineOfRow = new IntArrayList();
    private final List<Refusal> invalid = new ArrayList<>();
    private final ObservationLines lines = new ObservationLines(batch, this);

    JsonBody(MemoryBudget.Claim memory) {
        this.memory = memory;
    }

    @Override
    public void add(Buffer piece) {
        int before = count();
        lines.feed(piece.getBytes(), 0, piece.length());
        memory.add((long) (count() - before) * BYTES_PER_LINE);
    }

    @Override
    public Submission finish() {
        lines.finish();
        return new Submission(batch, lineOfRow, invalid);
    }

    @Override
    public void onObservation(long line) {
        lineOfRow.add((int) line);
        Body.checkCount(count());
    }

    @Override
    public void onInvalid(long line, String detail) {
        invalid.add(new Refusal((int) line, 1, lines.sensorOfInvalidLine(), Verdict.INVALID, detail));
        Body.checkCount(count());
    }

    private int count() {
        return batch.size() + invalid.size();
    }
}
