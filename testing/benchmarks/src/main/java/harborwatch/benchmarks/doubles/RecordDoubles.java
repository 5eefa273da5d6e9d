package harborwatch.benchmarks.doubles;

import harborwatch.checker.offline.OfflineRun;
import harborwatch.checker.offline.Partitioning;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.tracking.existence.DoubleOdds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Plays a scenario, and writes examples for {@link FitDoubleOdds}, labelled by the scorer. Arguments: the scenario, the
 * seed and the file.
 */
public final class RecordDoubles implements DoubleOdds {
    private static final int SECONDS = 120;
    /** A shorter spell is no threat to the promise, and after the last of these seconds it is too late to act. */
    private static final int SHORTEST_SPELL_S = 3;

    private static final int USEFUL_S = 8;
    /** Sound tracks are sampled, the more often the more they look like doubles. */
    private static final double SAMPLED_PER_ODDS = 0.15;

    private static final double LEAST_SAMPLED = 3e-4;

    private final Map<Long, double[]> thisSecond = new HashMap<>();
    private final Map<Long, Spell> spells = new HashMap<>();
    private final List<Example> examples = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);

    private static final class Spell {
        final List<double[]> features = new ArrayList<>();
        int seconds;
    }

    public static void main(String[] args) throws IOException {
        var recorder = new RecordDoubles();
        Scenario scenario = Scenarios.named(args[0]).withSeed(Long.parseLong(args[1]));
        var run = new OfflineRun(scenario, new Partitioning(6, 9), recorder);
        for (int second = 0; second < SECONDS; second++) {
            recorder.label(run.play(1).surplusTracks());
        }
        Files.write(
                Path.of(args[2]),
                recorder.examples.stream().map(Example::toLine).toList());
        System.out.print(run.score().table());
        run.score().spells().stream()
                .filter(spell -> spell.seconds() > USEFUL_S)
                .forEach(System.out::println);
    }

    @Override
    public double of(long trackId, double[] features) {
        thisSecond.put(trackId, features.clone());
        return FITTED.of(trackId, features);
    }

    private void label(Set<Long> surplus) {
        spells.entrySet().removeIf(entry -> !surplus.contains(entry.getKey()) && close(entry.getValue()));
        surplus.forEach(id -> spells.computeIfAbsent(id, _ -> new Spell()).seconds++);
        thisSecond.forEach((id, features) -> {
            Spell spell = spells.get(id);
            double chance = Math.min(1, LEAST_SAMPLED + SAMPLED_PER_ODDS * Math.min(1, FITTED.of(id, features)));
            if (spell != null && spell.seconds <= USEFUL_S) {
                spell.features.add(features);
            } else if (spell == null && random.nextDouble() < chance) {
                examples.add(new Example(false, 1 / chance, features));
            }
        });
        thisSecond.clear();
    }

    private boolean close(Spell spell) {
        if (spell.seconds >= SHORTEST_SPELL_S) {
            double weight = Math.min(spell.seconds, 2 * USEFUL_S) / (double) SHORTEST_SPELL_S;
            spell.features.forEach(features -> examples.add(new Example(true, weight, features)));
        }
        return true;
    }
}
