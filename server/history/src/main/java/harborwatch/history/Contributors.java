package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which sensors fed each slot of a {@link Minute}. A slot's first few form a little hash table in one flat array. */
final class Contributors {
    private static final int SENSORS_PER_SLOT = 16;
    private static final int MAX_FURTHER_SENSORS = 250;
    static final int MAX_SENSORS = SENSORS_PER_SLOT + MAX_FURTHER_SENSORS;
    // An entry is a sensor's number plus one, a count, and the milliseconds from the start time to the last report.
    private static final int FIELD_BITS = 21;
    private static final int SENSOR_SHIFT = 2 * FIELD_BITS;
    private static final long FIELD = (1 << FIELD_BITS) - 1;

    /** Leaves room for reports from before a track was shown. */
    private static final long START_BEFORE_FIRST_MS = 600_000;

    // Counting each report as it comes would miss the cache each time. So many slots' entries stay in it, while so many
    // reports are counted.
    private static final int GROUP_BITS = 9;
    private static final int REPORTS_AT_ONCE = 8_192;

    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> numbers = new HashMap<>();
    private final Int2ObjectOpenHashMap<LongArrayList> further = new Int2ObjectOpenHashMap<>();
    private long[] entries;
    private long startTime;

    /** By group of slots: reports that are not yet counted, each with its slot in the group added to its count. */
    private LongArrayList[] waiting = {};

    Contributors(int expectedSlots) {
        entries = new long[expectedSlots * SENSORS_PER_SLOT];
    }

    /** Stands for some reports of a sensor. */
    long entry(String sensor, int reports, long logTime) {
        if (names.isEmpty()) {
            startTime = logTime - START_BEFORE_FIRST_MS;
        }
        return (long) numberOf(sensor) << SENSOR_SHIFT
                | Math.min(reports, FIELD) << FIELD_BITS
                | Math.clamp(logTime - startTime, 0, FIELD);
    }

    void add(int slot, Contribution reports) {
        add(slot, entry(reports.sensor(), reports.reports(), reports.last()));
    }

    /** Takes the {@link #entry} of one report. */
    void addReport(int slot, long entry) {
        int group = slot >>> GROUP_BITS;
        if (group >= waiting.length) {
            addGroups(group + 1);
        }
        LongArrayList reports = waiting[group];
        reports.add(entry + ((slot & ((1 << GROUP_BITS) - 1L)) << FIELD_BITS));
        if (reports.size() == REPORTS_AT_ONCE) {
            settle(group);
        }
    }

    /** Counts what is waiting, so that reads change nothing. */
    void settle() {
        for (int group = 0; group < waiting.length; group++) {
            settle(group);
        }
    }

    private void addGroups(int count) {
        int known = waiting.length;
        waiting = Arrays.copyOf(waiting, count);
        for (int group = known; group < count; group++) {
            waiting[group] = new LongArrayList();
        }
    }

    private void settle(int group) {
        if (group < waiting.length && !waiting[group].isEmpty()) {
            long[] reports = waiting[group].elements();
            for (int i = 0, count = waiting[group].size(); i < count; i++) {
                long inGroup = ((reports[i] >> FIELD_BITS) & FIELD) - 1;
                add((group << GROUP_BITS) + (int) inGroup, reports[i] - (inGroup << FIELD_BITS));
            }
            waiting[group].clear();
        }
    }

    private void add(int slot, long entry) {
        int from = slot * SENSORS_PER_SLOT;
        if (from >= entries.length) {
            entries = Arrays.copyOf(entries, (slot + slot / 2 + 1) * SENSORS_PER_SLOT);
        }
        int home = from + ((int) (entry >> SENSOR_SHIFT) & (SENSORS_PER_SLOT - 1));
        if (!addAt(entries, home, entry)) {
            addAfter(slot, home, entry);
        }
    }

    /** Brings a slot's entries into the cache. */
    long peek(int slot) {
        int from = slot * SENSORS_PER_SLOT;
        return from < entries.length
                ? entries[from] + entries[from + SENSORS_PER_SLOT / 2] + entries[from + SENSORS_PER_SLOT - 1]
                : 0;
    }

    List<Contribution> of(int slot) {
        var all = new ArrayList<Contribution>();
        long[] found = entriesOf(slot);
        // By the sensors' numbers, which are the same after a restart.
        Arrays.sort(found);
        for (long entry : found) {
            all.add(new Contribution(
                    names.get((int) (entry >> SENSOR_SHIFT) - 1),
                    (int) ((entry >> FIELD_BITS) & FIELD),
                    startTime + (entry & FIELD)));
        }
        return all;
    }

