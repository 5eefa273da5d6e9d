package harborwatch.node.link;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Shares the way to one peer among all the {@link Traffic} to it, with the logs first. Thread-safe.
 *
 * <p>Marks travel behind the bytes, and the peer confirms each. As in FAST TCP, that shows how much the link carries without a long
 * queue. Whatever the logs leave of that window is for the rest, and each kind always has a small share.
 * What does not fit waits here, where it can still be dropped, and not in a socket. See journal/link-budget.md.
 */
public final class LinkBudget {
    /** Shorter than the logs' own, or they would take the others' queue for a narrow link. */
    private static final long QUEUE_MS = 150;
    /** Any longer round trip is taken for a queue. */
    private static final long LONGEST_PATH_MS = 400;

    private static final int FIRST_WINDOW_BYTES = 4 << 20;
    /** Replies come all at once, to a link that may never have been filled. So after a rest they start slowly, as TCP does. */
    private static final int FIRST_REPLIES_BYTES = 256 << 10;

    private static final long RESTED_AFTER_MS = 2_000;
    private static final int LEAST_WINDOW_BYTES = 8 << 10;
    /** A shaper lets a first burst through at any speed. */
    private static final int MOST_GROWTH = 4;

    private static final int MARKS_A_WINDOW = 8;
    private static final int MOST_WAITING_BYTES = 32 << 20;
    /** What waited through a pause is gone long before. */
    private static final long TURNS_AWAY_AFTER_MS = 400;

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
        final boolean startsSlowly;
        boolean isFirstBegun;
        long waitingBytes;
        long underWayBytes;
        long unmarkedBytes;
        long markedAtMs;
        /** What its own marks have shown to arrive in time. */
        long provenBytes = FIRST_REPLIES_BYTES;

