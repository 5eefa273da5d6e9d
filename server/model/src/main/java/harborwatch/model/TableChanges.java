package harborwatch.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What one record does to a shard's {@link Tables}, in this order.
 *
 * @param puts rows that are new, changed, anchored anew or adopted from another shard
 * @param released rows that leave for another shard, which has them among the puts of a later record
 * @param reanchored those of the puts that the shard had already, with the same payload. 0.10.0 lists none.
 */
public record TableChanges(
        List<TableRow> puts, List<TableRow.Key> deleted, List<TableRow.Key> released, List<TableRow.Key> reanchored) {
    public static final TableChanges NONE = new TableChanges(List.of(), List.of(), List.of(), List.of());

    private static final int PUTS = 1;
    private static final int DELETED = 2;
    private static final int RELEASED = 3;
    private static final int REANCHORED = Sections.FIRST_OPTIONAL;

    public boolean isEmpty() {
        return puts.isEmpty() && deleted.isEmpty() && released.isEmpty();
    }

    public void applyTo(Map<TableRow.Key, TableRow> rows) {
        puts.forEach(row -> rows.put(row.key(), row));
        deleted.forEach(rows::remove);
        released.forEach(rows::remove);
    }

    /** Writes nothing if it is empty. */
    public void write(ByteWriter out) {
        out.putSection(PUTS, body -> TableRow.write(body, puts));
        out.putSection(DELETED, body -> deleted.forEach(key -> key.write(body)));
        out.putSection(RELEASED, body -> released.forEach(key -> key.write(body)));
        out.putSection(REANCHORED, body -> reanchored.forEach(key -> key.write(body)));
    }

    /** Takes the rest of the input. */
    public static TableChanges read(ByteReader in) {
        if (in.remaining() == 0) {
            return NONE;
        }
        Sections sections = Sections.read("a change of tables", in, RELEASED);
        return new TableChanges(
                TableRow.read(sections.reader(PUTS)),
                readKeys(sections.reader(DELETED)),
                readKeys(sections.reader(RELEASED)),
                readKeys(sections.reader(REANCHORED)));
    }

    private static List<TableRow.Key> readKeys(ByteReader in) {
        var keys = new ArrayList<TableRow.Key>();
        while (in.remaining() > 0) {
            keys.add(TableRow.Key.read(in));
        }
        return keys;
    }
}
