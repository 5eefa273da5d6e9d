package harborwatch.stream.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Says how much a gateway may read and hand to the workers. As in TCP, each sender has a window of bytes: its share of a fixed
 * part, and as much as the workers have lately served for it. So the gateway follows what they decide, and needs to know nothing of
 * why. A body fills the window until it is served, or else until the {@link #DEADLINE_MS deadline}. It follows that
 *
 * <ul>
 *   <li>a sender that is served promptly can multiply its rate with each round trip;
 *   <li>of a flood, little more is read than twice what is saved, from its first moment;
 *   <li>a shard that gives no answer does not slow a steady sender's reports for the others.
 * </ul>
 *
 * <p>Thread-safe. See journal/one-queue-one-deadline.md.
 */
public final class Windows {
    /** No body waits longer to be read, none holds its place in a window longer, and a flood is over when none was shed for so long. */
    public static final long DEADLINE_MS = 600;

    /** A slower upload is no load on the workers yet, and leaves the window until it has come, unless its sender floods. */
    private static final long QUICK_UPLOAD_MS = 50;

    private static final double MEMORY_MS = 1_000;
    /** A slower answer leaves too little of the 3 s for publishing, so it opens no window. */
    private static final long SLOWEST_ANSWER_MS = 2_000;

    /** What a sender has given up on comes again within this time, at any node. */
    private static final long RESENT_WITHIN_MS = 2_000;

    private static final long FEW_BYTES = 256 << 10;
    private static final long FORGET_AFTER_MS = 30_000;

    private static final class Window {
        long heldBytes;
        /** It fades only with answers, so an outage leaves it as it was. */
        double servedBytes;
        /** Of what was lately answered, how much more was refused than served. */
        double refusedOverServed;

        final SequencedSet<Pass> unanswered = new LinkedHashSet<>();
        long lastDelayMs;
        long answeredAtMs;
        long floodedAtMs = Long.MIN_VALUE / 2;
        long usedAtMs;
        /** Of the shed bodies that were asked to come again. It fades. */
        double invitedBytes;

        long invitedAtMs;
        long refusedAtMs = Long.MIN_VALUE / 2;
        long givenUpAtMs = Long.MIN_VALUE / 2;

        void onAnswer(double bytes, double moreRefused, long nowMs) {
            long gapMs = Math.min(nowMs - answeredAtMs, DEADLINE_MS);
            double kept = StrictMath.exp((double) -gapMs / MEMORY_MS);
            servedBytes = servedBytes * kept + bytes;
            refusedOverServed = refusedOverServed * kept + moreRefused;
            answeredAtMs = nowMs;
        }
    }

    /** One body's leave to be read. */
    public final class Pass {
        private final long sender;
        private final long bytes;
        private final Window window;
        private final long givenAtMs;
        private long heldBytes;

        private Pass(long sender, long bytes) {
            this.bytes = bytes;
            this.sender = sender;
            window = windowOf(sender);
            givenAtMs = nowMs();
        }

        /** For a body that is still in its socket. */
        public void awaitUpload() {
            synchronized (Windows.this) {
                if (!isFlooding(sender)) {
                    uploads.add(this);
                }
            }
        }

        /** For when the body has come, since the time of its upload is its sender's, and its size may not have been stated. */
        public Pass renew(long receivedBytes) {
            release();
            return take(sender, receivedBytes);
        }

        /** {@code servedShare} is the part of the body that was not refused for overload. */
        public void onAnswer(double servedShare) {
            long servedBytes = Math.round(servedShare * bytes);
            synchronized (Windows.this) {
                long nowMs = awakeMs.getAsLong();
                long inTime = nowMs - givenAtMs > SLOWEST_ANSWER_MS ? 0 : servedBytes;
                window.unanswered.remove(this);
                window.lastDelayMs = nowMs - givenAtMs;
                window.refusedAtMs = servedShare < 1 ? nowMs : window.refusedAtMs;
                window.onAnswer((double) inTime, (double) (bytes - 2 * servedBytes), nowMs);
                all.onAnswer((double) inTime, 0, nowMs);
                // The limit lies further on, perhaps in a link that the refused rows have crossed for nothing.
                window.floodedAtMs =
                        window.lastDelayMs > 2 * DEADLINE_MS && servedShare < 0.5 && window.refusedOverServed > 0
                                ? nowMs
                                : window.floodedAtMs;
                hold(-Math.min(servedBytes, heldBytes));
            }
        }

        /** For a body that got no verdicts, which says nothing of capacity. */
        public void release() {
            synchronized (Windows.this) {
                window.unanswered.remove(this);
                hold(-heldBytes);
            }
        }

        private void hold(long more) {
            busyWindows -= Long.signum(window.heldBytes);
            heldBytes += more;
            window.heldBytes += more;
            all.heldBytes += more;
            busyWindows += Long.signum(window.heldBytes);
        }
    }

    private final long fixedBytes;
    private final LongSupplier awakeMs;
    private final Map<Long, Window> bySender = new HashMap<>();
    private final Window all = new Window();
    private final Deque<Pass> passes = new ArrayDeque<>();
    private final Deque<Pass> uploads = new ArrayDeque<>();
    private int busyWindows;
    private long forgotAtMs;

    /** {@code awakeMs} is an {@link harborwatch.model.AwakeTime}. */
    public Windows(long fixedBytes, LongSupplier awakeMs) {
        this.fixedBytes = fixedBytes;
        this.awakeMs = awakeMs;
    }

    public long nowMs() {
        return awakeMs.getAsLong();
    }

    /** A sender may also use what the others leave. */
    synchronized boolean hasRoom(long sender) {
        Window window = windowOf(sender);
        // Slow answers to a flood show that there is no time for reading what will be refused.
        double fixed =
                fixedBytes * (isFlooding(sender) ? Math.clamp(2 - (double) delayOf(window) / DEADLINE_MS, 0, 1) : 1);
        return window.heldBytes <= fixed / Math.max(1, busyWindows) + window.servedBytes
                || all.heldBytes <= fixed + all.servedBytes;
    }

    synchronized boolean isEmpty(long sender) {
        return windowOf(sender).heldBytes == 0;
    }

    public synchronized boolean isFlooding(long sender) {
        return nowMs() - windowOf(sender).floodedAtMs <= DEADLINE_MS;
    }

    /**
     * For a request that its sender has ended before the answer. That says nothing of the load unless the window that it {@code
     * waitedIn} has lately had reports refused.
     */
    public synchronized void onGivenUp(long sender, long waitedIn) {
        Window window = windowOf(waitedIn);
        if (nowMs() - Math.max(window.refusedAtMs, window.floodedAtMs) <= RESENT_WITHIN_MS) {
            windowOf(sender).givenUpAtMs = nowMs();
        }
    }

    /** Whether its old reports have probably been sent before, and used up their time. They look just like a backlog. */
    public synchronized boolean isResending(long sender) {
        return nowMs() - windowOf(sender).givenUpAtMs <= RESENT_WITHIN_MS;
    }

    /** Counts a shed body, if there is a fair chance that it would be saved later: no more may come again than is being served. */
    public synchronized boolean mayComeAgain(long sender, long bytes) {
        Window window = windowOf(sender);
        window.invitedBytes *= StrictMath.exp((double) (window.invitedAtMs - nowMs()) / MEMORY_MS);
        window.invitedAtMs = nowMs();
        boolean may = window.invitedBytes <= window.servedBytes / 2 + FEW_BYTES;
        window.invitedBytes += may ? bytes : 0;
        return may;
    }

    synchronized void onShed(long sender) {
        windowOf(sender).floodedAtMs = nowMs();
    }

    synchronized Pass take(long sender, long bytes) {
        var pass = new Pass(sender, bytes);
        pass.hold(bytes);
        passes.add(pass);
        pass.window.unanswered.add(pass);
        return pass;
    }

    private long delayOf(Window window) {
        return Math.max(
                window.lastDelayMs, window.unanswered.isEmpty() ? 0 : nowMs() - window.unanswered.getFirst().givenAtMs);
    }

    private static void expire(Deque<Pass> oldestFirst, long givenByMs) {
        while (!oldestFirst.isEmpty() && oldestFirst.element().givenAtMs <= givenByMs) {
            Pass overdue = oldestFirst.remove();
            overdue.hold(-overdue.heldBytes);
        }
    }

    private Window windowOf(long sender) {
        long nowMs = nowMs();
        expire(passes, nowMs - DEADLINE_MS);
        expire(uploads, nowMs - QUICK_UPLOAD_MS);
        if (nowMs - forgotAtMs > FORGET_AFTER_MS) {
            bySender.values().removeIf(window -> window.usedAtMs < forgotAtMs);
            forgotAtMs = nowMs;
        }
        Window window = bySender.computeIfAbsent(sender, _ -> new Window());
        window.usedAtMs = nowMs;
        return window;
    }
}
