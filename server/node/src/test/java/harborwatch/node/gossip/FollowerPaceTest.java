package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 says that it is starved. The judge does not, since its own threads explain why it waits for its cores. */
final class FollowerPaceTest {
    private final FollowerPace pace = new FollowerPace();
    private long nowMs;

    @Test
    void itsWorkIsTakenOnlyByANodeThatHasTimeForMore() {
        assertThat(slowAfterTwoSeconds(0.9)).isEmpty();
        assertThat(slowAfterTwoSeconds(0.3)).containsExactly(3);
        assertThat(slowAfterTwoSeconds(0.9)).as("with that work").containsExactly(3);
    }

    private List<Integer> slowAfterTwoSeconds(double busyFraction) {
        List<Integer> slow = List.of();
        for (long untilMs = nowMs + 2_000; nowMs < untilMs; nowMs += Gossip.BEAT_EVERY_MS) {
            pace.onAppended(3, 1);
            pace.onWorkerBusy(busyFraction);
            slow = pace.review(nowMs, node -> node == 3, true).slow();
        }
        return slow;
    }
}
