package harborwatch.cli.trial;

import harborwatch.cli.UserError;
import harborwatch.client.Format;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Site;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What to simulate, and how to send it. */
final class LoadOptions {
    private static final int MOST_COASTS = 60;
    private static final int MOST_OBJECTS = 120_000;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            completionCandidates = Names.class,
            description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private String name = "tessaly";

    @Option(names = "--objects", paramLabel = "N", description = "Objects on each coast. Tessaly has 60,000.")
    private @Nullable Integer objects;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "About how many observations a second each coast gives. Default: 2.5 for each object.")
    private @Nullable Double rate;

    @Option(names = "--coasts", paramLabel = "N", description = "Coasts side by side. Default: ${DEFAULT-VALUE}.")
    private int coasts = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--at",
            paramLabel = "LAT,LON",
            split = ",",
            hideParamSyntax = true,
            description = "Where the harbor mouth lies. Each place has its own sensor names.")
    private @Nullable List<Double> at;

    @Option(names = "--format", paramLabel = "FORMAT", description = "binary or json. Default: binary.")
    private Format format = Format.BINARY;

    static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Scenarios.names().iterator();
        }
    }

    Format format() {
        return format;
    }

    List<Scenario> coasts() {
        require(coasts >= 1 && coasts <= MOST_COASTS, "--coasts must be from 1 to " + MOST_COASTS);
        require(objects == null || objects <= MOST_OBJECTS, "a coast holds 120,000 objects at most; add --coasts");
        require(rate == null || (rate >= 1 && rate <= 1e7), "--rate must be from 1 to 10,000,000");
        require(at == null || at.size() == 2, "--at takes a latitude and a longitude, as in 39.1,23.2");
        try {
            Scenario named = (objects == null ? Scenarios.named(name) : Scenarios.named(name, objects)).withSeed(seed);
            Scenario paced = rate == null ? named : named.withRate(rate);
            Scenario placed = at == null
                    ? paced
                    : paced.with(new Site(at.get(0), at.get(1), named.site().shoreBearingDeg()))
                            .with(paced.sensors().withPrefix(Integer.toUnsignedString(at.hashCode(), 36) + "-"));
            return IntStream.range(0, coasts).mapToObj(placed::withCoast).toList();
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new UserError(otherwise);
        }
    }
}
