package harborwatch.tracking.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.tracking.geometry.Measurement;
import org.junit.jupiter.api.Test;

class GaussianTest {
    private static final double NOISE = 0.3;

    /** The values are Stone Soup's, from testing/benchmarks/stone-soup/filter_values.py. */
    @Test
    void agreesWithAnIndependentKalmanFilter() {
        Gaussian belief = new Gaussian().start(measured(0, 0, 400, 150, 300), 1, -2, 36);

        belief.predict(2.5, NOISE).update(1, 0, measured(21, -8, 900, -250, 160), 0);
        belief.predict(0.7, NOISE).update(1, 0, measured(14, -19, 120, 40, 700), 0);
        belief.update(0, 1, measured(6.1, -3.9, 0.25, 0, 0.25), 0);
        belief.predict(10, NOISE).update(1, 0, measured(85, -47, 25, 0, 25), 0);

        float[] expected = {
            84.20653f,
            -47.28379f,
            6.616795f,
            -3.682955f,
            22.26224f,
            -0.0779809f,
            22.11991f,
            1.935416f,
            0.04801865f,
            0.04966033f,
            2.048321f,
            1.878771f,
            -0.02962957f,
            1.790357f
        };
        assertThat(values(belief)).containsExactly(expected, within(1e-4f));
    }

    @Test
    void withNoProcessNoiseALateReportGivesWhatItWouldHaveInOrder() {
        Measurement earlier = measured(9, 4, 200, 60, 90);
        Measurement later = measured(20, 11, 50, -10, 300);
        Gaussian inOrder = new Gaussian().start(measured(0, 0, 400, 150, 300), 1, -2, 36);
        Gaussian outOfOrder = new Gaussian().load(values(inOrder), 0);

        inOrder.predict(1, 0).update(1, 0, earlier, 0);
        inOrder.predict(2, 0).update(1, 0, later, 0);
        outOfOrder.predict(3, 0).update(1, 0, later, 0);
        outOfOrder.update(1, -2, earlier, 0);

        assertThat(values(outOfOrder)).containsExactly(values(inOrder), within(1e-4f));
    }

    private static Measurement measured(double east, double north, double ee, double en, double nn) {
        return new Measurement().at(east, north).spread(ee, en, nn);
    }

    private static float[] values(Gaussian belief) {
        float[] values = new float[Gaussian.FLOATS];
        belief.store(values, 0);
        return values;
    }
}
