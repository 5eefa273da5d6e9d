package harborwatch.model;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a worker's {@link Tables}. The large tables are only looked up, and a tree would cost a cache miss for each of its
 * levels. So a table is kept in order only once it has been {@link #walked}.
 */
final class RowsByKey {
    private final Int2ObjectSortedMap<Map<TableRow.Key, TableRow>> byTable = new Int2ObjectAVLTreeMap<>();

    @Nullable
    TableRow get(TableRow.Key key) {
        return of(key.table()).get(key);
    }

    @Nullable
    TableRow put(TableRow row) {
        return of(row.key().table()).put(row.key(), row);
    }

    @Nullable
    TableRow remove(TableRow.Key key) {
        return of(key.table()).remove(key);
    }

    /** A view, in the order of the keys. */
    Collection<TableRow> walked(int table) {
        if (!(of(table) instanceof SortedMap)) {
            byTable.put(table, new TreeMap<>(of(table)));
        }
        return Collections.unmodifiableCollection(of(table).values());
    }

    /** In no particular order. */
    Stream<TableRow> all(int table) {
        return of(table).values().stream();
    }

    Stream<TableRow> all() {
        return byTable.values().stream().flatMap(table -> table.values().stream());
    }

    private Map<TableRow.Key, TableRow> of(int table) {
        return byTable.computeIfAbsent(table, (int _) -> new HashMap<>());
    }
}
