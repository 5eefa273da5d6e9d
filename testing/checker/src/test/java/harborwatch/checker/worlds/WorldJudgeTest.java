package harborwatch.checker.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.worlds.Verdict.Breach;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The judge passes a tracker that does as well as the reports allow, and catches each fault that is planted in it. */
class WorldJudgeTest {
    private static final long SEED = 1;
    private static final long FROM_MS = 100_000;

    @Test
    void asksForNothingThatTheReportsCannotGive() {
        assertThat(LongStream.range(0, 150)
                        .mapToObj(seed -> new Oracle(seed).play((_, _, _) -> {}))
                        .flatMap(verdict -> verdict.breaches().stream()))
                .isEmpty();
    }

    @Test
    void catchesATrackThatIsHiddenForOverThreeSeconds() {
        assertThat(symptoms(hide(during(3)))).isEmpty();
        assertThat(symptoms(hide(during(4)))).containsExactly(Symptom.ABSENT);
    }

    @Test
    void catchesATrackThatBlinks() {
        assertThat(symptoms(hide(nowMs -> nowMs % 3_000 == 0))).containsExactly(Symptom.ABSENT);
    }

    @Test
    void catchesATrackThatIsFarFromItsReports() {
        assertThat(symptoms((rows, _, nowMs) -> {
                    for (int row = 0; row < rows.size() && during(20).test(nowMs); row++) {
                        rows.setPosition(row, rows.time(row), rows.latE7(row) + 50_000, rows.lonE7(row), 0, 0);
                    }
                }))
                .containsExactly(Symptom.MISPLACED);
    }

    @Test
    void catchesASecondLiveTrackThatLastsOverTenSeconds() {
        assertThat(symptoms(twin(during(10), Status.LIVE))).isEmpty();
        assertThat(symptoms(twin(during(11), Status.LIVE))).containsExactly(Symptom.TWICE);
        assertThat(symptoms(twin(during(60), Status.TENTATIVE))).isEmpty();
    }

    private static List<Symptom> symptoms(Oracle.Fault fault) {
        return new Oracle(SEED)
                .play(fault).breaches().stream().map(Breach::symptom).distinct().toList();
    }

    private static LongPredicate during(int seconds) {
        return nowMs -> nowMs >= FROM_MS && nowMs < FROM_MS + seconds * 1000L;
    }

    private static Oracle.Fault hide(LongPredicate when) {
        return (rows, _, nowMs) -> {
            for (int row = 0; row < rows.size() && when.test(nowMs); row++) {
                rows.setHead(row, nowMs, Status.TENTATIVE, Kind.UNKNOWN, 0);
            }
        };
    }

    private static Oracle.Fault twin(LongPredicate when, Status status) {
        return (rows, lineage, nowMs) -> {
            for (int row = rows.size() - 1; row >= 0; row--) {
                int twin = rows.add(rows.id(row) + 1_000);
                rows.setHead(
                        twin,
                        nowMs,
                        when.test(nowMs) ? status : Status.ENDED,
                        Kind.UNKNOWN,
                        TrackRows.FLAG_UNCONFIRMED);
                rows.setPosition(twin, rows.time(row), rows.latE7(row), rows.lonE7(row), 0, 0);
                lineage.add(twin, lineage.sensor(row), lineage.seq(row));
            }
        };
    }
}
