package harborwatch.benchmarks.records;

import harborwatch.checker.offline.OfflineRun;
import harborwatch.checker.offline.Partitioning;
import harborwatch.history.ShardHistory;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.CommittedTracks;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.log.ForgetfulStore;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.tracking.Step;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The CPU that one shard's records take outside the tracker: to encode them, and to apply them on one replica. The
 * arguments are a seed and, optionally, the observations a second from its 10,000 objects and the number of rounds. The
 * store discards what it is given.
 */
public final class RecordPath {
    private static final int OBJECTS = 10_000;
    /** A whole minute becomes final and is written in this time. */
    private static final int SECONDS = 110;

    /** Between a shard's commits, a node's other work replaces what is in the core's own caches. */
    private final long[] otherWork = new long[1 << 19];

    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private final SegmentEncoder segments = new SegmentEncoder();
    private final ByteWriter scratch = new ByteWriter();
    private final CommittedTracks table = new CommittedTracks();
    private final ShardHistory history = new ShardHistory(0, new ForgetfulStore(), _ -> 0);
    private long rowBytes;
    private long observationBytes;
    private long sequence;

    private record Recorded(
            long logTime, TrackRows rows, ByteBuffer observations, ByteBuffer lineage, ByteBuffer revisions) {}

    private RecordPath() {}

    public static void main(String[] args) {
        var scenario = Scenarios.named("tessaly", OBJECTS).withSeed(Long.parseLong(args[0]));
        var run = new OfflineRun(
                scenario.withRate(args.length > 1 ? Double.parseDouble(args[1]) : 67_000), Partitioning.ONE_TRACKER);
        var steps = new ArrayList<Recorded>();
        run.play(SECONDS, step -> steps.add(record(step, run.nowMs())));
        for (int round = 0; round < (args.length > 2 ? Integer.parseInt(args[2]) : 3); round++) {
            new RecordPath().replay(steps, (double) run.observations());
        }
    }

    private static Recorded record(Step step, long logTime) {
        var observations = new ByteWriter();
        step.observations().write(observations);
        var revisions = new ByteWriter();
        step.revisions().write(revisions);
        return new Recorded(
                logTime,
                step.changes().copy(),
                ByteBuffer.wrap(observations.toBytes()),
                step.lineage().encode(),
                revisions.view());
    }

    private void replay(List<Recorded> steps, double observations) {
        for (Recorded step : steps) {
            Commit commit = encode(step);
            for (int word = 0; word < otherWork.length; word += 8) {
                otherWork[word]++;
            }
            time("table", () -> table.add(commit));
            time("history", () -> history.onCommit(commit));
        }
        System.out.print("ns an observation:");
        nanos.forEach((part, sum) -> System.out.printf(" %s %.0f,", part, sum / observations));
        System.out.printf(
                " bytes: rows %.1f, observations %.1f%n", rowBytes / observations, observationBytes / observations);
    }

    /** From fresh copies, which are in the cache as a tracker's output is. */
    private Commit encode(Recorded step) {
        TrackRows rows = step.rows.copy();
        scratch.clear();
        time("packing rows", () -> PackedRows.write(scratch, rows));
        rowBytes += scratch.size();
        TrackedObservations applied = TrackedObservations.read(new ByteReader(step.observations));
        var part = new ByteWriter(32 * applied.size());
        time("encoding observations", () -> part.putBytes(segments.encode(applied, step.logTime)));
        observationBytes += part.size();
        ByteBuffer none = ByteBuffer.allocate(0);
        return new Commit(
                0,
                sequence++,
                new LogPosition(sequence, sequence),
                1,
                step.logTime,
                ShardCounters.ZERO,
                PackedRows.take(new ByteReader(scratch.toBytes())),
                new long[0],
                step.lineage,
                part.view(),
                step.revisions,
                none,
                none,
                none,
                Commit.VERSION,
                none);
    }

    private void time(String part, Runnable work) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        nanos.merge(part, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start, Long::sum);
    }
}
