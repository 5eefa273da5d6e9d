package harborwatch.tracking.filtering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Kind;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.track.Track;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The interacting multiple model filter, for a ship too fast for the still model to run. */
class FiltersTest {
    private static final double PERIOD_S = 2.5;
    private static final double VARIANCE_M2 = 225;
    private static final double START_MPS = 12;
    /** As in {@link Filters}: a steady spell lasts 30 s on average, and a manoeuvre 50 s. */
    private static final double AGILE_SHARE = 50.0 / 80;

    private static final double CHANGE = PERIOD_S / (PERIOD_S + 30 * AGILE_SHARE);
    private static final double[][] SWITCHING = {
        {1 - AGILE_SHARE * CHANGE, AGILE_SHARE * CHANGE}, {(1 - AGILE_SHARE) * CHANGE, 1 - (1 - AGILE_SHARE) * CHANGE}
    };

    private final Filters filters = new Filters();
    private final Track track = new Track(0);

    /** A state (x, y, u, v) and its covariance. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Estimate(double[] mean, double[][] covariance) {}

    /** The reference is written from Bar-Shalom, Li and Kirubarajan (2001), section 11.6.6, with plain matrices. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void agreesWithATextbookFilterThroughATurn(int seed) {
        var random = new Random(seed);
        start();
        double[][] prior = {{VARIANCE_M2, 0, 0, 0}, {0, VARIANCE_M2, 0, 0}, {0, 0, 1, 0}, {0, 0, 0, 1}};
        Estimate mixture = new Estimate(new double[] {0, 0, START_MPS, 0}, prior);
        Estimate[] models = {mixture, mixture};
        double[] shares = {1 - AGILE_SHARE, AGILE_SHARE};
        double eastM = 0;
        double northM = 0;

        for (int scan = 1; scan <= 40; scan++) {
            double course = 0.15 * Math.clamp(scan - 15, 0, 10);
            eastM += START_MPS * PERIOD_S * Math.cos(course);
            northM += START_MPS * PERIOD_S * Math.sin(course);
            double[] plot = {eastM + 15 * random.nextGaussian(), northM + 15 * random.nextGaussian()};
            double speedSquared = Numbers.square(mixture.mean[2]) + Numbers.square(mixture.mean[3]);
            double[] noise = {Motion.steadyNoise(speedSquared), Motion.agileNoise(Kind.UNKNOWN, speedSquared)};
            Estimate[] next = new Estimate[2];
            double[] weights = new double[2];
            for (int to = 0; to < 2; to++) {
                double fromSteady = shares[0] * SWITCHING[0][to];
                double fromAgile = shares[1] * SWITCHING[1][to];
                next[to] = predict(mix(models, fromAgile / (fromSteady + fromAgile)), noise[to]);
                weights[to] = (fromSteady + fromAgile) * update(next[to], 0, plot[0]) * update(next[to], 1, plot[1]);
            }
            models = next;
            shares[1] = Math.clamp(weights[1] / (weights[0] + weights[1]), 1e-3, 1 - 1e-3);
            shares[0] = 1 - shares[1];
            mixture = mix(models, shares[1]);

            Offset at = feed(plot[0], plot[1]);

            assertThat(filters.agility(track)).isCloseTo(shares[1], within(0.002));
            assertThat(new double[] {at.east, at.north, track.eastMps, track.northMps})
                    .containsExactly(mixture.mean, within(0.1));
            assertThat((double) track.errM)
                    .isCloseTo(Math.sqrt((mixture.covariance[0][0] + mixture.covariance[1][1]) / 2), within(0.02));
        }
    }

    /** On motion drawn from its own models, the normalised error squared of a position averages 2. */
    @Test
    void itsStatedErrorsAreTrue() {
        var random = new Random(1);
        var errors = new DoubleSummaryStatistics();
        for (int run = 0; run < 400; run++) {
            start();
            double[] truth = {
                15 * random.nextGaussian(),
                15 * random.nextGaussian(),
                START_MPS + random.nextGaussian(),
                random.nextGaussian()
            };
            int model = random.nextDouble() < AGILE_SHARE ? 1 : 0;
            for (int scan = 0; scan < 10; scan++) {
                model = random.nextDouble() < SWITCHING[model][1] ? 1 : 0;
                double speedSquared = Numbers.square(truth[2]) + Numbers.square(truth[3]);
                double noise =
                        model == 0 ? Motion.steadyNoise(speedSquared) : Motion.agileNoise(Kind.UNKNOWN, speedSquared);
                for (int axis = 0; axis < 2; axis++) {
                    double kick = Math.sqrt(noise * PERIOD_S) * random.nextGaussian();
                    double rest = Math.sqrt(noise * PERIOD_S / 12) * random.nextGaussian();
                    truth[axis] += PERIOD_S * (truth[axis + 2] + kick / 2 + rest);
                    truth[axis + 2] += kick;
                }
                Offset at = feed(truth[0] + 15 * random.nextGaussian(), truth[1] + 15 * random.nextGaussian());
                Gaussian belief = filters.mixture(track, new Gaussian());
                errors.accept(new Measurement()
                        .at(truth[0] - at.east, truth[1] - at.north)
                        .spread(belief.xx, belief.xy, belief.yy)
                        .distanceSquared());
            }
        }

        assertThat(errors.getAverage()).isBetween(1.8, 2.2);
    }

