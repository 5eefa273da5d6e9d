package harborwatch.cli.trial;

import harborwatch.checker.live.LiveCluster.Audience;
import harborwatch.checker.live.LiveCluster.Scrutiny;
import harborwatch.checker.live.Officers;
import harborwatch.checker.promise.ReadBack;
import harborwatch.checker.run.Trial;
import harborwatch.client.Format;
import harborwatch.simulator.scenario.Scenario;
import java.util.List;
import picocli.CommandLine.Option;

/** How the checker watches. */
final class WatchOptions {
    @Option(
            names = "--scrutiny",
            paramLabel = "LEVEL",
            description = "stream: one update stream. nodes: also one from each node. full (the default): also"
                    + " cursor resumes, views and snapshots.")
    private Scrutiny scrutiny = Scrutiny.FULL;

    @Option(
            names = "--officers",
            paramLabel = "N",
            description = "Views in the console's form, whose waits are timed. Default: none.")
    private int officers;

    @Option(names = "--no-score", description = "Do not score the picture, nor check for objects shown twice.")
    private boolean unscored;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The start that the table of latencies leaves out. Default: ${DEFAULT-VALUE}.")
    private int warmUpS = 20;

    @Option(
            names = "--read-back",
            paramLabel = "N",
            description = "About how many stored observations to compare with those sent, at the end."
                    + " Default: ${DEFAULT-VALUE}.")
    private long readBack = ReadBack.USUAL_LIMIT;

    Audience audience(List<Scenario> coasts, Format format) {
        LoadOptions.require(officers >= 0 && warmUpS >= 0, "--officers and --warm-up cannot be negative");
        return new Audience(format, scrutiny, Trial.harborOf(coasts.getFirst()), Officers.boxes(coasts, officers));
    }

    boolean scored() {
        return !unscored;
    }

    long readBack() {
        return readBack;
    }

    int warmUpS() {
        return warmUpS;
    }
}
