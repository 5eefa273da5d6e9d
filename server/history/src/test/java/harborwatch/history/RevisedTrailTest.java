package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevisedTrailTest {
    @ParameterizedTest
    @ValueSource(ints = {18_000, 20_000, 22_000})
    void aCorrectionOpensNoGapInTheTrailOfAMooredShip(int revisedMs) {
        List<Point> trail = LongStream.of(0, 20_000, 40_000)
                .mapToObj(time -> new Point(time, 1, 1, 0, 0, 0))
                .toList();
        List<Point> whole = RevisedTrail.of(trail, new ArrayList<>(List.of(new Point(revisedMs, 9, 9, 0, 0, 0))));

        for (int i = 1; i < whole.size(); i++) {
            assertThat(whole.get(i).time() - whole.get(i - 1).time()).isBetween(1L, 20_000L);
        }
        assertThat(whole.subList(1, whole.size() - 1)).isNotEmpty().allMatch(point -> point.latE6() == 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_300, 3_000, 3_999})
    void aCorrectionThatFollowsAnotherTooSoonTakesNoPointAway(int secondMs) {
        // North at 900 millionths of a degree a second. The corrections lie a little to the east.
        List<Point> trail = LongStream.of(0, 2_100, 4_200, 6_300)
                .mapToObj(time -> new Point(time, (int) time * 9 / 10, 0, 0, 1_001, 0))
                .toList();
        var revised = new ArrayList<>(List.of(
                new Point(secondMs, secondMs * 9 / 10, 50, 0, 1_001, 0), new Point(2_100, 1_890, 50, 0, 1_001, 0)));

        assertThat(RevisedTrail.of(trail, revised)).extracting(Point::time).containsExactly(0L, 2_100L, 4_200L, 6_300L);
    }
}
