package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle(new SplittableRandom(1), 0);
    private long now;

    @Test
    void singlePausesAndQuickSheddingRefuseNothing() {
        for (long lagMs : new long[] {5_000, 0, 900, 10}) {
            assertThat(admitted(1_000_000)).isEqualTo(1_000);
            now += lagMs;
            throttle.onLag(lagMs, now);
            throttle.onShed(1_100, now);
        }
        assertThat(admitted(1_000_000)).isEqualTo(1_000);
    }

    @Test
    void aLoopThatStaysBehindShedsTheFloodSparesTheModestAndRecovers() {
        for (int round = 0; round < 7; round++) {
            assertThat(admitted(800_000)).isPositive();
            now += 400;
            throttle.onLag(375, now);
        }
        assertThat(admitted(800_000)).isBetween(30L, 100L);
        assertThat(admitted(20_000)).isEqualTo(1_000);
        now += 5_000;
        assertThat(admitted(800_000)).isEqualTo(1_000);
    }

    @Test
    void aBurstOfSlowAnswersIsOneCut() {
        for (int answer = 0; answer < 30; answer++) {
            assertThat(admitted(800_000)).isGreaterThan(400);
            throttle.onShed(2_000, now++);
        }
        assertThat(admitted(800_000)).isLessThan(600);
    }

    private long admitted(long bytes) {
        return IntStream.range(0, 1_000)
                .filter(request -> throttle.admits(bytes, now))
                .count();
    }
}
