package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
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
