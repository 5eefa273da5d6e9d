package harborwatch.checker.promise;

import harborwatch.checker.SeqTable;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Compares what a cluster has stored with what was sent: each saved observation once, with every field and its track,
 * and no refused one. If a run is too large to read whole, slices of event time at even steps are read whole. Each
 * observation in them has one word.
 *
 * <pre>
 * bits 0..4    flags
 *      5..24   its slice
 *      25..39  a hash of the track on the stream, XOR that of the stored track
 *      40..63  a hash of all its fields
 * </pre>
 */
public final class ReadBack {
    public static final int USUAL_LIMIT = 200_000;

    private static final long WIDEST_SLICE_MS = 250;
    private static final long NARROWEST_SLICE_MS = 25;
    private static final int FEWEST_SLICES = 4;
    /** Slices count from before the run's start, since a report may be that late. */
    private static final long LEAD_MS = 64_000;

    private static final long KNOWN = 1;
    private static final long OWED = 1 << 1;
    private static final long REFUSED = 1 << 2;
    private static final long LISTED = 1 << 3;
    private static final long READ = 1 << 4;
    private static final int SLICE_SHIFT = 5;
    private static final int SLICES = 1 << 20;
    private static final long TRACK = 0x7fffL << 25;
    private static final long FIELDS = -1L << 40;

    private final SeqTable words = new SeqTable();
    private final Int2LongOpenHashMap sentBySlice = new Int2LongOpenHashMap();
    private final Findings findings;
    private final long originMs;
    private long most = USUAL_LIMIT;
    private long sliceMs = WIDEST_SLICE_MS;
    private long sent;
    private int step = 1;
    private long keptFromMs = Long.MAX_VALUE;
    private long compared;

    /** Times to read, both included. */
    public record Span(long from, long to) {}

    ReadBack(Findings findings, long startMs) {
        this.findings = findings;
        originMs = startMs - LEAD_MS;
    }

    /**
     * Before anything is sent: about how many observations to read back. At a high rate the slices are narrower, so
     * that one holds half of them at most.
     */
    public void limitTo(long observations, double sentPerSecond) {
        most = observations;
        sliceMs = Math.clamp((long) (500.0 * observations / sentPerSecond), NARROWEST_SLICE_MS, WIDEST_SLICE_MS);
    }

    public List<Span> spans() {
        var spans = new ArrayList<Span>();
        sentBySlice.keySet().intStream().sorted().forEach(slice -> {
            long from = originMs + slice * sliceMs;
            boolean joins = !spans.isEmpty() && step == 1;
            spans.add(new Span(joins ? spans.removeLast().from : from, from + sliceMs - 1));
        });
        return spans;
    }

    public void stored(TrackedObservations found) {
        Observations rows = found.rows();
        for (int row = 0; row < rows.size(); row++) {
            long word = words.get(rows.sensor[row], rows.seq[row]);
            String id = rows.sensor[row] + " seq " + rows.seq[row];
            // Other senders may feed the cluster too.
            if (word != 0) {
                if ((word & READ) != 0) {
                    findings.add(Breach.STORED_WRONG, () -> id + " was read back twice");
                    continue;
                }
                if ((word & FIELDS) != (hashOf(rows, row) & FIELDS)) {
                    findings.add(Breach.STORED_WRONG, () -> id + " was read back with other values than were sent");
                }
                words.put(rows.sensor[row], rows.seq[row], (word | READ) ^ hashOf(found.track(row)), 0);
                compared++;
            }
        }
    }

    /** All the {@link #spans} have been read. What is older than this time has been allowed to expire. */
    public void finishedReading(long oldestMs) {
        keptFromMs = oldestMs;
    }

    public long compared() {
        return compared;
    }

    void sent(Observations rows) {
        for (int row = 0; row < rows.size() && most > 0; row++) {
            long slice = Math.floorDiv(rows.time[row] - originMs, sliceMs);
            if (slice >= 0 && slice < SLICES && slice % step == 0 && words.get(rows.sensor[row], rows.seq[row]) == 0) {
                words.put(
                        rows.sensor[row],
                        rows.seq[row],
                        KNOWN | slice << SLICE_SHIFT | (hashOf(rows, row) & FIELDS),
                        0);
                sentBySlice.addTo((int) slice, 1);
                sent++;
            }
        }
        if (sent > most && sentBySlice.size() > 2 * FEWEST_SLICES) {
            step *= 2;
            sentBySlice.keySet().removeIf(slice -> slice % step != 0);
            sent = sentBySlice.values().longStream().sum();
        }
    }

    /** The first time that any stream lists it. */
    void listed(String sensor, long seq, long track) {
        long word = words.get(sensor, seq);
        if (word != 0 && (word & LISTED) == 0) {
            words.put(sensor, seq, (word | LISTED | OWED) ^ hashOf(track), 0);
        }
    }

    /** Neither holds for one whose outcome stayed unknown. */
    void settled(String sensor, long seq, boolean saved, boolean refused) {
        long word = words.get(sensor, seq);
        if (word != 0) {
            words.put(sensor, seq, word | (saved ? OWED : 0) | (refused ? REFUSED : 0), 0);
        }
    }

    void judge() {
        words.removeOlderThan(Long.MAX_VALUE, (sensor, seq, word) -> {
            long slice = (word >>> SLICE_SHIFT) & (SLICES - 1);
            if ((word & (READ | OWED)) == OWED && slice % step == 0 && originMs + slice * sliceMs >= keptFromMs) {
                findings.add(Breach.NOT_STORED, () -> sensor + " seq " + seq);
            } else if ((word & (READ | REFUSED | OWED)) == (READ | REFUSED)) {
                findings.add(Breach.STORED_WRONG, () -> sensor + " seq " + seq + " was refused, yet read back");
            } else if ((word & (READ | LISTED)) == (READ | LISTED) && (word & TRACK) != 0) {
                findings.add(Breach.STORED_WRONG, () -> sensor + " seq " + seq + " has another track on the stream");
            }
        });
    }

    private static long hashOf(long track) {
        return HashCommon.murmurHash3(track) & TRACK;
    }

    private static long hashOf(Observations rows, int row) {
        long[] fields = {
            rows.time[row],
            rows.latE7[row],
            rows.lonE7[row],
            Float.floatToIntBits(rows.errM[row]),
            Float.floatToIntBits(rows.errMinorM[row]),
            Float.floatToIntBits(rows.errAxisDeg[row]),
            Float.floatToIntBits(rows.altM[row]),
            Float.floatToIntBits(rows.errAltM[row]),
            Float.floatToIntBits(rows.speedMps[row]),
            Float.floatToIntBits(rows.courseDeg[row]),
            rows.scan[row],
            rows.kind[row],
            rows.condition[row],
            rows.identity[row],
            Objects.hashCode(rows.identityText[row])
        };
        long hash = 0;
        for (long field : fields) {
            hash = HashCommon.murmurHash3(hash + field + 1);
        }
        return hash;
    }
}
