package harborwatch.stream.worker;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import harborwatch.stream.admission.Intake;
import harborwatch.stream.message.Message.Submit;
import harborwatch.tracking.Work;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A worker whose log can take only so many rows a step. */
class AllowanceTest {
    private final Intake intake = new Intake(0, 0, TrackRows::new, false);
    private final Map<Verdict, Integer> rowsByVerdict = new EnumMap<>(Verdict.class);
    private Intake.Ahead ahead = new Intake.Ahead(0, true, false, false, 0, 0);
    private long seq;

    @Test
    void aStepSavesNoMoreThanIsAllowedAndTheRestIsRefusedInTime() {
        allow(10, false);
        for (long nowMs = 0; nowMs < 10_000; nowMs += 100) {
            add(100, Identity.NONE, nowMs);
            step(nowMs);
            long stepAtMs = nowMs;
            assertThat(intake.waiting()).allMatch(batch -> stepAtMs - batch.arrivedAtMs < 2_700);
        }
        assertThat(rowsByVerdict.get(Verdict.SAVED)).isBetween(500, 1_000);
        assertThat(rowsByVerdict.get(Verdict.OVERLOAD)).isGreaterThan(7_000);
    }

    @Test
    void onFullLinksARowLeavesTimeToCrossThemTwiceMore() {
        allow(10, true);
        for (long nowMs = 0; nowMs < 3_000; nowMs += 100) {
            add(100, Identity.NONE, nowMs);
            step(nowMs);
            long stepAtMs = nowMs;
            assertThat(intake.waiting()).allMatch(batch -> stepAtMs - batch.arrivedAtMs <= 1_700);
        }
    }

    @Test
    void distressNeedsNoAllowance() {
        allow(0, false);
        add(100, Identity.NONE, 0);
        add(1, Identity.mmsi(970_000_001), 0);
        step(0);

        assertThat(rowsByVerdict).isEqualTo(Map.of(Verdict.SAVED, 1));
    }

    private void allow(int rows, boolean areLinksFull) {
        ahead = new Intake.Ahead(rows, true, areLinksFull, false, 0, 0);
    }

    private void add(int count, long identity, long nowMs) {
        var rows = new Observations();
        for (int row = 0; row < count; row++) {
            rows.add("sensor", seq++, nowMs, row * 30_000, 0);
            rows.identity[row] = identity;
        }
        var submit = new Submit(
                0, 1, seq, 1, 1, false, NO_DEADLINE, 0, 0, nowMs, rows, Cells.leavesOf(rows), new ObservationIds());
        intake.add(submit, new ObservationIds(), nowMs, nowMs);
    }

    private void step(long nowMs) {
        intake.takeStep(ahead, nowMs).forEach(slice -> rowsByVerdict.merge(slice.ifNew(), slice.rows(), Integer::sum));
        intake.onStepDone(Work.NONE, 0, 1, nowMs);
    }
}
