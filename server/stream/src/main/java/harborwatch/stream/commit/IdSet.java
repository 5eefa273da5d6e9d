package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of observation ids, as sparse bitmaps of 64 sequence numbers a word. Ids are grouped by cell, so that they
 * can move with it, and by slice of event time, so that they expire whole.
 */
public final class IdSet {
    private static final long SLICE_MS = 8_192;
    /** No cell has this id. In a group's place, it introduces the outline of the expired ids. */
    private static final long EXPIRED_MARK = 0;

    /** One sensor's reports in one base cell and one slice of event time. */
    public record Group(long baseCell, long slice, String sensor) {
        public static long sliceOf(long timeMs) {
            return Math.floorDiv(timeMs, SLICE_MS);
        }
    }

    private final Map<Group, Long2LongOpenHashMap> groups = new HashMap<>();
    private final ExpiredIds expired = new ExpiredIds();
    private long keepAllUntil;
    // Observations come in runs of one group, so most calls skip the outer map.
    private @Nullable Group recentGroup;
    private @Nullable Long2LongOpenHashMap recentWords;

    public boolean contains(Group group, long seq) {
        Long2LongOpenHashMap words = find(group);
        return words != null && (words.get(seq >>> 6) & (1L << seq)) != 0;
    }

    /** True for every id that has expired from this set, and for few others. */
    public boolean mayHaveExpired(Group group, long seq) {
        return expired.covers(group.sensor(), group.slice(), seq);
    }

    public void addExpired(IdSet other) {
        expired.addAll(other.expired);
    }

    /** Adds an id that is not in the set. */
    public void addNew(Group group, long seq) {
        findOrCreate(group).addTo(seq >>> 6, 1L << seq);
    }

    public void addAll(IdSet other) {
        other.groups.forEach(this::addWords);
        addExpired(other);
    }

    /** Adds what another set has of one group, and returns the number of words. */
    public int addGroup(IdSet other, Group group) {
        Long2LongOpenHashMap source = other.groups.get(group);
        if (source == null) {
            return 0;
        }
        addWords(group, source);
        return source.size();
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
            groups.forEach((group, words) -> {
                if (group.slice() < oldestKept) {
                    expired.add(group.sensor(), rangeOf(group.slice(), words));
                }
            });
            groups.keySet().removeIf(group -> group.slice() < oldestKept);
            recentGroup = null;
        }
    }

    public void write(ByteWriter out) {
        out.putVarint(groups.size() + (expired.isEmpty() ? 0 : 1));
        if (!expired.isEmpty()) {
            expired.write(out.putLong(EXPIRED_MARK));
        }
        groups.forEach((group, words) -> {
            out.putLong(group.baseCell()).putVarint(group.slice()).putString(group.sensor());
            out.putVarint(words.size());
            for (Long2LongMap.Entry word : Long2LongMaps.fastIterable(words)) {
                out.putVarint(word.getLongKey()).putLong(word.getLongValue());
            }
        });
    }

    public static IdSet read(ByteReader in) {
        var ids = new IdSet();
        for (int groupsLeft = in.getCount(); groupsLeft > 0; groupsLeft--) {
            long cell = in.getLong();
            if (cell == EXPIRED_MARK) {
                ids.expired.addFrom(in);
                continue;
            }
            var group = new Group(cell, in.getVarint(), in.getString());
            int count = in.getCount();
            var words = new Long2LongOpenHashMap(count);
            for (int i = 0; i < count; i++) {
                words.put(in.getVarint(), in.getLong());
            }
            ids.groups.put(group, words);
        }
        return ids;
    }

    private void addWords(Group group, Long2LongOpenHashMap source) {
        Long2LongOpenHashMap words = findOrCreate(group);
        for (Long2LongMap.Entry word : Long2LongMaps.fastIterable(source)) {
            words.put(word.getLongKey(), words.get(word.getLongKey()) | word.getLongValue());
        }
    }

    private @Nullable Long2LongOpenHashMap find(Group group) {
        if (!group.equals(recentGroup)) {
            recentGroup = group;
            recentWords = groups.get(group);
        }
        return recentWords;
    }

    private Long2LongOpenHashMap findOrCreate(Group group) {
        Long2LongOpenHashMap words = find(group);
        if (words == null) {
            words = new Long2LongOpenHashMap(4);
            groups.put(group, words);
            recentWords = words;
        }
        return words;
    }

    private static ExpiredIds.Range rangeOf(long slice, Long2LongOpenHashMap words) {
        long lowest = Long.MAX_VALUE;
        long highest = 0;
        for (Long2LongMap.Entry word : Long2LongMaps.fastIterable(words)) {
            long first = word.getLongKey() << 6;
            lowest = Math.min(lowest, first + Long.numberOfTrailingZeros(word.getLongValue()));
            highest = Math.max(highest, first + 63 - Long.numberOfLeadingZeros(word.getLongValue()));
        }
        return new ExpiredIds.Range(slice, slice, lowest, highest);
    }
}
