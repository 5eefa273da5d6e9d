package harborwatch.cli.quality;

import harborwatch.checker.offline.RecordedScene;
import harborwatch.checker.offline.RecordedScene.Result;
import harborwatch.cli.UserError;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code harbor-watch score}. */
@Command(
        name = "score",
        description = {
            "Scores the tracker on recordings of boats whose GPS is known.",
            "Each second, tracks are matched one to one with the boats, within 50 m. A boat counts while it has had a"
                    + " report in the last 10 s."
        },
        footer = {
            "",
            "Our figures are for the Autoferry sensor fusion dataset (github.com/Autoferry/sensor_fusion_dataset, CC0;"
                    + " \"Heterogeneous multi-sensor tracking for an autonomous surface vehicle in a littoral"
                    + " environment\"), which is not included."
        })
public final class ScoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FOLDER",
            description = "For each scene, NAME.jsonl with observation lines, and NAME.truth.csv with a heading and"
                    + " then boat,time,lat,lon for each whole second. Times are milliseconds.")
    private Path folder = Path.of("");

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        List<String> scenes = scenes();
        PrintWriter out = spec.commandLine().getOut();
        out.println("scene                live %  on screen %  RMS m  twice, s  over 10 s  other tracks: live, all");
        Result total = Result.NONE;
        for (String scene : scenes) {
            Result result = new RecordedScene(
                            folder.resolve(scene + ".jsonl"), folder.resolve(scene + RecordedScene.TRUTH_SUFFIX))
                    .score();
            out.println(line(scene, result));
            total = total.plus(result);
        }
        out.println(line("all", total));
        out.flush();
        return 0;
    }

    private List<String> scenes() throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new UserError(folder + " is not a folder");
        }
        try (Stream<Path> files = Files.list(folder)) {
            List<String> scenes = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(RecordedScene.TRUTH_SUFFIX))
                    .map(name -> name.substring(0, name.length() - RecordedScene.TRUTH_SUFFIX.length()))
                    .sorted()
                    .toList();
            if (scenes.isEmpty()) {
                throw new UserError(folder + " has no file NAME" + RecordedScene.TRUTH_SUFFIX);
            }
            return scenes;
        }
    }

    /** The other tracks are given for each boat. */
    private static String line(String scene, Result result) {
        return String.format(
                Locale.ROOT,
                "%-20s %6s %12s %6s %9d %10d %19s %4s",
                scene,
                figure("%.1f", 100.0 * result.live() / result.seconds()),
                figure("%.1f", 100.0 * result.onScreen() / result.seconds()),
                figure("%.1f", Math.sqrt(result.squaredErrorM2() / result.live())),
                result.twice(),
                result.longDoubles(),
                figure("%.2f", (double) result.otherLive() / result.seconds()),
                figure("%.2f", (double) result.otherOnScreen() / result.seconds()));
    }

    /** A scene in which no boat is reported, or none is live, has nothing to divide by. */
    private static String figure(String format, double value) {
        return Double.isFinite(value) ? String.format(Locale.ROOT, format, value) : "-";
    }
}
