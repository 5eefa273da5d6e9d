package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReadingQueueTest {
    private static final int FLOOD = 1;
    private static final int MODEST = 2;

    private final Queue<Runnable> reader = new ArrayDeque<>();
    private final List<Long> waitsMs = new ArrayList<>();
    private final List<Integer> refused = new ArrayList<>();
    private long nowMs;
    private long waitedMs;
    private final ReadingQueue queue =
            new ReadingQueue(reader::add, () -> nowMs * 1_000_000, () -> waitedMs * 1_000_000);

    @Test
    void aFloodLeavesBusyCoresToTheOtherThreadsAndAnOrdinaryLoadIsStillRead() {
        int[] read = new int[3];
        for (long nextMs = 0; nowMs < 20_000; ) {
            for (; nextMs <= nowMs; nextMs += 5) {
                queue.add(FLOOD, () -> readOnABusyCore(read, FLOOD), () -> {});
                if (nextMs % 100 == 0) {
                    queue.add(MODEST, () -> readOnABusyCore(read, MODEST), () -> refused.add(MODEST));
                }
            }
            if (reader.isEmpty()) {
                nowMs++;
            } else {
                reader.remove().run();
            }
        }
        assertThat(read[FLOOD]).as("without rest, 800").isBetween(90, 150);
        assertThat(refused).isEmpty();

        for (int body = 0; body < 40; body++, nowMs += 250) {
            queue.add(FLOOD, () -> readOnABusyCore(read, FLOOD), body < 4 ? () -> {} : () -> refused.add(FLOOD));
            readAll();
        }
        assertThat(refused).isEmpty();
    }

    /** Each body takes a quarter of the time until the next, and earns a rest of twice that time. */
    @Test
    void aSenderWhoseFlushHasEndedIsReadAgainThoughEachOfItsBodiesWouldEarnALongRest() {
        queue.onFlood(FLOOD);
        for (int body = 0; body < 40; body++) {
            nowMs = 330L * body;
            Runnable read = () -> {
                nowMs += 80;
                waitedMs += 73;
            };
            queue.add(FLOOD, read, nowMs < 2_000 ? () -> {} : () -> refused.add(FLOOD));
            readAll();
        }
        assertThat(refused).isEmpty();
    }

    private void readOnABusyCore(int[] read, int sender) {
        read[sender]++;
        nowMs += 20;
        waitedMs += 19;
    }

    @Test
    void theCallerReadsSmallBodiesItselfForAQuarterOfTheTimeAndNeverAheadOfTheQueue() {
        assertThat(queue.readOnTheSpot(MODEST, 1 << 20, () -> nowMs++)).isFalse();
        int readMs = 0;
        while (nowMs < 4_000) {
            if (queue.readOnTheSpot(MODEST, 1_000, () -> nowMs++)) {
                readMs++;
            } else {
                nowMs++;
            }
        }
        assertThat(readMs).isBetween(990, 1_010);

        nowMs += 1_000;
        add(FLOOD);
        assertThat(queue.readOnTheSpot(MODEST, 1_000, () -> {})).isFalse();
    }

    @Test
    void aFloodIsAnsweredPromptlyCostsOthersNothingAndIsTakenAgainWhenItEnds() {
        for (; nowMs < 3_000; nowMs++) {
            add(FLOOD);
            if (nowMs % 30 == 0) {
                add(MODEST);
            }
            if (nowMs % 10 == 0) {
                reader.remove().run();
            }
        }
        assertThat(refused).hasSizeGreaterThan(2_500).containsOnly(FLOOD);
        assertThat(waitsMs).allMatch(ms -> ms <= 401);
        assertThat(waitsMs.subList(1_000, waitsMs.size())).allMatch(ms -> ms <= 101);

        readAll();
        assertThat(waitsMs).hasSize(3_100);
        refused.clear();
        add(FLOOD);
        readAll();
        assertThat(refused).isEmpty();
    }

    @Test
    void aPauseOfTheProcessIsNoOverload() {
        add(FLOOD);
        nowMs += 2_000;
        add(FLOOD);
        readAll();

        assertThat(waitsMs).hasSize(2);
        assertThat(refused).isEmpty();
    }

    private void add(int sender) {
        long sinceMs = nowMs;
        queue.add(sender, () -> waitsMs.add(nowMs - sinceMs), () -> {
            waitsMs.add(nowMs - sinceMs);
            refused.add(sender);
        });
    }

    private void readAll() {
        while (!reader.isEmpty()) {
            reader.remove().run();
        }
    }
}
