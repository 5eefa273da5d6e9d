package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is steadily reported is on the screen, and its positions outrank any guess. */
class SteadyReportsTest {
    private static final String SHIP = "mmsi:240000001";

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "{1} m/s every {0} s, to within {2} m, at a height of {3} m, as {4}")
    @CsvSource({
        "4,260,40,9000,UNKNOWN",
        "5,200,250,NaN,UNKNOWN",
        "12,340,150,NaN,UNKNOWN",
        "12,120,30,3000,AIRCRAFT",
        "1,330,20,500,AIRCRAFT",
        "10,28,15,NaN,VESSEL"
    })
    void aFastObjectWithNoNameIsShownAfterEightPlots(
            int periodS, double speedMps, float errorM, float altM, Kind kind) {
        desk.play(0, 22 * periodS, second -> {
            if (second % periodS == 0) {
                Observations rows = desk.report("radar", speedMps * second + noise(errorM), noise(errorM));
                rows.errM[rows.size() - 1] = errorM;
                rows.altM[rows.size() - 1] = altM;
                rows.kind[rows.size() - 1] = kind.code();
            }
            if (second >= 8 * periodS && (second - 1) % periodS == 0) {
                assertThat(nearestShownM(speedMps * (second - 1), 0)).isLessThan(4 * errorM);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
        desk.assertAllApplied();
    }

    @ParameterizedTest(name = "{0} m/s every {1} s, stated as {2} m/s on {3} degrees, named: {4}")
    @CsvSource({
        "180,2,350,90,true",
        "180,1,180,270,true",
        "90,5,0,0,true",
        "8,10,15.5,90,true",
        "8,10,8,180,true",
        "7,3,0,0,true",
        "120,4,233,90,false",
        "9,2,9,270,false"
    })
    void positionsOutrankAStatedVelocity(
            double speedMps, int periodS, float statedMps, float courseDeg, boolean isNamed) {
        desk.play(0, 40 * periodS, second -> {
            if (second % periodS == 0) {
                Observations rows = desk.report("feed", speedMps * second + noise(5), noise(5));
                int row = rows.size() - 1;
                rows.errM[row] = 10;
                rows.speedMps[row] = statedMps;
                rows.courseDeg[row] = courseDeg;
                if (isNamed) {
                    rows.setIdentity(row, speedMps > 40 ? "icao:4600aa" : SHIP);
                }
            }
            if (second >= 10 * periodS && (second - 1) % periodS == 0) {
                assertThat(nearestShownM(speedMps * (second - 1), 0)).isLessThan(40);
            }
        });

        assertThat(desk.liveRows())
                .singleElement()
                .satisfies(row -> assertThat(Math.abs(desk.picture.rows().eastMps(row) - speedMps))
                        .isLessThan(speedMps / 4));
    }

    @Test
    void aFerryIsFollowedThoughEachCrossingRepeatsItsMessages() {
        double[] eastM = {0, 0, 60, 330, 630, 900, 960, 960, 900, 630, 330, 60};
        float[] eastMps = {0, 0, 3, 5, 5, 3, 0, 0, -3, -5, -5, -3};
        for (int minute = 0; minute < 3 * eastM.length; minute++) {
            int leg = minute % eastM.length;
            shipFix(SHIP, eastM[leg], 0, Math.abs(eastMps[leg]), eastMps[leg] < 0 ? 270 : 90);
            desk.play(0, 60, _ -> {});

            assertThat(nearestShownM(eastM[leg], 0)).isLessThan(40);
        }
        assertThat(desk.everLive).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(floats = {5, Float.NaN})
    void aBoatThatLeavesBetweenFixesWithNoCourseTakesItsTrackAlong(float statedMps) {
        desk.play(0, 300, second -> {
            if (second % 30 == 0) {
                shipFix(SHIP, noise(2), noise(2), 0, Float.NaN);
            }
        });
        desk.play(300, 420, _ -> {});

        desk.play(420, 452, second -> {
            if (second % 30 == 0) {
                shipFix(SHIP, 5 * (second - 300), 0, statedMps, Float.NaN);
            }
        });

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.missM(desk.liveRows().getFirst(), 750, 0)).isLessThan(30);
    }

    @Test
    void aShipThatTheRadarCannotSeeIsOnTheScreenFromItsFirstFix() {
        desk.play(0, 120, second -> {
            desk.report("radar", 4 * second + noise(5), noise(5));
            if (second >= 20 && second % 30 == 20) {
                shipFix(SHIP, 4 * second, 400, 4, 90);
            }
            if (second > 22) {
                assertThat(shownRows().filter(row -> desk.picture.rows().kind(row) == Kind.VESSEL))
                        .hasSize(1);
            }
        });
    }

    @ParameterizedTest(name = "by {0} m, named later: {1}")
    @CsvSource({"75,false", "75,true", "150,true"})
    void afterAnOutageNoBoatsTrackCarriesOnAsItsNeighbours(double edgedM, boolean areNamedLater) {
        assertAllHaveNewIds(edgedM, areNamedLater);
    }

    /** Nine of them give the reports that their neighbours would have given by holding their courses. */
    @Test
    void norIfEachHasTakenItsNeighboursVeryPlace() {
        assertAllHaveNewIds(150, false);
    }

    @Test
    void boatsKeepTheirIdsThoughReportsResumeLongAfterTheWorker() {
        IntConsumer traffic = _ -> {
            for (int boat = 0; boat < 4; boat++) {
                desk.report("radar", 6e-3 * (desk.nowMs - Desk.START_MS) + noise(5), 300 * boat + noise(5));
            }
        };
        desk.play(0, 40, traffic);
        TrackRows rows = desk.picture.rows();
        var before = desk.liveRows().stream().map(rows::id).toList();

        desk.failOver(60_000);
        desk.play(40, 45, _ -> {});
        desk.play(45, 68, _ -> desk.report("other", 0, 20_000));
        desk.play(68, 98, traffic);

        assertThat(desk.liveRows()).map(rows::id).containsAll(before);
    }

    /** Each is where the other's course leads, and moves as that did. */
    @Test
    void norIfTwoHaveChangedPlaces() {
        assertNoIdPassesAsTwoChangePlaces(200);
    }

    @KnownBug("id-passes-to-neighbour-after-a-gap")
    @Test
    void norIfTheyHaveSpedUpToDoSo() {
        assertNoIdPassesAsTwoChangePlaces(400);
    }

    private void assertNoIdPassesAsTwoChangePlaces(double apartM) {
        IntConsumer traffic = second -> {
            double eastM = 6e-3 * (desk.nowMs - Desk.START_MS);
            for (int boat = 0; boat < 2; boat++) {
                desk.report("radar", eastM + noise(5), apartM * (second < 40 ? boat : 1 - boat) + noise(5));
            }
        };
        desk.play(0, 40, traffic);
        TrackRows rows = desk.picture.rows();
        var southern = desk.liveRows().stream()
                .min(Comparator.comparingInt(rows::latE7))
                .map(rows::id);

        desk.failOver(60_000);
        desk.play(40, 70, traffic);

        assertThat(desk.liveRows().stream()
                        .min(Comparator.comparingInt(rows::latE7))
                        .map(rows::id))
                .isNotEqualTo(southern);
    }

    /** In the outage, each boat edges towards the place where its neighbour would have been. */
    private void assertAllHaveNewIds(double edgedM, boolean areNamedLater) {
        IntConsumer traffic = second -> {
            double eastM = 6e-3 * (desk.nowMs - Desk.START_MS);
            for (int boat = 0; boat < 10; boat++) {
                double northM = 150 * boat + (second < 40 ? 0 : edgedM);
                desk.report("radar", eastM + noise(5), northM + noise(5));
                if (areNamedLater && second >= 40 && second % 10 == 1) {
                    shipFix("mmsi:24000000" + boat, eastM, northM, 6, 90);
                }
            }
        };
        desk.play(0, 40, traffic);
        TrackRows rows = desk.picture.rows();
        var before = desk.liveRows().stream().map(rows::id).toList();

        desk.failOver(95_000);
        desk.play(40, 60, traffic);

        assertThat(desk.liveRows()).hasSize(10).noneMatch(row -> before.contains(rows.id(row)));
        desk.play(60, 110, traffic);
        assertThat(desk.liveRows()).hasSize(10).noneMatch(row -> before.contains(rows.id(row)));
    }

    @Test
    void anAircraftIsFoundThoughTwoScansInThreeMissIt() {
        desk.play(0, 200, second -> {
            if (second % 30 == 0 || second == 10) {
                desk.report("radar", 150 * second + noise(40), noise(40));
                desk.stateError(40);
            }
        });

        assertThat(shownRows()).hasSize(1);
    }

    @Test
    void fixesOnASlowLinkNameTheTrackThatARadarFeeds() {
        desk.play(0, 80, second -> {
            Observations rows = desk.report("radar", 6 * second + noise(5), noise(5));
            if (second > 20 && second % 10 == 0) {
                desk.fix("ais", SHIP, 6 * (second - 8), 0, 6, 90);
                rows.time[rows.size() - 1] -= 8_000;
            }
        });

        assertThat(desk.liveRows()).extracting(desk.picture.rows()::identity).contains(Identity.keyOf(SHIP));
    }

    @Test
    void aRelayThatAltersWhatItRepeatsDrawsNoSecondLiveShip() {
        desk.play(0, 200, second -> {
            if (second % 10 == 0) {
                desk.report("ais", 6 * second, 0).setIdentity(0, SHIP);
            } else if (second > 60 && second % 10 == 5) {
                desk.report("relay", 6 * (second - 65) + noise(3), noise(3)).setIdentity(0, SHIP);
            }
            assertThat(desk.liveRows()).hasSizeLessThan(2);
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    private void shipFix(String identity, double eastM, double northM, float speedMps, float courseDeg) {
        Observations rows = desk.report("ais", eastM, northM);
        int row = rows.size() - 1;
        rows.setIdentity(row, identity);
        rows.speedMps[row] = speedMps;
        rows.courseDeg[row] = courseDeg;
        rows.errM[row] = 10;
        rows.kind[row] = Kind.VESSEL.code();
    }

    private IntStream shownRows() {
        return IntStream.range(0, desk.picture.rows().size()).filter(desk.picture.rows()::isOnScreen);
    }

    private double nearestShownM(double eastM, double northM) {
        return shownRows()
                .mapToDouble(row -> desk.missM(row, eastM, northM))
                .min()
                .orElse(Double.MAX_VALUE);
    }

    private double noise(double sigmaM) {
        return sigmaM * random.nextGaussian();
    }
}
