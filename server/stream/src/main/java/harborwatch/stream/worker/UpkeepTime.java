package harborwatch.stream.worker;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How long a step may spend on one kind of upkeep. The longer a starved worker's step, the more is due in its next, and distress,
 * refusals and forwarded reports wait for both. But reviews also end doubles, so the longer some have been left over, the more time they get.
 */
final class UpkeepTime {
    private static final long USUAL_MS = 100;
    /** Steps follow each other at once, so more would gain the reviews little. */
    private static final long LONGEST_FOR_REVIEWS_MS = 300;

    private static final int OVERDUE_OVER_EXTRA = 2;

    private final LongSupplier monotonicMs;
    private final long longestMs;
    private boolean ranOut;
    private long dueSinceMs;
    private long firstAskedAtMs;
    private long spentMs;

    private UpkeepTime(LongSupplier monotonicMs, long longestMs) {
        this.monotonicMs = monotonicMs;
        this.longestMs = longestMs;
    }

    static UpkeepTime forReviews(LongSupplier monotonicMs) {
        return new UpkeepTime(monotonicMs, LONGEST_FOR_REVIEWS_MS);
    }

    /** In a crowd each new track is first tried against its neighbours, which can take seconds in all. */
    static UpkeepTime forShowing(LongSupplier monotonicMs) {
        return new UpkeepTime(monotonicMs, USUAL_MS);
    }

    /** In the last step, from the first time that it asked. */
    long spentMs() {
        return spentMs;
    }

    /** For each step's first upkeep. Says whether it still has time. */
    BooleanSupplier beginNow() {
        return begin(monotonicMs.getAsLong());
    }

    /** The same for one that follows the step's rows. */
    BooleanSupplier beginWhenAsked() {
        return begin(Long.MAX_VALUE);
    }

    private BooleanSupplier begin(long latestStartMs) {
        long nowMs = monotonicMs.getAsLong();
        dueSinceMs = ranOut ? dueSinceMs : nowMs;
        ranOut = false;
        firstAskedAtMs = Long.MAX_VALUE;
        spentMs = 0;
        long allowedMs = USUAL_MS + (nowMs - dueSinceMs) / OVERDUE_OVER_EXTRA;
        return () -> {
            long askedAtMs = monotonicMs.getAsLong();
            firstAskedAtMs = Math.min(firstAskedAtMs, askedAtMs);
            spentMs = askedAtMs - firstAskedAtMs;
            ranOut = askedAtMs - Math.min(firstAskedAtMs, latestStartMs) >= allowedMs || spentMs >= longestMs;
            return !ranOut;
        };
    }
}
