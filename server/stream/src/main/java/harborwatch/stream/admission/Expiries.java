package harborwatch.stream.admission;

import com.google.common.hash.Hashing;
import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The deadlines that a shard has lately answered {@code expired}. They are a row, so that the answer stays final if log
 * time steps back. Each binds only reports of the times and numbers that it refused, so a clock that was far ahead costs
 * no others. A copy goes with every cell that leaves.
 */
public final class Expiries {
    private static final long SPAN_MS = 30_000;
    private static final int MOST_SPANS = 20;
    /** So many sensors have a slot of their own. Any more share as many again, so that the row stays small. */
    private static final int SLOTS = 512;

    private static final int SLOT_NUMBERS = 1 << 21;

    private record Span(long deadline, long firstTime, long lastTime) {
        long distanceTo(Span later) {
            return later.firstTime - lastTime;
        }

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
    private final NavigableMap<Long, Span> spans = new TreeMap<>();
    private final Int2LongMap highestSeqs = new Int2LongLinkedOpenHashMap(0);
    private long highestDeadline = Long.MIN_VALUE;
    private boolean hasChanged;

    /** For one record. */
    public Expiries(int shard, Tables tables, long logTime) {
        this.shard = shard;
        this.tables = tables;
        this.logTime = logTime;
        for (TableRow row : List.copyOf(tables.rows(Table.EXPIRIES))) {
            add(new ByteReader(row.payload()));
            if (!row.key().equals(keyOf(shard, 0))) {
                tables.delete(row.key());
                hasChanged = true;
            }
        }
    }

    /** A cell's rows, and with them a copy of its old owner's expiries. */
    public static List<TableRow> addedTo(List<TableRow> rows, Tables tables, int receiver) {
        Stream<TableRow> copies = tables.rows(Table.EXPIRIES).stream().map(row -> {
            long part = Hashing.farmHashFingerprint64().hashBytes(row.payload()).asLong() | 1;
            return TableRow.onShard(keyOf(receiver, part), receiver, row.payload());
        });
        return Stream.concat(rows.stream(), copies).toList();
    }

    /** Whether a report is too late for its deadline. If so, it stays so. */
    public boolean refuses(long deadline, Observations rows, int row) {
        long time = rows.time[row];
        if (logTime > deadline) {
            raise(slotOf(rows.sensor[row]), rows.seq[row]);
            spans.merge(logTime / SPAN_MS, new Span(deadline, time, time), Span::with);
            hasChanged = true;
            return true;
        }
        return deadline <= highestDeadline
                && rows.seq[row] <= highestSeqIn(slotOf(rows.sensor[row]))
                && spans.values().stream()
                        .anyMatch(span -> deadline <= span.deadline && time >= span.firstTime && time <= span.lastTime);
    }

    public void save() {
        if (hasChanged) {
            while (spans.size() > MOST_SPANS) {
                joinTheClosestSpans();
            }
            var out = new ByteWriter().putVarint(highestSeqs.size());
            highestSeqs.forEach((slot, seq) -> out.putVarint(slot).putVarint(seq));
            spans.forEach((number, span) -> out.putLong(number)
                    .putLong(span.deadline)
                    .putLong(span.firstTime)
                    .putLong(span.lastTime));
            tables.put(TableRow.onShard(keyOf(shard, 0), shard, out.toBytes()));
        }
    }

    private void add(ByteReader in) {
        for (int left = in.getCount(); left > 0; left--) {
            int slot = in.getVarintAsInt();
            raise(slot, in.getVarint());
        }
        while (in.remaining() > 0) {
            long number = in.getLong();
            var span = new Span(in.getLong(), in.getLong(), in.getLong());
            spans.merge(number, span, Span::with);
            highestDeadline = Math.max(highestDeadline, span.deadline);
        }
    }

    private void raise(int slot, long seq) {
        boolean hasRoom = highestSeqs.size() < SLOTS || highestSeqs.containsKey(slot);
        highestSeqs.mergeLong(hasRoom ? slot : slot % SLOTS, seq, Math::max);
    }

    private long highestSeqIn(int slot) {
        return Math.max(highestSeqs.getOrDefault(slot, -1), highestSeqs.getOrDefault(slot % SLOTS, -1));
    }

    private void joinTheClosestSpans() {
        List<Long> numbers = List.copyOf(spans.keySet());
        List<Span> all = List.copyOf(spans.values());
        int later = IntStream.range(1, all.size())
                .boxed()
                .min(Comparator.comparingLong(at -> all.get(at - 1).distanceTo(all.get(at))))
                .orElseThrow();
        spans.remove(numbers.get(later - 1));
        spans.put(numbers.get(later), all.get(later).with(all.get(later - 1)));
    }

    private static int slotOf(String sensor) {
        return Math.floorMod(HashCommon.mix(sensor.hashCode()), SLOT_NUMBERS);
    }

    private static TableRow.Key keyOf(int shard, long part) {
        return new TableRow.Key(Table.EXPIRIES, shard, part);
    }
}
