package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UntrackedReportsTest {
    /** A new tracker reads thousands of tracks only as it needs them. */
    @ParameterizedTest
    @CsvSource({"true,1", "false,1", "true,6000"})
    void theTrackOfABearingOrALatePositionTakesNoPlotAfterATakeover(boolean areBearings, int count) {
        var desk = new Desk();
        for (int row = 0; row < count; row++) {
            Observations batch = desk.report("shore", 50 * row, 0);
            if (areBearings) {
                UntrackedReport.setBearing(batch, row, 40, 2);
            } else {
                UntrackedReport.setLate(batch, row, desk.nowMs);
            }
        }
        desk.step();
        List<Long> listers = ids(desk);

        desk.failOver(0);
        desk.play(0, 20, second -> {
            desk.report("radar", 3 * second, 0);
            desk.stateError(10);
        });

        assertThat(listers).hasSize(count);
        assertThat(desk.liveRows()).hasSize(1);
        assertThat(ids(desk)).hasSize(1).noneMatch(listers::contains);
    }

    private static List<Long> ids(Desk desk) {
        return IntStream.range(0, desk.picture.rows().size())
                .mapToObj(desk.picture.rows()::id)
                .toList();
    }
}
