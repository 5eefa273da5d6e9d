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
public record Edits(Map<String, String> versions) {
    private static final Set<String> ENTERED = Set.of(Tables.ORDERS, "sectors", "notes", "holds");

    /** Beyond this, the older half is forgotten. */
    private static final int MOST = 120_000;

    /** 0.12.0 has one limit for all tables. */
    private static final int MOST_BELOW_LEVEL_3 = 10_000;

    public static Edits in(ClusterState state) {
        return new Edits(state.table(Tables.EDITS));
    }

    public boolean hasOneAfter(long version, String table, String key) {
        return Long.parseLong(versions.getOrDefault(keyOf(table, key), "0"), Character.MAX_RADIX) > version;
    }

    static boolean areKeptOf(String table) {
        return ENTERED.contains(table);
    }

    static Table after(ClusterState state, Change.TableEdit edit) {
        Edits before = in(state);
        int most = new Upgrade(state).level() < Levels.THIRD ? MOST_BELOW_LEVEL_3 : MOST;
        var puts = new HashMap<String, String>();
        String text = Long.toString(state.version() + 1, Character.MAX_RADIX);
        Sets.union(edit.puts().keySet(), edit.removals()).forEach(key -> puts.put(keyOf(edit.table(), key), text));
        return Table.copyOf(before.versions).after(puts, before.versions.size() < most ? Set.of() : before.olderHalf());
    }

    private Set<String> olderHalf() {
        return versions.entrySet().stream()
                .map(row -> Map.entry(row.getKey(), Long.parseLong(row.getValue(), Character.MAX_RADIX)))
                .sorted(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .limit(versions.size() / 2)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static String keyOf(String table, String key) {
        long hash = Hashing.farmHashFingerprint64()
                .hashString(table + "/" + key, UTF_8)
                .asLong();
        return Long.toUnsignedString(hash, Character.MAX_RADIX);
    }
}
