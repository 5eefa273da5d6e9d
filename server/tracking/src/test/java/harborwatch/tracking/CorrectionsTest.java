package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two trackers, whose border lies about 1,100 m north of the origin. */
class CorrectionsTest {
    private static final String NAMED = "mmsi:240000123";
    private static final String OTHER = "mmsi:240000456";

    private final Desk desk = new Desk(391_000_000, 232_000_000, 2, (latE7, _) -> latE7 > 391_100_000 ? 1 : 0);
    private final Map<Long, Long> merges = new HashMap<>();

    @BeforeEach
    void noteMerges() {
        desk.onlooker = step -> {
            for (int row = 0; row < step.changes().size(); row++) {
                if (step.changes().status(row) == Status.MERGED) {
                    merges.put(step.changes().id(row), step.changes().mergedInto(row));
                }
            }
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndedTrackStaysAwayForTenMinutesThoughItsReportsGoOn(boolean named) {
        IntConsumer traffic = second -> {
            if (named) {
                desk.fix("ais", NAMED, 2 * second, 0, 2, 90);
            } else {
                desk.report("radar", 2 * second, 0);
            }
        };
        desk.play(0, 20, traffic);

        desk.correct(Action.END, idNear(40, 0), 0, null);
        desk.play(20, 60, traffic);
        desk.failOver(0);
        desk.play(60, 600, traffic);

        assertThat(desk.everLive).hasSize(1);
        assertThat(desk.liveRows()).isEmpty();
        assertThat(desk.unconfirmedRows()).isEmpty();
        desk.play(600, 640, traffic);
        assertThat(desk.liveRows()).hasSize(1);
        desk.assertAllApplied();
    }

    /** With 1,000 m, her echo lies across the border. */
    @ParameterizedTest
    @CsvSource({"0,false", "1000,false", "0,true", "1000,true"})
    void aMergedShipThatSignalsDistressTakesHerNameBack(double northM, boolean wasIdentified) {
        IntConsumer traffic = second -> {
            desk.report("radar", 3 * second, northM + 250);
            desk.fix("ais", NAMED, 3 * second, northM, 3, 90);
            desk.signal(second >= 40 ? Emergency.DISTRESS : Emergency.NONE);
        };
        desk.play(0, 20, traffic);
        if (wasIdentified) {
            desk.correct(Action.IDENTIFY, idNear(60, northM), 0, OTHER);
        }
        desk.play(20, 25, traffic);
        desk.correct(Action.MERGE, idNear(75, northM), idNear(75, northM + 250), null);
        desk.play(25, 42, traffic);

        long name = Identity.keyOf(wasIdentified ? OTHER : NAMED);
        assertThat(desk.liveRows())
                .filteredOn(row -> desk.picture.rows().identity(row) == name)
                .isEqualTo(desk.alarms())
                .singleElement()
                .matches(row -> desk.missM(row, 123, northM) < 20);
        desk.play(42, 60, traffic);
        assertThat(desk.alerts()).hasSize(1);
    }

    @ParameterizedTest(name = "{0} m apart, survivor fed: {1}")
    @CsvSource({"600,true", "600,false", "30000,true", "30000,false"})
    void aMergeLeavesOneTrackWhereTheReportsAre(double apartM, boolean survivorIsFed) {
        IntConsumer traffic = second -> {
            desk.fix("ais", NAMED, 4 * second, apartM, 4, 90);
            if (second < 20 || survivorIsFed) {
                desk.report("radar", 4 * second, 0);
            }
        };
        desk.play(0, 30, traffic);
        long survivor = idNear(100, 0);
        long merged = idNear(120, apartM);

        desk.correct(Action.MERGE, merged, survivor, null);
        desk.play(30, 90, traffic);

        assertThat(merges).containsEntry(merged, survivor);
        // While a track is away in a distant shard, its fixes may start another, which is merged when it is back.
        assertThat(desk.everLive).hasSizeLessThanOrEqualTo(survivorIsFed ? 2 : 3);
        assertThat(desk.liveRows()).hasSize(1);
        assertThat(idNear(356, survivorIsFed ? 0 : apartM)).isEqualTo(survivor);
        assertThat(identityOf(survivor)).isEqualTo(Identity.keyOf(NAMED));
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @CsvSource(
            nullValues = "none",
            value = {"mmsi:240000999", "uas:Ἀργώ:7", "none"})
    void aCorrectedIdentityOutlastsFixesABorderAndAFailover(String identity) {
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                desk.fix("ais", NAMED, 0, 8 * second, 8, 0);
            }
        };
        desk.play(0, 25, traffic);
        long id = idNear(0, 160);

        desk.correct(Action.IDENTIFY, id, 0, identity);
        desk.play(25, 65, traffic);
        desk.failOver(0);
        desk.play(65, 205, traffic);

        assertThat(desk.everLive).containsExactly(id);
        assertThat(desk.tracksHandedOff).isPositive();
        assertThat(idNear(0, 1_600)).isEqualTo(id);
        assertThat(identityOf(id)).isEqualTo(identity == null ? Identity.NONE : Identity.keyOf(identity));
        desk.assertAllApplied();
    }

    /** The ship lies 10 m short of the border, so the neighbour gets some of its reports. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anEndedShipOnAnEdgeStaysEndedWhileItsOwnerIsDown(boolean isNamed) {
        var edge = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_001_150 ? 1 : 0);
        IntConsumer sensors = second -> {
            edge.report("radar", second < 40 ? 0 : 14 + second % 3, second % 5);
            edge.stateError(10);
            if (isNamed && second % 5 == 0) {
                edge.fix("ais", "mmsi:240000001", second < 40 ? 0 : 14, 0, 0, 0);
            }
        };
        edge.play(0, 30, sensors);
        edge.correct(Action.END, edge.picture.rows().id(edge.liveRows().getFirst()), 0, null);
        edge.play(30, 40, sensors);

        edge.down = 0;
        edge.play(40, 70, second -> {
            sensors.accept(second);
            assertThat(edge.liveRows()).as("second %d", second).isEmpty();
            assertThat(edge.unconfirmedRows()).as("second %d", second).isEmpty();
        });
        edge.down = -1;
        edge.failOver(0);
        edge.play(70, 100, second -> {
            sensors.accept(second);
            assertThat(edge.liveRows()).as("second %d", second).isEmpty();
            assertThat(edge.unconfirmedRows()).as("second %d", second).isEmpty();
        });
    }

    @Test
    void aMergeIntoATrackThatHasGoneChangesNothing() {
        IntConsumer traffic = second -> desk.report("radar", 4 * second, 0);
        desk.play(0, 20, traffic);
        long id = idNear(80, 0);

        desk.correct(Action.MERGE, id, 999, null);
        desk.play(20, 30, traffic);

        assertThat(idNear(120, 0)).isEqualTo(id);
        desk.assertAllApplied();
    }

    @ParameterizedTest(name = "{0} m apart, named: {1}")
    @CsvSource({"400,false", "400,true", "1500,false", "30000,true"})
    void aMergedShipStaysOnTheScreenWhenTheSurvivorLosesIt(double apartM, boolean named) {
        IntConsumer traffic = second -> {
            if (named) {
                desk.fix("ais", NAMED, 4 * second, apartM, 4, 90);
            } else {
                desk.report("other radar", 4 * second, apartM);
            }
            desk.report("radar", 4 * second, second < 50 ? 0 : -5_000);
        };
        desk.play(0, 20, traffic);
        desk.correct(Action.MERGE, idNear(80, apartM), idNear(80, 0), null);
        desk.play(20, 35, traffic);
        desk.failOver(0);
        desk.play(35, 50, traffic);
        assertThat(desk.liveRows()).hasSize(1);

        desk.play(50, 62, traffic);

        assertThat(idNear(244, apartM)).isPositive();
        desk.assertAllApplied();
    }

    @Test
    void mergedShipsThatPartAreShownAgainUnderTheirOwnNames() {
        IntConsumer traffic = second -> {
            desk.fix("ais", NAMED, 8 * second, 300, 8, 90);
            desk.report("radar", -8 * second, 0);
        };
        desk.play(0, 20, traffic);
        long survivor = idNear(-152, 0);
        desk.correct(Action.MERGE, idNear(152, 300), survivor, null);

        desk.play(20, 70, traffic);

        assertThat(identityOf(idNear(552, 300))).isEqualTo(Identity.keyOf(NAMED));
        assertThat(identityOf(survivor)).isEqualTo(Identity.NONE);
    }

    @ParameterizedTest
    @CsvSource({"END,600", "MERGE,600", "MERGE,30000"})
    void anUndoShowsTheObjectAtOnceEvenAfterAFailover(Action action, double apartM) {
        IntConsumer traffic = second -> {
            if (second < 25) {
                desk.fix("ais", NAMED, 0, apartM, 0, 0);
            }
            desk.report("radar", 0, 0);
        };
        desk.play(0, 20, traffic);
        long removed = idNear(0, apartM);
        desk.correct(action, removed, idNear(0, 0), null);
        desk.play(20, 30, traffic);
        desk.failOver(0);
        desk.play(30, 40, traffic);

        undo(removed);
        desk.play(40, 41, traffic);

        assertThat(identityOf(idNear(0, apartM))).isEqualTo(Identity.keyOf(NAMED));
        assertThat(identityOf(idNear(0, 0))).isEqualTo(Identity.NONE);
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndedTrackOnABorderDoesNotReturnWhileGhostsAreLost(boolean named) {
        IntConsumer traffic = second -> {
            double northM = second < 25 ? 1_100 : 1_120;
            if (named) {
                desk.fix("ais", NAMED, 0, northM, 0, 0);
            } else {
                desk.report("radar", 0, northM);
            }
        };
        desk.play(0, 20, traffic);
        desk.correct(Action.END, idNear(0, 1_100), 0, null);
        desk.play(20, 25, traffic);

        desk.failOver(0);
        desk.ghostsArrive = false;
        desk.play(25, 26, traffic);
        desk.ghostsArrive = true;
        desk.play(26, 60, traffic);

        assertThat(desk.liveRows()).isEmpty();
        assertThat(desk.unconfirmedRows()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            value = {"mmsi:240000999", "none"},
            nullValues = "none")
    void emptyingAWrongIdentityGivesAShipHerOwnBack(String wrong) {
        IntConsumer traffic = second -> {
            if (second % 10 == 0) {
                desk.fix("ais", NAMED, 2 * second, 0, 2, 90);
            }
        };
        desk.play(0, 25, traffic);
        long id = idNear(40, 0);
        desk.correct(Action.IDENTIFY, id, 0, wrong);
        desk.play(25, 35, traffic);
        desk.failOver(0);

        for (int second = 35; second < 39; second += 2) {
            desk.correct(Action.RESET_IDENTITY, id, 0, null);
            desk.play(second, second + 2, traffic);

            assertThat(identityOf(id)).isEqualTo(Identity.keyOf(NAMED));
        }
    }

    @ParameterizedTest
    @CsvSource({"mmsi:970010001,10", "mmsi:240000123,60"})
    void aTrackWhoseIdentityIsClearedKeepsItsFixesThroughAFailover(String identity, int intervalS) {
        IntConsumer traffic = second -> {
            if (second % intervalS == 0) {
                desk.fix("ais", identity, 2 * second, 0, 2, 90);
            }
        };
        desk.play(0, 121, traffic);
        long id = idNear(240, 0);

        desk.correct(Action.IDENTIFY, id, 0, null);
        desk.play(121, 125, traffic);
        desk.failOver(0);
        desk.play(125, 301, traffic);

        assertThat(desk.everLive).containsExactly(id);
        assertThat(desk.hides).isZero();
        assertThat(idNear(600, 0)).isEqualTo(id);
    }

    @ParameterizedTest(name = "{0}, silent for {1} s, down for {2} s")
    @CsvSource({"END,14,0", "END,40,0", "END,0,38", "END,0,70", "MERGE,14,0", "MERGE,0,38"})
    void aRemovedNamelessTrackStaysAwayThroughASilenceOrAnOutage(Action action, int silentS, int downS) {
        IntConsumer traffic = second -> {
            if (second % 2 == 0) {
                desk.report("radar", 3 * second, 0);
                desk.report("radar", 3 * second, -600);
            }
        };
        desk.play(0, 30, traffic);
        long removed = idNear(84, 0);
        desk.correct(action, removed, idNear(84, -600), null);
        desk.play(30, 46, traffic);

        desk.failOver(1_000L * downS);
        desk.play(0, silentS, _ -> {});
        desk.play(46 + silentS + downS, 150, traffic);

        assertThat(desk.everLive).hasSize(2);
        assertThat(desk.unconfirmedRows()).isEmpty();
        undo(removed);
        desk.play(150, 151, traffic);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(doubles = {100, 900, 30_000})
    void mergedShipsComeApartAfterFourHundredMetresWhateverTakeoversAndHandoffsCome(double apartM) {
        IntConsumer traffic = second -> {
            desk.fix("ais", NAMED, 0, 0, 0, 0);
            desk.fix("ais", OTHER, 0, apartM + 5 * second, 5, 0);
            if (second % 25 == 24) {
                desk.failOver(0);
            }
        };
        desk.play(0, 10, traffic);
        desk.correct(Action.MERGE, idNear(0, apartM + 45), idNear(0, 0), null);

        desk.play(10, 85, traffic);
        assertThat(desk.liveRows()).hasSize(1);
        desk.play(85, 96, traffic);
        assertThat(desk.liveRows()).hasSize(2);
    }

    @ParameterizedTest(name = "at {0}, {1} and {2} m north")
    @CsvSource({"0,150,300", "850,1000,1250", "1000,1250,1400", "0,30000,300", "30000,0,30300"})
    void aMergeHoldsWhenItsSurvivorIsMergedInTurn(double firstM, double secondM, double thirdM) {
        IntConsumer traffic = second -> {
            desk.report("radar", 3 * second, firstM);
            desk.report("radar", 3 * second, secondM);
            desk.report("radar", 3 * second, thirdM);
        };
        desk.play(0, 20, traffic);
        long first = idNear(57, firstM);
        long second = idNear(57, secondM);
        long third = idNear(57, thirdM);
        desk.correct(Action.MERGE, first, second, null);
        desk.play(20, 32, traffic);

        desk.correct(Action.MERGE, second, third, null);
        desk.play(32, 33, traffic);
        desk.failOver(0);
        desk.play(33, 90, traffic);
        assertThat(desk.liveRows()).containsExactly(desk.picture.rowOf(third));

        undo(second);
        desk.play(90, 120, traffic);
        assertThat(desk.liveRows()).hasSize(2).noneMatch(row -> desk.missM(row, 357, firstM) < 50);
        undo(first);
        desk.play(120, 125, traffic);
        assertThat(desk.liveRows()).hasSize(3);
        desk.assertAllApplied();
    }

    @ParameterizedTest(name = "survivor named: {0}, merged at {1} s, {2} m apart")
    @CsvSource({"true,120,330", "false,35,330", "true,15,330", "false,15,330", "true,120,30000", "false,15,30000"})
    void aMergeIntoATrackThatFallsSilentCanBeUndone(boolean named, int orderedS, double apartM) {
        IntConsumer traffic = second -> {
            desk.fix("ais", OTHER, 2 * second, apartM, 2, 90);
            desk.stateError(5);
            if (second < 20 && named) {
                desk.fix("ais", NAMED, 0, 0, 0, 0);
            } else if (second < 20) {
                desk.report("radar", 0, 0);
            }
        };
        desk.play(0, 14, traffic);
        long survivor = idNear(0, 0);
        long merged = idNear(26, apartM);
        desk.play(14, orderedS, traffic);
        desk.correct(Action.MERGE, merged, survivor, null);
        desk.play(orderedS, 200, traffic);
        desk.failOver(0);
        desk.play(200, 300, traffic);
        assertThat(desk.liveRows()).containsExactly(desk.picture.rowOf(survivor));
        assertThat(idNear(598, apartM)).isEqualTo(survivor);

        long shownAs = identityOf(survivor);
        var endedAs = new HashMap<Long, Long>();
        desk.onlooker = step -> {
            for (int row = 0; row < step.changes().size(); row++) {
                if (step.changes().status(row) == Status.ENDED) {
                    endedAs.put(step.changes().id(row), step.changes().identity(row));
                }
            }
        };
        undo(merged);
        desk.play(300, 310, traffic);

        assertThat(endedAs).as("by which a search finds it").containsEntry(survivor, shownAs);
        assertThat(identityOf(idNear(618, apartM))).isEqualTo(Identity.keyOf(OTHER));
        assertThat(desk.liveRows()).hasSize(named ? 2 : 1);
        if (named) {
            assertThat(identityOf(idNear(0, 0))).isEqualTo(Identity.keyOf(NAMED));
        }
        desk.assertAllApplied();
    }

    @Test
    void aShipGetsItsOwnNameBackWhenTheSilentOneThatItWasMergedIntoReportsAgain() {
        IntConsumer traffic = second -> {
            desk.fix("ais", OTHER, 2 * second, 330, 2, 90);
            if (second < 20 || second > 200) {
                desk.fix("ais", NAMED, 0, 0, 0, 0);
            }
        };
        desk.play(0, 120, traffic);
        desk.correct(Action.MERGE, idNear(238, 330), idNear(0, 0), null);

        desk.play(120, 210, traffic);

        assertThat(identityOf(idNear(418, 330))).isEqualTo(Identity.keyOf(OTHER));
        assertThat(identityOf(idNear(0, 0))).isEqualTo(Identity.keyOf(NAMED));
    }

    @ParameterizedTest
    @ValueSource(strings = {"END", "MERGE"})
    void theTenMinutesCountFromTheOrderAndNotFromTheLastReport(Action action) {
        IntConsumer traffic = second -> {
            desk.fix("ais", OTHER, 0, 600, 0, 0);
            if (second < 20 || second > 310) {
                desk.fix("ais", NAMED, 0, 0, 0, 0);
            }
        };
        desk.play(0, 300, traffic);
        desk.correct(action, idNear(0, 0), idNear(0, 600), null);
        desk.play(300, 305, traffic);
        desk.failOver(0);

        desk.play(305, 895, traffic);
        assertThat(desk.everLive).hasSize(2);
        desk.play(895, 910, traffic);
        assertThat(desk.liveRows()).hasSize(2);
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
                .filter(row -> desk.missM(row, eastM, northM) < 50)
                .toList();
        assertThat(rows).hasSize(1);
        return desk.picture.rows().id(rows.getFirst());
    }

    private long identityOf(long id) {
        return desk.picture.rows().identity(desk.picture.rowOf(id));
    }
}
