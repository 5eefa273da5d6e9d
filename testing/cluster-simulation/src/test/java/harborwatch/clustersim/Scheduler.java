package harborwatch.clustersim;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time: runs events in order, and ties in the order that they were scheduled. */
final class Scheduler {
    /** Late in a minute, so that history stores that minute before a run ends. */
    static final long START_MS = 1_800_000_048_000L;

    private record Event(long atMs, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private long nowMs = START_MS;
    private long scheduled;

    long nowMs() {
        return nowMs;
    }

    long nanoTime() {
        return (nowMs - START_MS) * 1_000_000;
    }

    void after(long delayMs, Runnable action) {
        events.add(new Event(nowMs + delayMs, scheduled++, action));
    }

    void every(long periodMs, Runnable action) {
        after(periodMs, () -> {
            action.run();
            every(periodMs, action);
        });
    }

    void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (!events.isEmpty() && events.element().atMs() <= endMs) {
            Event next = events.remove();
            nowMs = next.atMs();
            next.action().run();
        }
        nowMs = endMs;
    }
}
