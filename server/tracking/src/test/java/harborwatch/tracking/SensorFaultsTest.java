package harborwatch.tracking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import harborwatch.model.Observations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hundred well-tracked ships, and then a sensor that is coarse, flooded or knocked, or an outage. */
class SensorFaultsTest {
    private static final int SHIPS = 100;
    private static final int PERIOD_S = 2;
    private static final int SECTORS = 8;

    /** Four trackers, of which two share the ships and two have only open water. */
    private final Desk desk = new Desk(
            391_000_000,
            232_000_000,
            4,
            (latE7, lonE7) -> latE7 > 391_400_000 ? 2 : lonE7 > 232_500_000 ? 3 : lonE7 < 231_950_000 ? 1 : 0);

    private final List<double[]> starts = new ArrayList<>();
    private Random random = new Random(0);
    private double speedMps;

    @ParameterizedTest(name = "{0} m off")
    @CsvSource({"5000,1", "1000,2", "300,3", "100,4"})
    void aCoarseSensorChangesNothingForShipsThatARadarTracks(float errorM, long seed) {
        launch(seed, 150, 0);

        for (int second = 0; second < 76; second += PERIOD_S) {
            int scan = second;
            sweep((_, ships) -> ships.forEach(ship -> {
                plot("radar", scan, ship[0], ship[1], 10);
                if (scan > 15) {
                    plot("coarse", scan, ship[0], ship[1], errorM);
                }
            }));
            if (second > 15) {
                assertThat(shownShips(0)).isEqualTo(SHIPS);
                assertThat(desk.liveRows().size()).isLessThanOrEqualTo(SHIPS + (errorM > 500 ? 5 : 0));
            }
        }

        desk.assertAllApplied();
    }

    @ParameterizedTest
    @ValueSource(floats = {300, 2_000})
    void aCoarseSensorAloneStillTracks(float errorM) {
        desk.play(0, 120, everyScan(second -> {
            plot("radar", second, 3 * errorM, 0, 10);
            for (int ship = 0; ship < 5; ship++) {
                plot("coarse", second, 4.0 * second, 20 * errorM * ship, errorM);
            }
        }));

        assertThat(desk.liveRows().size()).isBetween(5, 6);
    }

    @ParameterizedTest(name = "{0} false plots a scan")
    @CsvSource({"5000,1,false", "5000,4,true", "1500,2,true", "400,3,false"})
    void heavyRainLeavesTheShipsAndFewPhantoms(int drops, long seed, boolean failsOver) {
        launch(seed, 400, 4);

        for (int second = 0; second < 70; second += PERIOD_S) {
            int scan = second;
            sweep((sector, ships) -> {
                double eastM = speedMps * (desk.nowMs - Desk.START_MS) * 1e-3;
                ships.stream()
                        .filter(_ -> random.nextDouble() < 0.9)
                        .forEach(ship -> plot("radar", scan, ship[0] + eastM, ship[1], 10));
                for (int drop = 0; drop < drops / SECTORS && scan > 15; drop++) {
                    double northM = 5_200 * ((sector + random.nextDouble()) / SECTORS - 0.5);
                    plot("radar", scan, random.nextDouble(-2_600, 2_600), northM, 10);
                }
            });
            if (second == 30 && failsOver) {
                desk.failOver(0);
            }
            if (second > 30) {
                assertThat(desk.liveRows().size() - shownShips(second + 3)).isLessThanOrEqualTo(10);
            }
        }

        assertThat(shownShips(71)).isGreaterThanOrEqualTo(90);
    }

    @ParameterizedTest(name = "{0} degrees and {1} m, with {2} other radars")
    @CsvSource({"0.7,0,1,1", "-0.7,0,0,2", "1.2,0,2,3", "0,120,1,4"})
    void aKnockedRadarIsRealignedBeforeItDoublesAShip(double degrees, double rangeM, int others, long seed) {
        launch(seed, 500, 3);
        double siteNorthM = -14_000;

        desk.play(0, 100, everyScan(second -> {
            for (double[] ship : starts) {
                double eastM = ship[0] + speedMps * second;
                double range = Math.hypot(eastM, ship[1] - siteNorthM) + (second < 40 ? 0 : rangeM);
                double bearing = Math.atan2(eastM, ship[1] - siteNorthM) + (second < 40 ? 0 : Math.toRadians(degrees));
                plot("knocked", second, range * Math.sin(bearing), siteNorthM + range * Math.cos(bearing), 10);
                IntStream.range(0, others).forEach(other -> plot("radar" + other, second, eastM, ship[1], 10));
            }
            if (second > 54) {
                assertThat(desk.liveRows().size()).isLessThanOrEqualTo(SHIPS);
            }
        }));

        assertThat(shownShips(100)).isGreaterThanOrEqualTo(98);
    }

