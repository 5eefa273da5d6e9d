package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PatienceTest {
    private long nowMs;
    private final Patience patience = new Patience();

    @Test
    void nodesThatStutterInTurnStretchItUpToALimitAndForAMinute() {
        int node = 2;
        for (long expectedMs : new long[] {500, 1000, 2000, 2000}) {
            node = 5 - node;
            loseAndHearAgainAfter(node, 1);
            assertThat(patience.silenceMs(nowMs)).isEqualTo(expectedMs);
        }
        nowMs += 61 * 1000L;
        assertThat(patience.silenceMs(nowMs)).isEqualTo(500);
    }

    @Test
    void oneNodeThatKeepsStutteringDoesNot() {
        for (int stutter = 0; stutter < 5; stutter++) {
            loseAndHearAgainAfter(2, 1);
        }
        assertThat(patience.silenceMs(nowMs)).isEqualTo(500);
    }

    @Test
    void oneSilenceCountsOnceForAllNodesAndLogs() {
        loseAndHearAgainAfter(2, 1);
        nowMs += 1000;
        for (int node = 3; node <= 5; node++) {
            patience.onGivenUp(node, nowMs);
        }
        for (int node = 3; node <= 5; node++) {
            patience.onHeard(node, ++nowMs);
        }
        assertThat(patience.silenceMs(nowMs)).isEqualTo(1000);
    }

    @Test
    void realOutagesDoNot() {
        loseAndHearAgainAfter(2, 10);
        loseAndHearAgainAfter(3, 10);
        assertThat(patience.silenceMs(nowMs)).isEqualTo(500);
    }

    private void loseAndHearAgainAfter(int node, int seconds) {
        nowMs += patience.silenceMs(nowMs);
        patience.onGivenUp(node, nowMs);
        nowMs += seconds * 1000L;
        patience.onHeard(node, nowMs);
        patience.onHeard(node, nowMs);
    }
}
