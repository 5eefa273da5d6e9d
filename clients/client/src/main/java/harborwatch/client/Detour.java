package harborwatch.client;

/**
 * Chooses whether one lane's requests go to their worker's node or through another. If the worker is slow the detour is no
 * quicker, but if only the way there is, it can be far quicker. Only trying tells which. A trial is of one request at a time,
 * since the worker may be slow for the very links that a detour crosses. Thread-safe.
 */
final class Detour {
    private static final long SLOW_MS = 400;
    /** Longer than a takeover, which is slow by any way. */
    private static final long SLOW_FOR_MS = 1_500;

    private static final long TRIAL_MS = 1_500;
    private static final long KEPT_MS = 30_000;

    private long quickAtMs = Long.MAX_VALUE;
    /** The quickest of the slow answers. A slow worker gives some of those by either way. */
    private long directMs = Long.MAX_VALUE;

    private long trialUntilMs = Long.MIN_VALUE;
    private boolean awaitsTrial;
    private long triedAgainstMs;
    private long trialFromMs;
    private long takenUntilMs = Long.MIN_VALUE;
    private long nextTrialAtMs = Long.MIN_VALUE;

    /** To be asked once for each request. */
    synchronized boolean isTaken(long nowMs) {
        boolean isTried = nowMs < trialUntilMs && !awaitsTrial;
        awaitsTrial |= isTried;
        return isTried || nowMs < takenUntilMs;
    }

    synchronized void onAnswer(boolean wasDetour, long tookMs, long nowMs) {
        if (wasDetour) {
            awaitsTrial = false;
            if (2 * tookMs < triedAgainstMs) {
                takenUntilMs = Math.min(nowMs + TRIAL_MS, trialFromMs + KEPT_MS);
            }
            quickAtMs = Long.MAX_VALUE;
        } else if (tookMs < SLOW_MS || quickAtMs == Long.MAX_VALUE) {
            quickAtMs = nowMs;
            directMs = Long.MAX_VALUE;
        } else {
            directMs = Math.min(directMs, tookMs);
            if (nowMs - quickAtMs > SLOW_FOR_MS && nowMs >= nextTrialAtMs) {
                triedAgainstMs = directMs;
                trialFromMs = nowMs;
                trialUntilMs = nowMs + TRIAL_MS;
                awaitsTrial = false;
                nextTrialAtMs = nowMs + KEPT_MS;
            }
        }
    }
}
