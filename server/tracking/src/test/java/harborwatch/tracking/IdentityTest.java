package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.rows.RowCodec;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A track never passes from one transponder's object to another's, and one transponder's object has one track. */
class IdentityTest {
    private static final String FIRST = "mmsi:240000001";
    private static final String SECOND = "mmsi:240000002";

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, Long> identityByTrack = new HashMap<>();

    @BeforeEach
    void watchThatNoTrackChangesItsIdentity() {
        desk.onlooker = step -> {
            TrackRows rows = step.changes();
            for (int row = 0; row < rows.size(); row++) {
                long identity = rows.identity(row);
                long id = rows.id(row);
                assertThat(identityByTrack.getOrDefault(id, identity)).isEqualTo(identity);
                if (identity != Identity.NONE) {
                    identityByTrack.put(id, identity);
                }
                if (identity != Identity.NONE && rows.status(row) == Status.MERGED && rows.kind(row) == Kind.VESSEL) {
                    assertThat(identityByTrack.getOrDefault(rows.mergedInto(row), identity))
                            .isEqualTo(identity);
                }
            }
        };
    }

    @ParameterizedTest
    @CsvSource({"20,false", "150,false", "300,false", "60,true", "300,true"})
    void aMooredShipThatWasHeardOnceKeepsItsTrackAsAnotherPasses(double abeamM, boolean underRadar) {
        desk.play(0, 120, second -> {
            if (underRadar && second % 2 == 0) {
                plot(0, 0);
                plot(4 * second - 60, abeamM);
            }
            if (second == 0) {
                ship("ais", FIRST, 0, 0, 0, 0);
            } else if (second % 10 == 5) {
                ship("ais", SECOND, 4 * second - 60, abeamM, 4, 90);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
        assertThat(desk.missM(rowOf(FIRST), 0, 0)).isLessThan(15);
    }

    @ParameterizedTest
    @CsvSource({"2,300,4,5", "100,300,4,5", "2,160,4,10", "2,300,0,180", "9,400,9,6"})
    void shipsThatShareAnIdentityAreAllShownAndFlagged(int ships, double gapM, float speedMps, int periodS) {
        int side = (int) Math.ceil(Math.sqrt(ships));
        desk.play(0, 14 * periodS, second -> {
            for (int ship = 0; ship < ships; ship++) {
                boolean isLost = second / periodS == 10 && ship % 2 == 0;
                if ((second + ship * (periodS / 2)) % periodS == 0 && !isLost) {
                    double eastM = gapM * (ship % side) + speedMps * second;
                    ship("ais", FIRST, eastM + noise(4), gapM * Math.floorDiv(ship, side) + noise(4), speedMps, 90);
                }
            }
        });

        assertThat(desk.liveRows())
                .hasSize(ships)
                .allMatch(row -> (desk.picture.rows().flags(row) & TrackRows.FLAG_IDENTITY_CONFLICT) != 0);
        assertThat(desk.everLive).hasSize(ships);
    }

    @Test
    void aPasserWithTheSameIdentityDoesNotTakeAMooredShipsTrack() {
        IntConsumer traffic = second -> {
            plot(0, 0);
            plot(4 * second - 200, 300);
            if (second == 10) {
                ship("ais", FIRST, 0, 0, 0, 0);
            } else if (second > 20 && second % 10 == 5) {
                ship("ais", FIRST, 4 * second - 200, 300, 4, 90);
            }
        };
        desk.play(0, 20, traffic);
        long moored = idOf(FIRST);

        desk.play(20, 120, traffic);

        assertThat(desk.liveRows())
                .hasSize(2)
                .allMatch(row -> desk.picture.rows().identity(row) != Identity.NONE);
        assertThat(desk.missM(desk.picture.rowOf(moored), 0, 0)).isLessThan(15);
    }

    @ParameterizedTest(name = "{0} s late by {1}, turning at {2} radians a second")
    @CsvSource({"120,relay,0", "120,relay,0.02", "120,ais,0.02", "30,relay,0", "1000,relay,0.002"})
    void aRelayThatRepeatsMessagesLateDrawsNoSecondShip(int delayS, String relay, double turn) {
        desk.play(0, delayS + 300, second -> {
            if (second % 10 == 0) {
                shipOnArc("ais", second, turn);
                if (second >= delayS) {
                    shipOnArc(relay, second - delayS, turn);
                }
            }
        });

        assertThat(desk.everLive).hasSize(1);
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @CsvSource({"relay,10,120", "ais,10,120", "relay,30,60"})
    void aRelayThatHearsMoreThanTheStationDrawsNoSecondShipAsOneGetsUnderWay(String relay, int periodS, int delayS) {
        desk.play(0, 900, second -> {
            if (second % periodS == 0) {
                if (second / periodS % 4 != 3) {
                    shipLeaving("ais", second);
                }
                if (second >= delayS) {
                    shipLeaving(relay, second - delayS);
                }
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelayIsKnownByTheWakeIfItsMessagesWereNeverHeardBefore(boolean relayComesFirst) {
        desk.play(0, 100, second -> {
            if (second % 10 == (relayComesFirst ? 5 : 0)) {
                shipOnArc("ais", 120 + second, 0);
            } else if (second % 5 == 0) {
                shipOnArc("relay", second, 0);
            }
            assertThat(desk.liveRows().size()).isLessThan(2);
        });

        assertThat(desk.missM(rowOf(FIRST), 6 * 213, 0)).isLessThan(30);
    }

    @ParameterizedTest
    @CsvSource({"0,1", "60,1", "60,0", "200,0"})
    void anAircraftWithTwoKindsOfTransponderIsOneTrack(float speedMps, int aisLagS) {
        desk.play(0, 120, second -> {
            aircraft("adsb", "icao:4600aa", speedMps * second, 0, speedMps);
            if (second % 10 == 0) {
                aircraft("ais", "mmsi:111240501", speedMps * (second - aisLagS), 0, speedMps);
            }
            assertThat(second < 3 || desk.liveRows().size() == 1).isTrue();
        });
    }

    @Test
    void aircraftThatShareAnAddressKeepTheirTracksAsTheyMeet() {
        desk.play(0, 60, second -> {
            for (int way = -1; way < 2; way += 2) {
                Observations rows = desk.report("adsb", way * 100 * (second - 30), 150 * way);
                int row = rows.size() - 1;
                rows.setIdentity(row, "icao:4600aa");
                rows.speedMps[row] = 100;
                rows.courseDeg[row] = 180 - 90 * way;
                rows.errM[row] = 10;
            }
        });

        assertThat(desk.everLive).hasSize(2);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aircraftInFormationKeepATrackEach() {
        desk.play(0, 60, second -> {
            aircraft("adsb", "icao:4600aa", 90 * second, 0, 90);
            aircraft("adsb", "icao:4600ab", 90 * second, 40, 90);
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    /** To the radar the two seem to cross. Their fixes show that each turned back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrackThatPlotsCarryOffGoesBackToItsTransponder(boolean bothAreNamed) {
        IntConsumer traffic = second -> {
            double apartM = 5 * Math.abs(second - 45);
            plot(3 * second, apartM);
            plot(3 * second, -apartM);
            if (second % 10 == 0) {
                ship("ais", FIRST, 3 * second, apartM, 5.8f, second < 45 ? 149 : 31);
            } else if (second % 10 == 3 && bothAreNamed) {
                ship("ais", SECOND, 3 * second, -apartM, 5.8f, second < 45 ? 31 : 149);
            }
        };
        desk.play(0, 40, traffic);
        long id = idOf(FIRST);

        desk.play(40, 90, traffic);

        assertThat(desk.liveRows()).hasSize(2);
        assertThat(desk.missM(rowOf(FIRST), 3 * 89, 5 * 44)).isLessThan(20);
        assertThat(idOf(FIRST)).isEqualTo(id);
    }

    @Test
    void aShipThatCarriesOffAHelicoptersTrackKeepsNeitherItsKindNorItsHeight() {
        String helicopter = "icao:468001";
        desk.play(0, 70, second -> {
            plot(8 * second, 5 * Math.max(0, second - 20));
            if (second >= 38) {
                plot(8 * second, 0);
            }
            if (second < 20 || second >= 45) {
                aircraft("adsb", helicopter, 8 * second, 0, 8);
            }
        });

        TrackRows rows = desk.picture.rows();
        assertThat(rows.kind(rowOf(helicopter))).isEqualTo(Kind.AIRCRAFT);
        assertThat(desk.liveRows())
                .filteredOn(row -> rows.identity(row) == Identity.NONE)
                .singleElement()
                .satisfies(ship -> {
                    assertThat(desk.missM(ship, 8 * 69, 5 * 49)).isLessThan(20);
                    assertThat(rows.kind(ship)).isEqualTo(Kind.UNKNOWN);
                    assertThat(rows.altM(ship)).isNaN();
                });
    }

    @ParameterizedTest
    @ValueSource(longs = {49_000, 120_000})
    void afterAnOutageNoShipIsShownUnderANeighboursName(long outageMs) {
        // Meanwhile each ship edges into the place where its neighbour would have been.
        IntConsumer traffic = second -> {
            double seconds = (desk.nowMs - Desk.START_MS) * 1e-3;
            for (int ship = 0; ship < 10; ship++) {
                double northM = 100 * ship + (second < 40 ? 0 : 100);
                if (second % 2 == 0) {
                    plot(6 * seconds, northM);
                }
                if (second % 10 == 9) {
                    ship("ais", "mmsi:24000000" + ship, 6 * seconds, northM, 6, 90);
                }
            }
        };
        desk.play(0, 40, traffic);
        List<Long> ids = IntStream.range(0, 10)
                .mapToObj(ship -> idOf("mmsi:24000000" + ship))
                .toList();
        long stoppedMs = desk.nowMs;
        desk.failOver(outageMs);

        desk.play(40, 48, traffic);
        assertThat(desk.liveRows())
                .filteredOn(row -> desk.picture.rows().time(row) > stoppedMs)
                .allMatch(row -> desk.picture.rows().identity(row) == Identity.NONE);

        desk.play(48, 51, traffic);
        assertThat(desk.liveRows()).hasSize(10);
        for (int ship = 0; ship < 10; ship++) {
            String identity = "mmsi:24000000" + ship;
            assertThat(idOf(identity)).isEqualTo(ids.get(ship));
            assertThat(desk.missM(rowOf(identity), 6 * (50 + outageMs * 1e-3), 100 * ship + 100))
                    .isLessThan(20);
        }
    }

    @Test
    void aFlightThatAnotherTrackerReportsWithJumpsIsOneTrack() {
        desk.play(0, 300, second -> {
            for (int flight = 0; flight < 4 && second % 5 == 0; flight++) {
                double jumpM = (second / 60 + flight) % 2 * 2_500;
                Observations rows = desk.report("tracks", 220 * second + noise(60), 9_000 * flight + jumpM + noise(60));
                int row = rows.size() - 1;
                rows.speedMps[row] = 220;
                rows.courseDeg[row] = 90;
                rows.errM[row] = 100;
                rows.altM[row] = 10_000;
            }
        });

        assertThat(desk.everLive).hasSize(4);
        assertThat(desk.hides).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 26, 52, 400})
    void theOlderIdSurvivesAMergeHoweverOldItIs(int days) {
        var old = new Track(0);
        var young = new Track(1);
        old.begin(Desk.START_MS - days * 86_400_000L, 0);
        young.begin(Desk.START_MS - 5_000, 0);
        old.timeMs = young.timeMs = Desk.START_MS;
        old.id = 2;
        young.id = 1;

        assertThat(old.outranks(young)).isTrue();
        assertThat(throughARow(old).outranks(throughARow(young))).isTrue();
        assertThat(throughARow(young).outranks(old)).isFalse();
    }

    private static Track throughARow(Track track) {
        var clock = new AwakeClock();
        var rows = new TrackRows();
        new RowCodec(new Tracks(clock)).write(track, rows, rows.add(track.id));
        return new RowCodec(new Tracks(clock)).read(rows, 0, clock);
    }

    private long idOf(String identity) {
        return desk.picture.rows().id(rowOf(identity));
    }

    private int rowOf(String identity) {
        List<Integer> rows = desk.liveRows().stream()
                .filter(row -> desk.picture.rows().identity(row) == Identity.keyOf(identity))
                .toList();
        assertThat(rows).hasSize(1);
        return rows.getFirst();
    }

    private void shipLeaving(String sensor, int second) {
        if (second < 200) {
            ship(sensor, FIRST, Math.sin(second), Math.cos(second), 0, 0);
        } else {
            shipOnArc(sensor, second - 200, 0.004);
        }
    }

    private void shipOnArc(String sensor, int second, double turn) {
        double angle = turn * second;
        double eastM = turn == 0 ? 6 * second : 6 / turn * Math.sin(angle);
        double northM = turn == 0 ? 0 : 6 / turn * (Math.cos(angle) - 1);
        ship(sensor, FIRST, eastM, northM, 6, (float) (90 + Math.toDegrees(angle)) % 360);
    }

    private void ship(String sensor, String identity, double eastM, double northM, float speedMps, float courseDeg) {
        Observations rows = desk.report(sensor, eastM, northM);
        int row = rows.size() - 1;
        rows.setIdentity(row, identity);
        rows.speedMps[row] = speedMps;
        rows.courseDeg[row] = courseDeg;
        rows.errM[row] = 10;
        rows.kind[row] = Kind.VESSEL.code();
    }

    private void aircraft(String sensor, String identity, double eastM, double northM, float speedMps) {
        Observations rows = desk.report(sensor, eastM + noise(5), northM + noise(5));
        int row = rows.size() - 1;
        rows.setIdentity(row, identity);
        rows.speedMps[row] = speedMps;
        rows.courseDeg[row] = 90;
        rows.errM[row] = 15;
        rows.altM[row] = 300;
        rows.kind[row] = Kind.AIRCRAFT.code();
    }

    private void plot(double eastM, double northM) {
        Observations rows = desk.report("radar", eastM + noise(6), northM + noise(6));
        rows.errM[rows.size() - 1] = 6;
    }

    private double noise(double sigmaM) {
        return sigmaM * random.nextGaussian();
    }

    @Test
    void aRelayDoesNotDoubleANamelessShipAfterATakeover() {
        var coast = new Desk();
        int[] doubledS = {0};
        coast.play(0, 400, second -> {
            if (second == 200) {
                coast.failOver(0);
            }
            for (int lagS = 0; lagS <= Math.min(120, second) && second % 6 == 0; lagS += 120) {
                Observations batch = coast.report(lagS == 0 ? "receiver" : "relay", 8 * (second - lagS), 0);
                batch.speedMps[batch.size() - 1] = 8;
                batch.courseDeg[batch.size() - 1] = 90;
                batch.kind[batch.size() - 1] = Kind.VESSEL.code();
                coast.stateError(5);
            }
            doubledS[0] += coast.liveRows().size() > 1 ? 1 : 0;
        });

        assertThat(doubledS[0]).isLessThanOrEqualTo(10);
    }
}
