package harborwatch.benchmarks.tracker;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import harborwatch.checker.offline.OfflineRun;
import harborwatch.checker.offline.Partitioning;
import harborwatch.checker.offline.TrackerGroup;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;
import harborwatch.tracking.Step;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times trackers on one thread through the phases of a recorded storm. The arguments are a seed and, optionally, the
 * numbers of objects, trackers and rounds, and the percentage of packets that an overloaded cluster keeps. Only the first
 * round includes the compiler's start. Two builds that print one digest have published the same.
 */
public final class TrackerSpeed {
    static final int USUAL_TRACKERS = 6;
    static final List<Phase> PHASES = List.of(
            new Phase("new", 10),
            new Phase("calm", 30),
            new Phase("silence", 40),
            new Phase("flush", 10),
            new Phase("after", 10));

    /** Between a tracker's steps, a node's other work replaces what is in the core's own caches. */
    private final long[] otherWork = new long[1 << 18];

    private final TrackerGroup trackers;
    private final Hasher digest = Hashing.murmur3_128().newHasher();
    private long nowMs = OfflineRun.START_MS;

    record Phase(String name, int seconds) {
        int steps() {
            return (int) (seconds * 1000L / OfflineRun.STEP_MS);
        }
    }

    TrackerSpeed(int trackerCount) {
        trackers = new TrackerGroup(new Partitioning(trackerCount, 9), DoubleOdds.FITTED);
    }

    public static void main(String[] args) {
        List<Observations> steps =
                record(Long.parseLong(args[0]), argument(args, 1, Scenarios.TESSALY_OBJECTS), argument(args, 4, 100));
        for (int round = 0; round < argument(args, 3, 1); round++) {
            new TrackerSpeed(argument(args, 2, USUAL_TRACKERS)).replay(steps);
        }
    }

    private static int argument(String[] args, int index, int usual) {
        return index < args.length ? Integer.parseInt(args[index]) : usual;
    }

    static List<Observations> record(long seed, int objects, int keptPercent) {
        var random = new SplittableRandom(seed);
        var storm = Scenarios.named("tessaly-storm", objects).with(Storms.USUAL.firstEndingAt(80_000));
        var simulation = new Simulation(storm.withSeed(seed), OfflineRun.START_MS);
        var steps = new ArrayList<Observations>();
        while (steps.size() < PHASES.stream().mapToInt(Phase::steps).sum()) {
            var admitted = new Observations();
            steps.add(admitted);
            simulation.advanceTo(
                    OfflineRun.START_MS + steps.size() * OfflineRun.STEP_MS,
                    packet -> {
                        boolean kept = random.nextInt(100) < keptPercent;
                        for (int row = 0; kept && row < packet.rows().size(); row++) {
                            if (OfflineRun.isAdmitted(packet, row)) {
                                admitted.add(packet.rows(), row);
                            }
                        }
                    },
                    _ -> {});
        }
        return steps;
    }

    private void replay(List<Observations> steps) {
        System.out.print("us an observation:");
        int first = 0;
        for (Phase phase : PHASES) {
            long nanos = trackers.trackerNanos();
            List<Observations> part = steps.subList(first, first + phase.steps());
            part.forEach(this::play);
            print(phase.name, trackers.trackerNanos() - nanos, part);
            first += phase.steps();
        }
        print("all", trackers.trackerNanos(), steps);
        System.out.printf(" %.2f s in all, digest %s%n", trackers.trackerNanos() * 1e-9, digest());
        timeLeftTracks();
    }

    /** All reports stop, as when an area is refused. */
    private void timeLeftTracks() {
        System.out.print("  with no more reports, ms a second:");
        int fromS = 0;
        for (int untilS : new int[] {10, 30, 80, 200}) {
            long nanos = trackers.trackerNanos();
            for (long step = 0; step < (untilS - fromS) * 1000L / OfflineRun.STEP_MS; step++) {
                nowMs += OfflineRun.STEP_MS;
                trackers.step(nowMs, _ -> {});
            }
            System.out.printf(" until %d s %.1f,", untilS, (trackers.trackerNanos() - nanos) * 1e-6 / (untilS - fromS));
            fromS = untilS;
        }
        System.out.println();
    }

    /** Only once. */
    String digest() {
        return "%016x".formatted(digest.hash().asLong());
    }

    /** Returns the nanoseconds that the trackers took. */
    long play(Observations batch) {
        long before = trackers.trackerNanos();
        for (int row = 0; row < batch.size(); row++) {
            trackers.route(batch, row);
        }
        nowMs += OfflineRun.STEP_MS;
        trackers.step(nowMs, this::publish);
        return trackers.trackerNanos() - before;
    }

    private void publish(Step step) {
        var out = new ByteWriter();
        step.changes().write(out);
        step.lineage().write(out);
        step.revisions().write(out);
        digest.putBytes(out.view());
        for (int word = 0; word < otherWork.length; word += 8) {
            otherWork[word]++;
        }
    }

    private static void print(String phase, long nanos, List<Observations> steps) {
        long observations = steps.stream().mapToLong(Observations::size).sum();
        System.out.printf(" %s %.2f,", phase, nanos * 1e-3 / (double) observations);
    }
}
