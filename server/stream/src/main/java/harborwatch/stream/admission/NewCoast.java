package harborwatch.stream.admission;

import harborwatch.model.Verdict;
import harborwatch.stream.shard.Slice;

/**
 * Tells whether a worker's queue comes from finding its first coast, and so will end by itself. That takes several times the
 * coast's usual work, for some seconds. Refusing reports spares little of it, since every object must still be found. See
 * journal/passing-queues.md.
 */
final class NewCoast {
    private static final long FOUND_WITHIN_MS = 15_000;
    // After so long with no longer wait, a queue has another cause.
    private static final long EASY_AFTER_MS = 6_000;
    private static final long EASY_WAIT_MS = 250;
    /** By then its tracks have been shown and reviewed. */
    private static final int SETTLED_ROWS_A_TRACK = 30;
    // Beyond these, the coast is too large for the worker.
    private static final double MOST_WAITING = 0.7;
    private static final double MOST_REFUSED = 0.25;

    private final boolean beganEmpty;
    private long foundByMs = Long.MAX_VALUE;
    private long easyAtMs = Long.MAX_VALUE;
    private long offered;
    private long taken;
    private long refused;

    NewCoast(boolean beganEmpty) {
        this.beganEmpty = beganEmpty;
    }

    void onOffered(int rows, long nowMs) {
        offered += rows;
        foundByMs = rows > 0 ? Math.min(foundByMs, nowMs + FOUND_WITHIN_MS) : foundByMs;
        easyAtMs = rows > 0 ? Math.min(easyAtMs, nowMs + EASY_AFTER_MS) : easyAtMs;
    }

    void onServed(Slice slice) {
        if (slice.ifNew() == Verdict.SAVED) {
            taken += slice.rows();
        } else {
            refused += slice.rows();
        }
    }

    boolean isBeingFound(long nowMs) {
        return beganEmpty && nowMs < foundByMs;
    }

    /** To be asked with each plan. */
    boolean explainsQueue(long waitMs, int tracks, long nowMs) {
        easyAtMs = nowMs < easyAtMs && waitMs > EASY_WAIT_MS ? nowMs + EASY_AFTER_MS : easyAtMs;
        return isBeingFound(nowMs)
                && nowMs < easyAtMs
                && taken < (long) SETTLED_ROWS_A_TRACK * tracks
                && (double) (offered - taken) <= MOST_WAITING * (double) offered
                && (double) refused <= MOST_REFUSED * (double) offered;
    }
}
