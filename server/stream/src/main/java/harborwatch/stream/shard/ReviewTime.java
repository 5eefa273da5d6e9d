package harborwatch.stream.shard;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How long a step may review its tracks. The longer a starved worker's step, the more are due in its next, and distress and refusals
 * wait for both. But reviews also end doubles, so the longer some have been left over, the more time they get.
 */
final class ReviewTime {
    private static final long USUAL_MS = 100;
    private static final int OVERDUE_OVER_EXTRA = 2;

    private final LongSupplier monotonicMs;
    private boolean ranOut;
    private long dueSinceMs;
    private long firstAskedAtMs;
    private long spentMs;

    ReviewTime(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** In the last step, but for its first few reviews. */
    long spentMs() {
        return spentMs;
    }

    /** For each step. Says whether it still has time. */
    BooleanSupplier begin() {
        long nowMs = monotonicMs.getAsLong();
        dueSinceMs = ranOut ? dueSinceMs : nowMs;
        ranOut = false;
        firstAskedAtMs = Long.MAX_VALUE;
        spentMs = 0;
        long untilMs = nowMs + USUAL_MS + (nowMs - dueSinceMs) / OVERDUE_OVER_EXTRA;
        return () -> {
            long askedAtMs = monotonicMs.getAsLong();
            firstAskedAtMs = Math.min(firstAskedAtMs, askedAtMs);
            spentMs = askedAtMs - firstAskedAtMs;
            ranOut = askedAtMs >= untilMs;
            return !ranOut;
        };
    }
}
