package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import harborwatch.tracking.geometry.Measurement;
import java.util.ArrayList;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One object that is reported in two places, or under two names. Everything sails or flies east. */
class SizeTest {
    private static final String SHIP = "mmsi:240000123";
    private static final int ESCORTS = 4;
    private static final int LONG_HULL = Outline.of(320, 60, 25, 25);

    /** The border runs north and south, about 850 m east of the origin. */
    private final Desk desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_100_000 ? 1 : 0);

    private final Random random = new Random(1);

    @ParameterizedTest(name = "{0} m ahead at {1} m/s, size stated: {2}, AIS from {3} s")
    @CsvSource({"130,7,true,0", "130,7,false,0", "170,0,true,0", "150,0,false,30", "130,7,true,41"})
    void aShipsEchoIsNotShownBesideItsAntenna(double aheadM, double speedMps, boolean statesSize, int heardFromS) {
        IntConsumer traffic = second -> {
            if (second % 10 == 0 && second >= heardFromS) {
                ship(speedMps * second, speedMps, statesSize ? LONG_HULL : Outline.NONE);
            }
            plot(second, speedMps * second + aheadM, 0);
        };

        int secondsTwice = secondsWithLive(2, 0, 100, traffic);
        desk.failOver(0);
        secondsTwice += secondsWithLive(2, 100, 200, traffic);

        assertThat(secondsTwice).isLessThanOrEqualTo(10);
        assertThat(desk.unconfirmedRows()).isEmpty();
        assertThat(desk.liveRows())
                .singleElement()
                .matches(row -> desk.picture.rows().identity(row) == Identity.keyOf(SHIP));
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @CsvSource({"7,true", "7,false", "0,true"})
    void thePlotsOfAShipsEchoAreListedOnItsTrack(double speedMps, boolean statesSize) {
        assertEchoListedOnShip(0, speedMps, statesSize ? LONG_HULL : Outline.NONE);
    }

    /** The second ship lies across the border. */
    @ParameterizedTest
    @CsvSource({"0", "790"})
    void soAreThoseOfAShipAtAnchorThatStatesNoSize(double eastM) {
        assertEchoListedOnShip(eastM, 0, Outline.NONE);
    }

    private void assertEchoListedOnShip(double fromM, double speedMps, int outline) {
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                ship(fromM + speedMps * second, speedMps, outline);
            }
            plot(second, fromM + speedMps * second + 130, 0);
        };
        desk.play(0, 40, traffic);

        desk.onlooker = step -> {
            for (int entry = 0; entry < step.lineage().size(); entry++) {
                assertThat(step.changes().identity(step.lineage().trackRow(entry)))
                        .isEqualTo(Identity.keyOf(SHIP));
            }
        };
        desk.play(40, 60, traffic);
    }

    @ParameterizedTest(name = "{0} m ahead at {1} m/s, size stated: {2}")
    @CsvSource({"130,7,false", "-90,5,false", "55,7,false", "130,7,true", "130,0,true"})
    void aShipInACrowdHasOneTrackAtItsAntenna(double aheadM, double speedMps, boolean statesSize) {
        IntConsumer traffic = second -> {
            if (speedMps == 0 ? second == 20 : second % 10 == 0) {
                ship(speedMps * second, speedMps, statesSize ? LONG_HULL : Outline.NONE);
            }
            plot(second, speedMps * second + aheadM, 0);
            escort(second, speedMps * second);
        };
        desk.play(0, 50, traffic);
        for (int second = 50; second < 160; second++) {
            desk.play(second, second + 1, traffic);
            assertThat(desk.unconfirmedRows()).as("at %d s", second).isEmpty();
            assertThat(desk.liveRows()).as("at %d s", second).hasSize(1 + ESCORTS);
        }
        var rows = desk.picture.rows();
        assertThat(desk.liveRows())
                .filteredOn(row -> rows.identity(row) == Identity.keyOf(SHIP))
                .singleElement()
                .matches(row -> desk.missM(row, speedMps * 158, 0) < 25);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 130, 190})
    void aBoatInLineWithAShipThatScansSeeTooIsAnother(int aheadM) {
        desk.play(0, 120, second -> {
            if (second % 10 == 0) {
                ship(7 * second, 7, Outline.NONE);
            }
            plot(second, 7 * second, 0);
            plot(second, 7 * second + aheadM, 0);
        });
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aNamelessHullInACrowdIsOneShipThoughScansSplitIt() {
        IntConsumer traffic = second -> {
            hull(second, second > 20 && second % 14 >= 6);
            escort(second, 6 * second);
        };
        desk.play(0, 20, traffic);
        assertThat(secondsWithLive(2 + ESCORTS, 20, 200, traffic)).isZero();
        assertThat(desk.everLive).hasSize(1 + ESCORTS);
    }

    @ParameterizedTest(name = "by {0} degrees at {1} m/s, size stated: {2}")
    @CsvSource({"90,7,true", "90,7,false", "90,4,true", "90,4,false"})
    void aShipWhoseHullLagsItsTurnIsLiveOnce(int turnDeg, double speedMps, boolean statesSize) {
        var antenna = new Measurement();
        IntConsumer traffic = second -> {
            int courseDeg = 90 - Math.clamp(3L * (second - 40), 0, turnDeg);
            double headingRad = Math.toRadians(90 - Math.clamp(second - 40, 0, turnDeg));
            antenna.east += speedMps * Math.sin(Math.toRadians(courseDeg));
            antenna.north += speedMps * Math.cos(Math.toRadians(courseDeg));
            if (second % 6 == 0) {
                Observations fixes = fix("ais", SHIP, Kind.VESSEL, antenna.east, antenna.north);
                fixes.speedMps[fixes.size() - 1] = (float) speedMps;
                fixes.courseDeg[fixes.size() - 1] = courseDeg;
                fixes.outline[fixes.size() - 1] = statesSize ? LONG_HULL : Outline.NONE;
            }
            plot(second, antenna.east + 130 * Math.sin(headingRad), antenna.north + 130 * Math.cos(headingRad));
        };
        desk.play(0, 40, traffic);

        assertThat(secondsWithLive(2, 40, 160, traffic)).isZero();
        assertThat(desk.unconfirmedRows()).isEmpty();
    }

    /** The ships under way show that the radar sees every transponder here. */
    @Test
    void aShipAtAnchorThatStatesNoSizeIsShownOnceFromItsFirstFix() {
        desk.play(0, 100, second -> {
            for (int other = 0; other < ESCORTS; other++) {
                plot(second, 3 * second, 600 + 400 * other);
                if (second % 4 == 1) {
                    desk.fix("ais", "mmsi:24000020" + other, 3 * second, 600 + 400 * other, 3, 90);
                }
            }
            plot(second, 42, 0);
            if (second == 50) {
                ship(0, 0, Outline.NONE);
            }
        });

        assertThat(desk.unconfirmedRows()).isEmpty();
        assertThat(desk.liveRows())
                .hasSize(1 + ESCORTS)
                .anyMatch(row -> desk.picture.rows().identity(row) == Identity.keyOf(SHIP));
    }

    @Test
    void aShipGivesUpABoatAsternForAHullWhoseEndsScansShow() {
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                ship(6 * second - 140, 6, Outline.NONE);
            }
            plot(second, 6 * second - 240, 0);
            if (second >= 40) {
                hull(second, second > 60 && second % 12 == 0);
            }
        };
        desk.play(0, 130, traffic);

        assertThat(desk.unconfirmedRows()).isEmpty();
        assertThat(desk.liveRows()).hasSize(2).allMatch(row -> {
            boolean isNamed = desk.picture.rows().identity(row) == Identity.keyOf(SHIP);
            return desk.missM(row, 6 * 128 - (isNamed ? 140 : 240), 0) < 25;
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 14, 16, 18})
    void aShipThatStatesOnlyItsLengthTakesTheHullOnItsCourseAndNotABoatOffIt(int seenFromS) {
        desk.play(0, 40, second -> {
            plot(second, 6 * second - 20, 100);
            if (second >= seenFromS) {
                plot(second, 6 * second, 0);
            }
            if (second >= 20 && second % 5 == 0) {
                ship(6 * second - 140, 6, Outline.of(0, 390, 0, 50));
            }
        });

        assertThat(desk.liveRows()).hasSize(2).anyMatch(row -> desk.missM(row, 6 * 38 - 20, 100) < 25);
    }

    @Test
    void aShipGivesUpAnEchoOnceAnotherTransponderIsHeardThere() {
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                ship(6 * second, 6, Outline.NONE);
            }
            if (second >= 40 && second % 10 == 5) {
                Observations fixes = fix("ais", "mmsi:240000777", Kind.VESSEL, 6 * second + 90, 0);
                fixes.speedMps[fixes.size() - 1] = 6;
                fixes.courseDeg[fixes.size() - 1] = 90;
            }
            plot(second, 6 * second + 90, 0);
        };
        desk.play(0, 71, traffic);

        desk.onlooker = step -> {
            for (int entry = 0; entry < step.lineage().size(); entry++) {
                assertThat(step.changes().identity(step.lineage().trackRow(entry)))
                        .isEqualTo(Identity.keyOf("mmsi:240000777"));
            }
        };
        desk.play(71, 79, traffic);

        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aShipGivesUpEvenAHullWithEndsOnceScansSeeSomethingAtItsAntenna() {
        desk.play(0, 110, second -> {
            if (second % 10 == 0) {
                ship(6 * second - 140, 6, Outline.NONE);
            }
            hull(second, second > 20 && second % 12 == 0);
            if (second >= 60) {
                plot(second, 6 * second - 140, 0);
            }
        });

        assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, 6 * 108, 0) < 25);
    }

    /** Each end's track takes the middle's plots when they fall nearer to it. */
    @Test
    void twoTracksThatTakeTurnsAtAHullInACrowdBecomeOne() {
        IntConsumer traffic = second -> {
            boolean isSplit = second < 12 || second % 10 == 0;
            if (isSplit || second % 4 == 0) {
                plot(second, 6 * second + 36, 0);
            }
            if (isSplit || second % 4 == 2) {
                plot(second, 6 * second - 36, 0);
            }
            escort(second, 6 * second);
        };
        desk.play(0, 40, traffic);

        assertThat(desk.liveRows().size() + desk.unconfirmedRows().size()).isEqualTo(1 + ESCORTS);
    }

    @Test
    void theEndsOfAHullThatWasFirstSeenSplitBecomeOneShip() {
        IntConsumer traffic = second -> {
            hull(second, second < 14 || second % 8 >= 6);
            escort(second, 6 * second);
        };
        desk.play(0, 14, traffic);
        assertThat(desk.liveRows()).hasSize(2 + ESCORTS);
        desk.play(14, 21, traffic);
        assertThat(desk.unconfirmedRows()).isEmpty();
        assertThat(secondsWithLive(2 + ESCORTS, 21, 100, traffic)).isZero();
    }

    @Test
    void theFixOfABoatThatWasTakenForAnEchoIsNotListedOnTheShip() {
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                ship(0, 0, Outline.NONE);
            }
            plot(second, 130, 0);
        };
        desk.play(0, 41, traffic);
        assertThat(desk.liveRows()).hasSize(1);
        var listedOn = new ArrayList<Long>();
        desk.onlooker = step -> IntStream.range(0, step.lineage().size())
                .forEach(entry ->
                        listedOn.add(step.changes().identity(step.lineage().trackRow(entry))));

        desk.play(41, 42, _ -> fix("ais", "mmsi:240000456", Kind.VESSEL, 130, 0));

        assertThat(listedOn).containsExactly(Identity.keyOf("mmsi:240000456"));
    }

    @Test
    void threeThingsThatLieStillAndAreSeenByTurnsAreNoHull() {
        desk.play(0, 34, second -> {
            boolean isMiddle = second >= 14 && second < 22;
            plot(second, isMiddle ? 0 : 90, 0);
            if (!isMiddle) {
                plot(second, -90, 0);
            }
            escort(second, 0);
        });
        assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, 90, 0) < 20);
        assertThat(desk.liveRows()).anyMatch(row -> desk.missM(row, -90, 0) < 20);
    }

    @Test
    void aHullThatEveryScanSplitsIsLiveOnce() {
        desk.play(0, 80, second -> hull(second, true));
        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    void twoBoatsThatPartInLineAreNotTakenForAHullForLong() {
        desk.play(0, 80, second -> hull(second, second > 30));
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aShipThatScansHaveLongMissedDoesNotLendItsNameToANewcomer() {
        desk.play(0, 100, second -> {
            if (second < 60) {
                plot(second, 3 * second, 0);
                if (second % 10 == 0) {
                    ship(3 * second, 3, Outline.NONE);
                }
            } else if (second >= 80) {
                plot(second, 3 * second, 200);
            }
            plot(second, 0, 3_000);
            if (second % 2 == 1 && (second < 60 || second >= 80)) {
                desk.report("other radar", 3 * second, second < 60 ? 0 : 200);
                desk.stateError(8);
            }
            desk.report("other radar", 0, second % 2 == 1 ? 3_000 : -3_000);
            desk.stateError(8);
        });
        assertThat(desk.liveRows())
                .filteredOn(row -> desk.missM(row, 297, 200) < 30)
                .singleElement()
                .matches(row -> desk.picture.rows().identity(row) == Identity.NONE);
    }

    @Test
    void bothEndsOfAHullAreOneShipAndATugAbreastIsAnother() {
        int secondsThrice = secondsWithLive(3, 0, 100, second -> {
            if (second % 10 == 0) {
                ship(5 * second, 5, LONG_HULL);
            }
            plot(second, 5 * second + 10, 0);
            plot(second, 5 * second + 260, 0);
            plot(second, 5 * second + 100, 110);
        });

        assertThat(secondsThrice).isLessThanOrEqualTo(10);
        assertThat(desk.liveRows()).hasSize(2).anyMatch(row -> desk.missM(row, 590, 110) < 30);
    }

    @Test
    void aBoatThatWasTakenForAnEchoIsShownOnceItDrawsAway() {
        desk.play(0, 90, second -> {
            if (second % 10 == 0) {
                ship(4 * second, 4, Outline.NONE);
            }
            plot(second, 4 * second + 120, 4 * Math.max(0, second - 60));
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aShipWhoseTransponderFailsGoesOnByItsEcho() {
        desk.play(0, 200, second -> {
            if (second % 10 == 0 && second < 60) {
                ship(3 * second, 3, LONG_HULL);
            }
            plot(second, 3 * second + 130 + Math.max(0, second - 90), 0);
        });

        assertThat(desk.liveRows())
                .singleElement()
                .matches(row -> desk.missM(row, 3 * 198 + 108, 0) < 40)
                .matches(row -> desk.picture.rows().identity(row) == Identity.keyOf(SHIP));
    }

    @ParameterizedTest
    @CsvSource({
        "AIRCRAFT,icao:a00001,icao:~2b0001,1",
        "DRONE,uas:mavlink-1,uas:1581F5FHD23A,1",
        "DRONE,uas:mavlink-1,uas:mavlink-2,2",
        "AIRCRAFT,icao:a00001,icao:a00002,2"
    })
    void aFlightUnderTwoNamesIsShownOnceUntilTheyPart(Kind kind, String name, String otherName, int shown) {
        IntConsumer traffic = second -> {
            flight("first", name, kind, 20 * second, 0);
            flight("second", otherName, kind, 20 * second, 20 * Math.max(0, second - 60));
        };

        desk.play(0, 60, traffic);
        assertThat(desk.liveRows()).hasSize(shown);
        assertThat(desk.liveRows()).anyMatch(row -> desk.picture.rows().identity(row) == Identity.keyOf(name));
        desk.play(60, 75, traffic);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFewPlotsBesideABoatAreNoSecondBoat(int plots) {
        desk.play(0, 60, second -> {
            plot(second, 0, 0);
            if (second >= 20 && second < 20 + 2 * plots) {
                plot(second, 22, 0);
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 6})
    void aNamelessHullThatScansSometimesSplitIsOneShip(double speedMps) {
        int secondsTwice = secondsWithLive(2, 0, 300, second -> {
            boolean isSplit = second > 10 && random.nextInt(5) < 2;
            plot(second, speedMps * second + (isSplit ? 80 : 0), 0);
            if (isSplit) {
                plot(second, speedMps * second - 80, 0);
            }
        });

        assertThat(secondsTwice).isZero();
        assertThat(desk.liveRows()).singleElement().matches(row -> desk.missM(row, speedMps * 298, 0) < 30);
    }

    @Test
    void twoBoatsThatOnlyOneRadarResolvesStayTwo() {
        desk.play(0, 120, second -> {
            plot(second, 3 * second, 0);
            plot(second, 3 * second, 24);
            if (second > 30) {
                desk.report("distant radar", 3 * second, 12 + 6 * random.nextGaussian());
                desk.stateError(12);
            }
        });

        assertThat(desk.everLive).hasSize(2);
        assertThat(desk.liveRows().size() + desk.unconfirmedRows().size()).isEqualTo(2);
    }

    private int secondsWithLive(int tracks, int fromS, int toS, IntConsumer traffic) {
        int seconds = 0;
        for (int second = fromS; second < toS; second++) {
            desk.play(second, second + 1, traffic);
            seconds += desk.liveRows().size() >= tracks ? 1 : 0;
        }
        return seconds;
    }

    private void hull(int second, boolean isSplit) {
        plot(second, 6 * second + (isSplit ? 90 : 0), 0);
        if (isSplit) {
            plot(second, 6 * second - 90, 0);
        }
    }

    /** Boats that keep abreast of a place, and make a crowd of it. */
    private void escort(int second, double eastM) {
        for (int boat = 0; boat < ESCORTS; boat++) {
            plot(second, eastM + 100 * (boat / 2) - 50, boat % 2 == 0 ? 170 : -170);
        }
    }

    private void ship(double eastM, double speedMps, int outline) {
        Observations fixes = fix("ais", SHIP, Kind.VESSEL, eastM, 0);
        fixes.speedMps[fixes.size() - 1] = (float) speedMps;
        fixes.courseDeg[fixes.size() - 1] = 90;
        fixes.outline[fixes.size() - 1] = outline;
    }

    private void flight(String sensor, String identity, Kind kind, double eastM, double northM) {
        Observations fixes = fix(sensor, identity, kind, eastM, northM);
        fixes.altM[fixes.size() - 1] = sensor.equals("first") ? 60 : 100;
    }

    private Observations fix(String sensor, String identity, Kind kind, double eastM, double northM) {
        Observations fixes = desk.report(sensor, eastM + 2 * random.nextGaussian(), northM + 2 * random.nextGaussian());
        fixes.setIdentity(fixes.size() - 1, identity);
        fixes.kind[fixes.size() - 1] = kind.code();
        desk.stateError(5);
        return fixes;
    }

    private void plot(int second, double eastM, double northM) {
        if (second % 2 == 0) {
            desk.report("radar", eastM + 3 * random.nextGaussian(), northM + 3 * random.nextGaussian());
            desk.stateError(8);
        }
    }
}
