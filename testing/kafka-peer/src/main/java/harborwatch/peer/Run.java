package harborwatch.peer;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.Latency;
import harborwatch.checker.run.NodeUsage;
import harborwatch.checker.run.Report;
import harborwatch.checker.run.Subject;
import harborwatch.checker.run.Trial;
import harborwatch.simulator.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.HdrHistogram.Histogram;

/** One system's turn: it warms up, is measured, and then loses a machine. */
record Run(Scenario scenario, int warmUpS, int steadyS, int faultS, Fault fault, int victim) {
    private static final long CONNECT_MS = 4_000;
    /** What is sent just before a fault is held up by it. */
    private static final int GUARD_S = 2;
    /** The peer refuses nothing, so it may be far behind when sending ends. That is delay, and not loss. */
    private static final long DRAIN_MS = 300_000;

    enum Fault {
        KILL,
        STOP
    }

    /** The first four figures are from before the fault. */
    record Result(
            Histogram latency,
            double perSecond,
            double cores,
            double largestGib,
            Fault fault,
            long stallMs,
            long worstWindowP99,
            double unsavedShare,
            Set<Breach> breaches) {}

    Result of(Contender contender, Processes processes) throws IOException, InterruptedException {
        InstantSource clock = InstantSource.system();
        try (Subject subject = contender.start(processes);
                var trial = new Trial(List.of(scenario), subject, false, clock.millis() + CONNECT_MS, clock);
                var usage = new NodeUsage(processes.folder(), trial::elapsedMs)) {
            int steadyEndS = warmUpS + steadyS;
            Thread.sleep((steadyEndS + GUARD_S) * 1000L - trial.elapsedMs());
            if (faultS > 0) {
                processes.signal(victim, fault.name());
                Thread.sleep(faultS * 1000L);
            }
            IntPredicate steady = second -> second >= warmUpS && second < steadyEndS;
            IntPredicate failing = second -> second >= steadyEndS;
            Report report = trial.finish(steady, DRAIN_MS);
            Files.writeString(processes.log("report"), report.text(warmUpS) + report.timeline());
            Latency latency = report.latency();
            return new Result(
                    latency.during(steady),
                    (double) latency.during(steady).getTotalCount() / steadyS,
                    usage.cores(warmUpS * 1000L, steadyEndS * 1000L),
                    usage.peakGib(0, steadyEndS * 1000L),
                    fault,
                    latency.longestStallMs(failing),
                    latency.worstWindowP99(failing),
                    report.tally().timelyUnsavedShare(),
                    report.findings().breaches());
        }
    }
}
