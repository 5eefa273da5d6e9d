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
import java.util.function.IntPredicate;

/** One request's lines. Each is either a row of the batch, or refused. */
final class Submission {
    private static final byte[] SAVED = JsonBytes.literal("{\"saved\":");
    private static final byte[] REFUSED = JsonBytes.literal(",\"refused\":[");
    private static final byte[] FIRST_LINE = JsonBytes.literal("{\"line\":");
    private static final byte[] NEXT_LINE = JsonBytes.literal(",{\"line\":");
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

    /** Refuses the rows {@code [from, to)}. */
    void refuse(int from, int to, Verdict reason, String detail) {
        refusedRows.set(from, to);
        int end = from;
        for (int start = from; start < to; start = end) {
            do {
                end++;
            } while (end < to && followsOn(end));
            refusals.add(new Refusal(lineOfRow.getInt(start), end - start, batch.sensor[start], reason, detail));
        }
    }

    /** Refuses the other rows for overload. */
    void keepOnly(IntPredicate isKept) {
        int from = 0;
        for (int row = 0; row <= batch.size(); row++) {
            if (row == batch.size() || isKept.test(row)) {
                refuse(from, row, Verdict.OVERLOAD, Refusal.NO_TIME);
                from = row + 1;
            }
        }
        dropRefused();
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
        refusals.sort(Comparator.comparingInt(Refusal::firstLine));
        JsonBytes out = new JsonBytes().put(SAVED).putNumber(saved()).put(REFUSED);
        var scratch = new JsonBytes();
        byte[] opening = FIRST_LINE;
        for (Refusal refusal : refusals) {
            scratch.put(REASON).putString(refusal.reason().reason());
            byte[] cause =
                    scratch.put(DETAIL).putString(refusal.detail()).put('}').take();
            for (int i = 0; i < refusal.lines(); i++) {
                out.put(opening).putNumber(refusal.firstLine() + i).put(cause);
                opening = NEXT_LINE;
            }
        }
        return out.put(']').put('}').take();
    }

    private boolean followsOn(int row) {
        return lineOfRow.getInt(row) == lineOfRow.getInt(row - 1) + 1
                && batch.sensor[row].equals(batch.sensor[row - 1]);
    }
}
