package harborwatch.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
    private static final int FLOOD = 1;
    private static final int MODEST = 2;
    private static final long BODY_MS = 20;

    private final Queue<Runnable> afterTurn = new ArrayDeque<>();
    private final List<Long> modestWaitsMs = new ArrayList<>();
    private final List<Long> floodWaitsMs = new ArrayList<>();
    private long nowMs;
    private final UploadQueue queue = new UploadQueue(afterTurn::add, () -> nowMs);

    @Test
    void turnsStayShortAndEveryBodyIsReceivedAtFourTimesWhatTheLoopCanReceive() {
        int offered = 0;
        for (long nextMs = 0; nowMs < 10_000; ) {
            long beganAtMs = nowMs;
            for (; nextMs <= beganAtMs; nextMs += BODY_MS / 4, offered++) {
                offer(nextMs % 500 == 0 ? MODEST : FLOOD);
            }
            afterTurn.remove().run();
            assertThat(nowMs - beganAtMs).isLessThanOrEqualTo(4 * BODY_MS);
        }
        assertThat(modestWaitsMs).hasSize(20).allMatch(ms -> ms <= 100);
        List<Long> lateInTheFlood = floodWaitsMs.subList(100, 400);
        assertThat(lateInTheFlood).filteredOn(ms -> ms <= 100).hasSize(225);
        assertThat(lateInTheFlood).as("the oldest").filteredOn(ms -> ms > 1_000).hasSize(75);

        finish();
        assertThat(modestWaitsMs.size() + floodWaitsMs.size()).isEqualTo(offered);
    }

    @Test
    void requestsThatAreOverUseNoTurns() {
        for (int body = 0; body < 100; body++) {
            queue.tryBegin(FLOOD, _ -> false);
        }
        offer(FLOOD);
        afterTurn.remove().run();

        assertThat(floodWaitsMs).hasSize(1);
    }

    @Test
    void aPauseOfTheProcessGivesUpNothingAndCountsForLittle() {
        for (int body = 0; body < 5; body++) {
            offer(MODEST);
        }
        nowMs += 10_000;
        finish();

        assertThat(modestWaitsMs).hasSize(5).allMatch(ms -> ms < 250);
    }

    private void offer(int sender) {
        if (queue.tryBegin(sender, turn -> receive(sender, turn.waitedMs()))) {
            receive(sender, 0);
        }
    }

    private boolean receive(int sender, long waitedMs) {
        (sender == MODEST ? modestWaitsMs : floodWaitsMs).add(waitedMs);
        nowMs += BODY_MS;
        return true;
    }

    private void finish() {
        while (!afterTurn.isEmpty()) {
            afterTurn.remove().run();
        }
    }
}
