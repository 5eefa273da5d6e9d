package harborwatch.stream.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Says how much a gateway may have with the workers. As in TCP, it has a window of bytes, and a body keeps its place there until it
 * is answered. The window holds a fixed part, and what the workers have lately served in so much time, which is therefore how long a
 * body waits for them. That time depends on the node's {@link Crowding}:
 *
 * <ul>
 *   <li>With cores to spare it is long. A takeover or a burst then loses nothing, and one slow worker refuses for itself.
 *   <li>Without, it is short, since no worker could refuse before the sender has given up.
 * </ul>
 *
 * <p>Each sender may fill an equal share of the window, and what the others leave. Thread-safe. See journal/refusing-at-the-gate.md.
 */
public final class Windows {
    /** How much longer than others a sender can wait for an answer on crowded cores. */
    public enum Patience {
        USUAL(1),
        /** For what has timed out once. Refusing it would cost more than a slow answer. */
        SOME(3),
        /** For a sender that limits what it has under way. Its window does not shrink at all. */
        FULL(1 / LEAST_SCALE);

        private final double times;

        Patience(double times) {
            this.times = times;
        }
    }

    /** A flood is over when none of it was shed for so long. */
    public static final long FLOOD_ENDS_AFTER_MS = 600;

    /** So often a gateway that sheds asks the workers for repeats, which is how they know of it. */
    public static final long TELL_WORKERS_EVERY_MS = 200;

    private static final double MEMORY_MS = 1_000;
    /** With cores to spare, the window holds what is served in so long. */
    private static final double LONGEST_QUEUE_MS = 2_000;
    /** Up to this, crowding is the scheduler's noise. */
    private static final double HARMLESS_CROWDING = 1.3;

    private static final double SPARE_UP_TO_CROWDING = 2;
    /** How far the window shrinks on crowded cores. */
    private static final double LEAST_SCALE = 0.2;
    /** What workers refuse keeps its place for between this part of the queue's time and all of it, so not much is read in vain. */
    private static final double LEAST_REFUSED_HOLD = 0.3;

    /** A slower upload is no load on the workers yet. It gives up its place, and asks again when it has come. */
    private static final long QUICK_UPLOAD_MS = 50;
    /** If refusals take from this to twice as long, a flood loses the fixed part. */
    private static final long SLOW_ANSWER_MS = 600;
    /** A slower answer leaves too little of the 3 s for publishing, so it opens no window. */
    private static final long SLOWEST_ANSWER_MS = 2_000;

    private static final double RECENT_MS = 3_000;
    /** The mean wait that is asked of a sender of whom as much is refused as the node serves. */
    private static final double RETRY_AFTER_S = 2;

    private static final long SHORTAGE_ENDS_AFTER_MS = 5_000;
    private static final int LONGEST_MEAN_RETRY_AFTER_S = 20;
    /** What came back sooner would look like a resend after a timeout, which goes first at the gateway and at the worker. */
    private static final int LEAST_CROWDED_RETRY_AFTER_S = 3;

    private static final long SAME_JITTER_MS = 8_000;
    private static final long FORGET_AFTER_MS = 30_000;

    /** Bytes that fade with time. */
    private static final class Recent {
        private double bytes;
        long addedAtMs = Long.MIN_VALUE / 2;

        void add(long more, long nowMs) {
            bytes = at(nowMs) + (double) more;
            addedAtMs = nowMs;
        }

        double at(long nowMs) {
            return bytes * StrictMath.exp((double) (addedAtMs - nowMs) / RECENT_MS);
        }
    }

    private static final class Window {
        long heldBytes;
        /** It fades only with answers, so an outage leaves it as it was. */
        double servedBytes;
        /** Of what was lately answered, how much more was refused than served. */
        double refusedOverServed;

        Patience patience = Patience.USUAL;
        /** How long the last answer took, if it refused most of its body, and else 0. */
        long refusedInMs;

        long answeredAtMs;
        long floodedAtMs = Long.MIN_VALUE / 2;
        long usedAtMs;
        final Recent taken = new Recent();
        /** What the sender was asked to send again. */
        final Recent putOff = new Recent();

        long shortSinceMs;

        void onAnswer(double bytes, double moreRefused, long nowMs) {
            long gapMs = Math.min(nowMs - answeredAtMs, SLOW_ANSWER_MS);
            double kept = StrictMath.exp((double) -gapMs / MEMORY_MS);
            servedBytes = servedBytes * kept + bytes;
            refusedOverServed = refusedOverServed * kept + moreRefused;
            answeredAtMs = nowMs;
        }
    }

