package harborwatch.node.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ForwarderTest {
    private static final long TICK_MS = 25;

    private record Sent(int number, long cameAtMs, long leftAtMs) {}

    private final NavigableMap<Long, Runnable> timers = new TreeMap<>();
    private final List<Sent> sent = new ArrayList<>();
    private long nowMs = 1_800_000_000_000L;
    private int forwarded;
    private final Forwarder forwarder = new Forwarder(TICK_MS, () -> nowMs, (task, afterMs) -> {
        assertThat(afterMs).isBetween(1L, TICK_MS);
        timers.put(nowMs + afterMs, task);
    });

    @Test
    void steadyReportsLeaveTogetherInOrderAndMissNoBeat() {
        var random = new Random(1);
        for (int ms = 0; ms < 1_000; ms++) {
            forward(random.nextInt(2), 1_000);
            pass(1);
        }
        pass(100);

        assertThat(sent).hasSize(1_000).extracting(Sent::number).isSorted();
        assertThat(sent).allMatch(one -> one.leftAtMs / TICK_MS == one.cameAtMs / TICK_MS);
        assertThat(sent)
                .filteredOn(one -> one.leftAtMs > one.cameAtMs)
                .hasSizeGreaterThan(800)
                .extracting(one -> one.leftAtMs % TICK_MS)
                .filteredOn(phase -> phase == TICK_MS - Forwarder.LEAD_MS)
                .hasSizeGreaterThan(800);
        assertThat(timers).as("an idle node's timers").isEmpty();
    }

    @Test
    void aReportForAnIdleShardLeavesAtOnce() {
        forward(0, 100);
        forward(0, 100);
        assertThat(sent).hasSize(1);

        forward(1, 100);

        assertThat(sent).extracting(Sent::number).containsExactly(0, 1, 2);
    }

    @Test
    void aFlushIsNotHeld() {
        forward(0, 100);
        forward(0, 100);

        forward(0, Forwarder.MOST_HELD_BYTES);

        assertThat(sent).extracting(Sent::number).containsExactly(0, 1, 2);
    }

    private void forward(int shard, int bytes) {
        int number = forwarded++;
        long cameAtMs = nowMs;
        forwarder.forward(shard, bytes, () -> sent.add(new Sent(number, cameAtMs, nowMs)));
    }

    private void pass(long ms) {
        for (long left = ms; left > 0; left--) {
            nowMs++;
            while (!timers.isEmpty() && timers.firstKey() <= nowMs) {
                timers.pollFirstEntry().getValue().run();
            }
        }
    }
}
