package harborwatch.cli.quality;

import harborwatch.checker.offline.Partitioning;
import harborwatch.checker.offline.QualityTable;
import harborwatch.cli.UserError;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code harbor-watch quality}. */
@Command(
        name = "quality",
        footer = {"", "Example: harbor-watch quality --scenario harbor"},
        showDefaultValues = true,
        description = {
            "Scores the picture over many seeds, in simulated time and with no cluster.",
            "Each seed is played through several trackers, and through one for comparison. Exits with 1 if a target is missed."
        })
public final class QualityCommand implements Callable<Integer> {
    private static final int SHORTEST_RUN_S = 40;

    @Option(names = "--scenario", paramLabel = "NAME", description = "Any scenario of the simulate command.")
    private String name = "tessaly-storm";

    @Option(names = "--objects", paramLabel = "N", description = "Tessaly has 60,000.")
    private @Nullable Integer objects;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed.")
    private long firstSeed = 101;

    @Option(names = "--seeds", paramLabel = "N")
    private int seeds = 10;

    @Option(names = "--seconds", paramLabel = "N")
    private int seconds = 120;

    @Option(names = "--trackers", paramLabel = "N")
    private int trackers = 6;

    @Option(names = "--cell-level", paramLabel = "N", description = "Of the S2 cells that the trackers share.")
    private int cellLevel = 9;

    @Option(
            names = "--change-hands",
            paramLabel = "SECONDS",
            description = "So often, replace all trackers or move a cell, by turns. 0 is never.")
    private int changeEveryS;

    @Option(names = "--threads", paramLabel = "N", description = "Runs at a time. One of Tessaly takes 1.5 GB.")
    private int threads = 2;

    @Option(names = "--trails", description = "Score the trails of a 20 s silence instead, against a run with none.")
    private boolean trails;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() {
        if (seeds < 1 || trackers < 1 || threads < 1 || seconds < SHORTEST_RUN_S || cellLevel < 0 || cellLevel > 16) {
            throw new UserError(
                    "--seeds, --trackers and --threads must be at least 1, --seconds at least 40, and --cell-level from 0 to 16");
        }
        if (changeEveryS < 0 || (trails && changeEveryS > 0)) {
            throw new UserError("--change-hands must not be negative, and does not go with --trails");
        }
        var partitioning = new Partitioning(trackers, cellLevel);
        var table = trails
                ? QualityTable.measureTrails(scenarios(), partitioning, threads)
                : QualityTable.measure(scenarios(), partitioning, seconds, changeEveryS, threads);
        spec.commandLine().getOut().append(table.toString()).flush();
        return table.meetsEveryTarget() ? 0 : 1;
    }

    private List<Scenario> scenarios() {
        try {
            Scenario scenario = objects == null ? Scenarios.named(name) : Scenarios.named(name, objects);
            return LongStream.range(firstSeed, firstSeed + seeds)
                    .mapToObj(scenario::withSeed)
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }
}
