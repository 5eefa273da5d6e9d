package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterTimeTest {
    private long nowMs = 1_800_000_000_000L;
    private long slowMs = 20_000;
    private final ClusterTime time = new ClusterTime(() -> nowMs % 1_000_000);
    private final InstantSource clock = time.correct(() -> Instant.ofEpochMilli(nowMs - slowMs));

    @ParameterizedTest
    @ValueSource(longs = {-20_000, 0, 200, 3_600_000})
    void aClockThatIsFastInStepOrFarOffIsLeftAlone(long errorMs) {
        slowMs = errorMs;
        ask(0, 0);

        assertThat(clock.millis()).isEqualTo(nowMs - errorMs);
    }

    @Test
    void neitherASlowReplyNorMendingTheMachinesClockMovesACorrectedOne() {
        ask(0, 10);
        ask(0, 9_000);
        assertThat(clock.millis()).isBetween(nowMs - 300, nowMs);

        slowMs = 0;
        assertThat(clock.millis()).isEqualTo(nowMs);
    }

    @Test
    void itComesBackWithAClusterThatWasAhead() {
        slowMs = 0;
        ask(60_000, 10);
        ask(0, 10);

        assertThat(clock.millis()).isEqualTo(nowMs);
    }

    private void ask(long clusterAheadMs, long replyTakesMs) {
        long askedMs = time.elapsedMs();
        long toldMs = nowMs + clusterAheadMs;
        nowMs += replyTakesMs;
        time.hear(toldMs, askedMs);
    }
}
