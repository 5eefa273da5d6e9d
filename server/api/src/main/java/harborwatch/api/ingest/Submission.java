package harborwatch.api.ingest;

import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Lines that have been read. Each is either a row of the batch, or refused. */
final class Submission {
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

    /** Forgets the other rows, which are then neither saved nor refused. */
    void keepOnly(IntPredicate isKept) {
        IntStream.range(0, batch.size()).filter(isKept.negate()).forEach(refusedRows::set);
        dropRefused();
    }

    /** A copy of the rows on these lines. */
    Submission only(int[] lines) {
        int[] rows = Arrays.stream(lines)
                .map(line -> Collections.binarySearch(lineOfRow, line))
                .toArray();
        return new Submission(batch.pick(rows), IntArrayList.wrap(lines), List.of());
    }

    int lineOf(int row) {
        return lineOfRow.getInt(row);
    }

    /** Each line that is a row or refused. */
    IntStream lines() {
        return IntStream.concat(
                lineOfRow.intStream(),
                refusals.stream().flatMapToInt(run -> IntStream.range(run.firstLine(), run.firstLine() + run.lines())));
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

    private boolean followsOn(int row) {
        return lineOfRow.getInt(row) == lineOfRow.getInt(row - 1) + 1
                && batch.sensor[row].equals(batch.sensor[row - 1]);
    }

    Observations savedBearings() {
        var saved = new Observations();
        bearings().filter(row -> !refusedRows.get(row)).forEach(row -> saved.add(batch, row));
        return saved;
    }

    private IntStream bearings() {
        return IntStream.range(0, batch.size()).filter(row -> UntrackedReport.isBearing(batch, row));
    }
}
