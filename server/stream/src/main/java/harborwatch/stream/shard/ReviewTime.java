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

    ReviewTime(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** For each step. Says whether it still has time. */
    BooleanSupplier begin() {
        long nowMs = monotonicMs.getAsLong();
        dueSinceMs = ranOut ? dueSinceMs : nowMs;
        ranOut = false;
        long untilMs = nowMs + USUAL_MS + (nowMs - dueSinceMs) / OVERDUE_OVER_EXTRA;
        return () -> {
            ranOut = monotonicMs.getAsLong() >= untilMs;
            return !ranOut;
        };
    }
}
