package harborwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.OverloadedAreas;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardReport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReportScheduleTest {
    private static final Leader CONTROLLER = new Leader(1, 1);
    private static final CellMap CELLS = new CellMap(9, 4);
    private static final long LEAF = Cells.leafAt(391_000_000, 232_000_000);

    @Test
    void theControllerHearsNoMoreFromAThousandShardsThanFromAHundred() {
        assertThat(1_000 * reportsAMinute(1_000)).isEqualTo(100 * reportsAMinute(100));
    }

    @Test
    void newCellsAndANewControllerAreToldAtOnce() {
        var schedule = new ReportSchedule();
        CellMap moved = CELLS.assign(Cells.parent(LEAF, 10), 5);
        assertThat(schedule.isDue(report(CELLS), CONTROLLER, 1_000, 0)).isTrue();
        assertThat(schedule.isDue(report(CELLS), CONTROLLER, 1_000, 500)).isFalse();
        assertThat(schedule.isDue(report(moved), CONTROLLER, 1_000, 1_000)).isTrue();
        assertThat(schedule.isDue(report(moved), new Leader(2, 2), 1_000, 1_500))
                .isTrue();
    }

    private static long reportsAMinute(int shards) {
        var schedule = new ReportSchedule();
        return LongStream.range(0, 120)
                .filter(tick -> schedule.isDue(report(CELLS), CONTROLLER, shards, tick * 500))
                .count();
    }

    private static ShardReport report(CellMap cells) {
        var load = new ShardReport.Load(1, 0.1f, 0, false, new long[] {LEAF}, OverloadedAreas.NONE);
        return new ShardReport(5, 1, LogPosition.START, 0, 0, 0, cells, load);
    }
}
