package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What arrives by two paths is shown once. */
class TwoPathsTest {
    private static final int BOATS = 30;
    private static final int SCAN_STEPS = 10;

    /** The border runs north and south, about 850 m east of the origin. */
    private final Desk desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_100_000 ? 1 : 0);

    private final SplittableRandom random = new SplittableRandom(1);

    private record Plot(int step, double eastM, double northM) {}

    @ParameterizedTest(name = "the copy is {0} steps behind, scans are numbered: {1}")
    @CsvSource({"0,true", "0,false", "1,true", "7,false", "33,true", "80,true"})
    void aRadarThatIsHeardTwiceShowsEachBoatOnce(int lagSteps, boolean isNumbered) {
        List<Plot> plots = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            for (int boat = 0; boat < BOATS && step % SCAN_STEPS == 0; boat++) {
                plots.add(new Plot(step, 500 + 10 * boat + step + noise(10), 300 * boat + noise(10)));
            }
            for (Plot plot : plots) {
                if (plot.step == step) {
                    send(plot, 0, isNumbered);
                }
                if (plot.step + lagSteps == step) {
                    send(plot, lagSteps, isNumbered);
                }
            }
            desk.step();
            if (step > 80) {
                assertThat(desk.liveRows().size() + desk.unconfirmedRows().size())
                        .isEqualTo(BOATS);
            }
        }

        assertThat(desk.everLive).hasSize(BOATS);
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @CsvSource({
        "uas:1581F4XFC2B3,uas:02:00:00:aa:bb:01,1",
        "uas:60-60-1F-C0-FF-EE,uas:1581F4XFC2B3,1",
        "uas:02:00:00:aa:bb:01,uas:02:00:00:cc:dd:01,2",
        "uas:1581F4XFC2B3,uas:1581F4XAB7Q1,2"
    })
    void oneFeedMayNameADroneByItsSerialNumberAndByItsRadio(String name, String otherName, int shown) {
        desk.play(0, 60, second -> {
            for (String each : List.of(name, otherName)) {
                Observations rows = desk.report("cot", 8 * second + noise(2), noise(2));
                int row = rows.size() - 1;
                rows.setIdentity(row, each);
                rows.kind[row] = Kind.DRONE.code();
                rows.altM[row] = 60;
                rows.speedMps[row] = 8;
                rows.courseDeg[row] = 90;
                rows.errM[row] = 10;
            }
            if (second > 10) {
                assertThat(desk.liveRows()).hasSize(shown);
            }
        });

        assertThat(desk.unconfirmedRows()).isEmpty();
    }

    @Test
    void soDoesOneWhoseFeedsDateItsPlotsByTheirArrival() {
        desk.nowMs += Math.floorMod(-desk.nowMs, Observations.ARRIVAL_STEP_MS);
        for (int step = 0; step < 200; step++) {
            for (int boat = 0; boat < BOATS && step % SCAN_STEPS == 0; boat++) {
                var plot = new Plot(step, step + noise(10), 300 * boat + noise(10));
                send(plot, 0, true);
                send(plot, 1, true);
            }
            desk.step();
        }

        assertThat(desk.liveRows().size() + desk.unconfirmedRows().size()).isEqualTo(BOATS);
        desk.assertAllApplied();
    }

    private void send(Plot plot, int lagSteps, boolean isNumbered) {
        Observations rows = desk.report("radar", plot.eastM, plot.northM);
        desk.stateError(10);
        desk.backdate(250L * lagSteps);
        if (isNumbered) {
            rows.scan[rows.size() - 1] = plot.step / SCAN_STEPS;
        }
    }

    private double noise(double sigmaM) {
        return sigmaM * random.nextGaussian();
    }
}
