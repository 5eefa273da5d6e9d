package harborwatch.clustersim;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.TreeMap;

/** Simulated time: runs events in order, and ties in the order that they were scheduled. */
public final class Scheduler {
    /** Late in a minute, so that history stores that minute before a run ends. */
    static final long START_MS = 1_800_000_048_000L;

    private final TreeMap<Long, Queue<Runnable>> eventsByMs = new TreeMap<>();
    private long nowMs = START_MS;

    public long nowMs() {
        return nowMs;
    }

    long nanoTime() {
        return (nowMs - START_MS) * 1_000_000;
    }

    public void after(long delayMs, Runnable action) {
        eventsByMs.computeIfAbsent(nowMs + delayMs, _ -> new ArrayDeque<>()).add(action);
    }

    public void every(long periodMs, Runnable action) {
        after(periodMs, () -> {
            action.run();
            every(periodMs, action);
        });
    }

    public void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (!eventsByMs.isEmpty() && eventsByMs.firstKey() <= endMs) {
            nowMs = eventsByMs.firstKey();
            Queue<Runnable> due = eventsByMs.firstEntry().getValue();
            while (!due.isEmpty()) {
                due.remove().run();
            }
            eventsByMs.remove(nowMs);
        }
        nowMs = endMs;
    }
}
