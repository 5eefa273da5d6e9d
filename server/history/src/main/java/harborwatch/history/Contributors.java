package harborwatch.history;

import harborwatch.model.Lineage;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Which sensors fed each slot of a {@link Minute}, up to twelve. Only the worker's replica keeps this, and only in
 * memory: it is back within a scan or two of a takeover.
 */
final class Contributors {
    private static final int SENSORS_PER_SLOT = 12;
    // An entry is a sensor's number plus one, a count, and the milliseconds from the first count to the last report.
    private static final int FIELD_BITS = 21;
    private static final int SENSOR_SHIFT = 2 * FIELD_BITS;
    private static final long FIELD = (1 << FIELD_BITS) - 1;

    private final List<String> names = new ArrayList<>();
    private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>();
    private long[] entries = new long[0];
    private long startTime;

    /** Counts the entries whose row has a slot here. */
    void count(Lineage lineage, int[] slotOfRow, long logTime) {
        if (names.isEmpty()) {
            startTime = logTime;
        }
        long elapsed = Math.min(logTime - startTime, FIELD);
        String sensor = "";
        int number = 0;
        for (int entry = 0; entry < lineage.size(); entry++) {
            int slot = slotOfRow[lineage.trackRow(entry)];
            if (slot != TrackTable.ABSENT) {
                if (!sensor.equals(lineage.sensor(entry))) {
                    sensor = lineage.sensor(entry);
                    number = numberOf(sensor);
                }
                count(slot, number, elapsed);
            }
        }
    }

    List<Contribution> of(int slot) {
        int from = Math.min(slot * SENSORS_PER_SLOT, entries.length);
        return Arrays.stream(entries, from, Math.min(from + SENSORS_PER_SLOT, entries.length))
                .filter(entry -> (entry >> SENSOR_SHIFT) != 0)
                .mapToObj(entry -> new Contribution(
                        names.get((int) (entry >> SENSOR_SHIFT) - 1),
                        (int) ((entry >> FIELD_BITS) & FIELD),
                        startTime + (entry & FIELD)))
                .toList();
    }

    private void count(int slot, long sensor, long elapsed) {
        int from = slot * SENSORS_PER_SLOT;
        if (from >= entries.length) {
            entries = Arrays.copyOf(entries, 2 * (from + SENSORS_PER_SLOT));
        }
        for (int at = from; at < from + SENSORS_PER_SLOT; at++) {
            if (entries[at] == 0 || (entries[at] >> SENSOR_SHIFT) == sensor) {
                long reports = Math.min(((entries[at] >> FIELD_BITS) & FIELD) + 1, FIELD);
                entries[at] = (sensor << SENSOR_SHIFT) | (reports << FIELD_BITS) | elapsed;
                return;
            }
        }
    }

    /** Zero, which makes no entry visible, once the numbers have run out. */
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
