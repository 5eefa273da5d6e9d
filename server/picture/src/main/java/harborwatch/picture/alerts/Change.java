package harborwatch.picture.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertRows;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What one commit does to its shard's alerts.
 *
 * @param puts new versions, and alerts that come from another shard
 * @param released the ids of those that leave for another shard
 */
record Change(LogPosition position, List<Alert> puts, List<Long> deleted, List<Long> released) {
    static Change of(Commit commit) {
        if (!commit.hasTables()) {
            return new Change(commit.position(), List.of(), List.of(), List.of());
        }
        var tables = commit.tables();
        Set<Long> asBefore = Set.copyOf(ids(tables.reanchored()));
        List<Alert> puts = AlertRows.in(tables.puts()).stream()
                .filter(alert -> !asBefore.contains(alert.id()))
                .toList();
        return new Change(commit.position(), puts, ids(tables.deleted()), ids(tables.released()));
    }

    boolean isEmpty() {
        return puts.isEmpty() && deleted.isEmpty() && released.isEmpty();
    }

    int size() {
        return puts.size() + deleted.size() + released.size();
    }

    /** Each version is published by exactly one commit. */
    List<Alert> published(int shard) {
        return puts.stream()
                .filter(alert ->
                        alert.origin().shard() == shard && alert.origin().sequence() == position.sequence())
                .toList();
    }

    void write(ByteWriter out) {
        write(out, position);
        out.putVarint(puts.size());
        puts.forEach(alert -> out.putBlob(AlertCodec.encode(alert)));
        for (List<Long> ids : List.of(deleted, released)) {
            out.putVarint(ids.size());
            ids.forEach(out::putLong);
        }
    }

    static Change read(ByteReader in) {
        return new Change(
                readPosition(in),
                readList(in, () -> AlertCodec.decode(in.getBlob())),
                readList(in, in::getLong),
                readList(in, in::getLong));
    }

    static void write(ByteWriter out, LogPosition position) {
        out.putVarint(position.sequence()).putSignedVarint(position.index() - position.sequence());
    }

    static LogPosition readPosition(ByteReader in) {
        long sequence = in.getVarint();
        return new LogPosition(sequence + in.getSignedVarint(), sequence);
    }

    static <T> List<T> readList(ByteReader in, Supplier<T> item) {
        return Stream.generate(item).limit(in.getCount()).toList();
    }

    private static List<Long> ids(List<TableRow.Key> keys) {
        return keys.stream()
                .filter(key -> key.table() == AlertRows.TABLE)
                .map(TableRow.Key::id)
                .toList();
    }
}
