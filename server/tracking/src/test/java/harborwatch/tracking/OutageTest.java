package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleFunction;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an outage, an id carries on with its own ship, or not at all. */
class OutageTest {
    private static final int DOWN_S = 40;
    private static final int UP_S = 134;
    private static final int END_S = 180;
    private static final String NAME = "mmsi:240000001";

    private record Place(double eastM, double northM) {}

    /** It has no place while the radar does not see it. */
    private record Ship(DoubleFunction<@Nullable Place> way) {}

    private interface Transponders {
        void report(Desk desk, int second);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 3, 9})
    void aNamelessShipsIdDoesNotPassToANewcomer(double speedMps) {
        var gone = new Ship(second -> second < UP_S ? new Place(speedMps * second, 0) : null);
        var newcomer = new Ship(second -> second < UP_S ? null : new Place(speedMps * UP_S, 700 + second - UP_S));

        assertNoIdPasses(List.of(gone, newcomer), (_, _) -> {});
    }

    @Test
    void anIdInDoubtDoesNotGoOnInAnotherShard() {
        var owner = new AtomicInteger();
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, _) -> owner.get());
        IntConsumer traffic = second -> {
            for (int northM = 0; second % 2 == 0 && northM <= 200; northM += 200) {
                desk.report("radar", 0, northM);
                desk.stateError(8);
            }
        };
        desk.play(0, DOWN_S, traffic);
        var before = Set.copyOf(desk.everLive);
        desk.failOver(1_000L * (UP_S - DOWN_S));
        desk.step();

        owner.set(1);
        desk.revision++;
        desk.play(UP_S, UP_S + 10, _ -> {});
        desk.play(UP_S + 10, END_S, traffic);

        assertThat(desk.liveRows())
                .hasSize(2)
                .noneMatch(row -> before.contains(desk.picture.rows().id(row)));
    }

    @ParameterizedTest(name = "moved {0} s after it, new worker: {1}")
    @CsvSource({"0,false", "4,false", "4,true", "9,true"})
    void aTrackThatWasLostInItStaysLostInAnotherShard(int afterS, boolean failsOver) {
        var owner = new AtomicInteger();
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, _) -> owner.get());
        IntConsumer traffic = second -> desk.report("radar", 0, 8 * Math.min(second, 2 * DOWN_S - second));
        desk.play(0, DOWN_S, traffic);
        desk.failOver(40_000);
        desk.play(80, 80 + afterS, traffic);
        owner.set(1);
        desk.revision++;

        desk.play(80 + afterS, 130, traffic.andThen(second -> {
            if (failsOver && second == 92) {
                desk.failOver(0);
            }
            if (second > 81) {
                assertThat(desk.liveRows())
                        .as("second %d", second)
                        .allMatch(row -> desk.picture.rows().time(row) > desk.nowMs - 10_000);
            }
        }));

        assertThat(desk.liveRows()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"4,250,1", "9,250,3", "14,250,3", "14,350,3"})
    void aLostShipIsNotMergedWithANeighbourThatWasElsewhere(double speedMps, double apartM, int radars) {
        assertLostShipIsNotMerged(speedMps, apartM, radars, 16);
    }

    @Test
    void norIsItAfterALongerOutage() {
        assertLostShipIsNotMerged(4, 250, 1, 28);
        assertLostShipIsNotMerged(9, 250, 3, 28);
        assertLostShipIsNotMerged(14, 250, 3, 28);
    }

    /** The backlog begins 20 s after the ship was last seen. By then she has turned north, and a boat crosses her old course. */
    @Test
    void aRadarsBacklogDoesNotLeadANamedShipOffAfterALongOutage() {
        Desk desk = namedShipBeforeAnOutage(46);

        for (int second = 78; second <= 106; second += 2) {
            desk.report("radar", 8 * second, 2 * (78 - second));
            desk.backdate(desk.nowMs - Desk.START_MS - 1_000L * second);
            desk.step(10);
        }

        TrackRows rows = desk.picture.rows();
        assertThat(IntStream.range(0, rows.size()).filter(row -> rows.identity(row) != Identity.NONE))
                .singleElement()
                .matches(row -> desk.missM(row, 8 * 58, 0) < 30);
    }

    /** The boat passes 30 m from her old course, and turns away. */
    @Test
    void norIfItBeginsSoonAfterHerLastReport() {
        Desk desk = namedShipBeforeAnOutage(36);
        for (int second = 67; second <= 95; second += 2) {
            desk.report("radar", 8 * second, -30 + 4 * (67 - second));
            desk.backdate(desk.nowMs - Desk.START_MS - 1_000L * second);
            desk.step(10);
        }

        TrackRows rows = desk.picture.rows();
        assertThat(IntStream.range(0, rows.size()).filter(row -> rows.identity(row) != Identity.NONE))
                .singleElement()
                .satisfies(row -> assertThat(desk.missM(row, 8e-3 * (rows.time(row) - Desk.START_MS), 0))
                        .isLessThan(60));
    }

    @Test
    void norDoesItBendHerTrailOnceHerFixHasCome() {
        assertTrailIsNotBent(namedShipBeforeAnOutage(46), 46, 120);
    }

    @Test
    void norAfterAShortOutage() {
        assertTrailIsNotBent(namedShipBeforeAnOutage(28), 28, 70);
    }

    @Test
    void herOwnBacklogStillDrawsHerTurn() {
        Desk desk = namedShipBeforeAnOutage(28);
        desk.fix("ais", NAME, 8 * 74, 8 * 14, 8, 0);
        desk.step();
        for (int second = 60; second <= 82; second += 2) {
            desk.report("radar", 8 * Math.min(second, 74), 8 * Math.max(second - 74, 0));
            desk.stateError(10);
            desk.backdate(desk.nowMs - Desk.START_MS - 1_000L * second);
            desk.step(10);
        }
        desk.play(0, 4, _ -> {});

        assertThat(desk.revisedTrails.getOrDefault(1L, new TreeMap<>()).values())
                .anyMatch(place -> desk.missM(place, 8 * 74, 0) < 35);
    }

    @Test
    void aNeighboursBacklogDoesNotBendHerTrailAfterATakeover() {
        var desk = new Desk();
        desk.play(0, 60, second -> {
            if (second % 2 == 0) {
                desk.report("radar", 8 * second, 0);
                fix(desk, 8 * second, 8);
            }
        });
        desk.failOver(2_000);

        assertTrailIsNotBent(desk, 2, 70);
    }

    @Test
    void twoBoatsThatKeepTheirCoursesThroughAnOutageKeepTheirIds() {
        Desk desk = play(
                0,
                List.of(new Ship(second -> new Place(5 * second, 0)), new Ship(second -> new Place(5 * second, 300))),
                (_, _) -> {});

        assertThat(desk.liveRows())
                .hasSize(6)
                .allMatch(row -> desk.picture.rows().id(row) <= 6);
    }

    private static void assertTrailIsNotBent(Desk desk, int downS, double abeamM) {
        int upS = 60 + downS;
        desk.fix("ais", "mmsi:240000001", 8 * upS, 0, 8, 90);
        desk.step();

        for (int second = upS - 28; second <= upS - 6; second += 2) {
            desk.report("radar", 8 * second, -abeamM);
            desk.stateError(10);
            desk.backdate(desk.nowMs - Desk.START_MS - 1_000L * second);
            desk.step(10);
        }
        desk.play(0, 4, _ -> {});

        assertThat(desk.revisedTrails.getOrDefault(1L, new TreeMap<>()))
                .allSatisfy((timeMs, place) -> assertThat(desk.missM(place, 8e-3 * (timeMs - Desk.START_MS), 0))
                        .isLessThan(50));
    }

    private static Desk namedShipBeforeAnOutage(int downS) {
        var desk = new Desk();
        desk.play(0, 60, second -> {
            if (second % 2 == 0) {
                desk.report("radar", 8 * second, 0);
                desk.fix("ais", "mmsi:240000001", 8 * second, 0, 8, 90);
            }
        });
        desk.failOver(1_000L * downS);
        return desk;
    }

    private static void assertLostShipIsNotMerged(double speedMps, double apartM, int radars, int downS) {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        desk.onlooker = step -> assertThat(IntStream.range(0, step.changes().size()))
                .filteredOn(row -> step.changes().id(row) == 1)
                .as("the lost ship's track goes on with no other")
                .noneMatch(row ->
                        step.changes().mergedInto(row) != 0 || step.changes().time(row) > Desk.START_MS + 70_000);
        IntConsumer traffic = second -> {
            // The neighbour is seen throughout. It closes in on the lost ship's course, but stays 100 m off.
            double northM = Math.clamp(apartM - 5 * (second - 70), 100, apartM);
            for (int radar = 0; radar < radars && second % 2 == 0; radar++) {
                if (second < 70) {
                    desk.report("radar-" + radar, speedMps * second + 6 * random.nextGaussian(), 0);
                }
                desk.report("radar-" + radar, speedMps * second + 6 * random.nextGaussian(), northM);
            }
        };
        desk.play(0, 70, traffic);
        desk.failOver(1_000L * downS);
        desk.play(70 + downS, 200, traffic);

        assertThat(desk.liveRows()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true,60", "true,90", "false,60", "false,90"})
    void aShipAtRestDoesNotBecomeTheNeighbourThatHasDriftedNear(boolean isNamed, double gapM) {
        var left = new Ship(second -> second < UP_S ? new Place(0, 0) : null);
        var neighbour = new Ship(second -> new Place(second < UP_S ? 170 : gapM, 0));

        assertNoIdPasses(List.of(left, neighbour), (desk, second) -> {
            if (isNamed && (second == 0 || second == 10)) {
                fix(desk, 0, 0);
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"9,25", "9,15", "4,28", "2,20"})
    void aLateFixDoesNotSayWhereItsShipIsNow(float speedMps, int lateS) {
        var named = new Ship(second -> second < UP_S || second > UP_S + 6 ? new Place(speedMps * second, 0) : null);
        var other = new Ship(second -> second < UP_S ? null : new Place(speedMps * UP_S, 85 + 3 * (second - UP_S)));

        assertNoIdPasses(List.of(named, other), (desk, second) -> {
            if (second == UP_S) {
                fix(desk, speedMps * (second - lateS), speedMps);
                desk.backdate(1000L * lateS);
            } else if (second % 10 == 0 && (second < DOWN_S || second > UP_S + 10)) {
                fix(desk, speedMps * second, speedMps);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(floats = {0.3f, 0.8f})
    void aSlowShipsNameDoesNotPassToOneThatHasComeToItsPlace(float speedMps) {
        var slow = new Ship(second -> new Place(speedMps * second, second < UP_S ? 0 : 250));
        var other = new Ship(second -> new Place(speedMps * second, second < UP_S ? -400 : 0));

        assertNoIdPasses(List.of(slow, other), (desk, second) -> {
            if (second % 10 == 0 && second < DOWN_S) {
                fix(desk, speedMps * second, speedMps);
            }
        });
    }

    @Test
    void aNamelessShipsIdDoesNotPassToOneThatHasTurnedAndComeToItsPlace() {
        var stopped = new Ship(second -> new Place(3 * Math.min(second, DOWN_S), 0));
        var turned = new Ship(
                second -> second < UP_S ? new Place(3 * UP_S, 900 + 10 * (second - DOWN_S)) : new Place(3 * second, 0));

        assertNoIdPasses(List.of(stopped, turned), (_, _) -> {});
    }

    @Test
    void aShipAtAnchorAmongOthersStartsAnewWithoutLeavingTheScreen() {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        IntConsumer traffic = _ -> {
            for (int ship = 0; ship < 3; ship++) {
                desk.report("radar", 5 * random.nextGaussian(), 150 * ship + 5 * random.nextGaussian());
                desk.stateError(5);
            }
        };
        desk.play(0, 60, traffic);
        Set<Long> before = Set.copyOf(desk.everLive);

        desk.failOver(100_000);
        desk.play(
                0,
                20,
                traffic.andThen(_ -> assertThat(
                                desk.liveRows().size() + desk.unconfirmedRows().size())
                        .isEqualTo(3)));

        assertThat(desk.liveRows())
                .hasSize(3)
                .noneMatch(row -> before.contains(desk.picture.rows().id(row)));
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void aCorrectedShipThatHasCrossedAnEdgeMeanwhileIsNotShownUnderItsOwnName(int downS) {
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_040_000 ? 1 : 0);
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                fix(desk, 6 * second, 6);
            }
        };
        desk.play(0, 30, traffic);
        long id = desk.picture.rows().id(desk.liveRows().getFirst());
        desk.correct(Correction.Action.IDENTIFY, id, 0, "mmsi:250000009");
        desk.play(30, DOWN_S, traffic);

        desk.failOver(1000L * downS);
        desk.play(DOWN_S + downS, DOWN_S + downS + 40, second -> {
            traffic.accept(second);
            assertThat(Stream.concat(desk.liveRows().stream(), desk.unconfirmedRows().stream()))
                    .containsExactly(desk.picture.rowOf(id));
        });
    }

    @Test
    void shipsThatAreWhereTheyShouldBeKeepTheirIds() {
        var ships = List.of(
                new Ship(_ -> new Place(0, 0)),
                new Ship(_ -> new Place(0, 300)),
                new Ship(second -> new Place(5 * second, 3_000)));
        for (int seed = 0; seed < 10; seed++) {
            Desk desk = play(seed, ships, (each, second) -> {
                if (second == 0 || second == 10) {
                    fix(each, 0, 0);
                }
            });

            assertThat(desk.liveRows())
                    .hasSize(7)
                    .allMatch(row -> desk.picture.rows().id(row) <= 7);
        }
    }

    @Test
    void afterTenMinutesShipsTwoKilometresApartAreShownOnceUnderNewIds() {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        IntConsumer traffic = _ -> {
            for (int ship = 0; ship < 10; ship++) {
                double eastM = 6e-3 * (desk.nowMs - Desk.START_MS);
                desk.report("radar", eastM + 5 * random.nextGaussian(), 2_000 * ship + 5 * random.nextGaussian());
            }
        };
        desk.play(0, 40, traffic);
        Set<Long> before = Set.copyOf(desk.everLive);

        desk.failOver(600_000);
        desk.play(0, 30, traffic);

        assertThat(desk.liveRows())
                .hasSize(10)
                .noneMatch(row -> before.contains(desk.picture.rows().id(row)));
        assertThat(desk.unconfirmedRows()).isEmpty();
    }

    private static void assertNoIdPasses(List<Ship> ships, Transponders transponders) {
        for (int seed = 0; seed < 10; seed++) {
            var _ = play(seed, ships, transponders);
        }
    }

    private static Desk play(int seed, List<Ship> near, Transponders transponders) {
        var desk = new Desk();
        var random = new SplittableRandom(seed);
        var ships = new ArrayList<>(near);
        for (int far = 0; far < 4; far++) {
            double northM = 9_000 + 2_000 * far;
            ships.add(new Ship(second -> new Place(4 * second, northM)));
        }
        Map<Long, Ship> shipOf = new HashMap<>();
        for (int second = 0; second < END_S; second++) {
            if (second == DOWN_S) {
                desk.failOver(1000L * (UP_S - DOWN_S));
                second = UP_S;
            }
            transponders.report(desk, second);
            for (Ship ship : ships) {
                Place place = ship.way.apply(second);
                if (place != null && second % 2 == 0) {
                    desk.report(
                            "radar",
                            place.eastM + 10 * random.nextGaussian(),
                            place.northM + 10 * random.nextGaussian());
                    desk.stateError(10);
                }
            }
            desk.play(0, 1, _ -> {});
            TrackRows rows = desk.picture.rows();
            for (int row = 0; row < rows.size(); row++) {
                Ship ship = rows.isOnScreen(row) ? shipUnder(desk, row, ships) : null;
                if (ship != null) {
                    assertThat(shipOf.computeIfAbsent(rows.id(row), _ -> ship))
                            .as("the ship of track %d at second %d of seed %d", rows.id(row), second, seed)
                            .isSameAs(ship);
                }
            }
        }
        return desk;
    }

    private static @Nullable Ship shipUnder(Desk desk, int row, List<Ship> ships) {
        double second = (desk.picture.rows().time(row) - Desk.START_MS) * 1e-3;
        return ships.stream()
                .filter(ship -> missM(desk, row, ship.way.apply(second)) < 25)
                .min(Comparator.comparingDouble(ship -> missM(desk, row, ship.way.apply(second))))
                .orElse(null);
    }

    private static double missM(Desk desk, int row, @Nullable Place place) {
        return place == null ? Double.MAX_VALUE : desk.missM(row, place.eastM, place.northM);
    }

    private static void fix(Desk desk, double eastM, float speedMps) {
        Observations rows = desk.report("ais", eastM, 0);
        int row = rows.size() - 1;
        rows.setIdentity(row, NAME);
        rows.kind[row] = Kind.VESSEL.code();
        rows.speedMps[row] = speedMps;
        rows.courseDeg[row] = 90;
        rows.errM[row] = 4;
    }

    @ParameterizedTest(name = "{0} s between them")
    @ValueSource(ints = {1, 8, 14, 17, 60})
    void aSilentCasualtyOutlastsOneOutageAfterAnother(int upS) {
        var desk = new Desk();
        desk.play(0, DOWN_S, _ -> {
            desk.fix("ais", NAME, 0, 0, 0, 0);
            desk.signal(Emergency.DISTRESS);
        });
        long id = desk.picture.rows().id(desk.alarms().getFirst());

        for (long outageMs : new long[] {5_400_000, 6_000, 20_000, 6_000}) {
            desk.failOver(outageMs);
            desk.play(0, upS, _ -> {});
        }

        assertThat(desk.alarms()).map(desk.picture.rows()::id).containsExactly(id);
    }
}
