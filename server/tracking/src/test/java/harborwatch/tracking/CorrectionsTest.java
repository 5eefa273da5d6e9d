package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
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
        assertThat(desk.handoffs).isPositive();
        assertThat(idNear(0, 1_600)).isEqualTo(id);
        assertThat(identityOf(id)).isEqualTo(identity == null ? Identity.NONE : Identity.keyOf(identity));
        desk.assertAllApplied();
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
        TrackRows rows = desk.picture.rows();
        int suppressed = IntStream.range(0, rows.size())
                .filter(row -> rows.suppressedFor(row) == removed)
                .findAny()
                .orElseThrow();

        desk.correct(Action.UNDO, rows.id(suppressed), 0, null);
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
