package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Lineage;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Which sensors fed each slot of a {@link Minute}. A slot's first few lie together in one flat array. */
final class Contributors {
    private static final int SENSORS_PER_SLOT = 6;
    private static final int MAX_FURTHER_SENSORS = 250;
    // An entry is a sensor's number plus one, a count, and the milliseconds from the first count to the last report.
    private static final int FIELD_BITS = 21;
    private static final int SENSOR_SHIFT = 2 * FIELD_BITS;
    private static final long FIELD = (1 << FIELD_BITS) - 1;

    private final List<String> names = new ArrayList<>();
    private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>();
    private final Int2ObjectOpenHashMap<LongArrayList> further = new Int2ObjectOpenHashMap<>();
    private long[] entries = new long[0];
    private long startTime;

    /** Counts the entries whose row has a slot here. */
    void count(Lineage lineage, int[] slotOfRow, long logTime) {
        if (names.isEmpty()) {
            startTime = logTime;
        }
        long elapsed = Math.clamp(logTime - startTime, 0, FIELD);
        String sensor = "";
        int number = 0;
        for (int entry = 0; entry < lineage.size(); entry++) {
            int slot = slotOfRow[lineage.trackRow(entry)];
            if (slot != TrackTable.ABSENT) {
                if (!sensor.equals(lineage.sensor(entry))) {
                    sensor = lineage.sensor(entry);
                    number = numberOf(sensor);
                }
                if (number != 0) {
                    add(slot, (long) number << SENSOR_SHIFT | 1L << FIELD_BITS | elapsed);
                }
            }
        }
    }

    /** For {@link Minute#prefetch}. */
    long peek(int slot) {
        return slot * SENSORS_PER_SLOT < entries.length ? entries[slot * SENSORS_PER_SLOT] : 0;
    }

    List<Contribution> of(int slot) {
        return entriesOf(slot)
                .mapToObj(entry -> new Contribution(
                        names.get((int) (entry >> SENSOR_SHIFT) - 1),
                        (int) ((entry >> FIELD_BITS) & FIELD),
                        startTime + (entry & FIELD)))
                .toList();
    }

    void write(ByteWriter out, int slots) {
        out.putLong(startTime).putVarint(names.size());
        names.forEach(out::putString);
        for (int slot = 0; slot < slots; slot++) {
            int end = Math.min((slot + 1) * SENSORS_PER_SLOT, entries.length);
            for (int at = slot * SENSORS_PER_SLOT; at < end && entries[at] != 0; at++) {
                out.putVarint(entries[at]);
            }
            further.getOrDefault(slot, LongArrayList.of()).forEach((long entry) -> out.putVarint(entry));
            out.putVarint(0);
        }
    }

    void read(ByteReader in, int slots) {
        startTime = in.getLong();
        for (int left = in.getCount(); left > 0; left--) {
            numberOf(in.getString());
        }
        for (int slot = 0; slot < slots; slot++) {
            for (long entry = in.getVarint(); entry != 0; entry = in.getVarint()) {
                add(slot, entry);
            }
        }
    }

    private LongStream entriesOf(int slot) {
        int from = Math.min(slot * SENSORS_PER_SLOT, entries.length);
        LongStream first = Arrays.stream(entries, from, Math.min(from + SENSORS_PER_SLOT, entries.length))
                .takeWhile(entry -> entry != 0);
        LongArrayList more = further.get(slot);
        return more == null ? first : LongStream.concat(first, more.longStream());
    }

    private void add(int slot, long entry) {
        int from = slot * SENSORS_PER_SLOT;
        if (from >= entries.length) {
            entries = Arrays.copyOf(entries, 2 * (from + SENSORS_PER_SLOT));
        }
        if (!addWithin(entries, from, from + SENSORS_PER_SLOT, entry)) {
            LongArrayList more = further.computeIfAbsent(slot, _ -> new LongArrayList());
            if (!addWithin(more.elements(), 0, more.size(), entry) && more.size() < MAX_FURTHER_SENSORS) {
                more.add(entry);
            }
        }
    }

    /** False if the range is full of other sensors. */
    private static boolean addWithin(long[] table, int from, int to, long entry) {
        for (int at = from; at < to; at++) {
            if (table[at] == 0 || (table[at] >> SENSOR_SHIFT) == (entry >> SENSOR_SHIFT)) {
                long room = FIELD - ((entry >> FIELD_BITS) & FIELD);
                table[at] = entry + (Math.min((table[at] >> FIELD_BITS) & FIELD, room) << FIELD_BITS);
                return true;
            }
        }
        return false;
    }

    /** Zero once the numbers have run out. */
    private int numberOf(String sensor) {
        int number = numbers.getInt(sensor);
        if (number == 0 && names.size() < FIELD) {
            names.add(sensor);
            number = names.size();
            numbers.put(sensor, number);
        }
        return number;
    }
}
