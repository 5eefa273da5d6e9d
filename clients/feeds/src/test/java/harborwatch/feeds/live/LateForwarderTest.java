package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.live.Forwarder.Answer;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LateForwarderTest {
    @Test
    void aBatchWhoseRowsAreAnsweredByTwoLanesAtOnceIsSettled() throws InterruptedException {
        var rows = new Observations();
        IntStream.range(0, 400_000).forEach(seq -> rows.add("ais", seq, 0, 0, 0));
        var batch = new LateForwarder.Batch(rows);
        var saved = new Answer(Verdict.SAVED, "");

        var lanes = IntStream.range(0, 2)
                .mapToObj(lane -> Thread.ofPlatform().start(() -> {
                    for (int row = lane; row < rows.size(); row += 2) {
                        batch.answer(row, saved);
                    }
                }))
                .toList();
        for (Thread lane : lanes) {
            lane.join();
        }

        assertThat(batch.result).isCompleted();
        assertThat(IntStream.range(0, rows.size()).mapToObj(batch.result.join()))
                .containsOnly(saved);
    }
}
