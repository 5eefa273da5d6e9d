package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections amid calls, gaps, outages and repairs. The border of two trackers lies about 1,100 m north of the origin. */
class LastingCorrectionsTest {
    private static final String SENT = "mmsi:240000123";
    private static final String GIVEN = "mmsi:240000456";

    private final Desk desk = new Desk(391_000_000, 232_000_000, 2, (latE7, _) -> latE7 > 391_100_000 ? 1 : 0);
    private final Random noise = new Random(1);

    @ParameterizedTest(name = "sends a name: {0}, calls as {1}, cancels as {2}, {3} m off")
    @CsvSource({"false,456,456,0", "false,456,456,900", "true,456,456,0", "true,123,456,0", "true,456,123,0"})
    void anIdentifiedShipCallsAndCancelsUnderEitherIdentity(boolean sends, int calls, int cancels, double offM) {
        IntConsumer traffic = second -> {
            if (sends) {
                desk.fix("ais", SENT, 5 * second, 1_000, 5, 90);
                desk.stateError(5);
            } else {
                plot(second, 5 * second, 1_000);
            }
        };
        desk.play(0, 30, traffic);
        long id = idNear(145, 1_000);
        desk.correct(Action.IDENTIFY, id, 0, GIVEN);
        desk.play(30, 35, traffic);
        desk.failOver(0);
        desk.play(35, 40, traffic);

        call("mmsi:240000" + calls, 200, 1_000 - offM, false);
        desk.play(40, 70, traffic);
        assertThat(desk.alarms()).containsExactly(desk.picture.rowOf(id));
        call("mmsi:240000" + cancels, 350, 1_000 - offM, true);
        desk.play(70, 72, traffic);
        if (cancels != calls) {
            // Only the supervisor says that the two identities are one ship's.
            assertThat(desk.alarms()).containsExactly(desk.picture.rowOf(id));
            call("mmsi:240000" + calls, 360, 1_000 - offM, true);
            desk.play(72, 74, traffic);
        }

        assertThat(desk.alarms()).isEmpty();
        assertThat(desk.everLive).containsExactly(id);
        desk.assertAllApplied();
    }

