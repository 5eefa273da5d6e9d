package harborwatch.node.link;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Shares the way to one peer among all the {@link Traffic} to it, with the logs first. Thread-safe.
 *
 * <p>Marks travel behind the bytes, and the peer confirms each. As in FAST TCP, that shows how much the link carries without a long
 * queue. Whatever the logs leave of that window is for the rest, and each kind may always have half as much under way as the logs.
 * What does not fit waits here, where it can still be dropped, and not in a socket. See journal/link-budget.md.
 */
public final class LinkBudget {
    /** Shorter than the logs' own, or they would take the others' queue for a narrow link. */
    private static final long QUEUE_MS = 150;
    /** Any longer round trip is taken for a queue. */
    private static final long LONGEST_PATH_MS = 400;

    private static final int FIRST_WINDOW_BYTES = 4 << 20;
    private static final int LEAST_WINDOW_BYTES = 8 << 10;
    /** A shaper lets a first burst through at any speed. */
    private static final int MOST_GROWTH = 4;

    private static final int MARKS_A_WINDOW = 4;
    private static final int MOST_WAITING_BYTES = 32 << 20;
    private static final long NARROW_FOR_MS = 2_000;

    private static final long REMEMBERED_MS = 10_000;

    private enum State {
        IDLE,
        CLEAR,
        TIGHT,
        NARROW
    }

    /** A message. It is called under the budget's lock, so it must neither block nor call back at once. */
    public interface Load {
        int bytesLeft();

        /** False once nobody waits for it. It is asked only until some of it has been sent. */
        boolean isWanted();

        /** Sends its next bytes, or all of them if it cannot be cut. */
        void send(int bytes);

        /** The task is to run once all that was sent so far has arrived, or never will. */
        void mark(Runnable onArrival);
    }

    private static final class Account {
        final Deque<Load> waiting = new ArrayDeque<>();
        boolean isFirstBegun;
        long waitingBytes;
        long underWayBytes;
        long unmarkedBytes;
        long markedAtMs;
    }

    private final class Mark implements Runnable {
        final Account account;
        final long bytes;
        final long sentAtMs = monotonicMs.getAsLong();
        final long arrivedBefore = arrivedBytes;
        boolean hasArrived;

        Mark(Account account) {
            this.account = account;
            bytes = account.unmarkedBytes;
        }

        @Override
        public void run() {
            onArrival(this);
        }
    }

    private final LongSupplier monotonicMs;
    private final List<Account> accounts =
            Arrays.stream(Traffic.values()).map(_ -> new Account()).toList();
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long windowBytes = FIRST_WINDOW_BYTES;
    private long underWayBytes;
    private long arrivedBytes;
    private long pathMs = LONGEST_PATH_MS;
    private long lateSinceMs = Long.MAX_VALUE;
    private long arrivedAtMs = Long.MIN_VALUE / 2;
    private long lateAtMs = Long.MIN_VALUE / 2;
    private long narrowUntilMs = Long.MIN_VALUE;

