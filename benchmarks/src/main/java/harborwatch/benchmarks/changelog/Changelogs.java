package harborwatch.benchmarks.changelog;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.tracking.AssignmentLog;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracker;
import java.util.concurrent.atomic.AtomicLong;

/** One shard's load through both changelogs: the bytes of each, a standby's time, and whether the two agree. */
final class Changelogs {
    private static final long START_MS = 1_800_000_000_000L;

    public static void main(String[] args) {
        var scenario = Scenarios.named("tessaly", 10_000).withSeed(Long.parseLong(args[0])).withRate(400_000 / 6.0);
        var simulation = new Simulation(scenario, START_MS);
        var tracker = new Tracker(Territory.EVERYWHERE, new AtomicLong()::incrementAndGet);
        var standby = new AssignmentLog.Standby();
        var table = new TrackTable();
        var batch = new Observations();
        var out = new ByteWriter();
        double[] sums = new double[7];
        for (long nowMs = START_MS; nowMs < START_MS + 90_000; nowMs += 25) {
            batch.clear();
            simulation.advanceTo(nowMs, packet -> batch.addAll(packet.rows()), _ -> {});
            tracker.observe(batch, nowMs);
            TrackRows changes = tracker.finishStep(nowMs).changes();
            out.clear();
            changes.write(out);
            byte[] rowEntry = out.toBytes();
            byte[] assignmentEntry = tracker.assignments().seal(changes);

            long began = System.nanoTime();
            TrackRows rows = TrackRows.read(new ByteReader(rowEntry));
            for (int row = 0; row < rows.size(); row++) {
                if (rows.status(row).isFinal()) {
                    table.remove(rows.id(row));
                } else {
                    table.put(rows, row);
                }
            }
            long between = System.nanoTime();
            TrackRows again = standby.apply(assignmentEntry, nowMs);
            long ended = System.nanoTime();

            int astray = 0;
            for (int row = 0; row < again.size(); row++) {
                int truth = table.rowOf(again.id(row));
                boolean sameMoment = truth >= 0 && table.rows().time(truth) == again.time(row);
                astray += sameMoment && Math.abs(table.rows().latE7(truth) - again.latE7(row)) > 90 ? 1 : 0;
            }
            double[] step = {
                batch.size(), rowEntry.length, assignmentEntry.length, between - began, ended - between, astray, again.size()
            };
            for (int i = 0; i < sums.length && nowMs > START_MS + 40_000; i++) {
                sums[i] += step[i];
            }
        }
        System.out.printf(
                "an observation: rows %.1f B and %.0f ns; assignments %.1f B and %.0f ns; over 1 m apart: %.2f%%%n",
                sums[1] / sums[0], sums[3] / sums[0], sums[2] / sums[0], sums[4] / sums[0], 100 * sums[5] / sums[6]);
    }
}
