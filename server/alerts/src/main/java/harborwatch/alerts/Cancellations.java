package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Remembers cancellations by identity, since a slower feed may yet bring the call that one ended. Every shard has them all. */
final class Cancellations {
    private static final int MOST_IDENTITIES = 10_000;

    /** So many ships may share one. */
    private static final int MOST_OF_AN_IDENTITY = 4;

    private final int shard;
    private final Tables tables;

    Cancellations(int shard, Tables tables) {
        this.shard = shard;
        this.tables = tables;
    }

    /** The last that was heard comes last. */
    List<Cancellation> of(long identity) {
        TableRow row = tables.get(keyOf(identity));
        return row == null ? new ArrayList<>() : decode(row);
    }

    /** Returns false for one that is known already. */
    boolean remember(Cancellation news) {
        List<Cancellation> known = of(news.identity());
        if (known.stream().anyMatch(one -> isFromOneSender(one, news) && one.saidMs() == news.saidMs())) {
            return false;
        }
        known.add(news);
        if (known.size() > MOST_OF_AN_IDENTITY) {
            known.remove(known.stream()
                    .min(Comparator.comparingLong(Cancellation::saidMs))
                    .orElseThrow());
        }
        byte[] payload = ByteWriter.bytesOf(out -> known.forEach(one -> one.write(out)));
        tables.put(TableRow.onShard(keyOf(news.identity()), shard, payload));
        return true;
    }

    /** Forgets the identities that have not cancelled for longest. */
    void trim() {
        Collection<TableRow> rows = tables.rows(Table.CANCELLATIONS);
        if (rows.size() > MOST_IDENTITIES) {
            rows.stream()
                    .map(row -> decode(row).getLast())
                    .sorted(Comparator.comparingLong(Cancellation::heardMs).reversed())
                    .skip(MOST_IDENTITIES)
                    .toList()
                    .forEach(oldest -> tables.delete(keyOf(oldest.identity())));
        }
    }

    private static boolean isFromOneSender(Cancellation one, Cancellation other) {
        return one.track() == other.track() && (one.place() == null) == (other.place() == null);
    }

    private static List<Cancellation> decode(TableRow row) {
        var all = new ArrayList<Cancellation>();
        for (var in = new ByteReader(row.payload()); in.remaining() > 0; ) {
            all.add(Cancellation.read(in));
        }
        return all;
    }

    private static TableRow.Key keyOf(long identity) {
        return new TableRow.Key(Table.CANCELLATIONS, identity, 0);
    }
}
