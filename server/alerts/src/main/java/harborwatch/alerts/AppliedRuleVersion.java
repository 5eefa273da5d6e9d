package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;

/** The edition of the rules that a shard has promised to judge by. It is a row, so that it binds the shard's next worker too. */
public final class AppliedRuleVersion {
    private AppliedRuleVersion() {}

    public static long of(int shard, Tables tables) {
        TableRow row = tables.get(keyOf(shard));
        return row == null ? 0 : new ByteReader(row.payload()).getLong();
    }

    static void raise(int shard, Tables tables, long version) {
        if (version > of(shard, tables)) {
            tables.put(TableRow.onShard(keyOf(shard), shard, ByteWriter.bytesOf(out -> out.putLong(version))));
        }
    }

    private static TableRow.Key keyOf(int shard) {
        return new TableRow.Key(Table.APPLIED_RULE_VERSION, shard, 0);
    }
}
