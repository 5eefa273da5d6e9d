package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle(new SplittableRandom(1));

    @Test
    void onePauseRefusesNothing() {
        for (long lagMs : new long[] {5_000, 0, 900, 10}) {
            assertThat(admitted(1_000_000)).isEqualTo(1_000);
            throttle.onLag(lagMs);
        }
        assertThat(throttle.isAtRest()).isTrue();
    }

    @Test
    void aLoopThatStaysBehindShedsTheFloodSparesTheModestAndRecovers() {
        for (int round = 0; round < 5; round++) {
            assertThat(admitted(800_000)).isPositive();
            throttle.onLag(400);
        }
        assertThat(admitted(800_000)).isBetween(30L, 100L);
        assertThat(admitted(20_000)).isEqualTo(1_000);

        IntStream.range(0, 100).forEach(round -> throttle.onLag(1));
        assertThat(throttle.isAtRest()).isTrue();
        assertThat(admitted(800_000)).isEqualTo(1_000);
    }

    private long admitted(long bytes) {
        return IntStream.range(0, 1_000)
                .filter(request -> throttle.admits(bytes))
                .count();
    }
}
