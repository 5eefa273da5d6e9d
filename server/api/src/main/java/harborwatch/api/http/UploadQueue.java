package harborwatch.api.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Lets an event loop begin only a few large bodies in each of its turns, for each sender in turn. The others lie in their sockets,
 * where they cost nothing. A loop that took hundreds at once would finish none in time, and leave its streams and small requests
 * unserved meanwhile. For that loop's thread.
 */
final class UploadQueue {
    private static final int BEGUN_IN_A_TURN = 2;
    /** Behind one that has waited longer, the newest go first. They can still be saved. */
    private static final long IN_ORDER_MS = 300;

    private static final long LONGEST_WAIT_MS = 2_000;
    /** A turn that is longer than the last by more than this was mostly a pause of the process, which is no overload. */
    private static final long MOST_GROWTH_MS = 100;

    /** @param isCrowded whether others of its sender have waited too long to go in order */
    record Turn(long waitedMs, boolean isCrowded) {
        static final Turn AT_ONCE = new Turn(0, false);
    }

    private record Waiting(long sinceMs, Consumer<Turn> begin, Runnable giveUp) {}

    private final Executor afterTurn;
    private final LongSupplier monotonicMs;
    private final LinkedHashMap<Integer, Deque<Waiting>> bySender = new LinkedHashMap<>();
    private int begun;
    private long turnBeganAtMs;
    private long lastTurnMs;
    private long awakeMs;

    /** {@code afterTurn} runs a task once the loop has looked at its sockets. */
    UploadQueue(Executor afterTurn, LongSupplier monotonicMs) {
        this.afterTurn = afterTurn;
        this.monotonicMs = monotonicMs;
    }

    /** True if the body may come at once. Else one of the two is run later. */
    boolean tryBegin(int sender, Consumer<Turn> begin, Runnable giveUp) {
        if (begun == 0) {
            turnBeganAtMs = monotonicMs.getAsLong();
            afterTurn.execute(this::onTurnEnded);
        }
        if (begun < BEGUN_IN_A_TURN) {
            begun++;
            return true;
        }
        bySender.computeIfAbsent(sender, _ -> new ArrayDeque<>()).add(new Waiting(awakeMs, begin, giveUp));
        return false;
    }

    private void onTurnEnded() {
        long nowMs = monotonicMs.getAsLong();
        lastTurnMs = Math.min(nowMs - turnBeganAtMs, lastTurnMs + MOST_GROWTH_MS);
        awakeMs += lastTurnMs;
        turnBeganAtMs = nowMs;
        begun = 0;
        if (bySender.isEmpty()) {
            return;
        }
        afterTurn.execute(this::onTurnEnded);
        while (begun < BEGUN_IN_A_TURN && !bySender.isEmpty()) {
            Map.Entry<Integer, Deque<Waiting>> first = bySender.pollFirstEntry();
            Deque<Waiting> queue = first.getValue();
            boolean isCrowded = waitOf(queue.getFirst()) > IN_ORDER_MS;
            Waiting next = isCrowded ? queue.removeLast() : queue.removeFirst();
            begun++;
            next.begin().accept(new Turn(waitOf(next), isCrowded));
            while (!queue.isEmpty() && waitOf(queue.getFirst()) > LONGEST_WAIT_MS) {
                queue.removeFirst().giveUp().run();
            }
            if (!queue.isEmpty()) {
                bySender.put(first.getKey(), queue);
            }
        }
    }

    private long waitOf(Waiting body) {
        return awakeMs - body.sinceMs();
    }
}
