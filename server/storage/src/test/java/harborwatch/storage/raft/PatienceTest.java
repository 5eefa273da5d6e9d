package harborwatch.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private Duration now = Duration.ZERO;
    private final Patience patience = new Patience(() -> now.toNanos());

    @Test
    void falseAlarmsStretchItUpToALimitAndForAMinute() {
        for (long expectedMs : new long[] {1000, 2000, 4000, 4000}) {
            loseAndHearAgainAfter(1);
            assertThat(patience.silence()).hasMillis(expectedMs);
        }
        now = now.plusSeconds(61);
        assertThat(patience.silence()).hasMillis(500);
    }

    @Test
    void aRealOutageDoesNot() {
        loseAndHearAgainAfter(10);
        assertThat(patience.silence()).hasMillis(500);
    }

    private void loseAndHearAgainAfter(int seconds) {
        patience.onGivenUp(2);
        now = now.plusSeconds(seconds);
        patience.onHeard(2);
        patience.onHeard(2);
    }
}
