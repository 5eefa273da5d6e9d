package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PatienceTest {
    private long nowMs;
    private final Patience patience = new Patience();

    @Test
    void falseAlarmsStretchItUpToALimitAndForAMinute() {
        for (long expectedMs : new long[] {1000, 2000, 4000, 4000}) {
            loseAndHearAgainAfter(1);
            assertThat(patience.silenceMs(nowMs)).isEqualTo(expectedMs);
        }
        nowMs += 61 * 1000L;
        assertThat(patience.silenceMs(nowMs)).isEqualTo(500);
    }

    @Test
    void oneSilenceCountsOnceForAllLogs() {
        for (int log = 0; log < 3; log++) {
            patience.onGivenUp(2, log);
            patience.onHeard(2, log);
        }
        assertThat(patience.silenceMs(3)).isEqualTo(1000);
    }

    @Test
    void aRealOutageDoesNot() {
        loseAndHearAgainAfter(10);
        assertThat(patience.silenceMs(nowMs)).isEqualTo(500);
    }

    private void loseAndHearAgainAfter(int seconds) {
        nowMs += patience.silenceMs(nowMs);
        patience.onGivenUp(2, nowMs);
        nowMs += seconds * 1000L;
        patience.onHeard(2, nowMs);
        patience.onHeard(2, nowMs);
    }
}