    private void start() {
        track.timeMs = track.latE7 = track.lonE7 = 0;
        var error = new Measurement().spread(VARIANCE_M2, 0, VARIANCE_M2);
        filters.start(track, new Gaussian().start(error, START_MPS, 0, 1), AGILE_SHARE, 0);
    }

    /** Takes and returns places as measured from where the track began. */
    private Offset feed(double eastM, double northM) {
        Offset before = new Offset().between(0, 0, track.latE7, track.lonE7);
        var plot =
                new Measurement().at(eastM - before.east, northM - before.north).spread(VARIANCE_M2, 0, VARIANCE_M2);
        filters.update(track, track.timeMs + (long) (1000 * PERIOD_S), plot, new Measurement(), 0);
        return new Offset().between(0, 0, track.latE7, track.lonE7);
    }

    private static Estimate mix(Estimate[] models, double secondShare) {
        var mixed = new Estimate(new double[4], new double[4][4]);
        for (int i = 0; i < 4; i++) {
            double gap = models[1].mean[i] - models[0].mean[i];
            mixed.mean[i] = models[0].mean[i] + secondShare * gap;
            for (int j = 0; j < 4; j++) {
                mixed.covariance[i][j] = (1 - secondShare) * models[0].covariance[i][j]
                        + secondShare * models[1].covariance[i][j]
                        + secondShare * (1 - secondShare) * gap * (models[1].mean[j] - models[0].mean[j]);
            }
        }
        return mixed;
    }

    private static Estimate predict(Estimate from, double noise) {
        double t = PERIOD_S;
        double[][] motion = {{1, 0, t, 0}, {0, 1, 0, t}, {0, 0, 1, 0}, {0, 0, 0, 1}};
        double[][] perAxis = {{t * t * t / 3, t * t / 2}, {t * t / 2, t}};
        var to = new Estimate(new double[4], new double[4][4]);
        for (int i = 0; i < 4; i++) {
            for (int j = 0; j < 4; j++) {
                to.mean[i] += motion[i][j] * from.mean[j];
                to.covariance[i][j] = i % 2 == j % 2 ? noise * perAxis[i / 2][j / 2] : 0;
                for (int k = 0; k < 16; k++) {
                    to.covariance[i][j] += motion[i][k / 4] * from.covariance[k / 4][k % 4] * motion[j][k % 4];
                }
            }
        }
        return to;
    }

    /** Takes in one coordinate, and returns its likelihood. */
    private static double update(Estimate estimate, int axis, double measured) {
        double[] column = estimate.covariance[axis].clone();
        double variance = column[axis] + VARIANCE_M2;
        double residual = measured - estimate.mean[axis];
        for (int i = 0; i < 4; i++) {
            estimate.mean[i] += column[i] / variance * residual;
            for (int j = 0; j < 4; j++) {
                estimate.covariance[i][j] -= column[i] * column[j] / variance;
            }
        }
        return Math.exp(-residual * residual / variance / 2) / Math.sqrt(2 * Math.PI * variance);
    }
}
