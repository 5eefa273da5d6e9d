package harborwatch.benchmarks.tracker;

import harborwatch.checker.offline.OfflineRun;
import harborwatch.checker.offline.Partitioning;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;

/** Times six trackers on one thread through the phases of Tessaly's storm. The argument is a seed. */
public final class TrackerSpeed {
    private final OfflineRun run;

    private TrackerSpeed(long seed) {
        Scenario storm = Scenarios.named("tessaly-storm").with(Storms.USUAL.firstEndingAt(80_000));
        run = new OfflineRun(storm.withSeed(seed), new Partitioning(6, 9));
    }

    public static void main(String[] args) {
        var speed = new TrackerSpeed(Long.parseLong(args[0]));
        speed.time("cold start", 10);
        speed.time("calm", 30);
        speed.time("silence", 40);
        speed.time("flush", 10);
        speed.time("after", 10);
        print("whole run", speed.run.trackers().trackerNanos(), speed.run.observations());
    }

    private void time(String phase, int seconds) {
        long nanos = run.trackers().trackerNanos();
        long observations = run.observations();
        run.play(seconds);
        print(phase, run.trackers().trackerNanos() - nanos, run.observations() - observations);
    }

    private static void print(String phase, long nanos, long observations) {
        System.out.printf("%-10s %.2f us an observation%n", phase, nanos * 1e-3 / (double) observations);
    }
}
