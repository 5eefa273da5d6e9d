package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MisalignedRadarTest {
    private static final int STEP_MS = 250;
    private static final int TURN_MS = 3_000;
    private static final int ORIGIN_LON_E7 = 232_000_000;

    private record Ship(int number, double eastM, double northM, double speedMps, double courseRad, boolean isNamed) {
        double eastAt(long ms) {
            return eastM + speedMps * Math.sin(courseRad) * ms / 1000;
        }

        double northAt(long ms) {
            return northM + speedMps * Math.cos(courseRad) * ms / 1000;
        }
    }

    private Random random = new Random(1);
    private Desk desk = new Desk();
    private List<Ship> ships = List.of();
    private long elapsedMs;
    private long doubledSinceMs;
    private long longestDoubleMs;

    @ParameterizedTest(name = "{0} ships within {1} km, {2} degrees off, times swept: {3}, {4} trackers")
    @CsvSource({
        "4,5,-3,true,1",
        "5,6,5,false,1",
        "6,4,1.5,true,1",
        "8,12,-4.8,true,1",
        "12,20,2,false,1",
        "20,15,0.7,true,1",
        "60,15,4,true,1",
        "60,15,-2.5,false,1",
        "300,15,3.3,false,1",
        "600,18,-5,true,1",
        "30,12,4.5,false,2",
        "200,15,-4,true,2"
    })
    void aRadarThatStartsDegreesOffIsAlignedBeforeItDoublesAShip(
            int count, double reachKm, double offDeg, boolean isSwept, int trackers) {
        for (int seed = 0; seed < 3; seed++) {
            launch(seed, count, reachKm, trackers);
            play(70, () -> sweep("radar", offDeg, isSwept));

            assertThat(longestDoubleMs).as("seed %d", seed).isLessThanOrEqualTo(10_000);
            assertThat(shownInPlace()).as("seed %d", seed).isGreaterThanOrEqualTo((long) (0.98 * count));
        }
    }

    @Test
    void soIsOneThatJoinsAnother() {
        launch(1, 100, 12, 1);
        play(40, () -> sweep("true", 0, true));
        int everLive = desk.everLive.size();
        List<Long> ids = desk.liveRows().stream().map(desk.picture.rows()::id).toList();
        play(50, () -> {
            sweep("true", 0, true);
            sweep("new", -4, true);
        });

        assertThat(everLive).isEqualTo(100);
        assertThat(longestDoubleMs).isLessThanOrEqualTo(10_000);
        assertThat(desk.liveRows().stream().map(desk.picture.rows()::id)).containsExactlyInAnyOrderElementsOf(ids);
    }

    /** A track that has taken two plots from one pass of the beam is all that is known of a period at first. */
    @Test
    void soIsOneThatSeemsToBeACameraAtFirst() {
        launch(3, 60, 15, 1);
        for (int scan = -2; scan < 0; scan++) {
            Observations batch = desk.report("radar", 500, 500);
            batch.scan[batch.size() - 1] = 100L + scan;
            desk.backdate(-30L * scan);
        }
        play(40, () -> sweep("radar", 4, true));

        assertThat(longestDoubleMs).isLessThanOrEqualTo(10_000);
    }

    @Test
    void aTakeoverKeepsTheAlignment() {
        launch(2, 10, 10, 1);
        play(40, () -> sweep("radar", 4, false));
        int everLive = desk.everLive.size();
        desk.failOver(0);
        play(30, () -> sweep("radar", 4, false));

        assertThat(desk.everLive).hasSize(everLive);
        assertThat(shownInPlace()).isEqualTo(10);
    }

    @Test
    void aRowOfDarkBoatsIsNotTakenForARowOfShipsThatTheRadarCannotSee() {
        for (int second = 0; second < 90; second++) {
            for (int boat = 0; boat < 12; boat++) {
                desk.fix("ais", "mmsi:" + (240_000_100 + boat), 600 * boat, 0, 0, 0);
                if (second % 3 == 0) {
                    desk.report("radar", 600 * boat + 10 * random.nextGaussian(), 900 + 10 * random.nextGaussian());
                }
            }
            desk.play(0, 1, _ -> {});
        }

        assertThat(desk.liveRows()).hasSize(24);
    }

    /** As after an overload, when only a part of a harbor has been heard. A turn puts the other plots among those ships. */
    @ParameterizedTest
    @CsvSource({
        "0,8,2500",
        "1,9,2500",
        "2,10,2500",
        "1,5,4500",
        "2,6,6500",
        "7,11,4500",
        "1,8,4500",
        "2,7,6500",
        "3,6,2500",
        "4,5,4500",
        "5,4,6500"
    })
    void aSoundRadarIsNotTurnedOntoThePartOfACrowdThatIsKnown(int seed, int firstKnownRow, double westM) {
        assertThat(biasesBesideAPartlyKnownCrowd(seed, firstKnownRow, westM)).noneMatch(deg -> Math.abs(deg) > 1);
    }

    @Test
    void norIsItTakenForKnocked() {
        assertThat(biasesBesideAPartlyKnownCrowd(0, 9, 2_500)).noneMatch(deg -> Math.abs(deg) > 1);
    }

    /** Its rows are as sharp a match as any. The radar may have been seeing the known part, until its other plots were let in. */
    @ParameterizedTest(name = "{0} m apart")
    @ValueSource(ints = {50, 70, 100, 140, 200, 300})
    void norHoweverTheCrowdLies(int gapM) {
        assertRadarIsNotMoved(gapM, IntStream.range(0, 8).toArray());
    }

    @Test
    void norByNamedTracksThatTakeTheirNeighboursPlots() {
        assertRadarIsNotMoved(60, 25, 41, 51);
        assertRadarIsNotMoved(85, 16, 42);
    }

    @KnownBug("radar-sees-only-the-boats-beside-named-ships")
    @Test
    void norInTheRareCrowdsThatFitAShift() {

        assertRadarIsNotMoved(140, 29);
        assertRadarIsNotMoved(200, 13);
    }

    @Test
    void aRadarThatIsALittleOffOverSixShipsDoublesNone() {
        assertSixShipsAreLiveOnce(63, 156, 159, 247, 360);
    }

    @Test
    void norDoesItWhereEachShardHasTooFewToAlignIt() {
        assertSixShipsAreLiveOnce(29, 47);
    }

    @ParameterizedTest(name = "{0} ships")
    @ValueSource(ints = {1, 2, 3, 4})
    void norOneAtAnchorAmongSoFewThatItIsNeverAligned(int count) {
        for (int seed : new int[] {5, 17, 29}) {
            launch(seed, count, 12, 2);

            play(70, () -> sweep("radar", 1.5, true));

            assertThat(longestDoubleMs).as("seed %d", seed).isLessThanOrEqualTo(10_000);
            assertThat(shownInPlace()).isEqualTo(count);
        }
    }

    private void assertSixShipsAreLiveOnce(int... seeds) {
        for (int seed : seeds) {
            launch(seed, 6, 4 + seed % 3 * 4, 1 + seed % 2);

            play(70, () -> sweep("radar", 1.5, true));

            assertThat(longestDoubleMs).as("seed %d", seed).isLessThanOrEqualTo(10_000);
        }
    }

    private void assertRadarIsNotMoved(int gapM, int... seeds) {
        var turned = new ArrayList<String>();
        for (int seed : seeds) {
            launch(gapM + seed, 0, 0, 1);
            int knownRows = 1 + random.nextInt(3);
            int rows = knownRows + 1 + random.nextInt(6);
            double westM = random.nextDouble(2_000, 8_000);
            double jitterM = seed % 4 < 2 ? 0 : 0.1 * gapM;
            boolean isSwept = seed % 8 < 6;
            List<Ship> all = IntStream.range(0, 20 * rows)
                    .mapToObj(number -> new Ship(
                            number,
                            westM + gapM * (number % 20) + jitterM * random.nextGaussian(),
                            gapM * Math.floorDiv(number, 20) + jitterM * random.nextGaussian(),
                            0,
                            0,
                            number < 20 * knownRows))
                    .toList();
            // Whatever moves the radar's plots moves this boat's track.
            var witness = new Ship(all.size(), westM + 10 * gapM, rows * gapM + 1_000, 0, 0, false);
            ships = Stream.concat(all.stream(), Stream.of(witness)).toList();
            play(seed % 2 * 40, () -> sweepOnly(Ship::isNamed, isSwept));
            play(50, () -> sweepOnly(ship -> !ship.isNamed, isSwept));
            if (desk.bearingBiasesDeg().stream().anyMatch(deg -> Math.abs(deg) > 1)
                    || desk.liveRows().stream().noneMatch(row -> desk.missM(row, witness.eastM, witness.northM) < 60)) {
                turned.add("seed %d, with %d of %d rows known: %s"
                        .formatted(seed, knownRows, rows, desk.bearingBiasesDeg()));
            }
        }

        assertThat(turned).isEmpty();
    }

    @ParameterizedTest(name = "{0} m apart")
    @ValueSource(ints = {300, 500})
    void butAKnockIsStillFoundOverRowsThatAreAllKnown(int gapM) {
        launch(gapM, 0, 0, 1);
        ships = IntStream.range(0, 100)
                .mapToObj(number ->
                        new Ship(number, 4_000 + gapM * (number % 10), gapM * Math.floorDiv(number, 10), 0, 0, true))
                .toList();
        play(40, () -> sweep("radar", 0, true));
        play(40, () -> sweep("radar", 1.5, true));

        assertThat(desk.bearingBiasesDeg()).anyMatch(deg -> Math.abs(deg - 1.5) < 0.3);
        assertThat(longestDoubleMs).isLessThanOrEqualTo(10_000);
    }

    private void sweepOnly(Predicate<Ship> isLetIn, boolean isSwept) {
        List<Ship> all = ships;
        ships = all.stream().filter(isLetIn).toList();
        sweep("radar", 0, isSwept);
        ships = all;
    }

    private List<Float> biasesBesideAPartlyKnownCrowd(int seed, int firstKnownRow, double westM) {
        launch(seed, 0, 0, 2);
        List<Ship> all = IntStream.range(0, 300)
                .mapToObj(number -> new Ship(
                        number,
                        westM + 70 * (number % 25),
                        70 * (number / 25) - 400,
                        0,
                        0,
                        number / 25 >= firstKnownRow))
                .toList();
        ships = all;
        // The known part's own plots are being refused.
        play(90, () -> sweepOnly(ship -> !ship.isNamed, true));
        return desk.bearingBiasesDeg();
    }

    /** Of more than a few ships, half have no transponder. */
    private void launch(int seed, int count, double reachKm, int trackers) {
        random = new Random(1_000L * count + seed);
        desk = new Desk(391_000_000, ORIGIN_LON_E7, trackers, (_, lonE7) -> lonE7 > ORIGIN_LON_E7 ? trackers - 1 : 0);
        elapsedMs = doubledSinceMs = longestDoubleMs = 0;
        ships = IntStream.range(0, count)
                .mapToObj(number -> {
                    double rangeM = 1000 * reachKm * Math.sqrt(random.nextDouble(0.1, 1));
                    double bearing = random.nextDouble(2 * Math.PI);
                    return new Ship(
                            number,
                            rangeM * Math.sin(bearing),
                            rangeM * Math.cos(bearing),
                            number % 3 == 0 ? 0 : random.nextDouble(2, 9),
                            random.nextDouble(2 * Math.PI),
                            number < 6 || number % 2 == 0);
                })
                .toList();
    }

    private void play(int seconds, Runnable radars) {
        for (int step = 0; step < seconds * 1000 / STEP_MS; step++) {
            for (Ship ship : ships) {
                if (ship.isNamed && (elapsedMs + 1_750L * ship.number) % 10_000 == 0) {
                    desk.fix(
                            "ais",
                            "mmsi:" + (240_000_100 + ship.number),
                            ship.eastAt(elapsedMs) + 5 * random.nextGaussian(),
                            ship.northAt(elapsedMs) + 5 * random.nextGaussian(),
                            (float) ship.speedMps,
                            (float) Math.toDegrees(ship.courseRad));
                    desk.stateError(8);
                }
            }
            radars.run();
            desk.step();
            elapsedMs += STEP_MS;
            doubledSinceMs = desk.liveRows().size() > ships.size() ? doubledSinceMs : elapsedMs;
            longestDoubleMs = Math.max(longestDoubleMs, elapsedMs - doubledSinceMs);
        }
    }

    /** A radar whose plots all have their scan's time cannot be surveyed. */
    private void sweep(String name, double offDeg, boolean isSwept) {
        for (Ship ship : ships) {
            double east = ship.eastAt(elapsedMs);
            double north = ship.northAt(elapsedMs);
            long litMs = isSwept ? (long) ((Math.atan2(-east, -north) / (2 * Math.PI) + 0.5) * TURN_MS) : 0;
            long agoMs = Math.floorMod(elapsedMs - litMs, TURN_MS);
            if (agoMs < STEP_MS && random.nextDouble() < 0.9) {
                double rangeM = Math.hypot(east, north) + 12 * random.nextGaussian();
                double bearing = Math.atan2(east, north) + Math.toRadians(offDeg + 0.15 * random.nextGaussian());
                Observations batch = desk.report(name, rangeM * Math.sin(bearing), rangeM * Math.cos(bearing));
                batch.scan[batch.size() - 1] = (elapsedMs - litMs + TURN_MS) / TURN_MS;
                desk.stateError((float) Math.max(12, rangeM * Math.toRadians(0.15)));
                desk.backdate(agoMs);
            }
        }
    }

    private long shownInPlace() {
        List<Integer> rows = desk.liveRows();
        return ships.stream()
                .filter(ship -> rows.stream()
                        .anyMatch(row -> desk.missM(row, ship.eastAt(elapsedMs), ship.northAt(elapsedMs)) < 150))
                .count();
    }
}
