package harborwatch.benchmarks.doubles;

import harborwatch.tracking.existence.DoubleOdds;
import harborwatch.tracking.existence.DoubleOdds.Feature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Fits the weights of {@link DoubleOdds} to the files of {@link RecordDoubles}, by weighted maximum likelihood with Adam,
 * and prints them as Java. Every fifth file is held out, to compare the new weights with those in use.
 */
public final class FitDoubleOdds {
    private static final int TERMS = 4;
    private static final int FEATURES = Feature.values().length;
    private static final int STEPS = 12_000;
    private static final int BATCH = 2_048;
    private static final double RATE = 0.03;
    private static final double RIDGE = 1e-5;
    /** Doubles are rare, so each counts for this many sound tracks. */
    private static final double DOUBLE_WEIGHT = 10;
    /** The odds are scaled so that this share of the sound examples has odds over {@link #DOUBTFUL_ODDS}. */
    private static final double DOUBTED_SHARE = 0.025;

    private static final double DOUBTFUL_ODDS = 0.04;

    private FitDoubleOdds() {}

    public static void main(String[] files) throws IOException {
        var training = new ArrayList<Example>();
        var heldOut = new ArrayList<Example>();
        for (int i = 0; i < files.length; i++) {
            List<Example> into = i % 5 == 4 ? heldOut : training;
            Files.readAllLines(Path.of(files[i])).forEach(line -> into.add(Example.parse(line)));
        }
        double[][] weights = fit(training);
        double scale = DOUBTFUL_ODDS / threshold(training, DoubleOdds.with(weights), DOUBTED_SHARE);
        for (double[] term : weights) {
            term[Feature.CONSTANT.ordinal()] += Math.log(scale);
        }
        for (Feature feature : Feature.values()) {
            System.out.println(Arrays.stream(weights)
                    .map(term -> String.format(Locale.ROOT, "%.2f", term[feature.ordinal()]))
                    .collect(Collectors.joining(", ", feature + "(", "),")));
        }
        for (double share : new double[] {DOUBTED_SHARE / 9, DOUBTED_SHARE / 3, DOUBTED_SHARE, 3 * DOUBTED_SHARE}) {
            System.out.printf(
                    Locale.ROOT,
                    "doubting %.2f%% of sound tracks: new weights %s; those in use %s%n",
                    100 * share,
                    compare(heldOut, DoubleOdds.with(weights), share),
                    compare(heldOut, DoubleOdds.FITTED, share));
        }
    }

    private static double[][] fit(List<Example> examples) {
        var random = new Random(1);
        double[][] weights = new double[TERMS][FEATURES];
        for (double[] term : weights) {
            Arrays.setAll(term, _ -> 0.2 * random.nextGaussian());
            term[Feature.CONSTANT.ordinal()] = -5;
        }
        double[][] mean = new double[TERMS][FEATURES];
        double[][] meanSquare = new double[TERMS][FEATURES];
        for (int step = 1; step <= STEPS; step++) {
            double[][] gradient = new double[TERMS][FEATURES];
            for (int i = 0; i < BATCH; i++) {
                addGradient(examples.get(random.nextInt(examples.size())), weights, gradient);
            }
            double rate = RATE * (1 - (double) step / STEPS);
            for (int k = 0; k < TERMS; k++) {
                for (int i = 0; i < FEATURES; i++) {
                    double slope = gradient[k][i] / BATCH + RIDGE * DOUBLE_WEIGHT * weights[k][i];
                    mean[k][i] += 0.1 * (slope - mean[k][i]);
                    meanSquare[k][i] += Math.max(0.001, 1.0 / step) * (slope * slope - meanSquare[k][i]);
                    weights[k][i] -= rate * mean[k][i] / (Math.sqrt(meanSquare[k][i]) + 1e-9);
                }
            }
        }
        return weights;
    }

    /** The loss is log(1 + odds), less log(odds) for a double. */
    private static void addGradient(Example example, double[][] weights, double[][] gradient) {
        double[] terms = new double[TERMS];
        double odds = 1e-12;
        for (int k = 0; k < TERMS; k++) {
            double sum = 0;
            for (int i = 0; i < FEATURES; i++) {
                sum += weights[k][i] * example.features()[i];
            }
            terms[k] = Math.exp(Math.min(sum, 30));
            odds += terms[k];
        }
        double byOdds = example.weight() * (example.isDouble() ? -DOUBLE_WEIGHT / odds : 1) / (1 + odds);
        for (int k = 0; k < TERMS; k++) {
            for (int i = 0; i < FEATURES; i++) {
                gradient[k][i] += byOdds * terms[k] * example.features()[i];
            }
        }
    }

    /** The odds that a share of the sound examples exceed. */
    private static double threshold(List<Example> examples, DoubleOdds model, double share) {
        record Scored(double odds, double weight) {}
        List<Scored> sound = examples.stream()
                .filter(example -> !example.isDouble())
                .map(example -> new Scored(model.of(0, example.features()), example.weight()))
                .sorted(Comparator.comparingDouble(scored -> -scored.odds))
                .toList();
        double left = share * sound.stream().mapToDouble(Scored::weight).sum();
        for (Scored scored : sound) {
            left -= scored.weight;
            if (left <= 0) {
                return scored.odds;
            }
        }
        throw new IllegalArgumentException("give at least five files with examples");
    }

    private static String compare(List<Example> examples, DoubleOdds model, double share) {
        double least = threshold(examples, model, share);
        List<Example> doubles = examples.stream().filter(Example::isDouble).toList();
        double caught = doubles.stream()
                .filter(example -> model.of(0, example.features()) > least)
                .mapToDouble(Example::weight)
                .sum();
        double all = doubles.stream().mapToDouble(Example::weight).sum();
        return String.format(Locale.ROOT, "catch %.1f%% at odds of %.3f", 100 * caught / all, least);
    }
}
