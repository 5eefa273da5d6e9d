package harborwatch.client;

/**
 * Chooses whether one lane's requests go to their worker's node or through another. If the worker is slow the detour is no
 * quicker, but if only the way there is, it can be far quicker. Only trying tells which. Thread-safe.
 */
final class Detour {
    private static final long SLOW_MS = 400;
    /** Longer than a takeover, which is slow by any way. */
    private static final long SLOW_FOR_MS = 1_500;

    private static final long TRIAL_MS = 1_500;
    private static final long KEPT_MS = 30_000;

    private long quickAtMs = Long.MAX_VALUE;
    private long directMs;
    private long trialFromMs;
    private long takenUntilMs = Long.MIN_VALUE;
    private long nextTrialAtMs = Long.MIN_VALUE;

    synchronized boolean isTaken(long nowMs) {
        return nowMs < takenUntilMs;
    }

    synchronized void onAnswer(boolean wasDetour, long tookMs, long nowMs) {
        if (wasDetour) {
            if (2 * tookMs < directMs) {
                takenUntilMs = Math.min(nowMs + TRIAL_MS, trialFromMs + KEPT_MS);
            }
            quickAtMs = Long.MAX_VALUE;
        } else if (tookMs < SLOW_MS || quickAtMs == Long.MAX_VALUE) {
            quickAtMs = nowMs;
        } else if (nowMs - quickAtMs > SLOW_FOR_MS && nowMs >= nextTrialAtMs) {
            directMs = tookMs;
            trialFromMs = nowMs;
            takenUntilMs = nowMs + TRIAL_MS;
            nextTrialAtMs = nowMs + KEPT_MS;
        }
    }
}
