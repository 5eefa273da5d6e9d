package harborwatch.stream.shard;

import harborwatch.model.CellSet;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Takes out of a shard's tables the rows whose anchors are another shard's, for the transfers of the same record. */
final class RowShipping {
    /** In one move, or among one record's strays. More wait for the next record. */
    private static final int MOST_BYTES = 1 << 20;

    private final Tables tables;
    private final ShardTerritory territory;

    /** The rows that may be anchored to another shard or its cells. */
    private final SortedSet<TableRow.Key> suspects = new TreeSet<>();

    private long checkedRevision = -1;

    RowShipping(Tables tables, ShardTerritory territory) {
        this.tables = tables;
        this.territory = territory;
    }

    List<TableRow> takeOn(TrackRows tracks) {
        var rows = new ArrayList<TableRow>();
        for (int row = 0; row < tracks.size(); row++) {
            rows.addAll(takeOn(tracks.id(row)));
        }
        return rows;
    }

    List<TableRow> takeOn(long track) {
        return take(tables.onTrack(track));
    }

    /** Those that do not fit are strays from now on, and follow their cells. */
    List<TableRow> takeIn(CellSet cells) {
        var rows = new ArrayList<TableRow>();
        int bytes = 0;
        for (TableRow row : tables.rows()) {
            if (bytes < MOST_BYTES && row.isInCell() && cells.contains(row.leaf())) {
                rows.add(row);
                bytes += row.bytes();
            }
        }
        return take(rows);
    }

    /** By receiver. A row stays while its shard cannot be reached, since it could not be changed on the way. */
    SortedMap<Integer, List<TableRow>> takeStrays() {
        boolean isMapNew = checkedRevision != territory.revision();
        checkedRevision = territory.revision();
        for (TableRow row : isMapNew ? tables.rows() : tables.changed()) {
            if (homeOf(row) != territory.self()) {
                suspects.add(row.key());
            }
        }
        var strays = new TreeMap<Integer, List<TableRow>>();
        int bytes = 0;
        for (Iterator<TableRow.Key> each = suspects.iterator(); each.hasNext() && bytes < MOST_BYTES; ) {
            TableRow row = tables.get(each.next());
            if (row == null || homeOf(row) == territory.self()) {
                each.remove();
            } else if (territory.isReachable(homeOf(row))) {
                strays.computeIfAbsent(homeOf(row), _ -> new ArrayList<>()).add(row);
                bytes += row.bytes();
                each.remove();
            }
        }
        strays.values().forEach(this::take);
        return strays;
    }

    /** The next shard on its way, by a map whose pointers never lead in a circle. */
    private int homeOf(TableRow row) {
        if (row.isOnTrack()) {
            return territory.self();
        }
        return row.isInCell() ? territory.ownership().ownerOf(row.leaf()) : row.shard();
    }

    private List<TableRow> take(List<TableRow> rows) {
        rows.forEach(row -> tables.release(row.key()));
        return rows;
    }
}
