package harborwatch.benchmarks.tracker;

import harborwatch.checker.offline.Partitioning;
import harborwatch.checker.offline.TrackerGroup;
import harborwatch.model.Observations;
import harborwatch.tracking.existence.DoubleOdds;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Searches valid but awkward traffic for what costs trackers most: it draws some at random, and then varies the
 * costliest. The arguments are a seed and a number of trials, or else the codes of some traffic to play again.
 */
public final class CostliestTraffic {
    private static final long START_MS = 1_800_000_000_137L;
    private static final long STEP_MS = 40;
    private static final long PLAYED_MS = 20_000;
    /** A trial is cut short once it has cost this much. */
    private static final long MOST_NANOS = 8_000_000_000L;

    private static final int KEPT = 5;
    private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();

    private record Trial(AwkwardTraffic traffic, double microsPerReport, long longestStepMs) {
        @Override
        public String toString() {
            return "%7.1f us a report, longest step %5d ms: %s".formatted(microsPerReport, longestStepMs, traffic);
        }
    }

    private CostliestTraffic() {}

    public static void main(String[] args) {
        if (args[0].length() == AwkwardTraffic.Trait.values().length) {
            List.of(args).forEach(code -> System.out.println(play(AwkwardTraffic.parse(code))));
            return;
        }
        var random = new SplittableRandom(Long.parseLong(args[0]));
        int count = Integer.parseInt(args[1]);
        var trials = new ArrayList<Trial>();
        for (int trial = 0; trial < count; trial++) {
            trials.add(play(
                    trial < Math.max(KEPT, count / 2)
                            ? AwkwardTraffic.draw(random)
                            : trials.get(random.nextInt(KEPT)).traffic.vary(random)));
            trials.sort(Comparator.comparingDouble(Trial::microsPerReport).reversed());
        }
        trials.subList(0, Math.min(count, KEPT)).forEach(System.out::println);
        System.out.println("median:\n" + trials.get(count / 2));
    }

    private static Trial play(AwkwardTraffic traffic) {
        var trackers = new TrackerGroup(new Partitioning(3, 9), DoubleOdds.FITTED);
        var random = new SplittableRandom(1);
        var batch = new Observations();
        long reports = 0;
        long nanos = 0;
        long longestNanos = 0;
        for (long elapsedMs = 0; elapsedMs < PLAYED_MS && nanos < MOST_NANOS; elapsedMs += STEP_MS) {
            traffic.report(elapsedMs, STEP_MS, START_MS + elapsedMs, random, batch);
            IntStream.range(0, batch.size()).forEach(row -> trackers.route(batch, row));
            reports += batch.size();
            long before = CPU.getCurrentThreadCpuTime();
            trackers.step(START_MS + elapsedMs, _ -> {});
            long stepNanos = CPU.getCurrentThreadCpuTime() - before;
            nanos += stepNanos;
            longestNanos = Math.max(longestNanos, stepNanos);
        }
        return new Trial(traffic, nanos * 1e-3 / reports, longestNanos / 1_000_000);
    }
}
