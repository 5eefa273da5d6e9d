package harborwatch.control.state;

import java.util.stream.Collectors;
import java.util.HashMap;
import com.google.common.hash.Hashing;
import harborwatch.model.Levels;
import java.util.Map;
import java.util.Set;
import com.google.common.collect.Sets;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The version at which each row that people enter was last put or deleted. By these a backup tells what was changed after a rewind
 * from what the rewind cost. They are a table, from level 3 on.
 */
public record Edits(Map<String, String> versions) {
    private static final Set<String> ENTERED = Set.of(Tables.ORDERS, "sectors", "notes", "holds");

    /** Beyond this, the older half is forgotten. */
    private static final int MOST = 120_000;

    public static Edits in(ClusterState state) {
        return new Edits(state.table(Tables.EDITS));
    }

    public boolean hasOneAfter(long version, String table, String key) {
        return Long.parseLong(versions.getOrDefault(keyOf(table, key), "0"), Character.MAX_RADIX) > version;
    }

    static boolean areKeptOf(String table, ClusterState state) {
        return ENTERED.contains(table) && new Upgrade(state).level() >= Levels.THIRD;
    }

    Table with(Change.TableEdit edit, long version) {
        var puts = new HashMap<String, String>();
        String text = Long.toString(version, Character.MAX_RADIX);
        Sets.union(edit.puts().keySet(), edit.removals()).forEach(key -> puts.put(keyOf(edit.table(), key), text));
        return Table.copyOf(versions).after(puts, versions.size() < MOST ? Set.of() : olderHalf());
    }

    private Set<String> olderHalf() {
        return versions.entrySet().stream()
                .map(row -> Map.entry(row.getKey(), Long.parseLong(row.getValue(), Character.MAX_RADIX)))
                .sorted(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .limit(MOST / 2)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static String keyOf(String table, String key) {
        long hash = Hashing.farmHashFingerprint64().hashString(table + "/" + key, UTF_8).asLong();
        return Long.toUnsignedString(hash, Character.MAX_RADIX);
    }
}
