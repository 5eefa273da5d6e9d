package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a glance tells of a body's lines: their ids, and which may be distress. Lines are taken out as they are read, and the rest
 * can then be refused. For one thread at a time.
 */
final class Skim {
    private @Nullable Function<int[], Submission> reader;
    private final BitSet maybeDistress = new BitSet();
    private final ObservationIds ids = new ObservationIds();
    private final BitSet taken = new BitSet();
    // By entry. A blank line has none.
    private int[] lines;
    private @Nullable String[] sensors;
    private long[] seqs;
    private int size;

    /** {@code reader} reads the lines with the given numbers, which rise. */
    Skim(int expectedLines, Function<int[], Submission> reader) {
        this.reader = reader;
        int room = Math.clamp(expectedLines, 1, 4_096);
        lines = new int[room];
        sensors = new String[room];
        seqs = new long[room];
    }

    /** {@code sensor} is null if only reading the line can tell its id. */
    void add(int line, @Nullable String sensor, long seq, boolean hasSignOfDistress) {
        Body.checkCount(size + 1L);
        if (size == lines.length) {
            lines = Arrays.copyOf(lines, 2 * size);
            sensors = Arrays.copyOf(sensors, 2 * size);
            seqs = Arrays.copyOf(seqs, 2 * size);
        }
        if (hasSignOfDistress) {
            maybeDistress.set(size);
        }
        lines[size] = line;
        sensors[size] = sensor;
        seqs[size++] = seq;
    }

    /** For noting the lines' areas. It has no ids until {@link #idsLeft}. */
    ObservationIds ids() {
        return ids;
    }

    int size() {
        return size;
    }

    int[] maybeDistress() {
        return maybeDistress.stream().map(entry -> lines[entry]).toArray();
    }

    /** Of the lines that are left, each run of one sensor for which the test, given its name and length, is true. */
    int[] runs(BiPredicate<String, Integer> isChosen) {
        var chosen = new IntArrayList();
        for (int from = 0, to = 0; from < size; from = to) {
            String sensor = sensors[from];
            while (to < size && Objects.equals(sensors[to], sensor)) {
                to++;
            }
            if (sensor != null && isChosen.test(sensor, to - from)) {
                chosen.addElements(chosen.size(), lines, from, to - from);
            }
        }
        return chosen.toIntArray();
    }

    /** Of the lines that are left, those that have one of these ids, or one that is not known. */
    int[] maybeAmong(ObservationIds saved) {
        var chosen = new IntArrayList();
        boolean hasIds = !saved.isEmpty();
        for (int entry = 0; entry < size; entry++) {
            String sensor = sensors[entry];
            if (sensor == null ? !taken.get(entry) : hasIds && saved.contains(sensor, seqs[entry])) {
                chosen.add(lines[entry]);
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

    /** These lines get their verdicts elsewhere. */
    void take(int line) {
        int entry = Arrays.binarySearch(lines, 0, size, line);
        taken.set(entry);
        sensors[entry] = null;
    }

    boolean hasTaken() {
        return !taken.isEmpty();
    }

    /** Call it once. */
    ObservationIds idsLeft() {
        ids.addAll(sensors, seqs, size);
        return ids;
    }

    List<Refusal> refuseTheRest() {
        var refusals = new ArrayList<Refusal>();
        for (int from = taken.nextClearBit(0), to; from < size; from = taken.nextClearBit(to)) {
            to = from + 1;
            while (to < size && lines[to] == lines[to - 1] + 1 && !taken.get(to)) {
                to++;
            }
            refusals.add(new Refusal(lines[from], to - from, "", Verdict.OVERLOAD, Refusal.NO_TIME));
        }
        return refusals;
    }
}
