package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Remembers endings by identity, since a slower feed may yet bring a call that one covers. Every shard has them all. */
final class Endings {
    private static final int MOST_IDENTITIES = 10_000;

    /** Several ships may share one, and several sensors bring each cancellation. */
    private static final int MOST_OF_AN_IDENTITY = 8;

    private static final int MOST_NAMELESS = 32;

    private final int shard;
    private final Tables tables;

    Endings(int shard, Tables tables) {
        this.shard = shard;
        this.tables = tables;
    }

    List<Ending> of(long identity) {
        List<Ending> all = cancellationsOf(identity);
        all.addAll(in(Table.ENDINGS, identity));
        return all;
    }

    List<Ending> cancellationsOf(long identity) {
        return in(Table.CANCELLATIONS, identity);
    }

    /** Those that have any, in order. */
    LongStream identitiesFrom(long first) {
        return Stream.concat(tables.rows(Table.CANCELLATIONS).stream(), tables.rows(Table.ENDINGS).stream())
                .mapToLong(row -> row.key().id())
                .filter(identity -> identity >= first)
                .sorted()
                .distinct();
    }

    boolean isEmpty() {
        return tables.rows(Table.CANCELLATIONS).isEmpty()
                && tables.rows(Table.ENDINGS).isEmpty();
    }

    /** Returns false for one that is known already. */
    boolean remember(Ending news) {
        int table = news.isNamedCancellation() ? Table.CANCELLATIONS : Table.ENDINGS;
        List<Ending> known = in(table, news.identity());
        if (known.stream().anyMatch(news::repeats)) {
            return false;
        }
        known.add(news);
        if (known.size() > (news.identity() == Identity.NONE ? MOST_NAMELESS : MOST_OF_AN_IDENTITY)) {
            known.remove(Collections.min(known, Comparator.comparingLong(Ending::madeMs)));
        }
        byte[] payload = ByteWriter.bytesOf(out -> known.forEach(one -> one.write(out)));
        tables.put(TableRow.onShard(keyOf(table, news.identity()), shard, payload));
        return true;
    }

    /** Forgets the identities that have had no ending for longest. */
    void trim() {
        for (int table : new int[] {Table.CANCELLATIONS, Table.ENDINGS}) {
            Collection<TableRow> rows = tables.rows(table);
            if (rows.size() > MOST_IDENTITIES) {
                rows.stream()
                        .map(row -> in(table, row.key().id()).getLast())
                        .sorted(Comparator.comparingLong(Ending::heardMs).reversed())
                        .skip(MOST_IDENTITIES)
                        .toList()
                        .forEach(oldest -> tables.delete(keyOf(table, oldest.identity())));
            }
        }
    }

    /** The last that was heard comes last. */
    private List<Ending> in(int table, long identity) {
        TableRow row = tables.get(keyOf(table, identity));
        return row == null ? new ArrayList<>() : Ending.readAll(new ByteReader(row.payload()));
    }

    private static TableRow.Key keyOf(int table, long identity) {
        return new TableRow.Key(table, identity, 0);
    }
}
