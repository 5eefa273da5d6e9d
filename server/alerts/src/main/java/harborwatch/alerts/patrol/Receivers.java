package harborwatch.alerts.patrol;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * When each sensor has heard transponders. A silence counts only while its receiver hears others, since a dead receiver and an
 * outage of the cluster look like silence too. The others may all be on other shards, which are asked when that matters.
 */
final class Receivers {
    /** A fix shows that its receiver works for so long. */
    private static final long VOUCHED_MS = 15_000;

    private static final long KEPT_MS = 3_600_000;
    private static final int MOST = 2_000;
    private static final int MOST_SPELLS = 64;

    private static final class Reception {
        final RangeSet<Long> spells = TreeRangeSet.create();
        long newestMs;

        void add(long fromMs, long toMs) {
            spells.add(Range.closed(fromMs, toMs));
            if (spells.asRanges().size() > MOST_SPELLS) {
                spells.remove(spells.asRanges().iterator().next());
            }
        }
    }

    private final int shard;
    private final Tables tables;
    private final Map<String, Reception> bySensor = new LinkedHashMap<>();
    private final SortedSet<String> wanted = new TreeSet<>();

    Receivers(int shard, Tables tables) {
        this.shard = shard;
        this.tables = tables;
        tables.rows(Table.RECEIVERS).forEach(row -> read(new ByteReader(row.payload())));
    }

    void hear(String sensor, long timeMs) {
        Reception reception = receptionOf(sensor);
        // A step back by more than any report is late comes from a clock that was wrong.
        if (reception != null && (timeMs >= reception.newestMs + 500 || timeMs < reception.newestMs - 4 * VOUCHED_MS)) {
            reception.newestMs = timeMs;
            reception.add(timeMs, timeMs + VOUCHED_MS);
            tables.put(TableRow.onShard(keyOf(sensor), shard, ByteWriter.bytesOf(out -> write(sensor, out))));
        }
    }

    /** Whether it still hears others, and has done so for a time since {@code silentSinceMs} with no gap of over half that. */
    boolean hasHeardOthers(String sensor, long silentSinceMs, long forMs, long timeMs) {
        Reception reception = bySensor.get(sensor);
        if (reception == null) {
            return false;
        }
        long startMs = timeMs;
        for (Range<Long> spell : reception.spells.asDescendingSetOfRanges()) {
            if (startMs - spell.upperEndpoint() > Math.max(0, forMs / 2 - VOUCHED_MS)) {
                break;
            }
            startMs = spell.lowerEndpoint();
        }
        long lastMs = reception.spells.span().upperEndpoint() - VOUCHED_MS;
        return lastMs - silentSinceMs >= forMs && lastMs - startMs >= Math.min(forMs, MOST_SPELLS * VOUCHED_MS);
    }

    void askAfter(String sensor) {
        wanted.add(sensor);
    }

    /** The sensors that other shards are to be asked about now. */
    List<String> takeQuestions() {
        List<String> questions = List.copyOf(wanted);
        wanted.clear();
        return questions;
    }

    /** Writes nothing of a sensor that is unknown here. */
    void write(String sensor, ByteWriter out) {
        Reception reception = bySensor.get(sensor);
        if (reception != null) {
            out.putString(sensor).putVarint(reception.spells.asRanges().size());
            reception
                    .spells
                    .asRanges()
                    .forEach(spell -> out.putVarint(spell.lowerEndpoint()).putVarint(spell.upperEndpoint()));
        }
    }

    /** Adds what was written, here or on another shard. Takes the rest of the input. */
    void read(ByteReader in) {
        while (in.remaining() > 0) {
            Reception reception = Objects.requireNonNullElseGet(receptionOf(in.getString()), Reception::new);
            for (int left = in.getCount(); left > 0; left--) {
                reception.add(in.getVarint(), in.getVarint());
            }
        }
    }

    void trim(long nowMs) {
        for (var each = bySensor.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<String, Reception> entry = each.next();
            Reception reception = entry.getValue();
            // What lies further ahead was dated by a wrong clock.
            reception.spells.remove(Range.greaterThan(nowMs + 2 * VOUCHED_MS));
            if (!reception.spells.intersects(Range.atLeast(nowMs - KEPT_MS))) {
                tables.delete(keyOf(entry.getKey()));
                each.remove();
            }
        }
    }

    private TableRow.Key keyOf(String sensor) {
        return new TableRow.Key(
                Table.RECEIVERS,
                shard,
                Hashing.farmHashFingerprint64().hashUnencodedChars(sensor).asLong() >>> 1);
    }

    private @Nullable Reception receptionOf(String sensor) {
        return bySensor.size() < MOST ? bySensor.computeIfAbsent(sensor, _ -> new Reception()) : bySensor.get(sensor);
    }
}
