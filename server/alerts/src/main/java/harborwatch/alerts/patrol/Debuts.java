package harborwatch.alerts.patrol;

import com.google.common.hash.Hashing;
import harborwatch.alerts.Table;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * When a shard first had each of its recent rules, which is before their zone's write was answered. What a ship did until then is not
 * theirs to judge, though it is reported later. Each edition that brought any has a row, for the shard's next worker.
 */
final class Debuts {
    /** Longer than a track goes without an update. */
    private static final long KEPT_MS = 3_600_000;

    private static final int MOST_BYTES = 1 << 20;

    private final int shard;
    private final Tables tables;
    private final Long2LongMap timesMs = new Long2LongOpenHashMap();
    private long latestMs;

    Debuts(int shard, Tables tables) {
        this.shard = shard;
        this.tables = tables;
        tables.rows(Table.DEBUTS).forEach(this::read);
    }

    void note(Rulebook.Edition edition, Rulebook before, long nowMs) {
        long[] prints = edition.book()
                .newSince(before)
                .mapToLong(Debuts::printOf)
                .distinct()
                .toArray();
        if (prints.length > 0) {
            var out = new ByteWriter().putLong(nowMs);
            Arrays.stream(prints).forEach(out::putLong);
            var row = TableRow.onShard(new TableRow.Key(Table.DEBUTS, shard, edition.version()), shard, out.toBytes());
            tables.put(row);
            read(row);
        }
    }

    /** The time of a rule's debut if that came after some time, and else 0. */
    long after(long timeMs, Rule rule) {
        long debutMs = latestMs > timeMs ? timesMs.get(printOf(rule)) : 0;
        return debutMs > timeMs ? debutMs : 0;
    }

    /** Tells the rules that came with a later edition than some. */
    Predicate<Rule> newerThan(long version) {
        var prints = new LongOpenHashSet();
        for (TableRow row : tables.rows(Table.DEBUTS)) {
            var in = new ByteReader(row.payload());
            for (in.getLong(); row.key().part() > version && in.remaining() > 0; ) {
                prints.add(in.getLong());
            }
        }
        return rule -> prints.contains(printOf(rule));
    }

    /** Also forgets those that a fast clock has dated ahead, which would blind their rules. */
    void trim(long nowMs) {
        long bytes = 0;
        latestMs = 0;
        for (TableRow row : List.copyOf(tables.rows(Table.DEBUTS)).reversed()) {
            var in = new ByteReader(row.payload());
            long timeMs = in.getLong();
            if (bytes < MOST_BYTES && timeMs <= nowMs && nowMs - timeMs < KEPT_MS) {
                bytes += row.bytes();
                latestMs = Math.max(latestMs, timeMs);
                continue;
            }
            tables.delete(row.key());
            while (in.remaining() > 0) {
                timesMs.remove(in.getLong(), timeMs);
            }
        }
    }

    private void read(TableRow row) {
        var in = new ByteReader(row.payload());
        long timeMs = in.getLong();
        latestMs = Math.max(latestMs, timeMs);
        while (in.remaining() > 0) {
            timesMs.put(in.getLong(), timeMs);
        }
    }

    /** Unlike its key, this outlasts a change of its limits. */
    private static long printOf(Rule rule) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(rule.on().label() + " " + rule.owner())
                .asLong();
    }
}