    /** One body's place in the window. */
    public final class Pass {
        private final long sender;
        private final long bytes;
        private final Window window;
        private final long givenAtMs;
        private long heldBytes;
        private boolean isAnswered;
        private long lapsesAtMs;

        private Pass(long sender, long bytes) {
            this.bytes = bytes;
            this.sender = sender;
            window = windowOf(sender);
            givenAtMs = nowMs();
        }

        /** For a body that is still in its socket. */
        public void awaitUpload() {
            synchronized (Windows.this) {
                lapseAfter(QUICK_UPLOAD_MS);
            }
        }

        /** Whether its upload has taken so long that another body may have its place. */
        public boolean hasLapsed() {
            synchronized (Windows.this) {
                return heldBytes < bytes;
            }
        }

        /** For when the body has come, since the time of its upload is its sender's, and its size may not have been stated. */
        public Pass renew(long receivedBytes) {
            synchronized (Windows.this) {
                release();
                return take(sender, receivedBytes);
            }
        }

        /** {@code servedShare} is the part of the body that was not refused for overload. Only the first call counts. */
        public void onAnswer(double servedShare) {
            answer(servedShare, true);
        }

        /** In place of that, for a body whose other rows wait for a shard that is out. They are no load on any worker. */
        public void onStranded(double servedShare) {
            answer(servedShare, false);
        }

        /** For a body that got no verdicts, which says nothing of capacity. */
        public void release() {
            synchronized (Windows.this) {
                isAnswered = true;
                hold(-heldBytes);
            }
        }

        private void answer(double servedShare, boolean isRestRefused) {
            long servedBytes = Math.round(servedShare * bytes);
            long refusedBytes = isRestRefused ? bytes - servedBytes : 0;
            synchronized (Windows.this) {
                if (isAnswered) {
                    return;
                }
                isAnswered = true;
                long nowMs = nowMs();
                window.refusedInMs = refusedBytes > servedBytes ? nowMs - givenAtMs : 0;
                long inTime = nowMs - givenAtMs > SLOWEST_ANSWER_MS ? 0 : servedBytes;
                window.onAnswer((double) inTime, (double) (refusedBytes - servedBytes), nowMs);
                all.onAnswer((double) inTime, 0, nowMs);
                // The limit lies further on, perhaps in a link that the refused rows have crossed for nothing.
                if (window.refusedInMs > 2 * SLOW_ANSWER_MS && window.refusedOverServed > 0) {
                    window.floodedAtMs = nowMs;
                }
                hold(refusedBytes - heldBytes);
                if (refusedBytes > 0) {
                    // Places that came free together would be filled by a burst, which is refused in turn.
                    lapseAfter(
                            Math.round(random.nextDouble(LEAST_REFUSED_HOLD, 1) * LONGEST_QUEUE_MS * scaleOf(window)));
                }
            }
        }

