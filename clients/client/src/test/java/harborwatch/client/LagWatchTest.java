package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LagWatchTest {
    /** The cluster's clock has nothing to do with the client's. */
    private static final long SKEW_MS = 1_800_000_000_000L;

    @Test
    void leavesANodeThatFallsBehindAndStaysWithOneThatCatchesUp() {
        assertThat(departures(
                        100, now -> now < 5_000 ? 0 : now < 9_000 ? (now - 5_000) / 2 : Math.max(0, 11_000 - now)))
                .containsExactly(8_000L);
    }

    @Test
    void sitsOutAnElection() {
        assertThat(departures(100, now -> now > 5_000 && now < 6_800 ? now - 5_000 : 0))
                .isEmpty();
    }

    @Test
    void doesNotBlameANodeForASlowConsumer() {
        assertThat(departures(10, now -> now / 2)).isEmpty();
    }

    @Test
    void movesEverMoreRarelyAndThenNoMoreIfEveryNodeLags() {
        assertThat(departures(100, now -> now < 1_000 ? 0 : 5_000))
                .hasSize(6)
                .last()
                .isEqualTo(77_500L);
    }

    /** A message comes every 100 ms, for five minutes. */
    private static List<Long> departures(long waitedMs, LongUnaryOperator lagAt) {
        var watch = new LagWatch();
        return LongStream.range(0, 3_000)
                .map(tick -> tick * 100)
                .filter(now -> watch.shouldLeave(SKEW_MS + now - lagAt.applyAsLong(now), waitedMs, now))
                .boxed()
                .toList();
    }
}