    @Test
    void aShipThatReallyHasTheGivenIdentityKeepsItsOwnCallsAndCancellations() {
        IntConsumer traffic = second -> {
            plot(second, 0, 0);
            desk.fix("ais", GIVEN, 0, 800, 0, 0);
        };
        desk.play(0, 30, traffic);
        desk.correct(Action.IDENTIFY, idNear(0, 0), 0, GIVEN);
        desk.play(30, 35, traffic);

        call(GIVEN, 0, 750, false);
        desk.play(35, 45, traffic);
        assertThat(desk.alarms()).containsExactly(desk.picture.rowOf(idNear(0, 800)));
        call(GIVEN, 0, 0, true);
        desk.play(45, 47, traffic);
        assertThat(desk.alarms()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFarBoatThatCancelsUnderAGivenIdentityLeavesTheCasualtysAlarm(boolean hasCalled) {
        IntConsumer traffic = _ -> desk.fix("ais", SENT, 0, 0, 0, 0);
        desk.play(0, 30, traffic);
        long casualty = idNear(0, 0);
        desk.correct(Action.IDENTIFY, casualty, 0, GIVEN);
        desk.play(30, 35, traffic);
        call(SENT, 0, 0, false);
        if (hasCalled) {
            call(GIVEN, 0, -20_000, false);
        }
        desk.play(35, 45, traffic);

        call(GIVEN, 0, -20_000, true);
        desk.play(45, 47, traffic);

        assertThat(desk.alarms()).containsExactly(desk.picture.rowOf(casualty));
    }

    @ParameterizedTest
    @ValueSource(doubles = {600, 1_200})
    void aCallByALentNameAlarmsTheSurvivorAndAnUndoDoesNotTakeItFromTheShip(double northM) {
        IntConsumer traffic = second -> {
            plot(second, 0, 900);
            desk.fix("ais", SENT, 0, northM, 0, 0);
            desk.stateError(5);
        };
        desk.play(0, 30, traffic);
        long survivor = idNear(0, 900);
        long merged = idNear(0, northM);
        desk.correct(Action.MERGE, merged, survivor, null);
        desk.play(30, 40, traffic);

        call(SENT, 0, 900, false);
        desk.play(40, 50, traffic);
        assertThat(desk.alarms()).isEqualTo(desk.liveRows()).containsExactly(desk.picture.rowOf(survivor));
        undo(merged);
        desk.play(50, 55, traffic);

        assertThat(desk.alarms()).contains(desk.picture.rowOf(idNear(0, northM)));
    }

    @ParameterizedTest
    @ValueSource(doubles = {600, 1_200})
    void aShipThatWasMergedAwayCancelsItsSurvivorsAlarm(double northM) {
        IntConsumer traffic = _ -> {
            desk.fix("ais", GIVEN, 0, 900, 0, 0);
            desk.fix("ais", SENT, 0, northM, 0, 0);
        };
        desk.play(0, 30, traffic);
        desk.correct(Action.MERGE, idNear(0, northM), idNear(0, 900), null);
        desk.play(30, 40, traffic);
        call(GIVEN, 0, 900, false);
        desk.play(40, 50, traffic);
        assertThat(desk.alarms()).hasSize(1);

        call(SENT, 0, northM, true);
        desk.play(50, 53, traffic);

        assertThat(desk.alarms()).isEmpty();
        assertThat(desk.liveRows()).hasSize(1);
    }

    @ParameterizedTest(name = "{0}, {1} m apart, down for {2} s")
    @CsvSource({"END,150,45", "END,90,45", "END,150,70", "MERGE,150,45", "MERGE,300,70"})
    void aCorrectionOfABoatWithANeighbourOutlastsAnOutage(Action action, double apartM, int downS) {
        IntConsumer traffic = second -> {
            plot(second, 5 * second, 0);
            plot(second, 5 * second, apartM);
        };
        desk.play(0, 30, traffic);
        long removed = idNear(140, 0);
        desk.correct(action, removed, idNear(140, apartM), null);
        desk.play(30, 46, traffic);

        desk.failOver(1_000L * downS);
        desk.play(46 + downS, 160, traffic);

        assertThat(desk.liveRows()).containsExactly(desk.picture.rowOf(idNear(790, apartM)));
        undo(removed);
        desk.play(160, 162, traffic);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void anEndOutlastsAnOutageAndABacklogThatComesOutOfOrder() {
        var wrong = IntStream.range(0, 60).filter(seed -> !new LastingCorrectionsTest().holdsInNoise(seed));

        assertThat(wrong).isEmpty();
    }

    private boolean holdsInNoise(int seed) {
        noise.setSeed(seed * 7_919L);
        IntConsumer traffic = second -> {
            plot(second, 5 * second, 0);
            plot(second, 5 * second, 150);
        };
        desk.play(0, 21, traffic);
        desk.correct(Action.END, idNear(100, 0), 0, null);
        desk.play(21, 32, traffic);
        if (seed % 2 == 0) {
            desk.failOver(48_000);
        } else {
            desk.nowMs += 48_000;
        }
        desk.play(80, 111, second -> {
            traffic.accept(second);
            for (int ageS = 3; second == 81 && ageS < 22; ageS += ageS % 6 == 1 ? 8 : 2) {
                for (int northM : new int[] {0, 150}) {
                    desk.report("radar", 5 * (second - ageS), northM);
                    desk.stateError(8);
                    desk.backdate(1_000L * ageS);
                }
            }
        });
        return desk.liveRows().size() == 1 && desk.missM(desk.liveRows().getFirst(), 550, 150) < 40;
    }

    @ParameterizedTest(name = "from {0} m north, new worker: {1}")
    @CsvSource({"0,true", "0,false", "1040,true", "1040,false"})
    void aMergeOutlastsAnOutageThatCostsItsSurvivorItsId(int fromM, boolean failsOver) {
        IntConsumer traffic =
                second -> IntStream.of(0, 150, 300).forEach(northM -> plot(second, 5 * second, fromM + northM));
        desk.play(0, 30, traffic);
        long merged = idNear(140, fromM);
        desk.correct(Action.MERGE, merged, idNear(140, fromM + 150), null);
        desk.play(30, 46, traffic);

        goDown(70, failsOver);
        desk.play(116, 160, traffic);

        assertThat(desk.liveRows()).hasSize(2).noneMatch(row -> desk.missM(row, 790, fromM) < 40);
        undo(merged);
        desk.play(160, 162, traffic);
        assertThat(desk.liveRows()).hasSize(3);
    }

    @Test
    void aMergedBoatIsShownIfItsSurvivorHasGoneInAnOutage() {
        IntConsumer traffic = second -> IntStream.of(0, 150, 300)
                .filter(northM -> northM != 150 || second < 46)
                .forEach(northM -> plot(second, 5 * second, northM));
        desk.play(0, 30, traffic);
        desk.correct(Action.MERGE, idNear(140, 0), idNear(140, 150), null);
        desk.play(30, 46, traffic);

        desk.failOver(70_000);
        desk.play(116, 160, traffic);

        assertThat(desk.liveRows()).hasSize(2).anyMatch(row -> desk.missM(row, 790, 0) < 40);
    }

    @ParameterizedTest(name = "the gap turns too: {0}, new worker: {1}")
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aMergedEchoThatTurnsWithItsShipInAnOutageStaysAway(boolean gapTurns, boolean failsOver) {
        long merged = mergeAnEchoIntoItsShip();
        IntConsumer southward = second -> {
            shipAt(second, 230, -5 * (second - 46), 180);
            plot(second, gapTurns ? 480 : 230, -5 * (second - 46) + (gapTurns ? 0 : 250));
        };

        goDown(70, failsOver);
        desk.play(116, 160, southward);

        assertThat(desk.liveRows()).containsExactly(desk.picture.rowOf(idNear(230, -560)));
        undo(merged);
        desk.play(160, 162, southward);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aBoatThatComesToWhereAMergedEchoWasIsShown() {
        mergeAnEchoIntoItsShip();

        desk.play(46, 220, second -> {
            shipAt(second, 5 * second, 0, 90);
            plot(second, 5 * second, Math.max(250, 750 - 4 * (second - 46)));
            if (second > 60) {
                assertThat(desk.liveRows()).as("second %d", second).hasSize(2);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"is slower", "is too far", "comes later", "has a name"})
    void anEndedBoatThatHasGoneInAnOutageHidesNoOther(String boat) {
        endAnEcho(5);
        desk.failOver(70_000);
        desk.play(110, 170, second -> {
            farBoats(second);
            switch (boat) {
                case "is slower" -> plot(second, 200, -90 - second);
                case "is too far" -> plot(second, 200, 5 * second + 100);
                case "has a name" -> desk.fix("ais", SENT, 200, -5 * (second - 40), 5, 180);
                default -> {
                    if (second > 135) {
                        plot(second, 200, -5 * (second - 100));
                    }
                }
            }
        });

        assertThat(desk.liveRows()).hasSize(3);
    }

    @Test
    void anEndOutlastsAnOutageInWhichItsBoatTurnsBesideAnother() {
        endAnEcho(5);
        desk.play(40, 60, second -> {
            plot(second, 5 * second, 0);
            plot(second, 5 * second, 400);
        });
        desk.failOver(70_000);
        desk.play(130, 170, second -> {
            plot(second, 300, -5 * (second - 60));
            plot(second, 5 * second, 400);
        });

        assertThat(desk.liveRows()).noneMatch(row -> desk.missM(row, 300, -540) < 40);
    }

    @ParameterizedTest
    @CsvSource({"35,60,300", "70,100,200", "70,180,400", "120,150,600", "120,30,150", "180,120,900"})
    void whileTheShipsAroundItAreShown(int downS, double turnDeg, double apartM) {
        endAnEcho(5);
        IntConsumer others = second -> {
            plot(second, 5 * second, apartM);
            plot(second, 800 - 5 * second, apartM + 200);
            plot(second, 0, apartM + 400);
        };
        desk.play(40, 60, others.andThen(this::farBoats).andThen(second -> plot(second, 5 * second, 0)));
        double eastMps = 5 * Math.cos(Math.toRadians(turnDeg));
        double northMps = -5 * Math.sin(Math.toRadians(turnDeg));

        desk.failOver(1_000L * downS);
        desk.play(
                60 + downS,
                100 + downS,
                others.andThen(this::farBoats)
                        .andThen(second -> plot(second, 300 + eastMps * (second - 60), northMps * (second - 60))));

        assertThat(desk.liveRows())
                .hasSize(5)
                .noneMatch(row -> desk.missM(row, 300 + eastMps * (downS + 38), northMps * (downS + 38)) < 40);
    }

    @Test
    void soDoesItASecondTakeoverBeforeTheBoatIsFound() {
        endAnEcho(5);
        desk.play(40, 60, second -> {
            plot(second, 5 * second, 0);
            plot(second, 5 * second, 400);
        });
        IntConsumer traffic = second -> {
            plot(second, 300, -5 * (second - 60));
            plot(second, 5 * second, 400);
        };

        desk.failOver(70_000);
        desk.play(130, 132, traffic);
        desk.failOver(0);
        desk.play(132, 170, traffic);

        assertThat(desk.liveRows()).noneMatch(row -> desk.missM(row, 300, -540) < 40);
    }

    /** The ended boat and its neighbour could each have gone to either place. */
    @Test
    void neitherOfTwoBoatsIsHiddenIfBothHaveTurned() {
        endAnEcho(5);
        desk.play(40, 60, second -> {
            plot(second, 5 * second, 0);
            plot(second, 5 * second, 200);
        });

        desk.failOver(70_000);
        desk.play(130, 170, second -> {
            plot(second, 300 + 5 * (second - 85), 100);
            plot(second, 300 - 5 * (second - 85), 100);
        });

        assertThat(desk.liveRows())
                .filteredOn(row -> desk.missM(row, 300, 100) < 500)
                .hasSize(2);
    }

    @Test
    void anEndOutlastsAnOutageInWhichItsBoatTurns() {
        endAnEcho(5);

        desk.failOver(70_000);
        desk.play(110, 150, second -> {
            farBoats(second);
            plot(second, 200, -5 * (second - 40));
        });

        assertThat(desk.liveRows()).noneMatch(row -> desk.missM(row, 200, -540) < 40);
    }

    private long mergeAnEchoIntoItsShip() {
        IntConsumer eastward = second -> {
            shipAt(second, 5 * second, 0, 90);
            plot(second, 5 * second, 250);
        };
        desk.play(0, 30, eastward);
        long merged = idNear(140, 250);
        desk.correct(Action.MERGE, merged, idNear(140, 0), null);
        desk.play(30, 46, eastward);
        return merged;
    }

    private void shipAt(int second, double eastM, double northM, float courseDeg) {
        plot(second, eastM, northM);
        if (second % 10 == 5) {
            desk.fix("ais", SENT, eastM, northM, 5, courseDeg);
            desk.stateError(5);
        }
    }

    private void goDown(int seconds, boolean failsOver) {
        if (failsOver) {
            desk.failOver(1_000L * seconds);
        } else {
            desk.nowMs += 1_000L * seconds;
        }
    }

    @ParameterizedTest(name = "{0} m/s, missed for {1} s")
    @CsvSource({"0,20", "3,20", "0,40", "3,40", "3,100", "0,400"})
    void anEndedEchoStaysAwayThoughTheRadarMissesItForAWhile(double speedMps, int gapS) {
        long removed = endAnEcho(speedMps);
        desk.play(40, 40 + gapS, this::farBoats);
        desk.failOver(0);
        IntConsumer traffic = second -> {
            farBoats(second);
            plot(second, speedMps * second, 0);
        };

        desk.play(40 + gapS, 80 + gapS, traffic);

        assertThat(desk.everLive).hasSize(3);
        assertThat(desk.unconfirmedRows()).isEmpty();
        undo(removed);
        desk.play(80 + gapS, 82 + gapS, traffic);
        assertThat(desk.liveRows()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"passes", "stops there", "appears nearby", "appears fast", "has a name", "signals"})
    void anEndedEchoThatHasGoneHidesNoOtherBoat(String boat) {
        endAnEcho(0);
        desk.play(40, 100, this::farBoats);

        desk.play(100, 220, second -> {
            farBoats(second);
            switch (boat) {
                case "passes" -> plot(second, 3 * (second - 160), 0);
                case "stops there" -> plot(second, Math.min(0, 3 * (second - 160)), 0);
                case "appears nearby" -> plot(second, 120, 0);
                case "appears fast" -> plot(second, 8 * (second - 104), 0);
                case "has a name" -> desk.fix("ais", SENT, 0, 0, 0, 0);
                default -> {
                    desk.report("radar", 0, 0);
                    desk.signal(Emergency.DISTRESS);
                }
            }
            if (second > 120) {
                assertThat(desk.liveRows()).as("second %d", second).hasSize(3);
            }
        });
    }

    @Test
    void aMergeAcrossABorderOutlastsNewIds() {
        IntConsumer traffic = second -> {
            desk.fix("ais", SENT, 4 * second, 950, 4, 90);
            plot(second, 4 * second, 1_250);
        };
        desk.play(0, 30, traffic);
        long merged = idNear(116, 950);
        desk.correct(Action.MERGE, merged, idNear(112, 1_250), null);
        desk.play(30, 50, traffic);

        desk.renumber();
        desk.play(50, 80, traffic);

        assertThat(desk.liveRows()).hasSize(1);
        undo(merged);
        desk.play(80, 90, traffic);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void aMergeAcrossABorderOutlastsNewIdsAndATakeoverAtOnce() {
        IntConsumer traffic = second -> {
            desk.fix("ais", SENT, 4 * second, 950, 4, 90);
            plot(second, 4 * second, 1_250);
        };
        desk.play(0, 30, traffic);
        desk.correct(Action.MERGE, idNear(116, 950), idNear(112, 1_250), null);
        desk.play(30, 50, traffic);

        desk.renumber();
        desk.failOver(0);
        desk.play(50, 80, traffic);

        assertThat(desk.liveRows()).hasSize(1);
    }

    @ParameterizedTest(name = "{0}, new worker: {1}")
    @CsvSource({"END,false,mmsi:240000456", "END,true,uas:given", "MERGE,false,uas:given", "MERGE,true,mmsi:240000456"})
    void anUndoGivesATrackBackTheIdentityThatItWasGiven(Action action, boolean failsOver, String given) {
        IntConsumer traffic = second -> {
            plot(second, 0, 0);
            plot(second, 0, 300);
        };
        desk.play(0, 30, traffic);
        long id = idNear(0, 0);
        long other = idNear(0, 300);
        desk.correct(Action.IDENTIFY, id, 0, given);
        desk.play(30, 34, traffic);
        desk.correct(action, id, action == Action.MERGE ? other : 0, null);
        desk.play(34, 40, traffic);
        goDown(0, failsOver);

        undo(id);
        desk.play(40, 44, traffic);

        TrackRows rows = desk.picture.rows();
        int row = desk.picture.rowOf(idNear(0, 0));
        assertThat(Identity.text(rows.identity(row), rows.identityText(row))).isEqualTo(given);
        assertThat(rows.identity(desk.picture.rowOf(other))).isEqualTo(Identity.NONE);
    }

    private long endAnEcho(double speedMps) {
        IntConsumer traffic = second -> {
            farBoats(second);
            plot(second, speedMps * second, 0);
        };
        desk.play(0, 30, traffic);
        long id = idNear(28 * speedMps, 0);
        desk.correct(Action.END, id, 0, null);
        desk.play(30, 40, traffic);
        return id;
    }

    private void farBoats(int second) {
        plot(second, second, -1_500);
        plot(second, second, -2_500);
    }

    private void plot(int second, double eastM, double northM) {
        if (second % 2 == 0) {
            desk.report("radar", eastM + 4 * noise.nextGaussian(), northM + 4 * noise.nextGaussian());
            desk.stateError(8);
        }
    }

    private void call(String identity, double eastM, double northM, boolean cancels) {
        desk.report("dsc", eastM, northM);
        desk.name(identity);
        desk.stateError(200);
        if (cancels) {
            desk.cancel();
        } else {
            desk.signal(Emergency.DISTRESS);
        }
        desk.said(desk.nowMs);
    }

    private void undo(long removed) {
        TrackRows rows = desk.picture.rows();
        List<Long> suppressed = IntStream.range(0, rows.size())
                .filter(row -> rows.suppressedFor(row) == removed)
                .mapToObj(rows::id)
                .toList();
        assertThat(suppressed).as("what can be undone").hasSize(1);
        desk.correct(Action.UNDO, suppressed.getFirst(), 0, null);
    }

    private long idNear(double eastM, double northM) {
        List<Integer> rows = desk.liveRows().stream()
                .filter(row -> desk.missM(row, eastM, northM) < 40)
                .toList();
        assertThat(rows).hasSize(1);
        return desk.picture.rows().id(rows.getFirst());
    }
}