    /** How another replica's entries become these. */
    record Source(int[] numbers, long laterMs) {}

    void writeNames(ByteWriter out) {
        out.putLong(startTime).putVarint(names.size());
        names.forEach(out::putString);
    }

    Source readNames(ByteReader in) {
        settle();
        long theirStart = in.getLong();
        startTime = names.isEmpty() ? theirStart : startTime;
        int[] ours = new int[in.getCount() + 1];
        for (int theirs = 1; theirs < ours.length; theirs++) {
            ours[theirs] = numberOf(in.getString());
        }
        return new Source(ours, theirStart - startTime);
    }

    void writeSlot(ByteWriter out, int slot) {
        long[] found = entriesOf(slot);
        out.putVarint(found.length);
        for (long entry : found) {
            out.putVarint((entry >> SENSOR_SHIFT) << FIELD_BITS | (entry & FIELD));
            out.putVarint((entry >> FIELD_BITS) & FIELD);
        }
    }

    /** Replaces the slot's entries. */
    void readSlot(ByteReader in, int slot, Source source) {
        if (slot * SENSORS_PER_SLOT < entries.length) {
            Arrays.fill(entries, slot * SENSORS_PER_SLOT, (slot + 1) * SENSORS_PER_SLOT, 0);
            further.remove(slot);
        }
        for (int left = in.getCount(); left > 0; left--) {
            long sensorAndTime = in.getVarint();
            add(
                    slot,
                    (long) source.numbers[(int) (sensorAndTime >> FIELD_BITS)] << SENSOR_SHIFT
                            | in.getVarint() << FIELD_BITS
                            | Math.clamp((sensorAndTime & FIELD) + source.laterMs, 0, FIELD));
        }
    }

    void write(ByteWriter out, int slots) {
        writeNames(out);
        for (int slot = 0; slot < slots; slot++) {
            for (long entry : entriesOf(slot)) {
                out.putVarint(entry);
            }
            out.putVarint(0);
        }
    }

    void read(ByteReader in, int slots) {
        var _ = readNames(in);
        for (int slot = 0; slot < slots; slot++) {
            for (long entry = in.getVarint(); entry != 0; entry = in.getVarint()) {
                add(slot, entry);
            }
        }
    }

    private long[] entriesOf(int slot) {
        settle(slot >>> GROUP_BITS);
        LongArrayList more = further.get(slot);
        long[] found = new long[SENSORS_PER_SLOT + (more == null ? 0 : more.size())];
        int count = 0;
        for (int at = slot * SENSORS_PER_SLOT; at < Math.min((slot + 1) * SENSORS_PER_SLOT, entries.length); at++) {
            found[count] = entries[at];
            count += Long.signum(entries[at] >> SENSOR_SHIFT);
        }
        for (int i = 0; more != null && i < more.size(); i++) {
            found[count++] = more.getLong(i);
        }
        return Arrays.copyOf(found, count);
    }

    private void addAfter(int slot, int home, long entry) {
        for (int step = 1; step < SENSORS_PER_SLOT; step++) {
            if (addAt(entries, slot * SENSORS_PER_SLOT + ((home + step) & (SENSORS_PER_SLOT - 1)), entry)) {
                return;
            }
        }
        LongArrayList more = further.computeIfAbsent(slot, _ -> new LongArrayList());
        for (int at = 0; at < more.size(); at++) {
            if (addAt(more.elements(), at, entry)) {
                return;
            }
        }
        if (more.size() < MAX_FURTHER_SENSORS && entry >> SENSOR_SHIFT != 0) {
            more.add(entry);
        }
    }

    /** False if the place is another sensor's. */
    private static boolean addAt(long[] table, int at, long entry) {
        long known = table[at];
        if ((known ^ entry) >> SENSOR_SHIFT != 0 && known != 0) {
            return false;
        }
        long room = FIELD - ((entry >> FIELD_BITS) & FIELD);
        table[at] = entry + (Math.min((known >> FIELD_BITS) & FIELD, room) << FIELD_BITS);
        return true;
    }

    /** Zero once the numbers have run out. */
    private int numberOf(String sensor) {
        int number = numbers.getOrDefault(sensor, 0);
        if (number == 0 && names.size() < FIELD) {
            names.add(sensor);
            number = names.size();
            numbers.put(sensor, number);
        }
        return number;
    }
}
