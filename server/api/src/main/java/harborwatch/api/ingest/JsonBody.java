package harborwatch.api.ingest;

import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** JSON Lines. */
final class JsonBody implements Body, ObservationLines.Listener {
    private static final int SHORT_LINE_BYTES = 120;

    private final byte[] bytes;
    private final Observations batch = new Observations(0);
    private final IntList lineOfRow = new IntArrayList();
    private final List<Refusal> refused = new ArrayList<>();
    private final ObservationLines lines = new ObservationLines(batch, this);
    private int fedLines;
    private int skippedLines;

    JsonBody(byte[] bytes) {
        this.bytes = bytes;
    }

    @Override
    public Submission read() {
        batch.reserve(Math.min(bytes.length / SHORT_LINE_BYTES, ObservationFormat.MAX_PER_REQUEST));
        lines.feed(bytes, 0, bytes.length);
        lines.finish();
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public Skim skim(int mostAreas) {
        var starts = new IntArrayList();
        var skim = new Skim(bytes.length / SHORT_LINE_BYTES, chosen -> new JsonBody(bytes).read(chosen, starts));
        new JsonSkimmer(bytes).skimInto(skim, starts, mostAreas);
        return skim;
    }

    /** Only the chosen lines, which count from 1. */
    private Submission read(int[] chosen, IntList starts) {
        for (int line : chosen) {
            int from = starts.getInt(line - 1);
            skippedLines = line - ++fedLines;
            lines.feed(
                    bytes,
                    from,
                    Math.min(ObservationLines.find(bytes, from, bytes.length, '\n', '\n') + 1, bytes.length));
        }
        lines.finish();
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public void onObservation(long line) {
        lineOfRow.add((int) line + skippedLines);
        Body.checkCount(count());
    }

    @Override
    public void onInvalid(long line, String detail) {
        refused.add(new Refusal((int) line + skippedLines, 1, lines.sensorOfInvalidLine(), Verdict.INVALID, detail));
        Body.checkCount(count());
    }

    private int count() {
        return batch.size() + refused.size();
    }
}
