package harborwatch.stream.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.alerts.Table;
import harborwatch.model.Observations;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.UntrackedReport;
import java.time.Duration;
import java.util.ArrayList;

/**
 * The late positions that a shard has stored. One may be sent again for a day, long after its saved id has gone. Each is an
 * empty row in its cell, so that it moves with that, and the rows are in the order of their times.
 */
public final class LateIds {
    private static final int MOST = 100_000;
    private static final int MOST_DROPPED_AT_ONCE = 10_000;
    private static final long KEPT_MS = Duration.ofHours(25).toMillis();
    private static final byte[] EMPTY = {};

    private final Tables tables;
    private boolean hasGrown;

    /** For one record. */
    public LateIds(Tables tables) {
        this.tables = tables;
    }

    boolean has(Observations rows, int row) {
        return tables.get(keyOf(rows, row)) != null;
    }

    void add(Observations rows, int row, long leaf) {
        tables.put(TableRow.inCell(keyOf(rows, row), leaf, EMPTY));
        hasGrown = true;
    }

    public void trim(long logTime) {
        int excess = hasGrown ? tables.rows(Table.LATE_IDS).size() - MOST : 0;
        var dropped = new ArrayList<TableRow.Key>();
        for (TableRow row : tables.rows(Table.LATE_IDS)) {
            boolean isKept = dropped.size() >= excess && row.key().id() > logTime - KEPT_MS;
            if (isKept || dropped.size() == MOST_DROPPED_AT_ONCE) {
                break;
            }
            dropped.add(row.key());
        }
        dropped.forEach(tables::delete);
    }

    private static TableRow.Key keyOf(Observations rows, int row) {
        long id = Hashing.murmur3_128()
                .newHasher()
                .putLong(rows.seq[row])
                .putString(rows.sensor[row], UTF_8)
                .hash()
                .asLong();
        return new TableRow.Key(Table.LATE_IDS, UntrackedReport.measuredMs(rows, row), id >>> 1);
    }
}
