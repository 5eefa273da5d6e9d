package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.TrackRows;
import harborwatch.tracking.geometry.Offset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A road of 4 km runs east along a shore, across the edge of two shards, and is masked as the manual shows. A radar sees its cars and
 * its lamp posts on some scans, with the sea's clutter beside them, and a boat that keeps 150 m off.
 */
final class ShoreRoadTest {
    private static final int LAT_E7 = 391_000_000;
    private static final int LON_E7 = 232_000_000;
    private static final int SCAN_S = 2;
    private static final int SECONDS = 600;
    private static final double END_M = 2_000;
    private static final double RADIUS_M = 80;
    private static final double ERROR_M = 15;
    private static final double BOAT_NORTH_M = -150;

    private record Car(int enteredS, double eastMps) {}

    private final Desk desk = new Desk(LAT_E7, LON_E7, 2, (_, lonE7) -> lonE7 < LON_E7 ? 0 : 1);
    private final Random random = new Random();
    private final List<Car> cars = new ArrayList<>();
    private final Set<Long> shown = new HashSet<>();
    private final Set<Long> masked = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "2, 0, 0", "4, 60, 8", "5, 60, 8"})
    void hardlyATrackComesOutOfTheMaskAndTheBoatIsShown(int seed, int clutterEachScan, int mostOut) {
        random.setSeed(seed * 7_919L);
        desk.isMasked = (_, at) -> offTheRoadM(at.latE7, at.lonE7) <= RADIUS_M;
        desk.onlooker = step -> {
            TrackRows rows = step.changes();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.isOnScreen(row)) {
                    shown.add(rows.id(row));
                } else if (!shown.contains(rows.id(row)) && offTheRoadM(rows.latE7(row), rows.lonE7(row)) <= RADIUS_M) {
                    masked.add(rows.id(row));
                }
            }
        };
        for (int fromS = 0; fromS < SECONDS; fromS += 150) {
            desk.play(fromS, fromS + 150, second -> scan(second, clutterEachScan));
            desk.failOver(0);
        }

        assertThat(masked).hasSizeGreaterThan(100).filteredOn(shown::contains).hasSizeLessThanOrEqualTo(mostOut);
        assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, boatEastM(SECONDS), BOAT_NORTH_M) < 60);
        desk.assertAllApplied();
    }

    private void scan(int second, int clutter) {
        if (random.nextDouble() < 0.2) {
            cars.add(new Car(second, random.nextDouble(12, 24) * (random.nextBoolean() ? 1 : -1)));
        }
        cars.removeIf(car -> Math.abs(car.eastMps) * (second - car.enteredS) > 2 * END_M);
        if (second % SCAN_S != 0) {
            return;
        }
        cars.forEach(car -> plot(0.7, car.eastMps * (second - car.enteredS) - Math.signum(car.eastMps) * END_M, 0));
        IntStream.range(0, 12).forEach(post -> plot(0.6, -1_650 + 300 * post, -15));
        IntStream.range(0, clutter)
                .forEach(_ -> plot(1, random.nextDouble(-END_M - 500, END_M + 500), random.nextDouble(-800, -40)));
        IntStream.range(0, 20).forEach(ship -> plot(0.9, -1_900 + 200 * ship, -1_200));
        plot(0.9, boatEastM(second), BOAT_NORTH_M);
    }

    private static double boatEastM(int second) {
        return -1_500 + 5.0 * second;
    }

    private void plot(double chance, double eastM, double northM) {
        if (random.nextDouble() < chance) {
            var plots = desk.report(
                    "shore", eastM + ERROR_M * random.nextGaussian(), northM + ERROR_M * random.nextGaussian());
            plots.scan[plots.size() - 1] = desk.nowMs / 1_000 / SCAN_S;
            desk.stateError((float) ERROR_M);
        }
    }

    private static double offTheRoadM(int latE7, int lonE7) {
        Offset at = new Offset().between(LAT_E7, LON_E7, latE7, lonE7);
        return Math.hypot(Math.max(0, Math.abs(at.east) - END_M), at.north);
    }
}
