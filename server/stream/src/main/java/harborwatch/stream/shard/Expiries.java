package harborwatch.stream.shard;

import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The deadlines that a shard has lately answered {@code expired}. They are a row, so that the answer stays final if log
 * time steps back. Each binds only reports of the times and numbers that it refused, so a clock that was far ahead costs
 * no others.
 */
final class Expiries {
    private static final long SPAN_MS = 30_000;
    private static final int MOST_SPANS = 20;
    /** Sensors share these, so that the row stays small. */
    private static final int BUCKETS = 512;

    /** After a step back, an attempt is early until its time comes again. None lies in a socket for longer than this. */
    private static final long LONGEST_HOLD_MS = Duration.ofMinutes(10).toMillis();

    private record Span(long deadline, long firstTime, long lastTime) {
        Span with(Span other) {
            return new Span(
                    Math.max(deadline, other.deadline),
                    Math.min(firstTime, other.firstTime),
                    Math.max(lastTime, other.lastTime));
        }
    }

    private final int shard;
    private final Tables tables;
    private final long logTime;
    private final SequencedMap<Long, Span> spans = new LinkedHashMap<>();
    private final Int2LongMap highestSeqs = new Int2LongLinkedOpenHashMap(0);
    private long highestDeadline = Long.MIN_VALUE;
    private boolean hasChanged;

    /** For one record. */
    Expiries(int shard, Tables tables, long logTime) {
        this.shard = shard;
        this.tables = tables;
        this.logTime = logTime;
        TableRow row = tables.get(key());
        var in = new ByteReader(row == null ? new byte[1] : row.payload());
        for (int left = in.getCount(); left > 0; left--) {
            highestSeqs.put(in.getVarintAsInt(), in.getLong());
        }
        while (in.remaining() > 0) {
            long number = in.getLong();
            var span = new Span(in.getLong(), in.getLong(), in.getLong());
            if (span.firstTime - logTime > LONGEST_HOLD_MS) {
                hasChanged = true;
            } else {
                spans.put(number, span);
                highestDeadline = Math.max(highestDeadline, span.deadline);
            }
        }
    }

    /** Whether a report is too late for its deadline. If so, it stays so. */
    boolean refuses(long deadline, Observations rows, int row) {
        long time = rows.time[row];
        if (logTime > deadline) {
            highestSeqs.mergeLong(bucketOf(rows.sensor[row]), rows.seq[row], Math::max);
            spans.merge(logTime / SPAN_MS, new Span(deadline, time, time), Span::with);
            hasChanged = true;
            return true;
        }
        return deadline <= highestDeadline
                && rows.seq[row] <= highestSeqs.getOrDefault(bucketOf(rows.sensor[row]), -1)
                && spans.values().stream()
                        .anyMatch(span -> deadline <= span.deadline && time >= span.firstTime && time <= span.lastTime);
    }

    void save() {
        if (hasChanged) {
            while (spans.size() > MOST_SPANS) {
                spans.pollFirstEntry();
            }
            var out = new ByteWriter().putVarint(highestSeqs.size());
            highestSeqs.forEach((bucket, seq) -> out.putVarint(bucket).putLong(seq));
            spans.forEach((number, span) -> out.putLong(number)
                    .putLong(span.deadline)
                    .putLong(span.firstTime)
                    .putLong(span.lastTime));
            tables.put(TableRow.onShard(key(), shard, out.toBytes()));
        }
    }

    private static int bucketOf(String sensor) {
        return Math.floorMod(sensor.hashCode(), BUCKETS);
    }

    private TableRow.Key key() {
        return new TableRow.Key(Table.EXPIRIES, shard, 0);
    }
}
