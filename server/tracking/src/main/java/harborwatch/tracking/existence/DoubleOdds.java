package harborwatch.tracking.existence;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The odds that a ship's track is a second one on a neighbour's object. It can be that in several ways, such as wedged
 * between ships at anchor, or left behind by one that has sailed. So the odds are a sum of log-linear terms:
 * odds = sum over k of exp(w[k] . x).
 */
@FunctionalInterface
public interface DoubleOdds {
    DoubleOdds FITTED = with(Feature.weights());

    /** The features are in the order of {@link Feature}. The id is for whoever records them. */
    double of(long trackId, double[] features);

    static DoubleOdds with(double[][] weightsByTerm) {
        return (_, features) -> {
            double odds = 0;
            for (double[] weights : weightsByTerm) {
                double sum = 0;
                for (int i = 0; i < features.length; i++) {
                    sum += weights[i] * features[i];
                }
                odds += Math.exp(sum);
            }
            return odds;
        };
    }

    /** With its weight in each term, as {@code testing/benchmarks/run doubles.FitDoubleOdds} prints them. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Feature {
        CONSTANT(-6.65, -7.05, -4.92, -5.03),
        GAP(-0.18, -1.62, 0.07, -0.11),
        CLOSEST_PASS(-1.52, -1.17, -2.12, -2.29),
        SECOND_GAP(0.54, 1.57, 1.13, -0.29),
        CROWD(-0.69, -1.58, -0.36, -0.98),
        CONTENDERS(-0.40, 0.39, -1.06, 0.00),
        MOORED(-6.26, 2.79, -1.41, -1.34),
        ABSENCE(-0.82, -0.13, -0.29, 0.27),
        SEEN_TOGETHER(-5.13, -3.16, -0.49, -3.37),
        PLOTS(-1.04, 0.15, -1.18, -1.50),
        PLOTS_AGAINST_NEIGHBOURS(-2.44, -4.15, -1.98, -1.51),
        NEIGHBOURS_PLOTS(-0.64, 2.07, -0.83, -0.99),
        SILENCE(0.98, 1.10, 0.54, -0.56),
        SCORE(-0.07, -0.34, -0.10, -0.21),
        CERTAINTY(-0.70, -2.89, -7.44, -3.92),
        EVIDENCE(-1.12, -0.36, -0.25, -1.51),
        EVIDENCE_AGAINST_NEIGHBOURS(-0.15, -1.45, -0.33, 0.14),
        LASTING_EVIDENCE(0.54, -0.56, 0.22, 0.27),
        MISFIT(0.39, 0.01, 0.19, 0.11),
        NEIGHBOURS_MISFIT(0.84, 0.28, 0.68, 0.89),
        VAGUENESS(0.90, 1.79, 1.85, 1.22),
        ERROR(3.59, 1.73, 1.44, -1.14),
        ERROR_AGAINST_NEIGHBOURS(1.36, 0.46, -0.53, -0.00),
        SPEED_ERROR(-1.16, -2.39, -1.45, 0.17),
        STILLNESS(-1.54, 2.84, -1.64, -2.35),
        STILL_AMONG_MOVERS(3.64, -0.14, 5.81, -0.26),
        OFF_COURSE(-1.11, 0.42, 0.37, 0.75),
        AGE(-1.36, 0.58, 1.43, -1.08),
        CLOSING_SPEED(0.01, -0.02, 0.01, 0.06),
        RIVALS_EVIDENCE(-0.20, -0.14, -0.22, -0.10),
        RIVALS_AGILITY(1.34, 2.81, 1.21, 1.03),
        RIVALS_STILLNESS(-0.24, -2.90, -3.99, 0.25),
        RIVALS_AGE(0.63, -0.65, -2.15, 1.95);

        private final double[] weights;

        Feature(double... weights) {
            this.weights = weights;
        }

        private static double[][] weights() {
            return IntStream.range(0, CONSTANT.weights.length)
                    .mapToObj(term -> Stream.of(values())
                            .mapToDouble(feature -> feature.weights[term])
                            .toArray())
                    .toArray(double[][]::new);
        }
    }
}
