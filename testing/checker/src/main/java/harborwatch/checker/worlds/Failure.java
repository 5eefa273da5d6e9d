package harborwatch.checker.worlds;

import harborwatch.checker.worlds.Verdict.Breach;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Effect;
import harborwatch.simulator.small.Invariant;
import harborwatch.simulator.small.Recipe;
import harborwatch.simulator.small.SmallWorld;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A world that shows a symptom, and from which no craft, sensor or effect can be taken without curing it. */
public record Failure(Recipe recipe, Breach breach, List<Effect> effects, List<String> parts) {
    public static Failure shrink(Recipe whole, Variant variant, Symptom symptom) {
        List<String> parts = new WorldRun(whole, variant).world().partNames().reversed();
        Stream<String> effects = Stream.of(Effect.values()).map(Effect::label).filter(whole::keeps);
        var kept = new ArrayList<>(Stream.concat(parts.stream(), effects).toList());
        for (int before = 0; kept.size() != before; ) {
            before = kept.size();
            cut(
                    kept,
                    List.copyOf(kept),
                    fewer -> new WorldRun(Recipe.only(whole.seed(), fewer), variant)
                            .judge()
                            .shows(symptom));
        }
        Recipe recipe = Recipe.only(whole.seed(), kept);
        var run = new WorldRun(recipe, variant);
        Breach breach = run.judge().breaches().stream()
                .filter(one -> one.symptom() == symptom)
                .findFirst()
                .orElseThrow();
        SmallWorld world = run.world();
        return new Failure(recipe, breach, world.effects(), world.describe());
    }

    /** The effects that it needs tell which invariant gave way. With none, the symptom does. */
    public Invariant invariant() {
        Invariant plain = breach.symptom() == Symptom.MISPLACED ? Invariant.POSITIONS : Invariant.SHOWN;
        return Stream.concat(
                        Stream.of(breach.symptom() == Symptom.DIFFERS ? Invariant.LOCAL : plain),
                        effects.stream().map(Effect::invariant))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** The same for failures that are likely to have one cause. */
    public String kind() {
        return breach.symptom().label() + " " + breach.sort()
                + effects.stream().map(effect -> " +" + effect.label()).collect(Collectors.joining());
    }

    @Override
    public String toString() {
        return "--seed %d --only %s%n  broken: %s%n  %s%n  %s%n"
                .formatted(
                        recipe.seed(),
                        recipe.names().stream().sorted().collect(Collectors.joining(",")),
                        breach.symptom() == Symptom.TWICE
                                ? "no object is live twice for over 10 s, and "
                                        + invariant().text()
                                : invariant().text(),
                        breach,
                        String.join("\n  ", parts));
    }

    /** Takes all the candidates away if it fails without them, and else tries each half. */
    private static void cut(List<String> kept, List<String> candidates, Predicate<List<String>> fails) {
        if (fails.test(kept.stream().filter(name -> !candidates.contains(name)).toList())) {
            kept.removeAll(candidates);
        } else if (candidates.size() > 1) {
            cut(kept, candidates.subList(0, candidates.size() / 2), fails);
            cut(kept, candidates.subList(candidates.size() / 2, candidates.size()), fails);
        }
    }
}
