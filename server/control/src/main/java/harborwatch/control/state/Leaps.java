package harborwatch.control.state;

import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where a state's version has leapt. Each history that goes on from an old disk begins with a leap of its own, so these tell
 * an ancestor from a rival, which versions alone cannot. They are rows of a table, so every release carries them on.
 */
public record Leaps(ClusterState state) {
    private static final int KEPT = 256;

    /** Where the last of a table's ended, or 0. */
    public static long lastIn(Map<String, String> table) {
        return table.keySet().stream().mapToLong(Long::parseLong).max().orElse(0);
    }

    /** The same state at a later version. */
    public ClusterState to(long version) {
        NavigableMap<Long, Long> leaps = startsByEnd();
        var tables = new HashMap<>(state.tables());
        tables.put(
                Tables.LEAPS,
                Table.copyOf(state.table(Tables.LEAPS))
                        .after(
                                Map.of(Long.toString(version), Long.toString(state.version())),
                                leaps.size() < KEPT
                                        ? Set.of()
                                        : Set.of(leaps.firstKey().toString())));
        return new ClusterState(version, state.topology(), Map.copyOf(tables));
    }

    /** The versions that a state has had, without the state. */
    public record Lineage(long version, NavigableMap<Long, Long> startsByEnd) {
        public boolean includes(long earlier) {
            Map.Entry<Long, Long> next = startsByEnd.higherEntry(earlier);
            return earlier <= (next == null ? version : next.getValue());
        }

        /** The last version that two histories share, or 0. */
        public long lastSharedWith(Lineage other) {
            return Stream.of(this, other)
                    .flatMap(each -> Stream.concat(each.startsByEnd.values().stream(), Stream.of(each.version)))
                    .filter(end -> includes(end) && other.includes(end))
                    .reduce(0L, Math::max);
        }
    }

    public Lineage lineage() {
        return new Lineage(state.version(), startsByEnd());
    }

    /** Whether this state went on from one with a lower version. */
    public boolean descendFrom(ClusterState earlier) {
        NavigableMap<Long, Long> own = startsByEnd();
        Map.Entry<Long, Long> theirLast = new Leaps(earlier).startsByEnd().lastEntry();
        return lineage().includes(earlier.version())
                && new Forks(state).markAt(earlier.version()) == new Forks(earlier).markAt(earlier.version())
                && (theirLast == null
                        || own.containsKey(theirLast.getKey())
                        || (own.size() >= KEPT && theirLast.getKey() < own.firstKey()));
    }

    private NavigableMap<Long, Long> startsByEnd() {
        var leaps = new TreeMap<Long, Long>();
        state.table(Tables.LEAPS).forEach((end, start) -> leaps.put(Long.valueOf(end), Long.valueOf(start)));
        return leaps;
    }
}
