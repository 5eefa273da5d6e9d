package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What has been learnt about a sensor holds only where, and while, its reports fit it. */
class ChangingSensorsTest {
    private static final int SHIPS = 120;
    private static final int STEP_MS = 250;

    private final Desk desk = new Desk();
    private final Random random = new Random(1);

    /** A rotating radar that stands among ships at anchor, or sails north. */
    private record Antenna(String name, double eastM, double northM, double northMps, int turnMs, double biasDeg) {}

    @ParameterizedTest(name = "{0} m, after a silence of {1} s")
    @CsvSource({"12000,0", "30000,20", "90000,0", "90000,100"})
    void aMovedRadarIsAsGoodAsANewOne(double movedM, int silenceS) {
        run(40, fleet(0), new Antenna("moved", 0, 0, 0, 2_500, 0.25), new Antenna("other", 900, 0, 0, 3_000, -0.1));
        desk.play(0, silenceS, _ -> {});
        List<double[]> ships = fleet(movedM);

        run(30, ships, new Antenna("moved", movedM, 0, 0, 2_500, 0));

        assertShownOnce(ships, 20);
    }

    @Test
    void aRadarOnABoatKeepsItsShipsInPlace() {
        List<double[]> ships = fleet(0);

        run(300, ships, new Antenna("boat", 0, -2_000, 15, 2_500, 0.3), new Antenna("shore", 900, 0, 0, 3_000, 0));

        assertShownOnce(ships, 25);
        assertThat(desk.everLive).hasSize(SHIPS);
    }

    @ParameterizedTest(name = "from {0} ms to {1} ms")
    @CsvSource({"12000,2000", "2000,9000", "2500,5000"})
    void aNewPeriodIsLearntWithinAFewTurns(int beforeMs, int afterMs) {
        List<double[]> ships = fleet(0);
        run(120, ships, new Antenna("radar", 0, 0, 0, beforeMs, 0));

        run(45, ships, new Antenna("radar", 0, 0, 0, afterMs, 0));

        assertShownOnce(ships, 25);
    }

    @ParameterizedTest
    @ValueSource(doubles = {25_000, 90_000})
    void aRadarSaysNothingOfShipsBeyondItsCover(double awayM) {
        run(20, fleet(0), new Antenna("radar", 0, 0, 0, 2_500, 0));

        desk.fix("ais", "mmsi:240000123", awayM, 0, 6, 90);
        desk.step();

        assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, awayM, 0) < 10);
    }

    @Test
    void scansOfAVeryFastRadarThatOvertakeEachOtherStartNoTracks() {
        for (int round = 0; round < 400; round++) {
            for (int scan : new int[] {3 * round + 2, 3 * round, 3 * round + 1}) {
                Observations plots = desk.report("radar", 5 * random.nextGaussian(), 5 * random.nextGaussian());
                plots.time[plots.size() - 1] = Desk.START_MS + 13L * scan - 100;
                plots.scan[plots.size() - 1] = scan;
                desk.stateError(8);
                desk.step(13);
            }
        }

        assertThat(desk.picture.rows().size()).isEqualTo(1);
    }

    private List<double[]> fleet(double eastM) {
        var ships = new ArrayList<double[]>();
        while (ships.size() < SHIPS) {
            double[] ship = {eastM + random.nextDouble(-5_000, 5_000), random.nextDouble(-5_000, 5_000)};
            if (ships.stream().allMatch(other -> Math.hypot(other[0] - ship[0], other[1] - ship[1]) > 300)) {
                ships.add(ship);
            }
        }
        return ships;
    }

    private void run(int seconds, List<double[]> ships, Antenna... antennas) {
        for (int elapsedMs = 0; elapsedMs < 1000 * seconds; elapsedMs += STEP_MS) {
            for (Antenna antenna : antennas) {
                double siteNorthM = antenna.northM + antenna.northMps * elapsedMs * 1e-3;
                ships.forEach(ship -> sweep(antenna, siteNorthM, ship));
            }
            desk.step(STEP_MS);
        }
    }

    /** Reports the ship if the beam has passed it in the last step. */
    private void sweep(Antenna antenna, double siteNorthM, double[] ship) {
        double range = Math.hypot(ship[0] - antenna.eastM, ship[1] - siteNorthM);
        double bearing = Math.atan2(ship[0] - antenna.eastM, ship[1] - siteNorthM);
        long agoMs = Math.floorMod(desk.nowMs - (long) (antenna.turnMs * bearing / (2 * Math.PI)), antenna.turnMs);
        if (agoMs < STEP_MS) {
            bearing += Math.toRadians(antenna.biasDeg);
            Observations plots = desk.report(
                    antenna.name,
                    antenna.eastM + range * Math.sin(bearing) + 8 * random.nextGaussian(),
                    siteNorthM + range * Math.cos(bearing) + 8 * random.nextGaussian());
            plots.time[plots.size() - 1] -= agoMs;
            desk.stateError(8);
        }
    }

    private void assertShownOnce(List<double[]> ships, double withinM) {
        List<Integer> live = desk.liveRows();
        long[] tracks = ships.stream()
                .mapToLong(ship -> live.stream()
                        .filter(row -> desk.missM(row, ship[0], ship[1]) < withinM)
                        .count())
                .toArray();
        assertThat(IntStream.range(0, SHIPS).filter(ship -> tracks[ship] != 1)).isEmpty();
    }
}
