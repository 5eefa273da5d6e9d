package harborwatch.stream.shard;

import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The deadlines that a shard has lately answered {@code expired}. They are a row, so that the answer stays final if log
 * time steps back. Each binds only reports of the times that it refused, so a clock that was far ahead costs no others.
 */
final class Expiries {
    private static final long SPAN_MS = 30_000;
    private static final int MOST_SPANS = 20;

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
    private long highestDeadline = Long.MIN_VALUE;
    private boolean hasChanged;

    /** For one record. */
    Expiries(int shard, Tables tables, long logTime) {
        this.shard = shard;
        this.tables = tables;
        this.logTime = logTime;
        TableRow row = tables.get(key());
        for (var in = new ByteReader(row == null ? new byte[0] : row.payload()); in.remaining() > 0; ) {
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

    /** Whether a report of that time is too late for its deadline. If so, it stays so. */
    boolean refuses(long deadline, long time) {
        if (logTime > deadline) {
            spans.merge(logTime / SPAN_MS, new Span(deadline, time, time), Span::with);
            hasChanged = true;
            return true;
        }
        return deadline <= highestDeadline
                && spans.values().stream()
                        .anyMatch(span -> deadline <= span.deadline && time >= span.firstTime && time <= span.lastTime);
    }

    void save() {
        if (hasChanged) {
            while (spans.size() > MOST_SPANS) {
                spans.pollFirstEntry();
            }
            var out = new ByteWriter();
            spans.forEach((number, span) -> out.putLong(number)
                    .putLong(span.deadline)
                    .putLong(span.firstTime)
                    .putLong(span.lastTime));
            tables.put(TableRow.onShard(key(), shard, out.toBytes()));
        }
    }

    private TableRow.Key key() {
        return new TableRow.Key(Table.EXPIRIES, shard, 0);
    }
}
