package harborwatch.stream.transfer;

import com.google.common.collect.Multimaps;
import harborwatch.alerts.Table;
import harborwatch.model.CellSet;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.stream.shard.ShardTerritory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Takes out of a shard's tables the rows whose anchors are another shard's, for the transfers of the same record. */
public final class RowShipping {
    /** In one move, or among one record's strays. More wait for the next record. */
    private static final int MOST_BYTES = 1 << 20;

    /** Of the rows on the tracks that leave in one record. The rest follow as strays. */
    private static final int MOST_BYTES_ON_TRACKS = 8 << 20;

    private final Tables tables;
    private final ShardTerritory territory;

    /** The rows that may be anchored to another shard or its cells. */
    private final SortedSet<TableRow.Key> suspects = new TreeSet<>(TableRow.Key.BY_ID);

    private long checkedRevision = -1;
    private long bytesOnTracks;

    public RowShipping(Tables tables, ShardTerritory territory) {
        this.tables = tables;
        this.territory = territory;
    }

    public void beginRecord() {
        bytesOnTracks = 0;
    }

    /** Rows with one id go together. Those with the track's own always go with it, and distress goes before all others. */
    public List<TableRow> takeOn(TrackRows tracks, int receiver) {
        var all = new ArrayList<TableRow>();
        for (int row = 0; row < tracks.size(); row++) {
            all.addAll(tables.onTrack(tracks.id(row)));
        }
        var groups = new ArrayList<>(
                Multimaps.index(all, row -> row.key().id()).asMap().values());
        groups.sort(Comparator.comparing(
                group -> group.stream().noneMatch(row -> row.key().table() == Table.CASES)));
        var left = new HashSet<TableRow.Key>();
        var departed = new TreeSet<Long>();
        for (Collection<TableRow> group : groups) {
            bytesOnTracks += group.stream().mapToLong(TableRow::bytes).sum();
            for (TableRow row : group) {
                if (bytesOnTracks > MOST_BYTES_ON_TRACKS && row.key().id() != row.track()) {
                    left.add(row.key());
                    departed.add(row.track());
                }
            }
        }
        all.removeIf(row -> left.contains(row.key()));
        List<TableRow> taken = take(all);
        departed.forEach(track -> tables.sendAfter(track, territory.self(), receiver));
        return taken;
    }

    public List<TableRow> takeOn(long track) {
        return take(tables.onTrack(track));
    }

    /** Those that do not fit are strays from now on, and follow their cells. */
    public List<TableRow> takeIn(CellSet cells) {
        var rows = new ArrayList<TableRow>();
        int bytes = 0;
        for (TableRow row : tables.matching(any -> any.isInCell() && cells.contains(any.leaf()))) {
            if (bytes < MOST_BYTES) {
                rows.add(row);
                bytes += row.bytes();
            }
        }
        return take(rows);
    }

    /** By receiver. A row stays while its shard cannot be reached, since it could not be changed on the way. */
    public SortedMap<Integer, List<TableRow>> takeStrays() {
        boolean isMapNew = checkedRevision != territory.revision();
        checkedRevision = territory.revision();
        for (TableRow row : isMapNew ? tables.matching(any -> homeOf(any) != territory.self()) : tables.changed()) {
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
        if (suspects.isEmpty()) {
            tables.forgetDepartures();
        }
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
