package harborwatch.stream.gateway;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that wait for one event loop, in a queue for each sender. Large ones lie in their sockets meanwhile, where they cost
 * nothing. The loop begins only so many bytes in each round, and shares them equally, so that it always has time for its streams.
 *
 * <p>A body is read if the {@link Windows window} has room for it within a second, or a fifth of that on crowded cores, and else it
 * is shed. As in CoDel, a burst may wait. But once a body has been shed, the next ones do not.
 * None is dropped, since any may hold distress. For that loop's thread.
 */
public final class SenderQueues {
    private static final long BYTES_A_ROUND = 512 << 10;
    /** What a request costs besides its body. */
    private static final long BYTES_A_REQUEST = 8 << 10;

    private static final long LOOK_FOR_ROOM_MS = 5;
    /** So a refusal comes within a second. */
    private static final long LONGEST_WAIT_MS = 900;

    /**
     * Behind an overdue body the newest go first, but one in so many is still the oldest. With more, a loop that is behind would
     * spend its time on bodies whose senders have given up and sent them again, and stay behind.
     */
    private static final int BEGUN_FOR_AN_OLDEST = 4;

    /** A body with no pass is to be shed. */
    public record Turn(Windows.@Nullable Pass pass, long waitedMs) {
        /** For a body that is not read after all. */
        public void release() {
            if (pass != null) {
                pass.release();
            }
        }
    }

    private record Waiting(long bytes, long sinceMs, BooleanSupplier isOver, Consumer<Turn> begin) {}

    private static final class Queue {
        final long sender;
        final Deque<Waiting> bodies = new ArrayDeque<>();
        /** The sender with the fewest goes next. */
        long begunBytes;

        int begunBehind;

        Queue(long sender, long begunBytes) {
            this.sender = sender;
            this.begunBytes = begunBytes;
        }
    }

    private final Windows windows;
    private final ObjLongConsumer<Runnable> loop;
    private final Map<Long, Queue> bySender = new LinkedHashMap<>();
    private int waiting;
    private long leastBegunBytes;
    private long bytesLeft = BYTES_A_ROUND;
    private boolean isRoundDue;

    /** {@code loop} runs a task after so many milliseconds, and not before it has looked at its sockets again. */
    public SenderQueues(Windows windows, ObjLongConsumer<Runnable> loop) {
        this.windows = windows;
        this.loop = loop;
    }

    /** Whether a body that was added now would begin at once, and be read. */
    public boolean isOpen(long sender) {
        Queue queue = bySender.get(sender);
        return bytesLeft > 0 && (queue == null || queue.bodies.isEmpty()) && windows.hasRoom(sender);
    }

    /** Runs {@code begin} once, perhaps at once, unless the request is over first. */
    public void add(long sender, long bytes, BooleanSupplier isOver, Consumer<Turn> begin) {
        Queue queue = bySender.computeIfAbsent(sender, _ -> new Queue(sender, leastBegunBytes));
        queue.bodies.add(new Waiting(bytes, windows.nowMs(), isOver, begin));
        waiting++;
        if (bytesLeft > 0 && queue.bodies.size() == 1 && isReady(queue)) {
            beginNext(queue);
        }
        askForRound();
    }

    private void askForRound() {
        if (!isRoundDue && (bytesLeft <= 0 || waiting > 0)) {
            isRoundDue = true;
            loop.accept(this::runRound, bytesLeft <= 0 ? 0 : LOOK_FOR_ROOM_MS);
        }
    }

    private void runRound() {
        isRoundDue = false;
        bytesLeft = BYTES_A_ROUND;
        while (bytesLeft > 0) {
            Optional<Queue> next = bySender.values().stream()
                    .filter(this::isReady)
                    .min(Comparator.comparingLong(queue -> queue.begunBytes));
            if (next.isEmpty()) {
                break;
            }
            beginNext(next.get());
        }
        bySender.values()
                .removeIf(queue -> queue.bodies.isEmpty() && (bytesLeft > 0 || queue.begunBytes <= leastBegunBytes));
        askForRound();
    }

    private boolean isReady(Queue queue) {
        return !queue.bodies.isEmpty()
                && (isBehind(queue) || windows.hasRoom(queue.sender) || windows.isFlooding(queue.sender));
    }

    private boolean isBehind(Queue queue) {
        return isOverdue(queue.sender, queue.bodies.getFirst());
    }

    private boolean isOverdue(long sender, Waiting body) {
        long waitMs = waitOf(body);
        return waitMs > LOOK_FOR_ROOM_MS && (double) waitMs > LONGEST_WAIT_MS * windows.scaleOf(sender);
    }

    private void beginNext(Queue queue) {
        boolean isBehind = isBehind(queue);
        Waiting body = isBehind && queue.begunBehind % BEGUN_FOR_AN_OLDEST != 0
                ? queue.bodies.removeLast()
                : queue.bodies.removeFirst();
        waiting--;
        if (body.isOver().getAsBoolean()) {
            return;
        }
        leastBegunBytes = Math.max(leastBegunBytes, queue.begunBytes);
        queue.begunBytes = leastBegunBytes + body.bytes() + BYTES_A_REQUEST;
        bytesLeft -= body.bytes() + BYTES_A_REQUEST;
        queue.begunBehind += isBehind ? 1 : 0;
        // A loop that is behind catches up by shedding. It still reads one body at a time.
        // A body that found room is read even if another loop has taken that since.
        boolean isRead = isBehind
                ? !isOverdue(queue.sender, body) && windows.isEmpty(queue.sender)
                : windows.hasRoom(queue.sender) || !windows.isFlooding(queue.sender);
        if (!isRead) {
            windows.onShed(queue.sender);
        }
        body.begin().accept(new Turn(isRead ? windows.take(queue.sender, body.bytes()) : null, waitOf(body)));
    }

    private long waitOf(Waiting body) {
        return windows.nowMs() - body.sinceMs();
    }
}