    public LinkBudget(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** False if it was dropped. Each kind keeps its order. */
    public synchronized boolean add(Traffic traffic, Load load) {
        Account account = accounts.get(traffic.ordinal());
        if (traffic == Traffic.LOGS) {
            send(account, load, load.bytesLeft());
            return true;
        }
        if (account.waitingBytes > MOST_WAITING_BYTES || (traffic == Traffic.RENEWED && !hasRoom(traffic))) {
            return false;
        }
        account.waiting.add(load);
        account.waitingBytes += load.bytesLeft();
        sendWhatFits(account);
        return true;
    }

    /** False if the link is too narrow for this kind, and more of it would wait for over a round. A peer's pause is not that. */
    public synchronized boolean hasRoom(Traffic traffic) {
        Account account = accounts.get(traffic.ordinal());
        return account.waitingBytes <= Math.max(account.underWayBytes, shareBytes())
                || monotonicMs.getAsLong() >= narrowUntilMs;
    }

    /** What was learnt of the round trip no longer holds. */
    synchronized void onPathChanged() {
        pathMs = LONGEST_PATH_MS;
    }

    /** Whether one of a node's links is too narrow, and most of those in use have lately had a queue. No peer is then to blame. */
    public static boolean areMostTight(Collection<LinkBudget> links) {
        int[] counts = new int[State.values().length];
        links.forEach(link -> counts[link.state().ordinal()]++);
        int narrow = counts[State.NARROW.ordinal()];
        return narrow > 0 && narrow + counts[State.TIGHT.ordinal()] > counts[State.CLEAR.ordinal()];
    }

    private synchronized State state() {
        long nowMs = monotonicMs.getAsLong();
        if (nowMs < narrowUntilMs) {
            return State.NARROW;
        }
        return nowMs - lateAtMs < REMEMBERED_MS
                ? State.TIGHT
                : nowMs - arrivedAtMs < REMEMBERED_MS ? State.CLEAR : State.IDLE;
    }

    private long logsBytes() {
        return accounts.get(Traffic.LOGS.ordinal()).underWayBytes;
    }

    private long shareBytes() {
        return Math.clamp(logsBytes(), windowBytes / 2, windowBytes) / 2;
    }

    private void sendWhatFits(Account account) {
        while (!account.waiting.isEmpty()) {
            Load load = account.waiting.element();
            int bytes = load.bytesLeft();
            if (account.isFirstBegun || load.isWanted()) {
                // The logs count twice, so that they find room when they have more to send.
                if (underWayBytes + logsBytes() >= windowBytes && account.underWayBytes >= shareBytes()) {
                    return;
                }
                send(account, load, (int) Math.min(bytes, windowBytes / MARKS_A_WINDOW));
                account.isFirstBegun = load.bytesLeft() > 0;
                bytes -= load.bytesLeft();
            }
            account.waitingBytes -= bytes;
            if (!account.isFirstBegun) {
                account.waiting.remove();
            }
        }
    }

    private void send(Account account, Load load, int bytes) {
        int before = load.bytesLeft();
        load.send(bytes);
        account.unmarkedBytes += before - load.bytesLeft();
        boolean isDue = monotonicMs.getAsLong() - account.markedAtMs >= QUEUE_MS / 2;
        if (account.unmarkedBytes >= (isDue ? LEAST_WINDOW_BYTES : windowBytes) / MARKS_A_WINDOW) {
            var mark = new Mark(account);
            marks.add(mark);
            account.markedAtMs = mark.sentAtMs;
            account.unmarkedBytes = 0;
            account.underWayBytes += mark.bytes;
            underWayBytes += mark.bytes;
            load.mark(mark);
        }
    }

    /** TCP shares a link evenly among connections. So bytes count until all that went before them has arrived, as in one queue. */
    private synchronized void onArrival(Mark arrived) {
        long nowMs = monotonicMs.getAsLong();
        arrived.hasArrived = true;
        pathMs = Math.min(pathMs, nowMs - arrived.sentAtMs);
        while (!marks.isEmpty() && marks.element().hasArrived) {
            Mark mark = marks.remove();
            mark.account.underWayBytes -= mark.bytes;
            underWayBytes -= mark.bytes;
            arrivedBytes += mark.bytes;
            learn(mark, nowMs);
        }
        accounts.forEach(this::sendWhatFits);
    }

    private void learn(Mark mark, long nowMs) {
        long tookMs = Math.max(1, nowMs - mark.sentAtMs);
        long bytes = arrivedBytes - mark.arrivedBefore;
        long inTime = Math.min(bytes * (pathMs + QUEUE_MS) / tookMs, MOST_GROWTH * bytes);
        boolean isInTime = tookMs <= pathMs + QUEUE_MS;
        arrivedAtMs = nowMs;
        lateAtMs = isInTime ? lateAtMs : nowMs;
        if (isInTime) {
            windowBytes = Math.max(windowBytes, inTime);
            lateSinceMs = Long.MAX_VALUE;
        } else if (mark.sentAtMs < lateSinceMs) {
            // A pause at either end makes one round late, and a narrow link the next one too.
            lateSinceMs = Math.min(lateSinceMs, nowMs);
        } else {
            windowBytes = Math.max(LEAST_WINDOW_BYTES, inTime);
            narrowUntilMs = nowMs + NARROW_FOR_MS;
            if (bytes <= 2 * LEAST_WINDOW_BYTES) {
                // So little cannot be the cause: the path has become longer.
                pathMs = Math.min(LONGEST_PATH_MS, tookMs);
            }
        }
    }
}
