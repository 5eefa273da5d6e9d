package harborwatch.api.ingest;

import harborwatch.model.JsonBytes;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** One request's lines. Each is either a row of the batch, or refused. */
final class Submission {
    private static final byte[] SAVED = JsonBytes.literal("{\"saved\":");
    private static final byte[] REFUSED = JsonBytes.literal(",\"refused\":[");
    private static final byte[] LINE = JsonBytes.literal("{\"line\":");
    private static final byte[] REASON = JsonBytes.literal(",\"reason\":");
    private static final byte[] DETAIL = JsonBytes.literal(",\"detail\":");

    private final List<Refusal> refusals;
    private final BitSet refusedRows = new BitSet();
    private Observations batch;
    private IntList lineOfRow;

    Submission(Observations batch, IntList lineOfRow, List<Refusal> unreadableLines) {
        this.batch = batch;
        this.lineOfRow = lineOfRow;
        refusals = new ArrayList<>(unreadableLines);
    }

    /** Holds refused rows until {@link #dropRefused}. */
    Observations batch() {
        return batch;
    }

    List<Refusal> refusals() {
        return refusals;
    }

    int saved() {
        return batch.size() - refusedRows.cardinality();
    }

    void refuse(int row, Verdict reason, String detail) {
        refusedRows.set(row);
        refusals.add(new Refusal(lineOfRow.getInt(row), batch.sensor[row], reason, detail));
    }

    void dropRefused() {
        if (refusedRows.isEmpty()) {
            return;
        }
        var kept = new Observations(saved());
        var keptLines = new IntArrayList(saved());
        for (int row = refusedRows.nextClearBit(0); row < batch.size(); row = refusedRows.nextClearBit(row + 1)) {
            kept.add(batch, row);
            keptLines.add(lineOfRow.getInt(row));
        }
        batch = kept;
        lineOfRow = keptLines;
        refusedRows.clear();
    }

    byte[] toReply() {
        refusals.sort(Comparator.comparingInt(Refusal::line));
        JsonBytes out = new JsonBytes().put(SAVED).putNumber(saved()).put(REFUSED);
        for (int i = 0; i < refusals.size(); i++) {
            Refusal refusal = refusals.get(i);
            (i == 0 ? out : out.put(',')).put(LINE).putNumber(refusal.line());
            out.put(REASON).putString(refusal.reason().label());
            out.put(DETAIL).putString(refusal.detail()).put('}');
        }
        return out.put(']').put('}').take();
    }
}
