package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A set of observation ids, each with a fingerprint of its report, which tells a repeat from another report under the
 * same id. Ids are grouped by cell, so that they can move with it, and by slice of event time, so that they expire
 * whole. See journal/reused-ids.md.
 */
public final class IdSet {
    private static final long SLICE_MS = 8_192;
    private static final int IDS_IN_A_PIECE = 200_000;
    // No cell has these ids. In a group's place, the first introduces the outline of the expired ids. The next two say
    // that the
    // groups after them have fingerprints, of 32 bits as 0.6.0 and 0.7.0 wrote them, or of 64. The last introduces the
    // log time
    // until which nothing expires.
    private static final long EXPIRED_MARK = 0;
    private static final long SHORT_FINGERPRINTS_MARK = 2;
    private static final long FINGERPRINTS_MARK = 32;
    private static final long KEEP_ALL_MARK = 8;

    /** What a set knows of a report's id. Where several sets know it, the last of these holds. */
    public enum Match {
        NEW,
        REUSED,
        REPEAT
    }

    /**
     * One sensor's reports in one base cell and one slice of event time. Its order keeps a HashMap quick even if a sender
     * chooses names that all have one hash code.
     */
    public record Group(long baseCell, long slice, String sensor) implements Comparable<Group> {
        private static final Comparator<Group> ORDER = Comparator.comparing(Group::sensor)
                .thenComparingLong(Group::baseCell)
                .thenComparingLong(Group::slice);

        @Override
        public int compareTo(Group other) {
            return ORDER.compare(this, other);
        }

        // A record's own go through method handles, which the compiler does not inline on a deep path.
        @Override
        public boolean equals(Object other) {
            return other instanceof Group it
                    && baseCell == it.baseCell
                    && slice == it.slice
                    && sensor.equals(it.sensor);
        }

        @Override
        public int hashCode() {
            return (Long.hashCode(baseCell) * 31 + Long.hashCode(slice)) * 31 + sensor.hashCode();
        }

        public static long sliceOf(long timeMs) {
            return Math.floorDiv(timeMs, SLICE_MS);
        }

        private Group inSlice(long other) {
            return new Group(baseCell, other, sensor);
        }
    }

    private record Sibling(long slice, IdRuns runs) {}

    private final Map<Group, IdRuns> groups = new HashMap<>();
    private final ExpiredIds expired = new ExpiredIds();
    private long keepAllUntil;

    /**
     * The runs that expired last, by their group without its slice. They are filled again, since new arrays would be
     * copied by several collections and then fill the old generation.
     */
    private final Map<Group, IdRuns> spares = new HashMap<>();

    private final AtomicInteger unwrittenSnapshots = new AtomicInteger();
    // Observations come in runs of one group, so most calls skip the outer map.
    private @Nullable Group recentGroup;
    private @Nullable IdRuns recentRuns;
    private @Nullable Group recentSibling;
    private List<Sibling> recentSiblings = List.of();

    /** The groups again, by their keys without the slice. Only a worker needs it. */
    private @Nullable Map<Group, List<Sibling>> siblings;

    /** Likewise. */
    private @Nullable Map<String, Long> highestBySensor;

    /**
     * Differs between any two reports of a group that differ in time, and between others but for one pair in 2^50.
     * It is stored, so it must never change. Its low half is the whole fingerprint of releases before 0.8.0.
     */
    public static long fingerprint(Observations rows, int row) {
        long place = (long) rows.latE7[row] << 32 | Integer.toUnsignedLong(rows.lonE7[row]);
        long labels = (long) rows.condition[row] << 40 ^ (long) rows.kind[row] << 56 ^ (rows.signalAgeMs[row] + 1);
        long velocity = bits(rows.speedMps[row], rows.courseDeg[row]);
        long height = bits(rows.altM[row], rows.errAltM[row]);
        long errors = bits(rows.errM[row], rows.errMinorM[row]);
        long shape = bits(rows.errAxisDeg[row], 0) | Integer.toUnsignedLong(rows.outline[row]);

        long low = mix(mix(mix(0, place), rows.identity[row]), rows.scan[row] ^ labels);
        low = mix(mix(mix(mix(low, velocity), height), errors), shape);
        low = (low >>> 32 & -SLICE_MS) | (rows.time[row] & (SLICE_MS - 1));

        // In that hash a change to one field can cancel a change to the next.
        long high = stir(stir(stir(stir(1, place), rows.identity[row]), rows.scan[row]), labels);
        high = stir(stir(stir(stir(high, velocity), height), errors), shape);
        return (high | 1) << 32 | low;
    }

    public Match find(Group group, long seq, long fingerprint) {
        IdRuns runs = find(group);
        return runs == null ? Match.NEW : runs.find(seq, fingerprint);
    }

    public int size() {
        int size = 0;
        for (IdRuns runs : groups.values()) {
            size += runs.size();
        }
        return size;
    }

