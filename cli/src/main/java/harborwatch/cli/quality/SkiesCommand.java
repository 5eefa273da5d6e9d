package harborwatch.cli.quality;

import com.google.common.primitives.Booleans;
import harborwatch.checker.skies.SkyRun;
import harborwatch.checker.skies.SkyScore;
import harborwatch.cli.UserError;
import harborwatch.simulator.sky.Sky.Sort;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code harbor-watch skies}. */
@Command(
        name = "skies",
        showDefaultValues = true,
        description = {
            "Plays random skies through the tracker: 50 fast aircraft with no identity, under one to three slow radars.",
            "Exits with 1 if an aircraft is live twice for over 10 s."
        },
        footer = {"", "Example: harbor-watch skies --skies 200 --trackers 6"})
public final class SkiesCommand implements Callable<Integer> {
    @Option(names = "--seed", paramLabel = "N", description = "The first sky's seed.")
    private long firstSeed = 1;

    @Option(names = "--skies", paramLabel = "N")
    private int skies = 100;

    @Option(names = "--trackers", paramLabel = "N")
    private int trackers = 1;

    @Option(names = "--takeover", description = "New trackers take over halfway through.")
    private boolean hasTakeover;

    @Option(
            names = "--coast",
            description = "Half as many aircraft pass over 2,000 ships, which have sensors of their own.")
    private boolean isOverCoast;

    @Option(names = "--mixed", description = "Half of the aircraft have transponders, and the radars are rougher.")
    private boolean isMixed;

    @Option(
            names = "--varied",
            description = "As --mixed, with climbs, heights of any quality, and all else that a sensor may state.")
    private boolean isVaried;

    @Option(names = "--threads", paramLabel = "N")
    private int threads = 4;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() {
        if (skies < 1 || trackers < 1 || threads < 1) {
            throw new UserError("--skies, --trackers and --threads must be at least 1");
        }
        if (Booleans.countTrue(isOverCoast, isMixed, isVaried) > 1) {
            throw new UserError("give only one of --coast, --mixed and --varied");
        }
        Sort sort = isOverCoast ? Sort.COAST : isMixed ? Sort.MIXED : isVaried ? Sort.VARIED : Sort.OPEN;
        SkyScore score = new SkyRun(trackers, hasTakeover, sort).play(firstSeed, skies, threads);
        spec.commandLine().getOut().print(score);
        spec.commandLine().getOut().flush();
        return score.liveTwice().isEmpty() ? 0 : 1;
    }
}
