package harborwatch.benchmarks.load;

import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One coast's reports, simulated ahead of time. It is played as any number of coasts, each further east than the last and with sensors
 * and identities of its own. So a high rate costs neither the simulator's time nor much memory. Immutable once made.
 */
final class Tape {
    static final int MOST_COASTS = 24;

    /** Wider than the longest coast. */
    private static final int COASTS_APART_E7 = 60_000_000;

    private static final int IDENTITIES_APART = 500_000;
    private static final long RECORDED_FROM_MS = 1_800_000_000_000L;

    /** A packet, and when it is due after the start. */
    static final class Entry {
        final long dueMs;
        final Sensor sensor;
        private final byte[] rows;

        private Entry(long dueMs, Sensor sensor, byte[] rows) {
            this.dueMs = dueMs;
            this.sensor = sensor;
            this.rows = rows;
        }
    }

    /** Each of a sensor's reports has a slot, which counts from its first {@code seq}. */
    static final class Sensor {
        private final String name;
        private final IntArrayList firstDueMs = new IntArrayList();

        private Sensor(String name) {
            this.name = name;
        }

        String nameOn(int coast) {
            return "coast" + coast + "-" + name;
        }

        int slots() {
            return firstDueMs.size();
        }

        long firstDueMs(int slot) {
            return firstDueMs.getInt(slot);
        }
    }

    final List<Entry> entries = new ArrayList<>();
    private final Map<String, Sensor> sensors = new LinkedHashMap<>();

    Tape(Scenario scenario, int seconds) {
        new Simulation(scenario, RECORDED_FROM_MS)
                .advanceTo(RECORDED_FROM_MS + seconds * 1000L - 1, this::add, _ -> {});
    }

    static int slotOf(long seq) {
        return Math.toIntExact(seq - RECORDED_FROM_MS * 1_000);
    }

    /** The same water on another coast. */
    static Bbox on(int coast, Bbox box) {
        int eastE7 = coast * COASTS_APART_E7;
        return new Bbox(box.westE7() + eastE7, box.southE7(), box.eastE7() + eastE7, box.northE7());
    }

    Collection<Sensor> sensors() {
        return sensors.values();
    }

    static Observations play(Entry entry, int coast, long startMs) {
        Observations rows = ObservationCodec.read(new ByteReader(entry.rows));
        Arrays.fill(rows.sensor, entry.sensor.nameOn(coast).intern());
        for (int row = 0; row < rows.size(); row++) {
            rows.time[row] += startMs - RECORDED_FROM_MS;
            rows.lonE7[row] += coast * COASTS_APART_E7;
            if (Identity.needsText(rows.identity[row])) {
                rows.setIdentity(row, rows.identityText[row] + "C" + coast);
            } else if (rows.identity[row] != Identity.NONE) {
                rows.identity[row] += (long) coast * IDENTITIES_APART;
            }
        }
        return rows;
    }

    private void add(Packet packet) {
        Sensor sensor = sensors.computeIfAbsent(packet.sensor(), Sensor::new);
        int dueMs = (int) Math.max(1, packet.sendMs() - RECORDED_FROM_MS);
        for (int row = 0; row < packet.rows().size(); row++) {
            int slot = slotOf(packet.rows().seq[row]);
            while (sensor.slots() <= slot) {
                sensor.firstDueMs.add(0);
            }
            if (sensor.firstDueMs(slot) == 0) {
                sensor.firstDueMs.set(slot, dueMs);
            }
        }
        entries.add(new Entry(dueMs, sensor, ByteWriter.bytesOf(out -> ObservationCodec.write(out, packet.rows()))));
    }
}
