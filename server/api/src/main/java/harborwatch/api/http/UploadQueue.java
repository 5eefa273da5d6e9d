package harborwatch.api.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Lets an event loop begin only a few large bodies in each of its turns, for each sender in turn. The others lie in their sockets,
 * where they cost nothing. A loop that took hundreds at once would finish none in time, and leave its streams and small requests
 * unserved meanwhile. None is turned away unread, since any may hold distress. For that loop's thread.
 */
final class UploadQueue {
    private static final int BEGUN_IN_A_TURN = 2;
    /** Behind one that has waited longer, the newest go first. They can still be saved. */
    private static final long IN_ORDER_MS = 300;

    /**
     * But one in so many is still the oldest. With more, a loop that is behind would spend its time on bodies whose senders have
     * given up and sent them again, and stay behind.
     */
    private static final int BEGUN_FOR_AN_OLDEST = 4;

    /** A turn that is longer than the last by more than this was mostly a pause of the process, which is no overload. */
    private static final long MOST_GROWTH_MS = 100;

    /** @param isCrowded whether others of its sender have waited too long to go in order */
    record Turn(long waitedMs, boolean isCrowded) {
        static final Turn AT_ONCE = new Turn(0, false);
    }

    private record Waiting(long sinceMs, Predicate<Turn> begin) {}

    private static final class Sender {
        final Deque<Waiting> bodies = new ArrayDeque<>();
        int begun;
    }

    private final Executor afterTurn;
    private final LongSupplier monotonicMs;
    private final LinkedHashMap<Integer, Sender> bySender = new LinkedHashMap<>();
    private int begun;
    private long turnBeganAtMs;
    private long lastTurnMs;
    private long awakeMs;

    /** {@code afterTurn} runs a task once the loop has looked at its sockets. */
    UploadQueue(Executor afterTurn, LongSupplier monotonicMs) {
        this.afterTurn = afterTurn;
        this.monotonicMs = monotonicMs;
    }

    /** True if the body may come at once. Else {@code begin} is run later, and returns false if the request is over by then. */
    boolean tryBegin(int sender, Predicate<Turn> begin) {
        if (begun == 0) {
            turnBeganAtMs = monotonicMs.getAsLong();
            afterTurn.execute(this::onTurnEnded);
        }
        if (begun < BEGUN_IN_A_TURN) {
            begun++;
            return true;
        }
        bySender.computeIfAbsent(sender, _ -> new Sender()).bodies.add(new Waiting(awakeMs, begin));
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
            Map.Entry<Integer, Sender> first = bySender.pollFirstEntry();
            Sender sender = first.getValue();
            boolean isCrowded = waitOf(sender.bodies.getFirst()) > IN_ORDER_MS;
            Waiting next = isCrowded && sender.begun % BEGUN_FOR_AN_OLDEST != 0
                    ? sender.bodies.removeLast()
                    : sender.bodies.removeFirst();
            if (!sender.bodies.isEmpty()) {
                bySender.put(first.getKey(), sender);
            }
            if (next.begin().test(new Turn(waitOf(next), isCrowded))) {
                sender.begun++;
                begun++;
            }
        }
    }

    private long waitOf(Waiting body) {
        return awakeMs - body.sinceMs();
    }
}
