package harborwatch.model.alert;

import harborwatch.model.TableRow;
import java.util.Collection;
import java.util.List;

/** Finds the alerts among the rows of a shard's tables. */
public final class AlertRows {
    public static final int TABLE = 1;

    private AlertRows() {}

    public static TableRow.Key keyOf(long alert) {
        return new TableRow.Key(TABLE, alert, 0);
    }

    public static Alert decode(TableRow row) {
        return AlertCodec.decode(row.payload());
    }

    public static List<Alert> in(Collection<TableRow> rows) {
        return rows.stream()
                .filter(row -> row.key().table() == TABLE)
                .map(AlertRows::decode)
                .toList();
    }
}