        Account(Traffic traffic) {
            startsSlowly = traffic.comesInBursts();
        }
    }

    private final class Mark implements Runnable {
        final Account account;
        final long bytes;
        final long sentAtMs = monotonicMs.getAsLong();
        final long arrivedBefore = arrivedBytes;
        /** Receipts come in clumps, so a rate counts from the last one. */
        final long countsFromMs = marks.isEmpty() ? sentAtMs : Math.max(arrivedAtMs, marks.element().sentAtMs);

        boolean hasArrived;

        Mark(Account account) {
            this.account = account;
            bytes = account.unmarkedBytes;
        }

        boolean isOverdue() {
            return monotonicMs.getAsLong() - sentAtMs > pathMs + QUEUE_MS;
        }

        @Override
        public void run() {
            onArrival(this);
        }
    }

    private final LongSupplier monotonicMs;
    private final List<Account> accounts =
            Arrays.stream(Traffic.values()).map(Account::new).toList();
    private final Account logs = accounts.get(Traffic.LOGS.ordinal());
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long windowBytes = FIRST_WINDOW_BYTES;
    private long underWayBytes;
    private long arrivedBytes;
    private long pathMs = LONGEST_PATH_MS;
    private long lateSinceMs = Long.MAX_VALUE;
    private long arrivedAtMs = Long.MIN_VALUE / 2;
    private long lateAtMs = Long.MIN_VALUE / 2;
    private long tightSinceMs;
    private long waitingSinceMs = Long.MAX_VALUE;
    private boolean turnsAway;
    private long narrowUntilMs = Long.MIN_VALUE;

    public LinkBudget(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** False if it was dropped. Each kind keeps its order. */
    public boolean add(Traffic traffic, Load load) {
        if (traffic == Traffic.SMALL) {
            load.send(load.bytesLeft());
            return true;
        }
        return spend(traffic, load);
    }

    private synchronized boolean spend(Traffic traffic, Load load) {
        Account account = accounts.get(traffic.ordinal());
        if (traffic == Traffic.LOGS) {
            send(account, load, load.bytesLeft());
            return true;
        }
        if (account.waitingBytes > MOST_WAITING_BYTES || (traffic == Traffic.RENEWED && !hasRoom(traffic))) {
            return false;
        }
        if (account.underWayBytes == 0 && monotonicMs.getAsLong() - account.markedAtMs > RESTED_AFTER_MS) {
            account.provenBytes = FIRST_REPLIES_BYTES;
        }
        account.waiting.add(load);
        account.waitingBytes += load.bytesLeft();
        sendWhatFits(account);
        return true;
    }

    /** False if the link is too narrow for this kind, and more of it would wait for over a round. A peer's pause is not that. */
    public synchronized boolean hasRoom(Traffic traffic) {
        Account account = accounts.get(traffic.ordinal());
        return account.waitingBytes <= Math.max(account.underWayBytes, shareBytes(account))
                || !turnsAway
                || !isNarrow();
    }

    /** Once it is, it stays so while nothing arrives. */
    private boolean isNarrow() {
        return (marks.isEmpty() ? monotonicMs.getAsLong() : marks.element().sentAtMs) < narrowUntilMs;
    }

    /** What was learnt of the round trip no longer holds. */
    synchronized void onPathChanged() {
        pathMs = LONGEST_PATH_MS;
    }

    /** Links that narrow together fill one after another, so it is too soon to blame the peer of the first. */
    synchronized boolean isNewlyTight() {
        long nowMs = monotonicMs.getAsLong();
        boolean wasClear = nowMs - lateAtMs >= REMEMBERED_MS;
        return wasClear ? isOverdue() : nowMs - tightSinceMs < REMEMBERED_MS / 2;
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
        if (isNarrow()) {
            return State.NARROW;
        }
        return isOverdue() || nowMs - lateAtMs < REMEMBERED_MS
                ? State.TIGHT
                : nowMs - arrivedAtMs < REMEMBERED_MS ? State.CLEAR : State.IDLE;
    }

    private boolean isOverdue() {
        return !marks.isEmpty() && marks.element().isOverdue();
    }

    /** A link that has suddenly fallen silent may have narrowed, so its old window is not trusted until it answers. */
    private long trustedBytes(Account account) {
        for (Mark mark : marks) {
            if (mark.account.equals(logs) || mark.account.equals(account)) {
                return mark.isOverdue() && !isNarrow() ? LEAST_WINDOW_BYTES : windowBytes;
            }
        }
        return windowBytes;
    }

    /** The most that one kind may have under way, even if no other has any. */
    private long ownWindowBytes(Account account) {
        return account.startsSlowly ? Math.min(trustedBytes(account), account.provenBytes) : trustedBytes(account);
    }

    /** Without ghosts, ships near an edge are shown twice. So what is renewed has twice the share of the others. */
    private long shareBytes(Account account) {
        long window = trustedBytes(account);
        boolean isRenewed = account.equals(accounts.get(Traffic.RENEWED.ordinal()));
        return Math.clamp(logs.underWayBytes, window / 2, window) / (isRenewed ? 2 : 4);
    }

    private void sendWhatFits(Account account) {
        while (!account.waiting.isEmpty()) {
            Load load = account.waiting.element();
            int bytes = load.bytesLeft();
            if (account.isFirstBegun || load.isWanted()) {
                // The logs count twice, so that they find room when they have more to send.
                if (underWayBytes + logs.underWayBytes >= trustedBytes(account)
                        && account.underWayBytes >= shareBytes(account)) {
                    return;
                }
                if (account.underWayBytes >= ownWindowBytes(account)) {
                    return;
                }
                send(account, load, (int) Math.min(bytes, ownWindowBytes(account) / MARKS_A_WINDOW));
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
        long window = account.equals(logs) ? windowBytes : ownWindowBytes(account);
        if (account.unmarkedBytes >= (isDue ? LEAST_WINDOW_BYTES : window) / MARKS_A_WINDOW) {
            var mark = new Mark(account);
            marks.add(mark);
            account.markedAtMs = mark.sentAtMs;
            account.unmarkedBytes = 0;
            account.underWayBytes += mark.bytes;
            underWayBytes += mark.bytes;
            load.mark(mark);
        }
    }

    /** TCP shares a link evenly among connections. So bytes count until the logs' that went before them have arrived, as in one queue. */
    private synchronized void onArrival(Mark arrived) {
        long nowMs = monotonicMs.getAsLong();
        arrived.hasArrived = true;
        pathMs = Math.min(pathMs, nowMs - arrived.sentAtMs);
        for (Iterator<Mark> inOrder = marks.iterator(); inOrder.hasNext(); ) {
            Mark mark = inOrder.next();
            if (mark.hasArrived) {
                inOrder.remove();
                mark.account.underWayBytes -= mark.bytes;
                underWayBytes -= mark.bytes;
                arrivedBytes += mark.bytes;
                learn(mark, nowMs);
            } else if (mark.account.equals(logs)) {
                break;
            }
        }
        accounts.forEach(this::sendWhatFits);
        boolean isAnyWaiting = accounts.stream().anyMatch(account -> account.waitingBytes > 0);
        waitingSinceMs = isAnyWaiting ? Math.min(waitingSinceMs, nowMs) : Long.MAX_VALUE;
        turnsAway = isNarrow() && (turnsAway || waitingSinceMs <= nowMs - TURNS_AWAY_AFTER_MS);
        if (nowMs < narrowUntilMs && accounts.stream().anyMatch(account -> account.waitingBytes > windowBytes)) {
            // Its bytes are in time only because so many wait here.
            narrowUntilMs = nowMs + NARROW_FOR_MS;
        }
    }

    private void learn(Mark mark, long nowMs) {
        long tookMs = nowMs - mark.sentAtMs;
        long bytes = arrivedBytes - mark.arrivedBefore;
        long inTime =
                Math.min(bytes * (pathMs + QUEUE_MS) / Math.max(1, nowMs - mark.countsFromMs), MOST_GROWTH * bytes);
        boolean isInTime = tookMs <= pathMs + QUEUE_MS;
        arrivedAtMs = nowMs;
        if (!isInTime) {
            tightSinceMs = nowMs - lateAtMs >= REMEMBERED_MS ? nowMs : tightSinceMs;
            lateAtMs = nowMs;
        }
        mark.account.provenBytes = Math.max(isInTime ? mark.account.provenBytes : LEAST_WINDOW_BYTES, inTime);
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
