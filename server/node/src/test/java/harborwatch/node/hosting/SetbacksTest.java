package harborwatch.node.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SetbacksTest {
    private long nowMs;

    @Test
    void onlyAFailureThatLastsCountsAndItIsForgottenAfterAMinute() {
        var setbacks = new Setbacks(15_000, () -> nowMs);
        setbacks.onFailing(1);
        for (; nowMs <= 15_000; nowMs += 1000) {
            setbacks.onFailing(2);
        }
        setbacks.onFailing(1);
        assertThat(setbacks.recent()).containsExactly(2);

        nowMs += 60_000;
        assertThat(setbacks.recent()).isEmpty();
    }
}