    /** What this set and the others know between them. */
    public Match find(Group group, long seq, long fingerprint, IdSet[] others) {
        Match match = find(group, seq, fingerprint);
        for (IdSet other : others) {
            Match there = other.find(group, seq, fingerprint);
            match = there.compareTo(match) > 0 ? there : match;
        }
        return match;
    }

    /** Those of the ids that are here, in whatever cell and slice. */
    public ObservationIds among(ObservationIds sought) {
        var found = new ObservationIds();
        groups.forEach((group, runs) -> {
            ObservationIds.Numbers numbers = sought.of(group.sensor());
            if (numbers != null) {
                runs.findAmong(numbers, group.sensor(), found);
            }
        });
        return found;
    }

    /** Gives each sensor's highest number here, or -1. It does not follow single ids that are added later. */
    public ToLongFunction<String> highestSeqs() {
        if (highestBySensor == null) {
            highestBySensor = new HashMap<>();

            groups.forEach(this::noteHighest);
        }
        Map<String, Long> highest = Objects.requireNonNull(highestBySensor);
        return sensor -> highest.getOrDefault(sensor, -1L);
    }

    /** Whether the group's sensor has used the number in the same cell at another time. */
    public boolean hasInAnotherSlice(Group group, long seq) {
        if (!group.equals(recentSibling)) {
            recentSibling = group;
            recentSiblings = siblings().getOrDefault(group.inSlice(0), List.of());
        }
        for (int i = 0; i < recentSiblings.size(); i++) {
            Sibling sibling = recentSiblings.get(i);
            if (sibling.slice() != group.slice() && sibling.runs().find(seq, 0) != Match.NEW) {
                return true;
            }
        }
        return false;
    }

    /** True for every id that has expired from this set, and for few others. */
    public boolean mayHaveExpired(Group group, long seq) {
        return expired.covers(group.sensor(), group.slice(), seq);
    }

    public void addExpired(IdSet other) {
        expired.addAll(other.expired);
    }

    public void add(Group group, long seq, long fingerprint) {
        findOrCreate(group).add(seq, fingerprint);
    }

    public void addAll(IdSet other) {
        other.groups.forEach((group, runs) -> groups.computeIfAbsent(group, _ -> noteSibling(group, withRoomFor(group)))
                .addAll(runs));
        if (highestBySensor != null) {
            other.groups.forEach(this::noteHighest);
        }
        recentGroup = null;
        addExpired(other);
        keepAllUntil = Math.max(keepAllUntil, other.keepAllUntil);
    }

    /**
     * Gives a copy of the set as it is now to a reader on another thread, once. The copy shares this set's arrays, so this
     * set must not be given single ids afterwards.
     */
    public Consumer<Consumer<IdSet>> snapshot() {
        var copy = new IdSet();
        groups.forEach((group, runs) -> copy.groups.put(group, runs.snapshot()));
        copy.addExpired(this);
        copy.keepAllUntil = keepAllUntil;
        unwrittenSnapshots.incrementAndGet();
        return reader -> {
            reader.accept(copy);
            unwrittenSnapshots.decrementAndGet();
        };
    }

    /** Leaves out what is known already, or ids would multiply as cells went to and fro. */
    public void addUnknown(IdSet other, IdSet[] known) {
        other.groups.forEach((group, runs) -> runs.forEach((seq, fingerprint) -> {
            if (find(group, seq, fingerprint, known) != Match.REPEAT) {
                add(group, seq, fingerprint);
            }
        }));
        addExpired(other);
    }

    /** Adds what another set has of one group, and returns the number of ids. */
    public int addGroup(IdSet other, Group group) {
        IdRuns source = other.groups.get(group);
        if (source == null) {
            return 0;
        }
        findOrCreate(group).addAll(source);
        return source.size();
    }

    /** Its ids, in sets that each fit a record. */
    public List<IdSet> inPieces() {
        return inPieces(IDS_IN_A_PIECE);
    }

    /** In sets of about so many. */
    public List<IdSet> inPieces(int ids) {
        var pieces = new ArrayList<IdSet>();
        int room = 0;
        for (Group group : groups.keySet()) {
            if (room <= 0) {
                pieces.add(new IdSet());
                room = ids;
            }
            room -= pieces.getLast().addGroup(this, group);
        }
        return pieces;
    }

    public List<Group> groupsIn(LongPredicate baseCells) {
        return groups.keySet().stream()
                .filter(group -> baseCells.test(group.baseCell()))
                .toList();
    }

