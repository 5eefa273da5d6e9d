package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ErasTest {
    private static final long TERM = Eras.termAfterRestart(0);

    @Test
    void bootsFromOneSnapshotDrawDifferentEras() {
        assertThat(IntStream.range(0, 300).mapToObj(ErasTest::drawn)).doesNotHaveDuplicates();
    }

    private static long drawn(int seed) {
        return Eras.of(Eras.draw(TERM, new LogEnd(TERM, 9), false, new SplittableRandom(seed)));
    }
}
