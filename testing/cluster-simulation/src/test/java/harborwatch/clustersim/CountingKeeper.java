package harborwatch.clustersim;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.stream.shard.TableKeeper;
import harborwatch.tracking.Step;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Keeps rows that count their own changes, and anchors them in every way, so that {@link TableRecord} can tell if one is lost,
 * doubled or put back.
 */
record CountingKeeper(int shards) implements TableKeeper {
    static final int TABLE = 100;
    static final int LAST_COUNT = 12;

    static int countOf(TableRow row) {
        return new ByteReader(row.payload()).getVarintAsInt();
    }

    @Override
    public void step(Tables tables, Step step, long logTime) {
        TrackRows tracks = step.changes();
        for (TableRow row : List.copyOf(tables.rows(TABLE))) {
            long luck = HashCommon.murmurHash3(row.key().id() + row.key().part() * logTime) >>> 1;
            if (luck % 40 == 0
                    && countOf(row) == LAST_COUNT
                    && tables.arrived().stream().map(TableRow::key).noneMatch(row.key()::equals)) {
                tables.delete(row.key());
            } else if (luck % 40 == 0 && countOf(row) < LAST_COUNT) {
                tables.put(movedBy(luck / 40, row.with(payload(countOf(row) + 1)), tracks));
            }
        }
        for (int row = 0; row < tracks.size(); row++) {
            long id = tracks.id(row);
            if (goesOn(tracks, id)
                    && (id + tracks.version(row)) % 16 == 0
                    && tables.onTrack(id).isEmpty()) {
                tables.put(TableRow.onTrack(new TableRow.Key(TABLE, id, tracks.version(row)), id, payload(0)));
            }
        }
    }

    private TableRow movedBy(long luck, TableRow row, TrackRows tracks) {
        long track = tracks.size() == 0 ? 0 : tracks.id((int) (luck / 10 % tracks.size()));
        return switch ((int) (luck % 10)) {
            case 0 -> TableRow.inCell(row.key(), Cells.leafFor(luck), row.payload());
            case 1 -> TableRow.onShard(row.key(), (int) (luck / 10 % shards), row.payload());
            case 2, 3 -> track != 0 && goesOn(tracks, track) ? TableRow.onTrack(row.key(), track, row.payload()) : row;
            case 4 ->
                track == 0
                        ? row
                        : TableRow.inCell(row.key(), Cells.leafAt(tracks.latE7(0), tracks.lonE7(0)), row.payload());
            default -> row;
        };
    }

    private static boolean goesOn(TrackRows tracks, long id) {
        for (int row = 0; row < tracks.size(); row++) {
            if (tracks.id(row) == id && tracks.status(row).isFinal()) {
                return false;
            }
        }
        return true;
    }

    private static byte[] payload(int count) {
        return new ByteWriter(16).putVarint(count).toBytes();
    }
}
