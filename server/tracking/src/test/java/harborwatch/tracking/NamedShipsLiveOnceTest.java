package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamedShipsLiveOnceTest {
    private static final int SEEDS = 150;

    @Test
    void aLongShipIsNotLiveBothAtHerAntennaAndAtHerMiddle() {
        assertThat(IntStream.range(0, SEEDS).filter(seed -> longestDoubleS(seed, 260, 390) > 10))
                .isEmpty();
    }

    @Test
    void norIsABoatLiveBesideItsEcho() {
        assertThat(IntStream.range(0, SEEDS).filter(seed -> longestDoubleS(seed, 15, 35) > 10))
                .isEmpty();
    }

    @Test
    void aFlightWhoseTwoIdentitiesHaveComeTogetherIsLiveOnce() {
        var desk = new Desk();
        desk.play(0, 70, second -> {
            for (String name : List.of("icao:4600aa", "mmsi:111240100")) {
                boolean isOff = name.startsWith("mmsi") && second < 50;
                Observations fixes = desk.report(name.substring(0, 4), 20 * second, isOff ? 10 * (50 - second) : 0);
                desk.name(name);
                desk.stateError(5);
                fixes.kind[fixes.size() - 1] = Kind.AIRCRAFT.code();
                fixes.altM[fixes.size() - 1] = 300;
            }
            desk.report("radar", 20 * second, 0);
            desk.stateError(15);
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBoatIsNotMergedIntoAFarShipWhoseFixesStateNoError(int scanS) {
        var desk = new Desk();
        desk.play(0, 60, second -> {
            desk.fix("ais", "mmsi:240000100", 0, 0, 0, 0);
            if (second % scanS == 0) {
                desk.report("radar", 0, 333);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    @KnownBug("lone-dark-boat-abeam-stays-unconfirmed")
    @Test
    void aBoatAbeamOfAYachtWithNoEchoIsLiveThoughItsRadarSeesNothingElse() {
        aBoatAndAYachtWithNoEchoThatSailsAbeamAreBothLive(1, 0);
    }

    @ParameterizedTest
    @CsvSource({"1,3", "1,2", "2,0"})
    void aBoatAndAYachtWithNoEchoThatSailsAbeamAreBothLive(int radars, int otherShips) {
        var desk = new Desk();
        desk.play(0, 120, second -> {
            if (second % 2 < radars) {
                desk.report("radar-" + second % 2, 5 * second, 300);
                desk.stateError(40);
            }
            for (int ship = 1; ship <= otherShips && second % 2 == 0; ship++) {
                desk.report("radar-0", 2_000 * ship, 3_000);
                desk.stateError(40);
                desk.fix("ais", "mmsi:24000020" + ship, 2_000 * ship, 3_000, 0, 0);
                desk.stateError(5);
            }
            if (second % 10 == 0) {
                desk.fix("ais", "mmsi:240000100", 5 * second, 0, 5, 90);
                desk.stateError(5);
            }
        });

        assertThat(desk.liveRows())
                .as("with %s unconfirmed", desk.unconfirmedRows())
                .hasSize(2 + otherShips);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void farNamesakesThatReportTogetherOnTwoShardsAreBothLive(int everyS) {
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 240_000_000 ? 1 : 0);
        desk.play(0, 90, second -> {
            for (int ship = 0; ship < 20 && second % everyS == 0; ship++) {
                desk.fix("ais", "mmsi:24000010" + ship % 10, ship < 10 ? 0 : 140_000, 20_000 * (ship % 10), 0, 0);
                desk.stateError(5);
            }
            if (second > 30) {
                assertThat(desk.liveRows()).as("second %d", second).hasSize(20);
            }
        });
    }

    @Test
    void andBothAreFlaggedAsTheyAreOnOneShard() {
        for (int trackers = 1; trackers <= 2; trackers++) {
            int east = trackers - 1;
            var desk = new Desk(391_000_000, 232_000_000, trackers, (_, lonE7) -> lonE7 > 240_000_000 ? east : 0);
            desk.play(0, 60, _ -> {
                desk.fix("ais", "mmsi:240000100", 0, 0, 0, 0);
                desk.fix("ais", "mmsi:240000100", 140_000, 0, 0, 0);
            });

            assertThat(desk.liveRows())
                    .as("%d trackers", trackers)
                    .filteredOn(row -> (desk.picture.rows().flags(row) & TrackRows.FLAG_IDENTITY_CONFLICT) != 0)
                    .hasSize(2);
        }
    }

    @Test
    @KnownBug("given-identity-is-not-flagged")
    void soAreAShipAndABoatToWhichASupervisorHasGivenHerIdentity() {
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 240_000_000 ? 1 : 0);
        IntConsumer traffic = _ -> {
            desk.fix("ais", "mmsi:240000101", 0, 0, 0, 0);
            desk.fix("ais", "mmsi:240000100", 140_000, 0, 0, 0);
        };
        desk.play(0, 30, traffic);
        int boat = desk.liveRows().stream()
                .filter(row -> desk.missM(row, 0, 0) < 50)
                .findAny()
                .orElseThrow();
        desk.correct(Correction.Action.IDENTIFY, desk.picture.rows().id(boat), 0, "mmsi:240000100");
        desk.play(30, 90, traffic);

        assertThat(flagged(desk)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"2,5", "10,5", "10,0", "30,0"})
    void theirFlagsAreSteadyOutlastFaultsAndGoWithTheNamesake(int everyS, float speedMps) {
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 240_000_000 ? 1 : 0);
        desk.play(0, 1_200, second -> {
            desk.ghostsArrive = second < 250 || second >= 280;
            if (second == 200) {
                desk.failOver(0);
            }
            if (second % everyS == 0) {
                desk.fix("west", "mmsi:240000100", 0, speedMps * second, speedMps, 0);
            }
            if (second % everyS == 1 && second < 400) {
                desk.fix("east", "mmsi:240000100", 140_000, speedMps * second, speedMps, 0);
            }
            if (second > 150 && second < 400 && (second < 250 || second > 330)) {
                assertThat(flagged(desk)).as("second %d", second).isEqualTo(2);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
        assertThat(flagged(desk)).isZero();
    }

    private static long flagged(Desk desk) {
        return desk.liveRows().stream()
                .filter(row -> (desk.picture.rows().flags(row) & TrackRows.FLAG_IDENTITY_CONFLICT) != 0)
                .count();
    }

    /** One named ship turns now and then under a radar. Half of them repeat their first speed and course. */
    private static int longestDoubleS(int seed, int shortestM, int longestM) {
        var desk = new Desk();
        var random = new SplittableRandom(seed);
        int lengthM = random.nextInt(shortestM, longestM);
        int aftM = (int) (0.37 * lengthM);
        int outline = random.nextBoolean()
                ? Outline.NONE
                : Outline.of(lengthM / 2 + aftM, lengthM / 2 - aftM, lengthM / 14, lengthM / 14);
        double speedMps = random.nextDouble(3, 11);
        boolean isStuck = random.nextBoolean();
        int fixS = random.nextBoolean() ? 10 : random.nextInt(2, 31);
        int firstFixS = random.nextInt(fixS);
        int scanS = random.nextInt(2, 6);
        float errorM = random.nextFloat(3, 25);
        double biasM = random.nextDouble(-50, 50);
        double firstCourseRad = random.nextDouble(2 * Math.PI);
        double courseRad = firstCourseRad;
        double turnRadS = 0;
        double eastM = 0;
        double northM = 0;
        int spellS = 0;
        int longestS = 0;
        for (int second = 0; second < 180; second++) {
            if (second % 40 == 0) {
                turnRadS = random.nextBoolean() ? 0 : random.nextDouble(-0.02, 0.02);
            }
            courseRad += turnRadS;
            eastM += speedMps * Math.sin(courseRad);
            northM += speedMps * Math.cos(courseRad);
            if (second % scanS == 0) {
                // A buoy shows that a scan has come.
                desk.report("radar", 0, -4_000);
                if (random.nextDouble() < 0.9) {
                    desk.report(
                            "radar",
                            eastM + biasM + errorM * random.nextGaussian(),
                            northM + errorM * random.nextGaussian());
                    desk.stateError(errorM);
                }
            }
            if (second % fixS == firstFixS) {
                Observations fixes = desk.report(
                        "ais",
                        eastM - aftM * Math.sin(courseRad) + 4 * random.nextGaussian(),
                        northM - aftM * Math.cos(courseRad) + 4 * random.nextGaussian());
                int row = fixes.size() - 1;
                desk.name("mmsi:240000100");
                desk.stateError(5);
                fixes.kind[row] = Kind.VESSEL.code();
                fixes.outline[row] = outline;
                fixes.speedMps[row] = (float) speedMps;
                fixes.courseDeg[row] = (float) (Math.toDegrees(isStuck ? firstCourseRad : courseRad) + 720) % 360;
            }
            desk.play(0, 1, _ -> {});
            long live = desk.liveRows().stream()
                    .filter(row -> desk.missM(row, 0, -4_000) > 500)
                    .count();
            spellS = live > 1 ? spellS + 1 : 0;
            longestS = Math.max(longestS, spellS);
        }
        return longestS;
    }
}