        private void lapseAfter(long ms) {
            lapsesAtMs = givenAtMs + ms;
            lapsing.add(this);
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
    private final DoubleSupplier crowding;
    private final LongSupplier awakeMs;
    private final Map<Long, Window> bySender = new HashMap<>();
    private final Window all = new Window();
    private final Queue<Pass> lapsing = new PriorityQueue<>(Comparator.comparingLong(pass -> pass.lapsesAtMs));
    private final SplittableRandom random = new SplittableRandom(0);
    private int busyWindows;
    private long forgotAtMs;

    /** {@code crowding} is a {@link Crowding}, and {@code awakeMs} an {@link harborwatch.model.AwakeTime}. */
    public Windows(long fixedBytes, DoubleSupplier crowding, LongSupplier awakeMs) {
        this.fixedBytes = fixedBytes;
        this.crowding = crowding;
        this.awakeMs = awakeMs;
    }

    public long nowMs() {
        return awakeMs.getAsLong();
    }

    public synchronized void notePatience(long sender, Patience patience) {
        windowOf(sender).patience = patience;
    }

    public synchronized boolean hasRoom(long sender) {
        Window window = windowOf(sender);
        // Slow refusals of a flood show that there is no time for reading what will be refused.
        double fixed = fixedBytes
                * (isFlooding(window) ? Math.clamp(2 - (double) window.refusedInMs / SLOW_ANSWER_MS, 0, 1) : 1);
        double held = (double) Math.min(all.heldBytes, window.heldBytes * busyWindows);
        // The cores are timed from a little before it matters.
        return 2 * held <= bytesAt(LEAST_SCALE, fixed) || held <= bytesAt(scaleOf(window), fixed);
    }

    public boolean hasCoresToSpare() {
        return crowding.getAsDouble() <= SPARE_UP_TO_CROWDING;
    }

    public synchronized boolean isFlooding(long sender) {
        return isFlooding(windowOf(sender));
    }

    public synchronized Pass take(long sender, long bytes) {
        var pass = new Pass(sender, bytes);
        pass.hold(bytes);
        pass.window.taken.add(bytes, pass.givenAtMs);
        all.taken.add(bytes, pass.givenAtMs);
        return pass;
    }

    /**
     * Counts refused bytes, and gives the seconds after which they may come again. That grows with the square of what the sender has
     * lately had refused, or its retries would take the time that the shortage leaves.
     *
     * @param source sets the jitter. Many senders hold back all of a sensor's requests for the longest wait that any was given, so
     *     if each request drew its own, all sensors would come back at once.
     */
    public synchronized int putOff(long sender, long bytes, int source) {
        Window window = windowOf(sender);
        long nowMs = nowMs();
        window.shortSinceMs = nowMs - window.putOff.addedAtMs > SHORTAGE_ENDS_AFTER_MS ? nowMs : window.shortSinceMs;
        double refusedOverServed =
                window.putOff.at(nowMs) * MEMORY_MS / RECENT_MS / (all.servedBytes + LEAST_SCALE * fixedBytes + 1);
        window.putOff.add(bytes, nowMs);
        // Nobody knows how long a shortage will last, so the wait is not much longer than it has lasted.
        double longestS =
                Math.min(RETRY_AFTER_S + (double) (nowMs - window.shortSinceMs) / 1_000, LONGEST_MEAN_RETRY_AFTER_S);
        double jitter = 1 + HashCommon.murmurHash3(source + (int) (nowMs / SAME_JITTER_MS)) / 0x1p32;
        double meanS = Math.min(RETRY_AFTER_S * refusedOverServed * refusedOverServed, longestS);
        return (int) Math.max(
                Math.ceil(jitter * meanS), hasCoresToSpare() ? 1 : LEAST_CROWDED_RETRY_AFTER_S + Math.floor(jitter));
    }

    /** From 1 with cores to spare down to {@link #LEAST_SCALE}: the part of its usual times that a sender's body may wait. */
    synchronized double scaleOf(long sender) {
        return scaleOf(windowOf(sender));
    }

    synchronized boolean isEmpty(long sender) {
        return windowOf(sender).heldBytes == 0;
    }

    synchronized void onShed(long sender) {
        windowOf(sender).floodedAtMs = nowMs();
    }

    /** The fixed part shrinks further than the time, since crowded workers also take longer over each byte of it. */
    private double bytesAt(double scale, double fixed) {
        return scale * (Math.sqrt(scale) * fixed + all.servedBytes * LONGEST_QUEUE_MS / MEMORY_MS);
    }

    private double scaleOf(Window window) {
        double spare = HARMLESS_CROWDING / crowding.getAsDouble();
        // A sender that has lately taken under half of an equal share may bring that in bursts.
        boolean isLight = 2 * window.taken.at(nowMs()) * Math.max(2, busyWindows) < all.taken.at(nowMs());
        double times = Math.max(window.patience.times, isLight ? Patience.SOME.times : 1);
        return Math.min(1, times * Math.max(spare * spare, LEAST_SCALE));
    }

    private boolean isFlooding(Window window) {
        return nowMs() - window.floodedAtMs <= FLOOD_ENDS_AFTER_MS;
    }

    private Window windowOf(long sender) {
        long nowMs = nowMs();
        while (!lapsing.isEmpty() && lapsing.element().lapsesAtMs <= nowMs) {
            lapsing.remove().release();
        }
        if (nowMs - forgotAtMs > FORGET_AFTER_MS) {
            bySender.values().removeIf(window -> window.usedAtMs < forgotAtMs);
            forgotAtMs = nowMs;
        }
        Window window = bySender.computeIfAbsent(sender, _ -> new Window());
        window.usedAtMs = nowMs;
        return window;
    }
}
