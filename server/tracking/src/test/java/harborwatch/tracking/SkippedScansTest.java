package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Radars lose whole scans, as they do in an overload, so that next to no miss can be charged to a track. */
class SkippedScansTest {
    private static final int RADARS = 5;
    private static final int SCAN_STEPS = 10;
    private static final double WIDE_M = 14_000;
    private static final double AIRCRAFT_MPS = 90;
    private static final int SECONDS = 400;

    private record Ship(double eastM, double northM, double eastMps, double northMps) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void clutterMakesNoLastingAircraftAndARealOneIsLive(int seed) {
        var random = new SplittableRandom(seed);
        var desk = new Desk();
        List<Ship> ships = Stream.generate(() -> new Ship(
                        random.nextDouble(WIDE_M),
                        random.nextDouble(WIDE_M),
                        random.nextDouble(-4, 4),
                        random.nextDouble(-4, 4)))
                .limit(100)
                .toList();
        var falseSteps = new HashMap<Long, Integer>();
        int realSteps = 0;
        int[] keptOneIn = new int[RADARS];
        for (int step = 0; step < 4 * SECONDS; step++) {
            double seconds = step / 4.0;
            int radar = step % SCAN_STEPS / 2;
            int scan = step / SCAN_STEPS;
            if (step % 16 == 0) {
                for (int each = 0; each < RADARS; each++) {
                    keptOneIn[each] = seconds < 30 ? 1 : 1 << random.nextInt(3);
                }
            }
            if (step % 2 == 0 && (scan + radar) % keptOneIn[radar] == 0) {
                for (Ship ship : ships) {
                    double eastM = ship.eastM + ship.eastMps * seconds;
                    plot(desk, random, radar, scan, eastM, ship.northM + ship.northMps * seconds);
                }
                for (int stray = 0; stray < 90; stray++) {
                    plot(desk, random, radar, scan, random.nextDouble(WIDE_M), random.nextDouble(WIDE_M));
                }
                plot(desk, random, radar, scan, circlingEastM(seconds), circlingNorthM(seconds));
            }
            desk.step();
            TrackRows rows = desk.picture.rows();
            for (int row : desk.liveRows()) {
                if (Math.hypot(rows.eastMps(row), rows.northMps(row)) > 40) {
                    double atS = (rows.time(row) - Desk.START_MS) * 1e-3;
                    if (desk.missM(row, circlingEastM(atS), circlingNorthM(atS)) < 200) {
                        realSteps++;
                    } else {
                        falseSteps.merge(rows.id(row), 1, Integer::sum);
                    }
                }
            }
        }

        assertThat(falseSteps.values()).allMatch(steps -> steps <= 4 * 10, "live for at most 10 s");
        assertThat(realSteps).isGreaterThan(4 * SECONDS * 9 / 10);
    }

    private static double circlingEastM(double seconds) {
        return WIDE_M / 2 + 5_000 * Math.cos(AIRCRAFT_MPS * seconds / 5_000);
    }

    private static double circlingNorthM(double seconds) {
        return WIDE_M / 2 + 5_000 * Math.sin(AIRCRAFT_MPS * seconds / 5_000);
    }

    private static void plot(Desk desk, SplittableRandom random, int radar, int scan, double eastM, double northM) {
        if (random.nextDouble() < 0.9) {
            Observations rows = desk.report(
                    "radar-" + radar, eastM + 15 * random.nextGaussian(), northM + 15 * random.nextGaussian());
            rows.scan[rows.size() - 1] = scan;
            desk.stateError(15);
        }
    }
}