    /** Drops the ids that leave the repeat window as log time moves on, but not at once after a jump, which may be undone. */
    public void expire(long previousLogTime, long logTime) {
        if (Math.abs(logTime - previousLogTime) > Verdict.LATE_AFTER_MS) {
            keepAllUntil = logTime + Verdict.REPEAT_WINDOW_MS;
        }
        long oldestKept = Group.sliceOf(logTime - Verdict.REPEAT_WINDOW_MS);
        if (logTime >= keepAllUntil && oldestKept > Group.sliceOf(previousLogTime - Verdict.REPEAT_WINDOW_MS)) {
            spares.clear();
            groups.forEach((group, runs) -> {
                if (group.slice() < oldestKept) {
                    expired.add(
                            group.sensor(),
                            new ExpiredIds.Range(group.slice(), group.slice(), runs.lowest(), runs.highest()));
                    if (unwrittenSnapshots.get() == 0) {
                        spares.put(group.inSlice(0), runs);
                    }
                }
            });
            groups.keySet().removeIf(group -> group.slice() < oldestKept);
            recentGroup = null;
            siblings = null;
            highestBySensor = null;
            recentSibling = null;
        }
    }

    public void write(ByteWriter out) {
        out.putVarint(
                (keepAllUntil == 0 ? 0 : 1) + (expired.isEmpty() ? 0 : 1) + (groups.isEmpty() ? 0 : 1 + groups.size()));
        if (keepAllUntil != 0) {
            out.putLong(KEEP_ALL_MARK).putLong(keepAllUntil);
        }
        if (!expired.isEmpty()) {
            expired.write(out.putLong(EXPIRED_MARK));
        }
        if (!groups.isEmpty()) {
            out.putLong(FINGERPRINTS_MARK);
        }
        groups.forEach((group, runs) -> runs.write(
                out.putLong(group.baseCell()).putVarint(group.slice()).putString(group.sensor())));
    }

    public static IdSet read(ByteReader in) {
        var ids = new IdSet();
        ids.addFrom(in, _ -> new IdRuns());
        return ids;
    }

    /** The same as {@link #addAll}, for a set as {@link #write} wrote it. */
    void addFrom(ByteReader in) {
        addFrom(in, this::withRoomFor);
    }

    private void addFrom(ByteReader in, Function<Group, IdRuns> newRuns) {
        int fingerprintBytes = 0;
        for (int left = in.getCount(); left > 0; left--) {
            long cell = in.getLong();
            if (cell == EXPIRED_MARK) {
                expired.addFrom(in);
            } else if (cell == KEEP_ALL_MARK) {
                keepAllUntil = Math.max(keepAllUntil, in.getLong());
            } else if (cell == FINGERPRINTS_MARK) {
                fingerprintBytes = Long.BYTES;
            } else if (cell == SHORT_FINGERPRINTS_MARK) {
                fingerprintBytes = Integer.BYTES;
            } else {
                var group = new Group(cell, in.getVarint(), in.getString());
                IdRuns runs = groups.get(group);
                if (runs == null) {
                    runs = noteSibling(group, newRuns.apply(group));
                    groups.put(group, runs);
                }
                runs.addFrom(in, fingerprintBytes);
                if (highestBySensor != null) {
                    noteHighest(group, runs);
                }
            }
        }
        recentGroup = null;
    }

    private @Nullable IdRuns find(Group group) {
        if (!group.equals(recentGroup)) {
            recentGroup = group;
            recentRuns = groups.get(group);
        }
        return recentRuns;
    }

    /** A sensor mostly sends as much in a slice as in the one before. */
    private IdRuns withRoomFor(Group group) {
        IdRuns before = groups.get(group.inSlice(group.slice() - 1));
        return before == null ? new IdRuns() : IdRuns.withRoomFor(before, spares.remove(group.inSlice(0)));
    }

    private IdRuns findOrCreate(Group group) {
        highestBySensor = null;
        IdRuns runs = find(group);
        if (runs == null) {
            runs = noteSibling(group, new IdRuns());
            groups.put(group, runs);
            recentRuns = runs;
        }
        return runs;
    }

    private Map<Group, List<Sibling>> siblings() {
        if (siblings == null) {
            siblings = new HashMap<>();
            groups.forEach(this::noteSibling);
        }
        return Objects.requireNonNull(siblings);
    }

    private IdRuns noteSibling(Group group, IdRuns runs) {
        if (siblings != null) {
            siblings.computeIfAbsent(group.inSlice(0), _ -> new ArrayList<>()).add(new Sibling(group.slice(), runs));
            recentSibling = null;
        }
        return runs;
    }

    private void noteHighest(Group group, IdRuns runs) {
        Objects.requireNonNull(highestBySensor).merge(group.sensor(), runs.highest(), Math::max);
    }

    private static long stir(long hash, long value) {
        return HashCommon.murmurHash3(hash + value);
    }

    private static long mix(long hash, long value) {
        return (Long.rotateLeft(hash, 29) ^ value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
    }

    private static long bits(float high, float low) {
        return (long) Float.floatToIntBits(high) << 32 | Integer.toUnsignedLong(Float.floatToIntBits(low));
    }
}
