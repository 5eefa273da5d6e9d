package harborwatch.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import harborwatch.model.Levels;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The version at which each row that people enter was last put or deleted. By these a backup tells what was changed after a rewind
 * from what the rewind cost. They are a table, which lacks the edits that a node applied while it ran 0.12.0.
 */
public record Edits(Map<String, String> versions, long areAllAfter) {
    public static final Edits UNKNOWN = new Edits(Map.of(), Long.MAX_VALUE);

    /** The key of the version after which no edit is missing. */
    private static final String FLOOR = "-";

    private static final Set<String> ENTERED = Set.of(Tables.ORDERS, "sectors", "notes", "holds");

    /** Beyond this, the older half is forgotten. */
    private static final int MOST = 120_000;

    /** 0.12.0 has one limit for all tables. */
    private static final int MOST_BELOW_LEVEL_3 = 10_000;

    public static Edits in(ClusterState state) {
        Map<String, String> versions = state.table(Tables.EDITS);
        return new Edits(versions, isFinalized(state) ? versionIn(versions, FLOOR) : Long.MAX_VALUE);
    }

    public boolean hasOneAfter(long version, String table, String key) {
        return versionIn(versions, keyOf(table, key)) > version;
    }

    static boolean areChangedBy(String table, ClusterState state) {
        return ENTERED.contains(table) || (table.equals(Tables.LEVELS) && !isFinalized(state));
    }

    static Table after(ClusterState state, Change.TableEdit edit) {
        Edits before = in(state);
        int most = isFinalized(state) ? MOST : MOST_BELOW_LEVEL_3;
        var puts = new HashMap<String, String>();
        String text = Long.toString(state.version() + 1, Character.MAX_RADIX);
        Sets.union(edit.puts().keySet(), edit.removals()).forEach(key -> puts.put(keyOf(edit.table(), key), text));
        Set<String> forgotten = before.versions.size() < most ? Set.of() : before.olderHalf();
        if (!isFinalized(state) || !forgotten.isEmpty()) {
            puts.put(FLOOR, text);
        }
        return Table.copyOf(before.versions).after(puts, forgotten);
    }

    private Set<String> olderHalf() {
        return versions.entrySet().stream()
                .map(row -> Map.entry(row.getKey(), Long.parseLong(row.getValue(), Character.MAX_RADIX)))
                .sorted(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .limit(versions.size() / 2)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static boolean isFinalized(ClusterState state) {
        return new Upgrade(state).level() >= Levels.THIRD;
    }

    private static long versionIn(Map<String, String> versions, String key) {
        return Long.parseLong(versions.getOrDefault(key, "0"), Character.MAX_RADIX);
    }

    private static String keyOf(String table, String key) {
        long hash = Hashing.farmHashFingerprint64()
                .hashString(table + "/" + key, UTF_8)
                .asLong();
        return Long.toUnsignedString(hash, Character.MAX_RADIX);
    }
}
