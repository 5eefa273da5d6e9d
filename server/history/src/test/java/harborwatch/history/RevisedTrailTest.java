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
}
