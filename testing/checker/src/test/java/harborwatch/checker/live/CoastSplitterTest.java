package harborwatch.checker.live;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Degrees;
import harborwatch.model.Lineage;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoastSplitterTest {
    @Test
    void anObservationGoesToItsSenderThoughItsTrackIsOnAnotherCoast() {
        Scenario first = Scenarios.named("tessaly");
        var rows = new TrackRows();
        rows.setPosition(rows.add(7), 0, Degrees.toE7(39.1), Degrees.toE7(23.2), 5, Float.NaN);
        var lineage = new Lineage();
        lineage.add(0, "radar-01", 1);
        lineage.add(0, "coast1-radar-01", 2);
        lineage.add(0, "x9-coast3-ais-01", 3);
        var dealt = new ArrayList<String>();

        new CoastSplitter(IntStream.range(0, 4).mapToObj(first::withCoast).toList(), 2)
                .split(
                        new Updates(0, 1, rows, lineage),
                        (share, checker) ->
                                dealt.add(checker + " has " + share.tracks().size() + " track and " + seqs(share)));

        assertThat(dealt).containsExactly("0 has 1 track and [1]", "1 has 1 track and [2, 3]");
    }

    private static List<Long> seqs(Updates updates) {
        return IntStream.range(0, updates.lineage().size())
                .mapToObj(updates.lineage()::seq)
                .toList();
    }
}
