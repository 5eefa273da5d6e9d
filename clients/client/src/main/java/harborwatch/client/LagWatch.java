package harborwatch.client;

/**
 * Tells when a node's reply has fallen behind and is not catching up. Lag is counted from the freshest that any reply has
 * been, so the two clocks need not agree.
 */
final class LagWatch {
    private static final long TOLERATED_MS = 700;
    /** Longer than an election, during which every node lags. */
    private static final long FIRST_TRIAL_MS = 1_500;

    private static final long LONGEST_TRIAL_MS = 30_000;

    private static final long CALM_MS = 400;
    /** What a move to a busy node can cost. */
    private static final long MOVE_MS = 2_000;

    private long leastAgeMs = Long.MAX_VALUE;
    private long trialMs = FIRST_TRIAL_MS;
    private boolean isOnTrial;
    private long trialFromMs;
    private long lagBeforeMs;
    private long waitedInTrialMs;

    /**
     * @param logTime of the newest message, or 0
     * @param waitedMs for the network since the last call. The rest of the time is the reader's own slowness.
     */
    boolean shouldLeave(long logTime, long waitedMs, long nowMs) {
        if (logTime == 0) {
            return false;
        }
        leastAgeMs = Math.min(leastAgeMs, nowMs - logTime);
        long lagMs = nowMs - logTime - leastAgeMs;
        if (lagMs <= TOLERATED_MS) {
            trialMs = nowMs - trialFromMs > LONGEST_TRIAL_MS ? FIRST_TRIAL_MS : trialMs;
            isOnTrial = false;
            return false;
        }
        waitedInTrialMs += waitedMs;
        long lastedMs = nowMs - trialFromMs;
        if (isOnTrial && lastedMs < trialMs) {
            return false;
        }
        boolean leaves = isOnTrial && lagBeforeMs - lagMs < lastedMs / 4 && waitedInTrialMs > lastedMs / 2;
        if (leaves && trialMs == LONGEST_TRIAL_MS) {
            // No node does better, so this is how things are now.
            leastAgeMs += lagMs;
        } else if (leaves) {
            trialMs = Math.min(LONGEST_TRIAL_MS, 2 * trialMs);
        }
        isOnTrial = true;
        trialFromMs = nowMs;
        lagBeforeMs = lagMs;
        waitedInTrialMs = 0;
        return leaves;
    }

    /** After {@link #shouldLeave}: another node is better only if its own readers lag by less than this. */
    long betterLagMs() {
        return Math.max(CALM_MS, lagBeforeMs - MOVE_MS);
    }
}
