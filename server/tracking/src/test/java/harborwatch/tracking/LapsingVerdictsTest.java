package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name, a berth, a kind, a height or a memory that says "two craft" of one, and the true pairs that each may be taken for. */
class LapsingVerdictsTest {
    private static final String FIRST = "mmsi:240000001";
    private static final String SECOND = "mmsi:240000002";
    private static final int PROMISED_S = 10;
    private static final int BERTHS_A_SIDE = 9;
    private static final double BERTHS_APART_M = 56;

    private final Desk desk = new Desk();
    /** For each second, the live tracks near the craft that is watched. */
    private final List<Integer> live = new ArrayList<>();

    private SplittableRandom random = new SplittableRandom(0);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aNewcomerOnTheBerthOfAShipThatHasVanishedIsLiveOnce(int seed) {
        play(seed, 330, _ -> 0, 60, second -> {
            if (second == 5) {
                rest(FIRST, 0);
            }
            if (second == 120 || second == 300) {
                rest(SECOND, 0);
            }
            if (second % 3 == 0) {
                IntStream.rangeClosed(1, 20).forEach(buoy -> plot("radar", second / 3, 400 * buoy, 900, 15));
                if (second < 40 || second > 100) {
                    plot("radar", second / 3, 0, 0, 15);
                }
            }
        });

        assertLiveOnce();
        assertThat(liveNamesNear(0)).containsExactly(Identity.mmsi(240_000_002));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void soIsOneInAnAnchorageAfterATakeover(int seed) {
        play(seed, 380, _ -> 0, BERTHS_APART_M / 2, second -> {
            scanAnchorage(second, second < 195 || second > 255);
            if (second == 5 || second == 185) {
                rest(FIRST, 0);
            }
            if (second == 285) {
                rest(SECOND, 0);
            }
            if (second == 310) {
                desk.failOver(0);
            }
        });

        assertLiveOnce();
        assertThat(liveNamesNear(0)).containsExactly(Identity.mmsi(240_000_002));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void oneRoughFixDoesNotRaftAShipToHerNeighbour(int seed) {
        play(seed, 120, _ -> 0, BERTHS_APART_M / 2, second -> {
            scanAnchorage(second, true);
            if (second == 50) {
                rest(FIRST, 0);
            }
            if (second == 60) {
                desk.fix("ais", SECOND, 14, 0, 0, 0);
                desk.stateError(9);
            }
        });

        assertLiveOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void raftedShipsAreNeverHiddenAndAreBothLiveOnceHeardInTurn(int seed) {
        play(seed, 300, _ -> 0, BERTHS_APART_M / 2, second -> {
            scanAnchorage(second, true);
            int turn = second % 180;
            if (turn == 10 || turn == 30) {
                rest(turn == 10 ? FIRST : SECOND, turn == 10 ? -5 : 5);
            }
            if (second > 65) {
                assertThat(IntStream.range(0, desk.picture.rows().size())
                                .filter(row -> desk.picture.rows().identity(row) != Identity.NONE)
                                .filter(desk.picture.rows()::isOnScreen))
                        .as("second %d", second)
                        .hasSize(2);
            }
        });

        assertThat(live.subList(260, 300)).filteredOn(count -> count == 2).hasSizeGreaterThan(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aShipThatSeveralPlotsHaveCalledADroneIsLiveOnce(int seed) {
        play(seed, 90, second -> 5 * second, 100, second -> {
            if (second % 3 == 0) {
                plot("radar", second / 3, 5 * second, 0, 15);
            }
            if (second % 10 == 4) {
                desk.fix("ais", FIRST, 5 * second, 0, 5, 90);
                desk.stateError(5);
            }
            if (second >= 15 && second < 18) {
                state(Kind.DRONE, plot("classifier", second, 5 * second, 0, 5));
            } else if (second >= 20) {
                state(Kind.VESSEL, plot("camera", second, 5 * second, 0, 13));
            }
        });

        assertLiveOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void soIsOneThatSeveralPlotsHavePutAloft(int seed) {
        play(seed, 90, second -> 5 * second, 100, second -> {
            if (second % 3 == 0) {
                plot("radar", second / 3, 5 * second, 0, 15);
            }
            if (second >= 15) {
                Observations rows = plot("heights", second, 5 * second, 0, 13);
                rows.altM[rows.size() - 1] = second < 20 ? 3_000 : 0;
                rows.errAltM[rows.size() - 1] = 30;
            }
        });

        assertLiveOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aDroneThatHoversOverABoatStaysLiveWhileSensorsSayWhatEachIs(int seed) {
        play(seed, 90, second -> 5 * second, 100, second -> {
            state(Kind.VESSEL, plot("camera", second, 5 * second, 0, 5));
            state(Kind.DRONE, plot("listener", second, 5 * second, 6 * Math.max(0, 35 - second), 5));
        });

        assertThat(live.subList(30, 90)).containsOnly(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aShipWhoseRoughFixesHaveNamedABoatIsLiveOnceWhenThatHasGone(int seed) {
        play(seed, 110, second -> 5 * second, 150, second -> {
            String radar = second % 3 == 0 ? "north" : "south";
            if (second % 3 < 2) {
                plot(radar, second / 3, 5 * second, 0, 15);
                if (second < 35) {
                    plot(radar, second / 3, 5 * second, 72, 15);
                }
            }
            if (second >= 8 && (second - seed) % 10 == 0) {
                desk.fix("ais", FIRST, 5 * second, second < 35 ? 52 : 25 * random.nextGaussian(), 5, 90);
                desk.stateError(25);
            }
        });

        live.subList(0, 35).clear();
        assertLiveOnce();
    }

    @ParameterizedTest
    @CsvSource({"0,90", "5,90", "5,65"})
    void aShipWithRoughFixesIsNotMergedWithABoatWhenHerEchoFades(float speedMps, double abeamM) {
        play(1, 150, second -> speedMps * second, 150, second -> {
            if (second % 3 < 2) {
                String radar = second % 3 == 0 ? "north" : "south";
                plot(radar, second / 3, speedMps * second, abeamM, 10);
                if (second < 70) {
                    plot(radar, second / 3, speedMps * second, 0, 10);
                }
            }
            if (second % 10 == 8) {
                desk.fix("ais", FIRST, speedMps * second, 4 * random.nextGaussian(), speedMps, 90);
                desk.stateError(30);
            }
            if (second > 30) {
                assertThat(desk.liveRows().size() + desk.unconfirmedRows().size())
                        .as("second %d", second)
                        .isEqualTo(2);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void theNameOfAnAircraftThatHasVanishedDoesNotLiveOnAnothersPlots(int seed) {
        play(seed, 80, second -> 200 * second, 600, second -> {
            for (int flight = 0; flight < (second < 30 ? 2 : 1); flight++) {
                Observations rows = desk.report("adsb", 200 * second + 250 * flight, 0);
                desk.name("icao:46800" + flight);
                rows.altM[rows.size() - 1] = 4_000 * (1 + flight);
                state(Kind.AIRCRAFT, rows);
            }
            // The third radar's clock is off, so its plots of the one fit the other.
            plot("radar-" + second % 3, second / 3, 200 * second + (second % 3 == 2 ? 250 : 0), 0, 40);
            if (second == 25) {
                assertThat(desk.liveRows()).hasSize(2);
            }
        });

        live.subList(0, 30).clear();
        assertLiveOnce();
    }

    private void play(int seed, int seconds, IntToDoubleFunction eastM, double withinM, IntConsumer sensors) {
        random = new SplittableRandom(seed);
        for (int second = 0; second < seconds; second++) {
            desk.play(second, second + 1, sensors);
            double atM = eastM.applyAsDouble(second);
            live.add((int) desk.liveRows().stream()
                    .filter(row -> desk.missM(row, atM, 0) < withinM)
                    .count());
        }
    }

    private void assertLiveOnce() {
        int spell = 0;
        for (int count : live) {
            spell = count > 1 ? spell + 1 : 0;
            assertThat(spell).as("live tracks by second: %s", live).isLessThanOrEqualTo(PROMISED_S);
        }
        assertThat(live.getLast()).isOne();
    }

    private List<Long> liveNamesNear(double eastM) {
        return desk.liveRows().stream()
                .filter(row -> desk.missM(row, eastM, 0) < BERTHS_APART_M / 2)
                .map(desk.picture.rows()::identity)
                .toList();
    }

    /** Three radars take turns. The middle berth is at the origin. */
    private void scanAnchorage(int second, boolean isMiddleTaken) {
        for (int berth = 0; berth < BERTHS_A_SIDE * BERTHS_A_SIDE; berth++) {
            int column = berth % BERTHS_A_SIDE - BERTHS_A_SIDE / 2;
            int row = berth / BERTHS_A_SIDE - BERTHS_A_SIDE / 2;
            if (isMiddleTaken || column != 0 || row != 0) {
                plot("radar-" + second % 3, second / 3, BERTHS_APART_M * column, BERTHS_APART_M * row, 14);
            }
        }
    }

    private void rest(String identity, double eastM) {
        desk.fix("ais", identity, eastM + 2 * random.nextGaussian(), 2 * random.nextGaussian(), 0, 0);
        desk.stateError(5);
    }

    private Observations plot(String sensor, int scan, double eastM, double northM, float errorM) {
        Observations rows =
                desk.report(sensor, eastM + errorM * random.nextGaussian(), northM + errorM * random.nextGaussian());
        rows.scan[rows.size() - 1] = scan;
        desk.stateError(errorM);
        return rows;
    }

    private static void state(Kind kind, Observations rows) {
        rows.kind[rows.size() - 1] = kind.code();
    }
}
