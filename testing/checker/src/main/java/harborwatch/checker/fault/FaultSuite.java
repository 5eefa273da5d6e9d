package harborwatch.checker.fault;

import harborwatch.checker.live.LiveCluster;
import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.Witness;
import harborwatch.checker.run.NodeUsage;
import harborwatch.checker.run.Report;
import harborwatch.checker.run.Trial;
import harborwatch.simulator.LiveSimulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** Runs fault cases, each on a fresh cluster of real processes under load. */
public final class FaultSuite {
    private static final double MOST_UNSAVED = 0.01;

    private final Plan plan;
    private final Installer installer;
    private final Consumer<String> out;

    /**
     * How a case went.
     *
     * @param stallMs the longest stall after the warm-up, for clients of the nodes that were not hurt
     * @param worstP99Ms those clients' p99 in their worst ten seconds
     */
    public record Outcome(FaultCase faultCase, Report report, long stallMs, long worstP99Ms) {
        public static final String HEADING =
                "case                  longest stall, ms  worst 10 s p99, ms   unsaved  verdict";

        public String summary() {
            String verdict =
                    report.passed() ? "passed" : "FAILED " + report.findings().breaches();
            return String.format(
                    Locale.ROOT,
                    "%-21s %,17d %,19d %8.3f%%  %s",
                    faultCase,
                    stallMs,
                    worstP99Ms,
                    100 * report.tally().timelyUnsavedShare(),
                    verdict);
        }
    }

    public FaultSuite(Plan plan, Installer installer, Consumer<String> out) {
        this.plan = plan;
        this.installer = installer;
        this.out = out;
    }

    /** The nodes' logs and the run's timeline stay in {@code folder}. Their data is deleted. */
    public Outcome run(FaultCase faultCase, Path folder) throws IOException, InterruptedException {
        out.accept("== " + faultCase + ", in " + folder);
        try (var rig = new Rig(folder, faultCase.layout(), plan.basePort(), installer)) {
            rig.install(faultCase.gear());
            for (int node : rig.nodes()) {
                rig.start(node, List.of());
            }
            Stage.awaitReady(rig, rig.nodes());
            return underLoad(faultCase, rig, folder);
        }
    }

    private Outcome underLoad(FaultCase faultCase, Rig rig, Path folder) throws IOException, InterruptedException {
        InstantSource clock = InstantSource.system();
        var coasts = plan.coasts().stream().map(faultCase::adapt).toList();
        long startMs = clock.millis() + LiveSimulation.SET_UP_MS;
        try (var cluster = new LiveCluster(rig.access(), faultCase.adapt(plan.audience(), coasts));
                var trial = new Trial(coasts, cluster, plan.scored(), startMs, clock);
                var usage = new NodeUsage(folder, trial::elapsedMs)) {
            trial.readBackAtMost(plan.readBack(), coasts);
            var stage = new Stage(rig, cluster, trial, usage, plan, out);
            stage.sleepUntil(0);
            stage.note("the load begins, at " + clock.instant());
            play(faultCase, stage);
            Report report = trial.finish(stage::isHealthy);
            stage.conclude(report);
            if (!stage.refusalsExpected() && report.tally().timelyUnsavedShare() > MOST_UNSAVED) {
                report.findings().add(Breach.TOO_MANY_REFUSED, report.tally()::toString);
            }
            Files.writeString(folder.resolve("timeline.csv"), report.timeline());
            out.accept(usage.text(report, plan.warmUpS()) + report.text(plan.warmUpS()));
            IntPredicate seconds = second -> second >= plan.warmUpS() - 1;
            return new Outcome(
                    faultCase,
                    report,
                    worst(report, stage, witness -> witness.latency().longestStallMs(seconds)),
                    worst(report, stage, witness -> witness.latency().worstWindowP99(seconds)));
        }
    }

    private void play(FaultCase faultCase, Stage stage) throws IOException, InterruptedException {
        try {
            stage.sleepUntil(plan.warmUpS() * 1000L);
            Stage.awaitReady(stage.rig, stage.rig.nodes());
            faultCase.play(stage);
            stage.hold();
            Stage.awaitReady(stage.rig, stage.nodesInUse());
        } catch (Stage.Stuck stuck) {
            stage.fail(String.valueOf(stuck.getMessage()));
        }
    }

    /** Over the streams tied to unhurt nodes, or of the first stream if there is none. */
    private static long worst(Report report, Stage stage, ToLongFunction<Witness> figure) {
        return report.witnesses().stream()
                .filter(witness ->
                        stage.unhurtNodes().anyMatch(node -> witness.name().equals(LiveCluster.nameOf(node))))
                .mapToLong(figure)
                .max()
                .orElseGet(() -> figure.applyAsLong(report.witnesses().getFirst()));
    }
}
