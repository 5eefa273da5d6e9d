package harborwatch.api.ingest;

import com.google.common.primitives.Bytes;
import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.UnknownKeys;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** JSON Lines. */
final class JsonBody implements Body, ObservationLines.Listener {
    private static final int SHORT_LINE_BYTES = 60;
    private static final int LONG_LINE_BYTES = 240;

    private final byte[] bytes;
    private final Observations batch = new Observations(0);
    private final IntArrayList lineOfRow = new IntArrayList();
    private final List<Refusal> refused = new ArrayList<>();
    private final ObservationLines lines;
    private final UnknownKeys unknown;
    private boolean isRead;
    private int passedLines;
    private int chosenLines;

    JsonBody(byte[] bytes, UnknownKeys unknown) {
        this.unknown = unknown;
        lines = new ObservationLines(batch, this, unknown);
        this.bytes = bytes;
    }

    @Override
    public Submission read() {
        if (!isRead) {
            isRead = true;
            // A sender's lines are much alike.
            int lineBytes = Math.clamp(Bytes.indexOf(bytes, (byte) '\n'), SHORT_LINE_BYTES, LONG_LINE_BYTES);
            int rows = Math.min(1 + (bytes.length + bytes.length / 8) / lineBytes, ObservationFormat.MAX_PER_REQUEST);
            batch.reserve(rows);
            lineOfRow.ensureCapacity(rows);
            lines.readAll(bytes);
        }
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public Skim skim(boolean needsAreas) {
        if (needsAreas) {
            return Skim.of(read());
        }
        var skim = new Skim(chosen -> new JsonBody(bytes, unknown).read(chosen));
        LineEnds.find(bytes, new JsonSkimmer(bytes, skim));
        Body.checkCount(skim.size());
        return skim;
    }

    /** Only the chosen lines, which count from 1. */
    private Submission read(int[] chosen) {
        LineEnds.find(bytes, (from, end, _) -> {
            passedLines++;
            if (chosenLines < chosen.length && chosen[chosenLines] == passedLines) {
                chosenLines++;
                lines.readLine(passedLines, bytes, from, end);
            }
        });
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public void onObservation(int line) {
        lineOfRow.add(line);
        Body.checkCount(count());
    }

    @Override
    public void onInvalid(int line, String sensor, String detail) {
        refused.add(new Refusal(line, 1, sensor, Verdict.INVALID, detail));
        Body.checkCount(count());
    }

    private int count() {
        return batch.size() + refused.size();
    }
}
