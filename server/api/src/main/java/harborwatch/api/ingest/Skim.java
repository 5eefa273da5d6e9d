package harborwatch.api.ingest;

import harborwatch.model.Cells;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.services.ApiException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a glance tells of a body's lines: their ids, and which may be distress. Lines are taken out as they are read, and the rest
 * can then be refused. For one thread at a time.
 */
final class Skim {
    /** Lines that follow each other, as their seqs do. The sensor is null if only reading them can tell their ids. */
    private static final class Run {
        final int firstLine;
        final @Nullable String sensor;
        final long firstSeq;
        int lines;

        Run(int firstLine, @Nullable String sensor, long firstSeq, int lines) {
            this.firstLine = firstLine;
            this.sensor = sensor;
            this.firstSeq = firstSeq;
            this.lines = lines;
        }

        int endLine() {
            return firstLine + lines;
        }
    }

    private @Nullable Function<int[], Submission> reader;
    private final IntList maybeDistress = new IntArrayList(0);
    private final ObservationIds ids = new ObservationIds();
    private final BitSet taken = new BitSet(0);
    private final List<Run> runs = new ArrayList<>();
    private Run last = new Run(0, null, 0, 0);
    private List<Refusal> invalid = List.of();
    private int size;

    /** {@code reader} reads the lines with the given numbers, which rise. */
    Skim(Function<int[], Submission> reader) {
        this.reader = reader;
    }

    /** For lines that have all been read. It knows their areas too. */
    static Skim of(Submission all) {
        var skim = new Skim(all::only);
        Observations rows = all.batch();
        long[] leaves = Cells.leavesOf(rows);
        for (int row = 0; row < rows.size(); row++) {
            skim.add(all.lineOf(row), rows.sensor[row], rows.seq[row], DistressLane.isDistress(rows, row));
            skim.ids.addArea(Thinning.areaOf(leaves[row]));
        }
        skim.invalid = all.refusals();
        return skim;
    }

    /** For each line that is not blank. {@code sensor} is null if only reading the line can tell its id. */
    void add(int line, @Nullable String sensor, long seq, boolean hasSignOfDistress) {
        if (line != last.endLine() || seq != last.firstSeq + last.lines || !Objects.equals(sensor, last.sensor)) {
            Body.checkCount(size);
            last = new Run(line, sensor, seq, 0);
            runs.add(last);
        }
        last.lines++;
        size++;
        if (hasSignOfDistress) {
            maybeDistress.add(line);
        }
    }

    int size() {
        return size;
    }

    int[] maybeDistress() {
        return maybeDistress.toIntArray();
    }

    @Nullable
    String firstSensor() {
        return runs.isEmpty() ? null : runs.getFirst().sensor;
    }

    boolean hasAreas() {
        return !ids.areas().isEmpty();
    }

    Object2IntMap<String> linesBySensor() {
        var lines = new Object2IntOpenHashMap<String>(4);
        for (Run run : runs) {
            if (run.sensor != null) {
                lines.addTo(run.sensor, run.lines);
            }
        }
        return lines;
    }

    /** Of the lines that are left. */
    int[] linesOf(Set<String> sensors) {
        var chosen = new IntArrayList();
        for (Run run : runsLeft()) {
            if (run.sensor != null && sensors.contains(run.sensor)) {
                for (int line = run.firstLine; line < run.endLine(); line++) {
                    chosen.add(line);
                }
            }
        }
        return chosen.toIntArray();
    }

    /** Of the lines that are left, those that have one of these ids, or one that is not known. */
    int[] maybeAmong(ObservationIds saved) {
        var chosen = new IntArrayList();
        for (Run run : runsLeft()) {
            int candidates = run.sensor == null || saved.of(run.sensor) != null ? run.lines : 0;
            for (int i = 0; i < candidates; i++) {
                if (run.sensor == null || saved.contains(run.sensor, run.firstSeq + i)) {
                    chosen.add(run.firstLine + i);
                }
            }
        }
        return chosen.toIntArray();
    }

    Submission read(int[] chosen) {
        if (chosen.length == 0) {
            return new Submission(new Observations(0), IntList.of(), List.of());
        }
        if (reader == null) {
            throw noTime();
        }
        return reader.apply(chosen);
    }

    static ApiException noTime() {
        return new ApiException(
                503, "this node has no time to tell repeats from new reports; send this again, to any node");
    }

    /** Keeps only the ids. No line can be read afterwards. */
    void dropBody() {
        reader = null;
    }

    /** This line gets its verdict elsewhere. */
    void take(int line) {
        taken.set(line);
    }

    boolean hasTaken() {
        return !taken.isEmpty();
    }

    /** Call it once. */
    ObservationIds idsLeft() {
        for (Run run : runsLeft()) {
            if (run.sensor != null) {
                ids.addRun(run.sensor, run.firstSeq, run.lines);
            }
        }
        return ids;
    }

    List<Refusal> refuseTheRest() {
        var refusals = new ArrayList<Refusal>();
        int endLine = 0;
        for (Run run : runsLeft()) {
            int firstLine = run.firstLine == endLine ? refusals.removeLast().firstLine() : run.firstLine;
            endLine = run.endLine();
            refusals.add(new Refusal(firstLine, endLine - firstLine, "", Verdict.OVERLOAD, Refusal.NO_TIME));
        }
        refusals.addAll(invalid);
        return refusals;
    }

    private List<Run> runsLeft() {
        if (!hasTaken()) {
            return runs;
        }
        var left = new ArrayList<Run>();
        for (Run run : runs) {
            for (int from = taken.nextClearBit(run.firstLine), to;
                    from < run.endLine();
                    from = taken.nextClearBit(to)) {
                int nextTaken = taken.nextSetBit(from);
                to = nextTaken < 0 ? run.endLine() : Math.min(nextTaken, run.endLine());
                left.add(new Run(from, run.sensor, run.firstSeq + from - run.firstLine, to - from));
            }
        }
        return left;
    }
}
