package harborwatch.alerts.patrol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepliesTest {
    private long nowMs;
    private final Replies replies = new Replies(() -> IntStream.of(1, 2), () -> nowMs);

    @Test
    void aShardThatWasCutOffMustAnswerForSomeSecondsAgain() {
        answer(10, 1);
        assertThat(replies.areAllInTouch()).isFalse();
        answer(10, 1, 2);
        assertThat(replies.areAllInTouch()).isTrue();
        answer(20, 1);
        assertThat(replies.areAllInTouch()).isFalse();
        answer(2, 1, 2);
        assertThat(replies.areAllInTouch()).isFalse();
        answer(6, 1, 2);
        assertThat(replies.areAllInTouch()).isTrue();
    }

    private void answer(int seconds, int... shards) {
        for (int second = 0; second < seconds; second++) {
            nowMs += 1_000;
            IntStream.of(shards).forEach(replies::note);
        }
    }
}