    /**
     * The audit's 16 ships on a 500 m grid, through a freeze of 22 s. A report meets its neighbour's track while its own is
     * stale or beyond the edge, which looks like a bias of one ship.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 8_000, 16_000, 24_000})
    void aShuffledBacklogTeachesNoBiasOfOneStepOfARegularFleet(int edgeE7) throws IOException {
        var fleet = new Desk(0, 0, 2, (_, lonE7) -> lonE7 > edgeE7 ? 0 : 1);
        List<String> lines = Resources.readLines(Resources.getResource(Desk.class, "backlog-at-an-edge.csv"), UTF_8);
        int tracksOnceSettled = 0;
        for (String line : lines.subList(1, lines.size())) {
            int[] cells = Arrays.stream(line.split(",", -1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            long arrivalMs = Desk.START_MS + cells[0];
            fleet.nowMs = arrivalMs - fleet.nowMs > 3_000 ? arrivalMs : fleet.nowMs;
            while (fleet.nowMs < arrivalMs) {
                fleet.ghostsArrive = Math.abs(fleet.nowMs - Desk.START_MS - 53_000) > 1_500;
                fleet.step(40);
            }
            Observations batch = fleet.report("unscanned" + cells[2], 0, 0);
            int row = batch.size() - 1;
            batch.time[row] = Desk.START_MS + cells[1];
            batch.errM[row] = cells[2];
            batch.latE7[row] = cells[3] * 10;
            batch.lonE7[row] = cells[4] * 10;
            tracksOnceSettled = cells[0] < 60_000 ? fleet.everLive.size() : tracksOnceSettled;
        }

        assertThat(fleet.liveRows()).hasSize(16);
        assertThat(fleet.everLive).hasSize(tracksOnceSettled);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAnOutageATrackIsNotLiveUntilItsShipIsFoundAgain(boolean restarts) {
        launch(1, 3_000, 8);
        desk.play(
                0,
                30,
                everyScan(second ->
                        starts.forEach(ship -> plot("radar", second, ship[0] + speedMps * second, ship[1], 10))));

        if (restarts) {
            desk.failOver(120_000);
        } else {
            desk.nowMs += 120_000;
        }
        desk.play(0, 1, _ -> {});
        assertThat(desk.liveRows()).isEmpty();
        assertThat(desk.unconfirmedRows()).hasSize(SHIPS);

        desk.play(0, 80, everyScan(second -> {
            starts.forEach(
                    ship -> plot("radar", second, ship[0] + 30 * speedMps, ship[1] + speedMps * (121 + second), 10));
            assertThat(desk.liveRows().size()).isLessThanOrEqualTo(SHIPS);
        }));
        assertThat(desk.liveRows()).hasSize(SHIPS);
        assertThat(desk.unconfirmedRows()).isEmpty();
    }

    private void launch(long seed, double gapM, double eastMps) {
        random = new Random(seed);
        speedMps = eastMps;
        for (int ship = 0; ship < SHIPS; ship++) {
            starts.add(new double[] {
                gapM * (ship % 10 - 5 + random.nextDouble(-0.2, 0.2)),
                gapM * (Math.floorDiv(ship, 10) - 5 + random.nextDouble(-0.2, 0.2))
            });
        }
    }

    /** One scan, a sector in each step, from south to north. */
    private void sweep(BiConsumer<Integer, List<double[]>> sectors) {
        for (int sector = 0; sector < SECTORS; sector++) {
            sectors.accept(sector, starts.subList(sector * SHIPS / SECTORS, (sector + 1) * SHIPS / SECTORS));
            desk.step();
        }
    }

    private static IntConsumer everyScan(IntConsumer scan) {
        return second -> {
            if (second % PERIOD_S == 0) {
                scan.accept(second);
            }
        };
    }

    private void plot(String sensor, int second, double eastM, double northM, float errorM) {
        Observations batch =
                desk.report(sensor, eastM + errorM * random.nextGaussian(), northM + errorM * random.nextGaussian());
        batch.errM[batch.size() - 1] = errorM;
        batch.scan[batch.size() - 1] = second;
    }

    private int shownShips(int second) {
        List<Integer> live = desk.liveRows();
        return (int) starts.stream()
                .filter(ship -> live.stream()
                        .anyMatch(row -> desk.missM(row, ship[0] + speedMps * (second - PERIOD_S), ship[1]) < 50))
                .count();
    }
}
