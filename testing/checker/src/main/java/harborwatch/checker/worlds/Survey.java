package harborwatch.checker.worlds;

import harborwatch.checker.worlds.Verdict.Breach;
import harborwatch.checker.worlds.Verdict.Standing;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Recipe;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Many small worlds, and what went wrong in them. */
public final class Survey {
    private static final int SEEDS_LISTED = 6;

    private final Variant variant;
    private final int threads;
    private final List<Outcome> outcomes;

    /** The times are in seconds, summed over craft or tracks. */
    private record Outcome(
            Recipe recipe, List<Breach> breaches, long due, long shown, long live, long strays, long seconds) {
        static Outcome of(Recipe recipe, Variant variant) {
            Verdict verdict = new WorldRun(recipe, variant).judge();
            long live = verdict.seconds(Standing.LIVE);
            long shown = live + verdict.seconds(Standing.UNCONFIRMED);
            long due = shown + verdict.seconds(Standing.NOT_SHOWN);
            return new Outcome(
                    recipe,
                    verdict.breaches(),
                    due,
                    shown,
                    live,
                    verdict.secondsOfStrays(),
                    verdict.secondsOfSeconds());
        }
    }

    public Survey(long firstSeed, int worlds, LongFunction<Recipe> recipes, Variant variant, int threads) {
        this.variant = variant;
        this.threads = threads;
        outcomes = inParallel(
                LongStream.range(firstSeed, firstSeed + worlds).boxed(),
                seed -> Outcome.of(recipes.apply(seed), variant));
    }

    public long brokenWorlds() {
        return broken().count();
    }

    public long worldsThatShow(Symptom symptom) {
        return broken().filter(one -> one.breaches.stream().anyMatch(breach -> breach.symptom() == symptom))
                .count();
    }

    /** Of the time for which craft were steadily reported. */
    public double liveShare() {
        return share(Outcome::live);
    }

    /** Tracks on the screen that no craft feeds, or that are a craft's second, for each steadily reported craft. */
    public double surplusShare() {
        return share(Outcome::strays) + share(Outcome::seconds);
    }

    /** Shrinks the first broken worlds, each for the earliest of the symptoms that are wanted. */
    public List<Failure> failures(int most, Set<Symptom> wanted) {
        Stream<Map.Entry<Recipe, Symptom>> cases = broken().flatMap(one -> one.breaches.stream()
                .map(Breach::symptom)
                .filter(wanted::contains)
                .limit(1)
                .map(symptom -> Map.entry(one.recipe, symptom)));
        return inParallel(cases.limit(most), one -> Failure.shrink(one.getKey(), variant, one.getValue()));
    }

    /** The commonest first, each with some of its seeds. */
    public static <T> String tally(Stream<T> cases, Function<T, Stream<String>> kinds, ToLongFunction<T> seed) {
        Map<String, List<Long>> seeds = cases.flatMap(
                        one -> kinds.apply(one).distinct().map(kind -> Map.entry(kind, seed.applyAsLong(one))))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, TreeMap::new, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        return seeds.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .map(entry -> String.format(
                        Locale.ROOT,
                        "%6d  %-44s %s%n",
                        entry.getValue().size(),
                        entry.getKey(),
                        entry.getValue().stream().limit(SEEDS_LISTED).toList()))
                .collect(Collectors.joining());
    }

    @Override
    public String toString() {
        return String.format(
                        Locale.ROOT,
                        "%d of %d worlds broken (%.2f%%): %s%n"
                                + "Of the time for which craft were steadily reported, %.2f%% on the screen and %.2f%% live.%n"
                                + "For each such craft, %.2f%% more tracks that no craft feeds, and %.2f%% second tracks, unconfirmed ones too.%n",
                        brokenWorlds(),
                        outcomes.size(),
                        100.0 * brokenWorlds() / outcomes.size(),
                        Stream.of(Symptom.values())
                                .map(symptom -> worldsThatShow(symptom) + " " + symptom.label())
                                .collect(Collectors.joining(", ")),
                        100 * share(Outcome::shown),
                        100 * liveShare(),
                        100 * share(Outcome::strays),
                        100 * share(Outcome::seconds))
                + tally(
                        broken(),
                        one -> one.breaches.stream()
                                .map(breach -> breach.symptom().label() + " " + breach.sort()),
                        one -> one.recipe.seed());
    }

    private Stream<Outcome> broken() {
        return outcomes.stream().filter(one -> !one.breaches.isEmpty());
    }

    private double share(ToLongFunction<Outcome> seconds) {
        return (double) outcomes.stream().mapToLong(seconds).sum()
                / outcomes.stream().mapToLong(Outcome::due).sum();
    }

    private <T, R> List<R> inParallel(Stream<T> inputs, Function<T, R> work) {
        List<T> all = inputs.toList();
        try (var pool = new ForkJoinPool(threads)) {
            return all.stream().map(one -> pool.submit(() -> work.apply(one))).toList().stream()
                    .map(ForkJoinTask::join)
                    .toList();
        }
    }
}
