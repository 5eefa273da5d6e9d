package harborwatch.tracking;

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
        CONSTANT(-14.43, -3.45, -3.7, -12.7),
        GAP(-3.75, -2.73, -3.54, 1.23),
        CLOSEST_PASS(-0.96, -0.85, 0.31, 1.96),
        SECOND_GAP(-6.64, -0.73, -0.79, 0.78),
        CROWD(1.25, -2.62, -0.46, -0.08),
        CONTENDERS(-0.29, -2.82, -1.74, 0.88),
        MOORED(-0.94, 0.15, 0.18, 5.71),
        ABSENCE(0.37, -0.18, -0.63, 0.76),
        SEEN_TOGETHER(-0.72, -7.5, -0.08, -1.52),
        PLOTS(0.29, -1.94, -1.51, -0.71),
        PLOTS_AGAINST_NEIGHBOURS(-4.93, -3.15, -0.06, -3.06),
        NEIGHBOURS_PLOTS(0.27, -0.67, 0.43, -0.69),
        SILENCE(0.26, 0.87, 1.73, 0.96),
        SCORE(-0.11, -0.28, -0.21, 0.14),
        CERTAINTY(-5.68, -11.07, -1, 2.17),
        EVIDENCE(-0.77, -0.92, -0.14, -0.45),
        EVIDENCE_AGAINST_NEIGHBOURS(-0.15, -0.64, -0.07, -1.65),
        LASTING_EVIDENCE(-0.51, 0.41, 0.31, -0.31),
        MISFIT(0.18, 1.14, -0.18, -0.26),
        NEIGHBOURS_MISFIT(-0.53, 2.31, 0.7, -0.33),
        VAGUENESS(-0.17, 0.91, 2.17, 0.05),
        ERROR(-0.23, 3.25, 3.09, 0.34),
        ERROR_AGAINST_NEIGHBOURS(2.36, -0.07, -2.01, -5.63),
        SPEED_ERROR(-2.18, -1.62, -0.64, 0.14),
        STILLNESS(-0.08, 0.78, -2.21, -0.3),
        STILL_AMONG_MOVERS(-0.06, -0.95, 7.24, 0.9),
        OFF_COURSE(0.44, 0.5, 0.63, 0.27),
        AGE(-0.6, -0.35, -1.18, -0.03),
        CLOSING_SPEED(-0.17, -0.15, -0.19, 0.07),
        RIVALS_EVIDENCE(-0.49, -0.43, -0.12, -0.14),
        RIVALS_AGILITY(2.99, 2.12, 2.45, 0.02),
        RIVALS_STILLNESS(-0.11, -2.21, -1.97, -0.62),
        RIVALS_AGE(-0.21, -0.7, 0.38, -0.26);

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
