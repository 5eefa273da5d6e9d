package harborwatch.benchmarks.views;

import harborwatch.checker.offline.Partitioning;
import harborwatch.checker.offline.TrackerGroup;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.tracking.existence.DoubleOdds;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The least that an update can cost a node with officers: if it encodes each commit itself, or if it gets the owner's records.
 * Neither has handoffs, names, links or screens. See journal/encoding-once.md.
 */
public final class TileFloors {
    private static final long START_MS = 1_800_000_000_000L;
    private static final int BEAT_MS = 25;
    private static final int BEATS = 600;
    private static final int MOST_TRACKS = 1 << 19;
    private static final int RECORD_WORDS = 2;

    private final Long2IntOpenHashMap slots = new Long2IntOpenHashMap();
    private final TrackRows table = new TrackRows();
    private final TrackRows unpacked = new TrackRows();
    private final long[] kept = new long[MOST_TRACKS * RECORD_WORDS];
    private final int[] stamps = new int[MOST_TRACKS];
    private final ByteWriter records = new ByteWriter();
    private final long[] othersMemory = new long[4 << 20];

    private TileFloors() {}

    public static void main(String[] args) {
        List<List<PackedRows>> beats = track();
        long updates =
                beats.stream().flatMap(List::stream).mapToLong(PackedRows::size).sum();
        var floors = new TileFloors();
        for (int run = 0; run < 4; run++) {
            long ownNanos = 0;
            long passedNanos = 0;
            for (List<PackedRows> commits : beats) {
                ownNanos += floors.time(() -> commits.forEach(floors::applyAndEncode));
                passedNanos += floors.time(floors::keepRecords);
                floors.records.clear();
            }
            System.out.printf(
                    "ns an update: %d to apply and encode, %d to keep the owner's record%n",
                    ownNanos / updates, passedNanos / updates);
        }
    }

    private static List<List<PackedRows>> track() {
        var simulation = new Simulation(Scenarios.named("tessaly"), START_MS);
        var trackers = new TrackerGroup(new Partitioning(6, 9), DoubleOdds.FITTED);
        var beats = new ArrayList<List<PackedRows>>();
        for (long nowMs = START_MS; beats.size() < BEATS; nowMs += BEAT_MS) {
            simulation.advanceTo(
                    nowMs,
                    packet ->
                            IntStream.range(0, packet.rows().size()).forEach(row -> trackers.route(packet.rows(), row)),
                    _ -> {});
            var commits = new ArrayList<PackedRows>();
            trackers.step(nowMs, step -> commits.add(PackedRows.of(step.changes())));
            beats.add(commits);
        }
        return beats;
    }

    /** With the caches as cold as a node's other work leaves them. */
    private long time(Runnable work) {
        for (int word = 0; word < othersMemory.length; word += 8) {
            othersMemory[word]++;
        }
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }

    private void applyAndEncode(PackedRows commit) {
        TrackRows rows = commit.unpackInto(unpacked);
        int[] found = new int[rows.size()];
        Arrays.setAll(found, row -> slots.computeIfAbsent(rows.id(row), (long id) -> table.add(id)));
        for (int row = 0; row < found.length; row++) {
            table.update(found[row], rows, row);
            stamps[found[row]]++;
            records.putVarint(found[row])
                    .putLong(rows.time(row) << 32 | rows.version(row) << 16 | Math.round(rows.eastMps(row)));
            records.putInt(rows.latE7(row) << 13 | (rows.lonE7(row) >> 3 & 0xffff));
        }
    }

    /** A node that passes records on must still keep each track's last, for new, slow and large views. */
    private void keepRecords() {
        for (var in = new ByteReader(records.view()); in.remaining() > 0; ) {
            int slot = in.getVarintAsInt();
            kept[slot * RECORD_WORDS] = in.getLong();
            kept[slot * RECORD_WORDS + 1] = in.getInt();
            stamps[slot]++;
        }
    }
}
