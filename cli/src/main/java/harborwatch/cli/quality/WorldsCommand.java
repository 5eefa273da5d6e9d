package harborwatch.cli.quality;

import com.google.common.collect.Sets;
import harborwatch.checker.worlds.Failure;
import harborwatch.checker.worlds.Survey;
import harborwatch.checker.worlds.Variant;
import harborwatch.checker.worlds.Verdict;
import harborwatch.checker.worlds.WorldRun;
import harborwatch.cli.UserError;
import harborwatch.model.ObservationJson;
import harborwatch.simulator.small.Effect;
import harborwatch.simulator.small.Recipe;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code harbor-watch worlds}. */
@Command(
        name = "worlds",
        showDefaultValues = true,
        description = {
            "Plays small random worlds through the tracker, and checks that each steadily reported craft is on the"
                    + " screen, once and in its place.",
            "Exits with 1 if any world breaks that."
        },
        footer = {
            "",
            "Examples:",
            "  harbor-watch worlds --worlds 10000 --shrink 100",
            "  harbor-watch worlds --seed 17 --worlds 1 --shrink 1",
            "  harbor-watch worlds --seed 17 --only craft-1,radar-0,clutter --trace"
        })
public final class WorldsCommand implements Callable<Integer> {
    private static final Pattern PART =
            Pattern.compile("([a-z]+-)?(craft-[0-9]+b?(-station)?|radar(-[0-9])?|receiver-[0-9]|relay)");

    @Option(names = "--seed", paramLabel = "N", description = "The first world's seed.")
    private long firstSeed = 1;

    @Option(names = "--worlds", paramLabel = "N")
    private int worlds = 1_000;

    @Option(
            names = "--without",
            paramLabel = "NAME",
            split = ",",
            description = "Craft, sensors and effects to leave out, such as craft-0, radar-1 or clutter.")
    private Set<String> without = Set.of();

    @Option(
            names = "--with",
            paramLabel = "NAME",
            split = ",",
            description = "Effects that come only on request, such as spoofed-fixes, frozen-fixes or shore-echoes.")
    private Set<String> with = Set.of();

    @Option(
            names = "--only",
            paramLabel = "NAME",
            split = ",",
            description = "The only ones to keep, as a shrunk failure lists them.")
    private Set<String> only = Set.of();

    @Option(
            names = "--variant",
            paramLabel = "NAME",
            description =
                    "plain; or moved, later, renamed, strangers, cluster or takeover, which must also agree with it.")
    private Variant variant = Variant.PLAIN;

    @Option(
            names = "--shrink",
            paramLabel = "N",
            description = "Cut this many broken worlds down to what breaks them, print them, and count their causes.")
    private int shrink;

    @Option(names = "--symptom", paramLabel = "NAME", split = ",", description = "The symptoms to shrink.")
    private Set<Verdict.Symptom> symptoms = EnumSet.allOf(Verdict.Symptom.class);

    @Option(names = "--trace", description = "Print the first world's reports, and its picture each second.")
    private boolean trace;

    @Option(names = "--lines", description = "Print the first world as observation lines, in their order of arrival.")
    private boolean lines;

    @Option(names = "--threads", paramLabel = "N")
    private int threads = Math.min(4, Runtime.getRuntime().availableProcessors());

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() {
        if (worlds < 1 || threads < 1 || shrink < 0) {
            throw new UserError("--worlds and --threads must be at least 1, and --shrink at least 0");
        }
        Sets.union(with, Sets.union(only, without)).forEach(WorldsCommand::requireKnown);
        if (lines) {
            ObservationJson.write(firstWorld().observations(), System.out);
            System.out.flush();
            return 0;
        }
        PrintWriter out = spec.commandLine().getOut();
        boolean holds = trace ? trace(out) : survey(out);
        out.flush();
        return holds ? 0 : 1;
    }

    private static void requireKnown(String name) {
        List<String> effects = Stream.of(Effect.values()).map(Effect::label).toList();
        if (!effects.contains(name) && !PART.matcher(name).matches()) {
            throw new UserError("'%s' is no craft, sensor or effect. The effects are %s"
                    .formatted(name, String.join(", ", effects)));
        }
    }

    private Recipe recipe(long seed) {
        Recipe usual =
                only.isEmpty() ? Recipe.without(seed, without) : Recipe.only(seed, Sets.difference(only, without));
        return usual.with(with);
    }

    private WorldRun firstWorld() {
        return new WorldRun(recipe(firstSeed), variant);
    }

    private boolean trace(PrintWriter out) {
        WorldRun run = firstWorld();
        run.trace(out::println);
        run.world().describe().forEach(out::println);
        Verdict verdict = run.judge();
        verdict.breaches().forEach(out::println);
        return verdict.breaches().isEmpty();
    }

    private boolean survey(PrintWriter out) {
        var survey = new Survey(firstSeed, worlds, this::recipe, variant, threads);
        List<Failure> failures = survey.failures(shrink, symptoms);
        failures.forEach(out::println);
        if (failures.size() > 1) {
            out.println("What the shrunk worlds need:");
            out.println(Survey.tally(
                    failures.stream(),
                    one -> Stream.of(one.kind()),
                    one -> one.recipe().seed()));
            out.println(Survey.tally(
                    failures.stream(),
                    one -> one.effects().stream().map(Effect::label),
                    one -> one.recipe().seed()));
            out.println(Survey.tally(
                    failures.stream(),
                    one -> Stream.of(one.invariant().text()),
                    one -> one.recipe().seed()));
        }
        out.print(survey);
        return survey.brokenWorlds() == 0;
    }
}
