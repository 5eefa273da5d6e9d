package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private static final int SHIPS = 2_000;
    private static final long SHORT = 3_000_000;
    /** Upkeep stops only between batches of reviews. */
    private static final long A_BATCH = 300_000;

    private final Desk desk = new Desk();
    private final List<Work> steps = new ArrayList<>();

    BudgetTest() {
        desk.onlooker = step -> steps.add(step.work());
    }

    @Test
    void aShortBudgetSavesEveryReportAndShowsNewShipsLater() {
        desk.work = SHORT;
        desk.play(0, 1, this::sailAll);

        assertThat(desk.picture.rows().size()).isEqualTo(SHIPS);
        assertThat(desk.liveRows().size()).isBetween(1, SHIPS / 2);
        assertThat(steps.getLast().owed()).isPositive();
        assertThat(steps).allMatch(step -> step.spent() <= Math.max(SHORT, step.onReports() + SHORT / 2) + A_BATCH);

        desk.play(1, 10, this::sailAll);
        assertThat(desk.liveRows()).hasSize(SHIPS);
        desk.work = Budget.AMPLE.work();
        desk.assertAllApplied();
        assertThat(steps.getLast().owed()).isZero();
    }

    @Test
    void distressWaitsForNoBudget() {
        desk.work = 0;
        sailAll(0);
        desk.signal(Emergency.DISTRESS);
        desk.step();

        assertThat(desk.alarms()).hasSize(1);
    }

    @Test
    void shownTracksAreReviewedThoughReportsTakeTheWholeBudget() {
        desk.play(0, 10, second -> {
            sailAll(second);
            desk.report("radar", -5_000, 0);
        });
        assertThat(desk.liveRows()).hasSize(SHIPS + 1);

        desk.work = SHORT;
        desk.play(10, 100, second -> {
            sailAll(second);
            assertThat(second < 95 || desk.liveRows().size() == SHIPS).isTrue();
        });
    }

    private void sailAll(int second) {
        for (int ship = 0; ship < SHIPS; ship++) {
            desk.fix(
                    "ais", "mmsi:" + (237_000_000 + ship), 2_000 * (ship % 50), 2_000 * (ship / 50) + 5 * second, 5, 0);
        }
    }
}
